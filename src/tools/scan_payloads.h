// Other payloads for the 72 bytes after the key of a scan event, so that no codec is judged on one
// layout. Measurements: journal/record-frames.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "tools/scan_event.h"

namespace rangesort::tools {

// Writes a scan event with the measurements of a device in depot `depot_index`. Integers are
// little-endian and unaligned.
//
//  28  depot (2)         30  device (4)         34  operator (4)       38  event code (2)
//  40  latitude (4)      44  longitude (4)      48  battery (1)        49  signal (1)
//  50  firmware (4)      54  flags (1)          55  grams (4)          59  millimeters (3 x 2)
//  65  account (4)       69  service (3)        72  postcode (8)       80  cents (4)
//  84  currency (3)      87  promised day (2)   89  reserved (11)
void write_telemetry_event(const ScanEvent& event, uint32_t depot_index, std::byte* record);

// Writes a scan event whose payload is text of delimited fields, padded with spaces. The fields
// vary in length, so that their offsets differ between records:
//
//   status|depot|recipient|kilograms|order reference|optional remark
void write_message_event(const ScanEvent& event, uint32_t depot_index, std::byte* record);

}  // namespace rangesort::tools
