#include "model_input.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "base/status.h"
#include "partition/identity_hash.h"
#include "partition/splits.h"
#include "sort/checksum.h"

namespace rangesort::simulation {
namespace {

using namespace std::string_view_literals;

constexpr Record kKeyIncrement = Record{1} << kKeyShift;
// The start of a zstd frame: three blocks of 128 KiB of zeros, more than a coordinator reads.
constexpr std::string_view kZstdHead = "\x28\xb5\x2f\xfd\0\x38\2\0\x10\0\2\0\x10\0\2\0\x10\0"sv;
constexpr std::string_view kEmptyZstdFrame = "\x28\xb5\x2f\xfd\x20\0\1\0\0"sv;

}  // namespace

std::string get_key(Record record) {
  const uint64_t key = record >> kKeyShift;
  return {static_cast<char>(key >> 16), static_cast<char>(key >> 8), static_cast<char>(key)};
}

void sort_stably(std::vector<Record>& records) {
  std::ranges::stable_sort(records, {}, [](Record record) { return record >> kKeyShift; });
}

uint64_t compute_checksum(std::span<const Record> records) {
  return sort::compute_record_checksum(std::as_bytes(records), sizeof(Record));
}

std::string encode_records(std::span<const Record> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

std::vector<Record> decode_records(std::string_view content) {
  std::vector<Record> records(content.size() / sizeof(Record));
  content.copy(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record));
  return records;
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
  if (run_id > cut.run_id) return count_below(cut.first_record);
  const size_t upper_count = count_below(cut.first_record + kKeyIncrement);
  if (run_id < cut.run_id) return upper_count;
  return std::clamp<size_t>(cut.ordinal - std::min(cut.ordinal, omitted_count),
                            count_below(cut.first_record), upper_count);
}

std::span<const Record> ModelRun::find_slice(const ModelInterval& interval) const {
  return records.first(interval.upper ? count_left(*interval.upper) : records.size())
      .subspan(interval.lower ? count_left(*interval.lower) : 0);
}

ModelInput::ModelInput(EventLoop& loop, storage::MemoryStorage& storage,
                       const std::vector<int64_t>& file_record_counts, bool is_skewed,
                       bool has_compressed_files, bool has_sorted_files)
    : loop_(loop),
      storage_(storage),
      record_count_(std::reduce(file_record_counts.begin(), file_record_counts.end())),
      hot_percent_(is_skewed ? loop.draw_choice({0, 0, 5, 50, 100}) : 0),
      hot_value_(loop.draw_choice({0, 30000, 65535})),
      max_value_(is_skewed ? loop.draw_choice({2, 200, 65535}) : 65535),
      max_time_(loop.draw_percent(30) ? 0 : 255) {
  std::vector<Record> records = draw_records(record_count_);
  if (is_skewed && loop.draw_percent(30)) std::ranges::sort(records);
  if (loop.draw_percent(50)) std::ranges::reverse(records);

  const int64_t sorted_percent = has_sorted_files ? loop.draw_choice({50, 100}) : 0;
  auto start = records.begin();
  auto sorted_end = start;
  for (size_t index = 0; index < file_record_counts.size(); ++index) {
    const int64_t count = file_record_counts[index];
    const std::string url = fmt::format("{}/{:04}.dat", kInputUrl, index);
    if (has_sorted_files && start >= sorted_end && loop.draw_percent(sorted_percent)) {
      const auto counts = std::span(file_record_counts).subspan(index);
      sorted_end =
          start + std::reduce(counts.begin(),
                              counts.begin() +
                                  loop.draw_integer(1, std::min<int64_t>(3, std::ssize(counts))));
      std::ranges::stable_sort(start, sorted_end, {}, get_key);
    }
    if (start >= sorted_end && has_compressed_files && loop.draw_percent(70)) {
      store_file(url + ".zst", draw_encoding({start, start + count}));
    } else {
      store_file(url, {{start, start + count}});
    }
    start += count;
  }
}

std::string ModelInput::find_version(const std::string& url) const {
  const auto version = get_versions().find(url);
  return version == get_versions().end() ? "" : version->second;
}

bool ModelInput::has_other_version(const Extents& extents) const {
  return std::ranges::any_of(extents, [&](const proto::Extent& extent) {
    return find_version(extent.file().url()) != extent.file().version();
  });
}

std::span<const Record> ModelInput::get_records(const proto::Extent& extent,
                                                const std::string& version) const {
  std::span<const Record> records = get_content(version).records;
  records = records.subspan(std::min<size_t>(extent.offset_bytes() / kRecordSize, records.size()));
  if (extent.size_bytes() == 0) return records;
  return records.first(std::min<size_t>(extent.size_bytes() / kRecordSize, records.size()));
}

void ModelInput::estimate_size(proto::InputFile& file) const {
  const FileContent& content = get_content(file.version());
  const bool has_seek_table = content.frame_count > 0 && !content.is_truncated;
  file.set_frame_count(has_seek_table ? content.frame_count : 0);
  file.set_size_bytes(content.records.size() * (has_seek_table ? 100 : content.estimated_percent) /
                      100 * kRecordSize);
}

void ModelInput::describe_sorted_files(std::span<proto::InputFile> files) const {
  const proto::InputFile* previous = nullptr;
  for (proto::InputFile& file : files) {
    const std::vector<Record>& records = get_content(file.version()).records;
    if (is_compressed_url(file.url()) || records.empty() ||
        !std::ranges::is_sorted(records, {}, get_key)) {
      previous = nullptr;
      continue;
    }
    proto::SortedRange& range = *file.mutable_sorted_range();
    range.set_first_key(get_key(records.front()));
    range.set_last_key(get_key(records.back()));
    range.set_record_count(records.size());
    range.set_unit_count(records.size());
    range.set_block_digest(partition::IdentityHash().add_bytes(encode_records(records)).get_hash());
    file.set_checksum(compute_checksum(records));
    file.set_sorted_output_url(file.url() + ".output");
    if (previous != nullptr && previous->sorted_range().last_key() <= range.first_key()) {
      file.set_sorted_output_url(previous->sorted_output_url());
      range.set_first_ordinal(previous->sorted_range().first_ordinal() +
                              previous->sorted_range().unit_count());
    }
    proto::KeySamples samples;
    const size_t stride = record_count_ % 3 == 0 ? records.size() : record_count_ % 3;
    for (size_t offset = stride; offset < records.size(); offset += stride) {
      samples.add_offsets(offset);
      samples.add_keys(get_key(records[offset]));
    }
    range.set_samples(samples.SerializeAsString());
    previous = &file;
  }
}

std::string ModelInput::draw_url() const {
  return std::next(get_versions().begin(), loop_.draw_integer(0, std::ssize(get_versions()) - 1))
      ->first;
}

std::vector<Record> ModelInput::draw_records(size_t record_count) {
  std::vector<Record> records(record_count);
  for (Record& record : records) {
    const int64_t value =
        loop_.draw_percent(hot_percent_) ? hot_value_ : loop_.draw_integer(0, max_value_);
    record = (value << 8 | loop_.draw_integer(0, max_time_)) * kKeyIncrement;
    record |= next_serial_number_++;
  }
  return records;
}

FileContent ModelInput::draw_encoding(std::vector<Record> records) const {
  const size_t frame_count = records.size() / loop_.draw_choice({3, 50}) + 1;
  return {.records = std::move(records),
          .frame_count = loop_.draw_percent(40) ? static_cast<uint32_t>(frame_count) : 0,
          .estimated_percent = loop_.draw_choice({100, 90, 110, 0, 30, 400}),
          .padding_bytes = static_cast<size_t>(loop_.draw_integer(0, 3))};
}

void ModelInput::store_file(const std::string& url, FileContent content) {
  std::string bytes = encode_records(content.records) + (content.is_truncated ? "x" : "");
  if (is_compressed_url(url)) {
    bytes = bytes.empty() ? std::string(kEmptyZstdFrame)
                          : std::string(kZstdHead) + bytes + std::string(content.padding_bytes, 0);
  }
  storage_.put_file(url, std::move(bytes));
  const std::string version = storage_.get_file_info(url).value().version;
  history_.back()[url] = version;
  contents_[version] = std::move(content);
}

void ModelInput::write_file(const std::string& url, FileContent content) {
  history_.push_back(history_.back());
  store_file(url, std::move(content));
}

void ModelInput::remove_file(const std::string& url) {
  history_.push_back(history_.back());
  history_.back().erase(url);
  RS_CHECK(storage_.delete_file(url).ok());
}

void ModelInput::rename_file(const std::string& url, const std::string& new_url) {
  storage::MemoryStorage::Files files = storage_.get_files();
  files[new_url] = files.extract(url).mapped();
  storage_.set_files(std::move(files));
  history_.push_back(history_.back());
  history_.back()[new_url] = history_.back().extract(url).mapped();
}

void ModelInput::replace_file(bool keeps_content) {
  const std::string url = draw_url();
  FileContent content = get_content(find_version(url));
  if (!keeps_content) std::ranges::reverse(content.records);
  write_file(url, std::move(content));
}

uint64_t sum_bytes(const ModelInput::Extents& extents) {
  uint64_t size_bytes = 0;
  for (const proto::Extent& extent : extents) {
    size_bytes += partition::estimate_extent_bytes(extent);
  }
  return size_bytes;
}

}  // namespace rangesort::simulation
