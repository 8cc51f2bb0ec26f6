#include "model_input.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <tuple>

#include "base/status.h"

namespace rangesort::simulation {

uint64_t hash_record(uint32_t record_index) {
  const uint64_t product = (record_index + uint64_t{1}) * 0x9e3779b97f4a7c15;
  return product ^ (product >> 29);
}

size_t ModelRun::count_left(const proto::Cut& cut) const {
  const auto is_left = [&](const auto& record) {
    using Position = std::tuple<const std::string&, uint32_t, uint64_t>;
    return Position(record.first, summary.run_id(), &record - records.data()) <
           Position(cut.key(), cut.run_id(), cut.ordinal());
  };
  return std::ranges::partition_point(records, is_left) - records.begin();
}

std::pair<size_t, size_t> ModelRun::find_slice(const proto::Interval& interval) const {
  return {interval.has_lower() ? count_left(interval.lower()) : 0,
          interval.has_upper() ? count_left(interval.upper()) : records.size()};
}

ModelInput::ModelInput(EventLoop& loop) {
  const int64_t record_count = loop.draw_integer(0, loop.draw_percent(10) ? 20 : 2000);
  const int64_t hot_percent = std::array{0, 0, 5, 50, 100}[loop.draw_integer(0, 4)];
  const int64_t hot_value = std::array{0, 30000, 65535}[loop.draw_integer(0, 2)];
  const int64_t max_value = std::array{2, 200, 65535}[loop.draw_integer(0, 2)];
  const int64_t max_time = loop.draw_percent(30) ? 0 : 255;
  for (int64_t index = 0; index < record_count; ++index) {
    const int64_t value =
        loop.draw_percent(hot_percent) ? hot_value : loop.draw_integer(0, max_value);
    keys_.push_back({static_cast<char>(value >> 8), static_cast<char>(value),
                     static_cast<char>(loop.draw_integer(0, max_time))});
  }
  if (loop.draw_percent(30)) std::ranges::sort(keys_);
  if (loop.draw_percent(50)) std::ranges::reverse(keys_);
  for (int64_t start = 0; start < record_count;) {
    const int64_t count = std::min(loop.draw_integer(0, record_count), record_count - start);
    proto::InputFile& file = files_.emplace_back();
    file.set_url(fmt::format("/input/{:04}", files_.size()));
    file.set_size_bytes(count * kRecordSize);
    file.set_version(std::to_string(start));
    start += count;
  }
}

std::vector<uint32_t> ModelInput::read_records(const Extents& extents) const {
  std::vector<uint32_t> indexes;
  for (const proto::Extent& extent : extents) {
    RS_CHECK(extent.offset_bytes() + extent.size_bytes() <= extent.file().size_bytes());
    const uint64_t first =
        std::stoul(extent.file().version()) + extent.offset_bytes() / kRecordSize;
    for (uint64_t index = 0; index < extent.size_bytes() / kRecordSize; ++index) {
      indexes.push_back(first + index);
    }
  }
  return indexes;
}

RunPointer ModelInput::create_run(uint32_t run_id, const Extents& extents, bool is_modified) const {
  const auto run = std::make_shared<ModelRun>();
  for (const uint32_t index : read_records(extents)) run->records.emplace_back(keys_[index], index);
  std::ranges::sort(run->records);
  if (is_modified) run->records.front().second = keys_.size();
  run->summary.set_run_id(run_id);
  run->summary.set_record_count(run->records.size());
  for (const auto& [key, index] : run->records) {
    run->summary.set_checksum(run->summary.checksum() + hash_record(index));
  }
  return run;
}

std::vector<uint32_t> ModelInput::compute_expected_output() const {
  std::vector<uint32_t> indexes(keys_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(
      indexes, {}, [&](uint32_t index) -> auto& { return keys_[index]; });
  return indexes;
}

}  // namespace rangesort::simulation
