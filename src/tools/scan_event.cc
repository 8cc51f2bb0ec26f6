#include "tools/scan_event.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

namespace rangesort::tools {
namespace {

constexpr size_t kCityCount = 32;
constexpr size_t kStreetCount = 256;
constexpr size_t kHouseCount = 128;
constexpr uint32_t kHubCount = 4;  // The first cities.
constexpr uint32_t kStagesPerLeg = kStageCount / 3;

constexpr std::array<std::string_view, 4> kCarriers = {"1Z", "EX", "JD", "TN"};
constexpr std::array<std::string_view, kCityCount> kCities = {
    "BIRMINGHAM", "LONDON",    "MANCHESTER", "GLASGOW",   "LEEDS",    "LIVERPOOL", "BRISTOL",
    "SHEFFIELD",  "EDINBURGH", "CARDIFF",    "LEICESTER", "COVENTRY", "BELFAST",   "NOTTINGHAM",
    "NEWCASTLE",  "BRIGHTON",  "PLYMOUTH",   "DERBY",     "READING",  "ABERDEEN",  "NORWICH",
    "SWANSEA",    "OXFORD",    "CAMBRIDGE",  "YORK",      "EXETER",   "DUNDEE",    "IPSWICH",
    "PRESTON",    "LUTON",     "SWINDON",    "PORTSMOUTH"};
constexpr std::array<std::string_view, 32> kStreetNames = {
    "HIGH",   "STATION", "CHURCH", "VICTORIA", "PARK",    "MILL",    "QUEENS",  "KINGS",
    "SCHOOL", "NORTH",   "SOUTH",  "MANOR",    "GREEN",   "ALBERT",  "BRIDGE",  "CASTLE",
    "MARKET", "CHAPEL",  "GRANGE", "ORCHARD",  "WINDSOR", "HARBOUR", "MEADOW",  "WILLOW",
    "CEDAR",  "ABBEY",   "CANAL",  "FOUNDRY",  "GARDEN",  "HILL",    "RAILWAY", "SPRING"};
constexpr std::array<std::string_view, 8> kStreetTypes = {"STREET", "ROAD", "LANE",  "AVENUE",
                                                          "CLOSE",  "WAY",  "DRIVE", "TERRACE"};
constexpr std::array<std::string_view, kStageCount> kStatuses = {
    "COLLECTED", "ARRIVED",  "SORTED",  "DEPARTED", "ARRIVED",          "SORTED",
    "LOADED",    "DEPARTED", "ARRIVED", "SORTED",   "OUT_FOR_DELIVERY", "DELIVERED"};

template <size_t kSize>
using Field = std::array<char, kSize>;

template <size_t kSize>
void assign_padded(Field<kSize>& field, std::string_view text) {
  field.fill(' ');
  text.copy(field.data(), kSize);
}

template <size_t kSize>
std::byte* append_field(std::byte* output, const Field<kSize>& field) {
  std::memcpy(output, field.data(), kSize);
  return output + kSize;
}

// Preformatted fields, so that a record costs only fixed-size copies.
struct FieldTables {
  FieldTables() {
    for (size_t i = 0; i < kShipperCount; ++i) {
      const uint64_t bits = mix_bits(i);
      assign_padded(shippers[i],
                    fmt::format("{}{:06}{:02}", kCarriers[i * kCarriers.size() / kShipperCount],
                                400000 + i * 97 + bits % 97, 1 + (bits >> 32) % 3));
    }
    for (size_t i = 0; i < kCityCount; ++i) {
      const std::string_view city = kCities[i];
      assign_padded(depots[i], fmt::format("GB-{}{:02}", city.substr(0, 3), i + 1));
      assign_padded(cities[i], fmt::format("{:<12}{}{}", city, city.substr(0, 2), i + 1));
    }
    for (size_t i = 0; i < kStreetCount; ++i) {
      assign_padded(streets[i], fmt::format("{} {}", kStreetNames[i % kStreetNames.size()],
                                            kStreetTypes[i / kStreetNames.size()]));
    }
    for (size_t i = 0; i < kStageCount; ++i) assign_padded(statuses[i], kStatuses[i]);
    for (size_t i = 0; i < kHouseCount; ++i) assign_padded(houses[i], fmt::format("{:>3}", i + 1));
    for (size_t i = 0; i < devices.size(); ++i) {
      assign_padded(devices[i], fmt::format("SCAN-{:03}", i));
    }
    for (size_t i = 0; i < digits.size(); ++i) assign_padded(digits[i], fmt::format("{:02}", i));
  }

  std::array<Field<10>, kShipperCount> shippers;
  std::array<Field<8>, kCityCount> depots;
  std::array<Field<16>, kStageCount> statuses;
  std::array<Field<8>, 64> devices;
  std::array<Field<4>, kHouseCount> houses;
  std::array<Field<18>, kStreetCount> streets;
  std::array<Field<18>, kCityCount> cities;  // With the postal district.
  std::array<Field<2>, 100> digits;
};

}  // namespace

void write_scan_event(const ScanEvent& event, std::byte* record) {
  static const FieldTables tables;
  const uint64_t serial_number = event.serial_number % 10'000'000'000;
  const uint64_t parcel_bits = mix_bits(serial_number * kShipperCount + event.shipper_index);
  // The minimum of two choices favors the large cities.
  const size_t destination = std::min(parcel_bits % kCityCount, (parcel_bits >> 8) % kCityCount);
  const std::array<size_t, 3> route = {event.shipper_index % kCityCount, destination % kHubCount,
                                       destination};

  record = append_field(record, tables.shippers[event.shipper_index]);
#pragma GCC unroll 5
  for (uint64_t divisor = 100'000'000; divisor > 0; divisor /= 100) {
    record = append_field(record, tables.digits[serial_number / divisor % 100]);
  }
  const uint64_t scan_time = htobe64(event.scan_unix_ms);
  std::memcpy(record, &scan_time, sizeof scan_time);
  record += sizeof scan_time;
  record = append_field(record, tables.depots[route[event.stage / kStagesPerLeg]]);
  record = append_field(record, tables.statuses[event.stage]);
  record = append_field(record, tables.devices[event.device_bits % tables.devices.size()]);
  record = append_field(record, tables.houses[(parcel_bits >> 16) % kHouseCount]);
  record = append_field(record, tables.streets[(parcel_bits >> 24) % kStreetCount]);
  append_field(record, tables.cities[destination]);
}

}  // namespace rangesort::tools
