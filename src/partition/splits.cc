#include "partition/splits.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

#include "base/sizes.h"
#include "base/status.h"
#include "partition/identity_hash.h"
#include "proto/input_file.h"

namespace rangesort::partition {
namespace {

// A running map keeps about 1.5 KiB for each of its files outside the arena.
constexpr uint32_t kMaxFilesPerSplit = 512;
// It also keeps several copies of their URLs there.
constexpr uint64_t kMaxUrlBytesPerSplit = 256 * kKiB;

// Calls `visit` with the index of each file that has an extent, that file, and the extent's size.
void visit_extents(const proto::PinnedInputs& inputs, const proto::Split& split,
                   const auto& visit) {
  for (uint32_t index = split.first_file_index();
       index < split.first_file_index() + split.file_count(); ++index) {
    const proto::InputFile& file = inputs.get_file(index);
    if (estimate_file_bytes(file) == 0) continue;
    visit(index, file,
          split.size_bytes() > 0 || proto::is_compressed(file)
              ? split.size_bytes()
              : file.size_bytes() - split.offset_bytes());
  }
}

uint64_t estimate_part_bytes(const proto::InputFile& file, uint64_t offset_bytes,
                             uint64_t size_bytes) {
  return size_bytes > 0 ? size_bytes : std::max(file.size_bytes(), offset_bytes + 1) - offset_bytes;
}

void add_file_version(const proto::InputFile& file, uint64_t offset_bytes, IdentityHash& hash) {
  hash.add_bytes(file.version()).add_values({proto::get_stored_bytes(file)});
  if (file.has_sources()) hash.add_values({hash_sources(file)});
  if (file.is_included()) hash.add_values({1});  // Its map omits checks.
  if (offset_bytes > 0) return;                  // The map of a file's start confirms its hashes.
  for (const std::string& expected : file.expected_hashes()) hash.add_bytes(expected);
}

class SplitPlanner {
 public:
  SplitPlanner(const proto::JobRecord& job, const SplitSizes& sizes)
      : job_(job), inputs_(job), sizes_(sizes), record_size_(job.request().record_size()) {}

  void add_file(uint32_t index) {
    const proto::InputFile& file = inputs_.get_file(index);
    const uint64_t size_bytes = estimate_file_bytes(file);
    if (size_bytes == 0) return;
    const bool is_compressed = proto::is_compressed(file);
    const uint64_t run_record_count =
        is_compressed ? sizes_.compressed_run_record_count : sizes_.raw_run_record_count;
    const uint64_t record_count = divide_rounding_up(size_bytes, record_size_);
    const uint64_t part_count =
        std::min({std::max(divide_rounding_up(record_count, run_record_count),
                           (size_bytes + sizes_.target_bytes / 2) / sizes_.target_bytes),
                  record_count, is_compressed ? file.frame_count() : UINT64_MAX});
    if (part_count > 1 && is_divisible(job_.request(), file))
      return add_parts(index, run_record_count, record_count, part_count);
    if (!can_extend_group(index, size_bytes, run_record_count)) {
      group_url_bytes_ = 0;
      proto::Split& split = splits_.emplace_back();
      split.set_first_file_index(index);
      split.set_run_record_count(run_record_count);
      group_bytes_ = 0;
    }
    proto::Split& group = splits_.back();
    group.set_file_count(index + 1 - group.first_file_index());
    group.set_run_record_count(std::min(group.run_record_count(), run_record_count));
    group_bytes_ += size_bytes;
    group_url_bytes_ += file.url().size();
  }

  // Call at a file that has a split already.
  void end_group() { group_bytes_ = 0; }

  std::vector<proto::Split> take_splits() {
    for (proto::Split& split : splits_) set_split_id(job_, inputs_, split);
    return std::move(splits_);
  }

 private:
  bool can_extend_group(uint32_t index, uint64_t size_bytes, uint64_t run_record_count) const {
    if (group_bytes_ == 0) return false;
    const proto::Split& group = splits_.back();
    return index - group.first_file_index() < kMaxFilesPerSplit &&
           group_url_bytes_ < kMaxUrlBytesPerSplit &&
           group_bytes_ + size_bytes / 2 <= sizes_.target_bytes &&
           group_bytes_ + size_bytes <=
               std::min(group.run_record_count(), run_record_count) * record_size_;
  }

  void add_parts(uint32_t index, uint64_t run_record_count, uint64_t record_count,
                 uint64_t part_count) {
    end_group();
    uint64_t offset_bytes = 0;
    for (uint64_t part = 0; part < part_count; ++part) {
      proto::Split& split = splits_.emplace_back();
      split.set_first_file_index(index);
      split.set_file_count(1);
      split.set_offset_bytes(offset_bytes);
      split.set_run_record_count(run_record_count);
      // The last part reads to the end of the file, whatever was estimated.
      if (part + 1 < part_count) {
        // Maps run largest first, and a defect of text counts only once the earlier parts are read.
        const uint64_t rank = job_.request().has_text_format() ? part_count - 1 - part : part;
        split.set_size_bytes((record_count + rank) / part_count * record_size_);
      }
      offset_bytes += split.size_bytes();
    }
  }

  const proto::JobRecord& job_;
  const proto::PinnedInputs inputs_;
  const SplitSizes sizes_;
  const uint32_t record_size_;
  std::vector<proto::Split> splits_;
  uint64_t group_bytes_ = 0;  // Of the last split, if more files may join it.
  uint64_t group_url_bytes_ = 0;
};

}  // namespace

void visit_unplanned_files(const proto::JobRecord& job,
                           const std::function<void(uint32_t)>& visit) {
  uint32_t index = 0;
  for (const proto::Split& split : job.splits()) {
    for (; index < split.first_file_index(); ++index) visit(index);
    index = split.first_file_index() + split.file_count();
  }
  for (; index < job.packed_inputs().file_count(); ++index) visit(index);
}

void set_split_id(const proto::JobRecord& job, const proto::PinnedInputs& inputs,
                  proto::Split& split) {
  IdentityHash hash(job.run_set_id());
  for (uint32_t index = 0; index < split.file_count(); ++index) {
    hash.add_bytes(inputs.get_file(split.first_file_index() + index).url());
  }
  if (split.has_record_start_offset()) hash.add_values({split.record_start_offset()});
  split.set_id(hash.add_values({split.offset_bytes(), split.size_bytes(), split.run_record_count()})
                   .get_hash());
}

uint64_t estimate_file_bytes(const proto::InputFile& file) {
  return proto::is_compressed(file) ? std::max<uint64_t>(file.size_bytes(), 1) : file.size_bytes();
}

uint64_t hash_sources(const proto::InputFile& file) {
  if (!file.has_sources()) return 0;
  IdentityHash hash(file.sources().column().seed());
  for (const uint32_t index : file.sources().retracted_indexes()) hash.add_values({index});
  return hash.add_values({file.sources().first_index()}).get_hash();
}

// The parts of a compressed text file could not be proved without decompressing it. The map of a
// part of text does not know the index of its first record, which a source column needs.
bool is_divisible(const proto::JobRequest& request, const proto::InputFile& file) {
  return !request.has_text_format() || (!proto::is_compressed(file) && !file.has_sources());
}

Extents get_split_extents(const proto::PinnedInputs& inputs, const proto::Split& split,
                          std::vector<uint32_t>* file_indexes) {
  Extents extents;
  visit_extents(inputs, split,
                [&](uint32_t index, const proto::InputFile& file, uint64_t size_bytes) {
                  proto::Extent& extent = *extents.Add();
                  *extent.mutable_file() = file;
                  extent.mutable_file()->clear_digest();
                  // A sample task has a copy of the file for each of its extents.
                  extent.mutable_file()->clear_sorted_range();
                  extent.set_offset_bytes(split.offset_bytes());
                  extent.set_size_bytes(size_bytes);
                  if (file_indexes != nullptr) file_indexes->push_back(index);
                });
  return extents;
}

uint64_t estimate_extent_bytes(const proto::Extent& extent) {
  return estimate_part_bytes(extent.file(), extent.offset_bytes(), extent.size_bytes());
}

uint64_t compute_version_hash(const proto::Split& split, const Extents& extents) {
  IdentityHash hash(split.id());
  for (const proto::Extent& extent : extents) {
    add_file_version(extent.file(), extent.offset_bytes(), hash);
  }
  return hash.add_values({split.reread_count()}).get_hash();
}

SplitSummary summarize_split(const proto::PinnedInputs& inputs, const proto::Split& split) {
  SplitSummary summary;
  IdentityHash hash(split.id());
  visit_extents(inputs, split, [&](uint32_t, const proto::InputFile& file, uint64_t size_bytes) {
    add_file_version(file, split.offset_bytes(), hash);
    summary.size_bytes += estimate_part_bytes(file, split.offset_bytes(), size_bytes);
    summary.has_compressed_file |= proto::is_compressed(file);
  });
  summary.version_hash = hash.add_values({split.reread_count()}).get_hash();
  return summary;
}

uint64_t sum_unplanned_bytes(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  uint64_t sum = 0;
  visit_unplanned_files(
      job, [&](uint32_t index) { sum += estimate_file_bytes(inputs.get_file(index)); });
  return sum;
}

std::vector<proto::Split> plan_splits(const proto::JobRecord& job, const SplitSizes& sizes,
                                      std::span<const ExternalRun> external_runs) {
  SplitPlanner planner(job, sizes);
  uint32_t next_index = 0;
  visit_unplanned_files(job, [&](uint32_t index) {
    if (!external_runs.empty() && index >= external_runs.front().first_file_index) {
      if (index + 1 == external_runs.front().end_file_index)
        external_runs = external_runs.subspan(1);
      return;
    }
    if (std::exchange(next_index, index + 1) != index) planner.end_group();
    planner.add_file(index);
  });
  return planner.take_splits();
}

std::array<proto::Split, 2> halve_split(const proto::JobRecord& job,
                                        const proto::PinnedInputs& inputs,
                                        const proto::Split& split) {
  std::vector<uint32_t> file_indexes;
  const Extents extents = get_split_extents(inputs, split, &file_indexes);
  std::array halves = {split, split};
  auto& [first, second] = halves;
  if (extents.size() > 1) {
    const size_t middle = file_indexes.size() / 2;
    first.set_file_count(file_indexes[middle - 1] + 1 - split.first_file_index());
    second.set_first_file_index(file_indexes[middle]);
    second.set_file_count(split.first_file_index() + split.file_count() - file_indexes[middle]);
  } else {
    const uint32_t record_size = job.request().record_size();
    first.set_size_bytes(extents[0].size_bytes() / record_size / 2 * record_size);
    RS_CHECK(first.size_bytes() > 0);
    second.clear_record_start_offset();
    second.set_offset_bytes(split.offset_bytes() + first.size_bytes());
    if (split.size_bytes() > 0) second.set_size_bytes(split.size_bytes() - first.size_bytes());
  }
  for (proto::Split& half : halves) set_split_id(job, inputs, half);
  return halves;
}

std::vector<proto::Split> find_retained_splits(const proto::JobRecord& job,
                                               std::span<const proto::InputFile> files) {
  absl::flat_hash_map<std::string_view, uint32_t> indexes(files.size());
  for (uint32_t index = 0; index < files.size(); ++index) indexes[files[index].url()] = index;
  const proto::PinnedInputs inputs(job);
  const auto is_same_file = [&](uint32_t pinned_index, uint32_t index) {
    const proto::InputFile& pinned = inputs.get_file(pinned_index);
    return index < files.size() && files[index].url() == pinned.url() &&
           hash_sources(files[index]) == hash_sources(pinned) &&
           proto::get_stored_bytes(files[index]) == proto::get_stored_bytes(pinned) &&
           (proto::is_compressed(pinned) || files[index].size_bytes() == pinned.size_bytes());
  };
  std::vector<proto::Split> retained;
  for (const proto::Split& split : job.splits()) {
    const auto first = indexes.find(inputs.get_file(split.first_file_index()).url());
    if (first == indexes.end()) continue;
    uint32_t count = 0;
    while (count < split.file_count() &&
           is_same_file(split.first_file_index() + count, first->second + count)) {
      ++count;
    }
    if (count == split.file_count())
      retained.emplace_back(split).set_first_file_index(first->second);
  }
  // The order of --input may have changed.
  std::ranges::stable_sort(retained, {}, &proto::Split::first_file_index);
  return retained;
}

}  // namespace rangesort::partition
