#include "tools/scan_payloads.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

namespace rangesort::tools {
namespace {

// Successive pseudo-random choices that depend only on a seed.
class Choices {
 public:
  explicit Choices(uint64_t seed) : counter_(mix_bits(seed)) {}

  uint64_t choose_below(uint64_t limit) { return scale_bits(mix_bits(counter_++), limit); }
  // Small values are more frequent.
  uint64_t choose_skewed_below(uint64_t limit) { return choose_below(choose_below(limit) + 1); }
  template <size_t kCount>
  std::string_view choose_text(const std::array<std::string_view, kCount>& texts) {
    return texts[choose_skewed_below(kCount)];
  }

 private:
  uint64_t counter_;
};

Choices make_parcel_choices(const ScanEvent& event) {
  return Choices(event.serial_number * kShipperCount + event.shipper_index);
}

class FieldWriter {
 public:
  explicit FieldWriter(std::byte* output) : output_(output) {}

  void append_integer(uint64_t value, size_t size_bytes) {
    for (; size_bytes > 0; --size_bytes, value >>= 8) *output_++ = static_cast<std::byte>(value);
  }
  void append_text(std::string_view text) {
    output_ = std::copy_n(reinterpret_cast<const std::byte*>(text.data()), text.size(), output_);
  }

 private:
  std::byte* output_;
};

constexpr auto kEventCodes = std::to_array<std::string_view>(
    {"PU", "AR", "SO", "DP", "AR", "SO", "LD", "DP", "AR", "SO", "OD", "DL"});
constexpr auto kServices = std::to_array<std::string_view>({"STD", "NXT", "ECO", "AM9", "SAT"});
constexpr auto kPostcodeAreas = std::to_array<std::string_view>(
    {"SW", "SE", "NW", "LS", "BS", "EH", "CF", "NG", "LE", "CV", "BT", "NE",
     "BN", "PL", "DE", "RG", "AB", "NR", "SA", "OX", "CB", "YO", "EX", "DD"});
constexpr auto kStatuses = std::to_array<std::string_view>(
    {"Collected", "Arrived", "Sorted", "Departed", "At hub", "Sorted", "On trailer", "In transit",
     "Arrived", "Sorted", "With courier", "Delivered"});
constexpr auto kTowns = std::to_array<std::string_view>(
    {"Hinckley", "Rugby", "Ely", "Warrington", "Bow", "Stoke", "Dartford", "Perth", "Hull",
     "Avonmouth", "Crewe", "Gateshead", "Poole", "Slough", "Wakefield", "Truro"});
constexpr auto kSurnames = std::to_array<std::string_view>(
    {"Smith",  "Jones",   "Taylor",   "Brown",  "Williams", "Wilson", "Johnson",    "Davies",
     "Patel",  "Wright",  "Robinson", "Khan",   "Evans",    "Walker", "Thompson",   "White",
     "Hughes", "Edwards", "Green",    "Li",     "Hall",     "Wood",   "Richardson", "Singh",
     "Clarke", "Ali",     "Campbell", "Murphy", "Kowalski", "Begum",  "Okafor",     "MacDonald"});
constexpr auto kRemarks = std::to_array<std::string_view>(
    {"label reprinted", "manual sort", "box dented", "address checked", "missed trailer",
     "held for customs", "reweighed", "wrong cage"});
static_assert(kEventCodes.size() == kStageCount && kStatuses.size() == kStageCount);

}  // namespace

void write_telemetry_event(const ScanEvent& event, uint32_t depot_index, std::byte* record) {
  constexpr uint64_t kDeviceCount = 40;
  constexpr uint64_t kShiftMs = uint64_t{8} * 3'600'000;
  write_scan_event(event, record);
  FieldWriter writer(record + kScanKeySize);
  Choices scan(event.device_bits);
  Choices depot(depot_index);
  const uint64_t device_number =
      depot_index * kDeviceCount + scan.choose_skewed_below(kDeviceCount);
  Choices device(~device_number);
  const auto scan_ms = static_cast<uint64_t>(event.scan_unix_ms);
  writer.append_integer(100 + depot_index, 2);
  writer.append_integer(7'000'000 + device_number, 4);
  writer.append_integer(20'000 + device_number * 3 + scan_ms / kShiftMs % 3, 4);
  writer.append_text(kEventCodes[event.stage]);
  // In millionths of a degree. Only the devices on vehicles move.
  const uint64_t radius = event.stage == 0 || event.stage == kStageCount - 1 ? 200'000 : 0;
  writer.append_integer(50'500'000 + depot.choose_below(6'000'000) + scan.choose_below(radius), 4);
  writer.append_integer(depot.choose_below(5'000'000) + scan.choose_below(radius) - 4'000'000, 4);
  writer.append_integer(100 - scan_ms % kShiftMs * (40 + device.choose_below(50)) / kShiftMs, 1);
  writer.append_integer(-50 - device.choose_below(24) - scan.choose_below(4), 1);
  writer.append_integer(0x04'02'0000 + device.choose_skewed_below(3) * 0x0107, 4);
  writer.append_integer(scan.choose_below(25) == 0 ? 2 << scan.choose_below(6) : 1, 1);

  Choices parcel = make_parcel_choices(event);
  // A shipper uses a few sizes of box.
  Choices box(event.shipper_index * 4 + parcel.choose_skewed_below(4));
  const uint64_t grams = 50 + 10 * parcel.choose_skewed_below(2000);
  writer.append_integer(grams, 4);
  for (const uint64_t limit : {70, 45, 30})
    writer.append_integer(50 + 10 * box.choose_below(limit), 2);
  writer.append_integer(31'000'000 + event.shipper_index * 613, 4);
  const uint64_t service_index = parcel.choose_skewed_below(kServices.size());
  writer.append_text(kServices[service_index]);
  writer.append_text(parcel.choose_text(kPostcodeAreas));
  writer.append_integer('1' + parcel.choose_below(9), 1);
  writer.append_text("  ");
  writer.append_integer('0' + parcel.choose_below(10), 1);
  for (int index = 0; index < 2; ++index) writer.append_integer('A' + parcel.choose_below(26), 1);
  writer.append_integer(295 + service_index * 150 + grams / 2000 * 85, 4);
  writer.append_text("GBP");
  writer.append_integer(20'455 + (service_index + 1) % 2 * 2, 2);
  writer.append_integer(0, 11);
}

void write_message_event(const ScanEvent& event, uint32_t depot_index, std::byte* record) {
  write_scan_event(event, record);
  Choices scan(event.device_bits);
  Choices parcel = make_parcel_choices(event);
  const auto initial = static_cast<char>('A' + parcel.choose_skewed_below(26));
  const std::string_view surname = parcel.choose_text(kSurnames);
  const uint64_t hectograms = 1 + parcel.choose_skewed_below(200);
  // Each shipper counts its orders from its own origin.
  const uint64_t order_number = Choices(event.shipper_index).choose_skewed_below(3'000'000) +
                                event.serial_number % 100'000'000 / 300;
  const std::string_view remark = scan.choose_below(12) == 0 ? scan.choose_text(kRemarks) : "";
  std::array<char, 2 * kScanEventSize> text;
  text.fill(' ');
  fmt::format_to(text.data(), FMT_COMPILE("{}|{} {}|{} {}|{}.{}kg|ORD-{}|{}"),
                 kStatuses[event.stage], kTowns[depot_index % kTowns.size()],
                 1 + depot_index / kTowns.size(), initial, surname, hectograms / 10,
                 hectograms % 10, order_number, remark);
  std::memcpy(record + kScanKeySize, text.data(), kScanEventSize - kScanKeySize);
}

}  // namespace rangesort::tools
