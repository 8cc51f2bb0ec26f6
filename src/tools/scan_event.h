// The 100-byte scan event that most generated datasets consist of. Text is padded with spaces.
//
//   0  parcel_id (20): carrier, shipper and service codes (10), then a serial number (10)
//  20  scan_time (8): Unix milliseconds, signed big-endian
//  28  depot (8)     36  status (16)     52  device (8)     60  delivery address (40)
#pragma once

#include <cstddef>
#include <cstdint>

namespace rangesort::tools {

inline constexpr size_t kScanEventSize = 100;
inline constexpr size_t kParcelIdSize = 20;
inline constexpr size_t kScanKeySize = 28;
inline constexpr uint32_t kShipperCount = 1024;
inline constexpr uint32_t kStageCount = 12;

// Returns a pseudo-random function of `value` (the SplitMix64 output function).
constexpr uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Maps uniform `bits` to a uniform value below `limit`, or to 0 if `limit` is 0.
constexpr uint64_t scale_bits(uint64_t bits, uint64_t limit) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(bits) * limit) >> 64);
}

struct ScanEvent {
  uint32_t shipper_index = 0;  // Below kShipperCount. Parcel ids increase with it.
  uint64_t serial_number = 0;  // Written modulo 10^10.
  int64_t scan_unix_ms = 0;
  uint32_t stage = 0;        // Below kStageCount: from collection to delivery.
  uint64_t device_bits = 0;  // Random; selects the scanner.
};

// Writes kScanEventSize bytes. Route and address depend only on the parcel id.
void write_scan_event(const ScanEvent& event, std::byte* record);

}  // namespace rangesort::tools
