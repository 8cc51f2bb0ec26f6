#include "model_input.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "base/status.h"

namespace rangesort::simulation {
namespace {

using namespace std::string_view_literals;

constexpr int kKeyShift = 32;
constexpr Record kKeyIncrement = Record{1} << kKeyShift;
// The start of a zstd frame: three blocks of 128 KiB of zeros, more than a coordinator reads.
constexpr std::string_view kZstdHead = "\x28\xb5\x2f\xfd\0\x38\2\0\x10\0\2\0\x10\0\2\0\x10\0"sv;
constexpr std::string_view kEmptyZstdFrame = "\x28\xb5\x2f\xfd\x20\0\1\0\0"sv;

}  // namespace

std::string get_key(Record record) {
  const uint64_t key = record >> kKeyShift;
  return {static_cast<char>(key >> 16), static_cast<char>(key >> 8), static_cast<char>(key)};
}

uint64_t hash_record(Record record) {
  const uint64_t product = (record + 1) * 0x9e3779b97f4a7c15;
  return product ^ (product >> 29);
}

std::string encode_records(std::span<const Record> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

ModelCut::ModelCut(const proto::Cut& cut)
    : first_record(0), run_id(cut.run_id()), ordinal(cut.ordinal()) {
  RS_CHECK(cut.key().size() == get_key(0).size());
  for (const char byte : cut.key()) first_record = first_record << 8 | static_cast<uint8_t>(byte);
  first_record <<= kKeyShift;
}

ModelInterval::ModelInterval(const proto::Interval& interval) {
  if (interval.has_lower()) lower.emplace(interval.lower());
  if (interval.has_upper()) upper.emplace(interval.upper());
}

size_t ModelRun::count_left(const ModelCut& cut) const {
  const auto count_below = [&](Record bound) -> size_t {
    return std::ranges::lower_bound(records, bound) - records.begin();
  };
  if (summary.run_id() > cut.run_id) return count_below(cut.first_record);
  const size_t upper_count = count_below(cut.first_record + kKeyIncrement);
  if (summary.run_id() < cut.run_id) return upper_count;
  return std::clamp<size_t>(cut.ordinal, count_below(cut.first_record), upper_count);
}

std::span<const Record> ModelRun::find_slice(const ModelInterval& interval) const {
  return std::span(records)
      .first(interval.upper ? count_left(*interval.upper) : records.size())
      .subspan(interval.lower ? count_left(*interval.lower) : 0);
}

ModelInput::ModelInput(EventLoop& loop, storage::MemoryStorage& storage,
                       const std::vector<int64_t>& file_record_counts, bool is_skewed,
                       bool has_compressed_files)
    : storage_(storage),
      record_count_(std::reduce(file_record_counts.begin(), file_record_counts.end())) {
  const int64_t hot_percent = is_skewed ? loop.draw_choice({0, 0, 5, 50, 100}) : 0;
  const int64_t hot_value = loop.draw_choice({0, 30000, 65535});
  const int64_t max_value = is_skewed ? loop.draw_choice({2, 200, 65535}) : 65535;
  const int64_t max_time = loop.draw_percent(30) ? 0 : 255;
  std::vector<Record> records(record_count_);
  for (Record& record : records) {
    const int64_t value =
        loop.draw_percent(hot_percent) ? hot_value : loop.draw_integer(0, max_value);
    record = (value << 8 | loop.draw_integer(0, max_time)) * kKeyIncrement;
  }
  if (is_skewed && loop.draw_percent(30)) std::ranges::sort(records);
  if (loop.draw_percent(50)) std::ranges::reverse(records);
  for (size_t index = 0; index < records.size(); ++index) records[index] |= index;

  size_t start = 0;
  for (const int64_t count : file_record_counts) {
    std::string url = fmt::format("{}/{:04}.dat", kInputUrl, current_versions_.size());
    if (has_compressed_files && loop.draw_percent(70)) {
      compressed_files_[url += ".zst"] = {
          .states_size = count > 1 && loop.draw_percent(60),
          .size_error = loop.draw_choice({0, 0, 0, -1, 1}),
          .frame_record_count = static_cast<uint64_t>(loop.draw_choice({3, 50, 1'000'000}))};
    }
    write_file(url, {records.data() + start, records.data() + start + count});
    start += count;
  }
}

void ModelInput::write_file(const std::string& url, std::vector<Record> records) {
  std::string head;
  if (compressed_files_.contains(url)) head = records.empty() ? kEmptyZstdFrame : kZstdHead;
  storage_.put_file(url, head + encode_records(records));
  current_versions_[url] = storage_.get_file_info(url).value().version;
  contents_[current_versions_[url]] = std::move(records);
}

void ModelInput::replace_file(EventLoop& loop, bool keeps_content) {
  const auto& [url, version] = *std::next(current_versions_.begin(),
                                          loop.draw_integer(0, std::ssize(current_versions_) - 1));
  const std::vector<Record>& old_records = contents_.at(version);
  std::vector<Record> records = old_records;
  for (size_t index = 0; !keeps_content && index < records.size(); ++index) {
    const Record key = old_records[records.size() - 1 - index] & ~(kKeyIncrement - 1);
    records[index] = key | (records[index] & (kKeyIncrement - 1));
  }
  write_file(url, std::move(records));
}

std::vector<proto::InputFile> ModelInput::find_modified_files(const Extents& extents) const {
  std::vector<proto::InputFile> files;
  for (const proto::Extent& extent : extents) {
    const std::string& version = current_versions_.at(extent.file().url());
    if (version != extent.file().version()) files.emplace_back(extent.file()).set_version(version);
  }
  return files;
}

proto::Measurements ModelInput::measure_files(const proto::MeasureTask& task) const {
  proto::Measurements measurements;
  for (const proto::Extent& extent : task.extents()) {
    const CompressedFile& file = compressed_files_.at(extent.file().url());
    const bool is_stated = file.states_size && task.uses_stated_sizes();
    const uint64_t record_count =
        contents_.at(extent.file().version()).size() + (is_stated ? file.size_error : 0);
    proto::Measurements::File& measurement = *measurements.add_files();
    measurement.set_size_bytes(record_count * kRecordSize);
    measurement.set_size_state(is_stated ? proto::SIZE_STATED : proto::SIZE_EXACT);
    for (uint64_t index = file.frame_record_count; index < record_count;
         index += file.frame_record_count) {
      measurement.mutable_entry_points()->add_compressed_offsets(index);
      measurement.mutable_entry_points()->add_offsets(index * kRecordSize - 1);
    }
  }
  return measurements;
}

std::optional<std::string> ModelInput::find_misstated_file(const Extents& extents) const {
  for (const proto::Extent& extent : extents) {
    const proto::InputFile& file = extent.file();
    if (extent.offset_bytes() + extent.size_bytes() == file.size_bytes() &&
        file.size_bytes() != contents_.at(file.version()).size() * kRecordSize) {
      return file.url();
    }
  }
  return std::nullopt;
}

std::span<const Record> ModelInput::get_records(const proto::Extent& extent) const {
  RS_CHECK(extent.offset_bytes() + extent.size_bytes() <= extent.file().size_bytes());
  return std::span(contents_.at(extent.file().version()))
      .subspan(extent.offset_bytes() / kRecordSize, extent.size_bytes() / kRecordSize);
}

std::vector<Record> ModelInput::read_records(const Extents& extents) const {
  std::vector<Record> records;
  for (const proto::Extent& extent : extents) {
    std::ranges::copy(get_records(extent), std::back_inserter(records));
  }
  return records;
}

// A Record holds its index, so the sum of hashes already depends on the order.
sort::ContentDigests ModelInput::compute_digests(const Extents& extents) const {
  sort::ContentDigests digests;
  for (const proto::Extent& extent : extents) {
    uint64_t checksum = 0;
    for (const Record record : get_records(extent)) checksum += hash_record(record);
    proto::ContentDigest& digest = *digests.Add();
    digest.set_checksum(checksum);
    digest.set_first_record_checksum(hash_record(get_records(extent).front()));
  }
  return digests;
}

RunPointer ModelInput::create_run(uint32_t run_id, const Extents& extents, bool is_modified) const {
  const auto run = std::make_shared<ModelRun>();
  run->records = read_records(extents);
  if (is_modified) run->records.back() |= kKeyIncrement - 1;
  std::ranges::sort(run->records);
  run->summary.set_run_id(run_id);
  *run->summary.mutable_extent_digests() = compute_digests(extents);
  run->summary.set_version_hash(sort::compute_version_hash(extents));
  run->summary.set_record_count(run->records.size());
  run->summary.set_stored_bytes(run->records.size() * kRecordSize);
  for (const Record record : run->records) {
    run->summary.set_checksum(run->summary.checksum() + hash_record(record));
  }
  return run;
}

std::vector<Record> ModelInput::compute_expected_output(
    const std::vector<proto::InputFile>& files) const {
  std::vector<Record> records;
  for (const proto::InputFile& file : files) {
    std::ranges::copy(contents_.at(file.version()), std::back_inserter(records));
  }
  std::ranges::stable_sort(records, {}, [](Record record) { return record >> kKeyShift; });
  return records;
}

uint64_t sum_bytes(const ModelInput::Extents& extents) {
  uint64_t size_bytes = 0;
  for (const proto::Extent& extent : extents) size_bytes += extent.size_bytes();
  return size_bytes;
}

}  // namespace rangesort::simulation
