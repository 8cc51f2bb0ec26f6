#include "tools/distributions.h"

#include <endian.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string>

#include "tools/scan_event.h"
#include "tools/scan_payloads.h"

namespace rangesort::tools {
namespace {

constexpr int64_t kDayStartUnixMs = 1'767'225'600'000;  // 2026-01-01T00:00:00Z
constexpr uint64_t kHourMs = 3'600'000;
constexpr uint64_t kDayMs = kHoursPerDay * kHourMs;
constexpr uint64_t kUploadDelayMs = 120'000;

// Independent random values for one index.
enum class Stream : uint64_t { kKind, kParcel, kTime, kDevice, kShipper, kVariant, kPadding };

// Random access to the pseudo-random values and the ordinary scans of one dataset.
class ScanModel {
 public:
  explicit ScanModel(const DatasetParameters& dataset)
      : dataset_(dataset),
        seed_bits_(mix_bits(dataset.seed)),
        parcel_count_(std::max<uint64_t>(dataset.total_record_count / kStageCount, 1)),
        index_scale_(UINT64_MAX / std::max<uint64_t>(dataset.total_record_count, 1)),
        file_index_scale_(UINT64_MAX / std::max<uint64_t>(dataset.file_record_count, 1)) {}

  uint64_t get_record_count() const { return dataset_.total_record_count; }
  uint64_t get_parcel_count() const { return parcel_count_; }
  uint32_t get_file_index() const { return dataset_.file_index; }
  uint32_t get_file_count() const { return dataset_.file_count; }

  // Returns the fraction of its file that precedes record `index`, in units of 2^-64.
  uint64_t get_file_fraction(uint64_t index) const {
    return (index - dataset_.file_first_record_index) * file_index_scale_;
  }

  uint64_t get_bits(Stream stream, uint64_t index) const {
    return mix_bits(seed_bits_ + index * 8 + static_cast<uint64_t>(stream));
  }
  uint64_t choose_below(uint64_t limit, Stream stream, uint64_t index) const {
    return scale_bits(get_bits(stream, index), limit);
  }
  bool is_variant(uint64_t percent, uint64_t index) const {
    return choose_below(100, Stream::kVariant, index) < percent;
  }

  // Gives `event` the id of parcel `parcel_number`. A few shippers send most parcels.
  void set_parcel(uint64_t parcel_number, ScanEvent& event) const {
    const uint64_t bits = get_bits(Stream::kShipper, parcel_number);
    const uint64_t rank = scale_bits(scale_bits(scale_bits(bits, bits), bits), kShipperCount);
    event.shipper_index = (rank * 397 + 300) % kShipperCount;
    event.serial_number = seed_bits_ % 1'000'000'000 + parcel_number;
  }

  // Scans are in time order except for an upload delay. A parcel is in transit for a third of the
  // day. 2% of the scans are of four hot parcels, and 1% repeat the key of the previous scan.
  ScanEvent make_scan(uint64_t index) const {
    ScanEvent event;
    event.device_bits = get_bits(Stream::kDevice, index);
    if (index > 0 && scale_bits(event.device_bits, 100) == 0) --index;
    const uint64_t progress_bits = get_bits(Stream::kParcel, index);
    uint64_t parcel_number =
        index / kStageCount + parcel_count_ - scale_bits(progress_bits, parcel_count_ / 3);
    if (parcel_number >= parcel_count_) parcel_number -= parcel_count_;
    complete_scan(index, index * index_scale_, parcel_number, progress_bits, event);
    return event;
  }

  // A scan at `day_fraction`, in units of 2^-64, in a file that overlaps others in time. Serial
  // numbers increase through the day, and a sixth of the parcels are in transit at any time.
  ScanEvent make_depot_scan(uint64_t index, uint64_t day_fraction) const {
    ScanEvent event;
    event.device_bits = get_bits(Stream::kDevice, index);
    const uint64_t progress_bits = get_bits(Stream::kParcel, index);
    const uint64_t transit_count = parcel_count_ / 6;
    const uint64_t parcel_number = scale_bits(day_fraction, parcel_count_ - transit_count) +
                                   scale_bits(~progress_bits, transit_count);
    complete_scan(index, day_fraction, parcel_number, progress_bits, event);
    return event;
  }

 private:
  void complete_scan(uint64_t index, uint64_t day_fraction, uint64_t parcel_number,
                     uint64_t progress_bits, ScanEvent& event) const {
    if (const uint64_t kind = choose_below(400, Stream::kKind, index); kind < 8) {
      parcel_number = std::bit_width(kind);
    }
    set_parcel(parcel_number, event);
    event.stage = scale_bits(progress_bits, kStageCount);
    event.scan_unix_ms = kDayStartUnixMs + scale_bits(day_fraction, kDayMs) -
                         choose_below(kUploadDelayMs, Stream::kTime, index);
  }

  DatasetParameters dataset_;
  uint64_t seed_bits_;
  uint64_t parcel_count_;
  uint64_t index_scale_;
  uint64_t file_index_scale_;
};

ScanEvent make_ordinary_scan(const ScanModel& model, uint64_t index) {
  return model.make_scan(index);
}

ScanEvent make_daily_depot_scan(const ScanModel& model, uint64_t index) {
  return model.make_depot_scan(index, model.get_file_fraction(index));
}

ScanEvent make_hourly_depot_scan(const ScanModel& model, uint64_t index) {
  const uint64_t hour = get_file_hour(model.get_file_index(), model.get_file_count());
  return model.make_depot_scan(
      index, hour * (UINT64_MAX / kHoursPerDay) + model.get_file_fraction(index) / kHoursPerDay);
}

// Each doubling of the rank has the same share, which is Zipf's law with exponent 1.
ScanEvent make_zipf_scan(const ScanModel& model, uint64_t index) {
  ScanEvent event = model.make_scan(index);
  const uint64_t base_rank = uint64_t{1} << model.choose_below(
                                 std::bit_width(model.get_parcel_count()), Stream::kVariant, index);
  model.set_parcel(base_rank + model.get_bits(Stream::kKind, index) % base_rank, event);
  return event;
}

ScanEvent make_hot_parcel_scan(const ScanModel& model, uint64_t index) {
  ScanEvent event = model.make_scan(index);
  if (model.is_variant(50, index)) model.set_parcel(0, event);
  return event;
}

template <uint64_t kPercent>
ScanEvent make_hot_key_scan(const ScanModel& model, uint64_t index) {
  ScanEvent event = model.make_scan(index);
  if (model.is_variant(kPercent, index)) {
    model.set_parcel(0, event);
    event.scan_unix_ms = kDayStartUnixMs + kDayMs / 2;
  }
  return event;
}

ScanEvent make_sorted_scan(const ScanModel& model, uint64_t index) {
  constexpr uint64_t kStageMs = kDayMs / kStageCount;
  const uint64_t parcels_per_shipper = model.get_parcel_count() / kShipperCount + 1;
  ScanEvent event;
  event.shipper_index = index / kStageCount / parcels_per_shipper;
  event.serial_number = index / kStageCount % parcels_per_shipper;
  event.stage = index % kStageCount;
  event.scan_unix_ms =
      kDayStartUnixMs + event.stage * kStageMs + model.choose_below(kStageMs, Stream::kTime, index);
  event.device_bits = model.get_bits(Stream::kDevice, index);
  return event;
}

ScanEvent make_reversed_scan(const ScanModel& model, uint64_t index) {
  return make_sorted_scan(model, model.get_record_count() - 1 - index);
}

// A sampled extent sees one narrow interval of serial numbers, which says little about the rest.
ScanEvent make_clustered_scan(const ScanModel& model, uint64_t index) {
  constexpr uint64_t kScansPerLoad = 65536;
  ScanEvent event = model.make_scan(index);
  event.shipper_index = model.choose_below(kShipperCount, Stream::kShipper, model.get_file_index());
  event.serial_number = model.choose_below(9'000'000'000, Stream::kVariant, index / kScansPerLoad) +
                        model.choose_below(kScansPerLoad / kStageCount, Stream::kKind, index);
  return event;
}

ScanEvent make_duplicate_scan(const ScanModel& model, uint64_t index) {
  constexpr uint64_t kCopyCount = 100;
  const uint64_t distinct_count = model.get_record_count() / kCopyCount;
  return model.make_scan(model.choose_below(distinct_count, Stream::kVariant, index) * kCopyCount);
}

// The replays are random samples of the batch.
ScanEvent make_replayed_scan(const ScanModel& model, uint64_t index) {
  const uint64_t batch_size = std::max<uint64_t>(model.get_record_count() / 100, 1);
  const bool is_replay = index >= 40 * batch_size && index < 70 * batch_size;
  if (!is_replay) return model.make_scan(index);
  return model.make_scan(39 * batch_size + model.choose_below(batch_size, Stream::kVariant, index));
}

// A reset clock starts at local midnight of 1970-01-01, an hour before the epoch, and counts
// seconds.
ScanEvent make_reset_clock_scan(const ScanModel& model, uint64_t index) {
  ScanEvent event = model.make_scan(index);
  if (model.is_variant(20, index)) {
    event.scan_unix_ms = event.scan_unix_ms % (2 * kHourMs) / 1000 * 1000 - kHourMs;
  }
  return event;
}

ScanEvent make_giant_shipper_scan(const ScanModel& model, uint64_t index) {
  ScanEvent event = model.make_scan(index);
  if (model.is_variant(85, event.serial_number)) event.shipper_index = kShipperCount / 2;
  return event;
}

// Each writer produces kScanEventSize bytes.
using RecordWriter = void(const ScanModel& model, uint64_t index, std::byte* record);

template <ScanEvent make_event(const ScanModel&, uint64_t)>
void write_event(const ScanModel& model, uint64_t index, std::byte* record) {
  write_scan_event(make_event(model, index), record);
}

// Each file is that of one depot.
template <void write_depot_event(const ScanEvent&, uint32_t, std::byte*)>
void write_depot_scan(const ScanModel& model, uint64_t index, std::byte* record) {
  write_depot_event(make_daily_depot_scan(model, index), model.get_file_index(), record);
}

void write_failed_read(const ScanModel& model, uint64_t index, std::byte* record) {
  constexpr std::array<char, 4> kFillers = {' ', ' ', '0', '\0'};
  write_scan_event(model.make_scan(index), record);
  if (model.is_variant(20, index)) {
    std::memset(record, kFillers[model.get_bits(Stream::kKind, index) % kFillers.size()],
                kParcelIdSize);
  }
}

void write_long_prefix(const ScanModel& model, uint64_t index, std::byte* record) {
  constexpr std::string_view kPrefix = "urn:freight:consignment:parcel:tracking:";
  static_assert(kPrefix.size() == 40);
  std::array<std::byte, kScanEventSize> event;
  write_scan_event(model.make_scan(index), event.data());
  std::memcpy(record, kPrefix.data(), kPrefix.size());
  std::memcpy(record + kPrefix.size(), event.data(), kScanEventSize - kPrefix.size());
}

// Leading fields have few values, so that every field decides some comparisons.
void write_mixed_key(const ScanModel& model, uint64_t index, std::byte* record) {
  const ScanEvent event = model.make_scan(index);
  write_scan_event(event, record);
  const uint64_t bits = model.get_bits(Stream::kVariant, index);
  const std::array<char, 2> zone = {static_cast<char>('A' + bits % 4),
                                    static_cast<char>('0' + (bits >> 2) % 4)};
  const auto priority = static_cast<int8_t>((bits >> 4) % 4 - 2);
  const uint16_t weight = htole16((bits >> 6) % 8 * 200);
  const uint32_t surcharge = htole32((bits >> 9) % 8 * 70'001 - 280'000);
  const uint32_t route = htobe32((bits >> 12) % 8 * 600'000'001);
  const uint64_t account = htole64((bits >> 15) % 4 * 0x5000'0000'0000'00f1);
  std::memcpy(record, zone.data(), 2);
  std::memcpy(record + 2, &priority, 1);
  std::memcpy(record + 3, &weight, 2);
  std::memcpy(record + 5, &surcharge, 4);
  std::memcpy(record + 9, &route, 4);
  std::memcpy(record + 28, &account, 8);
}

void fill_random_bytes(uint64_t counter, std::byte* output, size_t size) {
  for (; size >= sizeof(uint64_t); size -= sizeof(uint64_t), output += sizeof(uint64_t)) {
    const uint64_t bits = mix_bits(counter++);
    std::memcpy(output, &bits, sizeof bits);
  }
  for (uint64_t bits = mix_bits(counter); size > 0; --size, bits >>= 8) {
    *output++ = static_cast<std::byte>(bits);
  }
}

void fill_uniform(const DatasetParameters& dataset, uint64_t index, std::span<std::byte> records) {
  const ScanModel model(dataset);
  for (size_t offset = 0; offset < records.size(); offset += dataset.record_size, ++index) {
    fill_random_bytes(model.get_bits(Stream::kPadding, index), &records[offset],
                      dataset.record_size);
  }
}

// Groups of records have one shipper, one scan time and consecutive ids. The files take the groups
// of one counter in rotation, so that each file covers the whole key space.
void fill_counter_ids(const DatasetParameters& dataset, uint64_t index,
                      std::span<std::byte> records) {
  // Sets the compression ratio: journal/cluster-benchmark.md.
  constexpr uint64_t kGroupSize = 10;
  constexpr uint64_t kHotKeyPercent = 2;
  // The shipper's number and the counter, which does not repeat below 10^16 records.
  constexpr auto kIdFormat = FMT_COMPILE("{:04}{:016}");
  const ScanModel model(dataset);
  std::array<std::byte, kScanEventSize> record;
  write_scan_event({}, record.data());
  if (dataset.record_size > kScanEventSize) std::ranges::fill(records, std::byte{' '});
  bool is_hot = false;
  for (size_t offset = 0; offset < records.size(); offset += dataset.record_size, ++index) {
    const uint64_t index_in_file = index - dataset.file_first_record_index;
    const uint64_t index_in_group = index_in_file % kGroupSize;
    if (index_in_group == 0 || offset == 0) {
      const uint64_t group = index_in_file / kGroupSize * dataset.file_count + dataset.file_index;
      // Files that start with equal records would look like copies of each other.
      is_hot = index_in_file >= 10 * kGroupSize && model.is_variant(kHotKeyPercent, group);
      ScanEvent event;
      if (!is_hot) model.set_parcel(group, event);
      fmt::format_to(reinterpret_cast<char*>(record.data()), kIdFormat, event.shipper_index,
                     event.serial_number * kGroupSize);
      const uint64_t day_fraction = is_hot ? 0 : model.get_file_fraction(index - index_in_group);
      const uint64_t scan_time =
          htobe64(kDayStartUnixMs + scale_bits(day_fraction, kHoursPerDay) * kHourMs);
      std::memcpy(&record[kParcelIdSize], &scan_time, sizeof scan_time);
    }
    if (dataset.record_size >= kScanEventSize) {
      std::memcpy(&records[offset], record.data(), kScanEventSize);
    } else {
      std::memcpy(&records[offset], record.data(), dataset.record_size);
    }
    if (!is_hot) records[offset + kParcelIdSize - 1] = static_cast<std::byte>('0' + index_in_group);
  }
}

// A smaller record is truncated. A larger one ends in incompressible bytes, such as an image,
// which are equal in records that are otherwise equal.
template <RecordWriter write_record>
void fill_with(const DatasetParameters& dataset, uint64_t index, std::span<std::byte> records) {
  const ScanModel model(dataset);
  const size_t record_size = dataset.record_size;
  for (size_t offset = 0; offset < records.size(); offset += record_size, ++index) {
    std::byte* record = &records[offset];
    if (record_size == kScanEventSize) {
      write_record(model, index, record);
      continue;
    }
    std::array<uint64_t, kScanEventSize / sizeof(uint64_t) + 1> words{};
    write_record(model, index, reinterpret_cast<std::byte*>(words.data()));
    std::memcpy(record, words.data(), std::min(record_size, kScanEventSize));
    if (record_size > kScanEventSize) {
      uint64_t counter = 0;
      for (const uint64_t word : words) counter = mix_bits(counter ^ word);
      fill_random_bytes(counter, record + kScanEventSize, record_size - kScanEventSize);
    }
  }
}

template <ScanEvent make_event(const ScanModel&, uint64_t)>
constexpr auto kFillScans = fill_with<write_event<make_event>>;

constexpr Distribution kDistributions[] = {
    {kDefaultDistribution, "a day of parcel scans, roughly in time order, with a few hot parcels",
     kFillScans<make_ordinary_scan>},
    {.name = "uniform",
     .description = "incompressible random bytes",
     .fill_records = fill_uniform,
     .min_record_size = 1},
    {"zipf", "parcel frequencies follow Zipf's law", kFillScans<make_zipf_scan>},
    {"hot-parcel", "one parcel has 50% of the records", kFillScans<make_hot_parcel_scan>},
    {"hot-key", "one full key has 50% of the records", kFillScans<make_hot_key_scan<50>>},
    {"single-key", "all records have the same key", kFillScans<make_hot_key_scan<100>>},
    {"sorted", "already in key order", kFillScans<make_sorted_scan>},
    {"reversed", "in descending key order", kFillScans<make_reversed_scan>},
    {"clustered", "one shipper per file, in loads of adjacent ids, which misleads a sample",
     kFillScans<make_clustered_scan>},
    {"long-prefix", "keys differ only after 40 bytes", fill_with<write_long_prefix>,
     FileLayout::kEqual, kScanEventSize, 40 + kScanKeySize, "parcel_id=0:60,scan_time=60:8:int-be"},
    {"duplicates", "about 100 byte-identical copies of each record",
     kFillScans<make_duplicate_scan>},
    {"small-files", "half of the scans in one file, half in small files (100,000 at 10 GB)",
     kFillScans<make_ordinary_scan>, FileLayout::kSmallBesideOneLarge},
    {"tiny-records", "random records of 8 bytes", fill_uniform, FileLayout::kEqual, 8, 4,
     "parcel_number=0:4:uint-le"},
    {"large-records", "scans of 4 KiB that end in an incompressible image",
     kFillScans<make_ordinary_scan>, FileLayout::kEqual, 4096},
    {"mixed-keys", "a key with fields of every type, some descending", fill_with<write_mixed_key>,
     FileLayout::kEqual, kScanEventSize, 36,
     "zone=0:2:desc,priority=2:1:int-be,weight=3:2:uint-le:desc,surcharge=5:4:int-le,"
     "route=9:4:uint-be,account=28:8:uint-le,scan_time=20:8:int-be:desc"},
    {"failed-reads", "20% of the parcel ids are all spaces, zeros or NUL bytes",
     fill_with<write_failed_read>},
    {.name = "replayed-batch",
     .description = "a batch of 1% of the scans is uploaded 30 more times",
     .fill_records = kFillScans<make_replayed_scan>,
     .has_overlapping_files = true},
    {"reset-clock", "20% of the scan times are within an hour of 1970, half of them negative",
     kFillScans<make_reset_clock_scan>},
    {"giant-shipper", "one shipper has 85% of the parcels", kFillScans<make_giant_shipper_scan>},
    {"depot-files", "files of 5 MB to 1.2 GB that each cover the day; ids increase with time",
     kFillScans<make_daily_depot_scan>, FileLayout::kUneven},
    {"telemetry-files", "depot files whose payload is binary measurements",
     fill_with<write_depot_scan<write_telemetry_event>>, FileLayout::kUneven},
    {"message-files", "depot files whose payload is text fields of varying length",
     fill_with<write_depot_scan<write_message_event>>, FileLayout::kUneven},
    {"hourly-depot-files", "depot files that each cover one hour, in 24 directories",
     kFillScans<make_hourly_depot_scan>, FileLayout::kUnevenHourly},
    {"counter-ids", "files of 2.5 GB that compress 50-fold; uneven id prefixes and one hot key",
     fill_counter_ids, FileLayout::kLargeEqual},
};

}  // namespace

std::span<const Distribution> get_distributions() { return kDistributions; }

Result<const Distribution*> find_distribution(std::string_view name) {
  std::string valid_names;
  for (const Distribution& distribution : kDistributions) {
    if (distribution.name == name) return &distribution;
    valid_names += fmt::format("{}{}", valid_names.empty() ? "" : ", ", distribution.name);
  }
  return make_error(StatusCode::kInvalidArgument, "distribution={} is not one of: {}", name,
                    valid_names);
}

}  // namespace rangesort::tools
