#include "worker/run_sorter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/memory_layout.h"
#include "sort/checksum.h"
#include "sort/record_merger.h"
#include "worker/source_offsets.h"

namespace rangesort::worker {

uint32_t RunSorter::count_passes(uint64_t memory_bytes, uint32_t record_size,
                                 uint64_t record_count) {
  uint32_t pass_count = 1;
  for (uint64_t count = (record_count - 1) / get_chunk_capacity(memory_bytes, record_size);
       count > 0; count /= get_max_merge_fan_in(memory_bytes)) {
    ++pass_count;
  }
  return pass_count;
}

RunSorter::RunSorter(const Options& options, std::span<std::byte> memory)
    : options_{options.scratch,      options.run_set.is_shuffle_local(),
               options.scratch_load, options.on_written,
               options.set_activity, options.run_directory_url},
      record_size_(options.run_set.get_format().get_unit_size()),
      memory_(memory),
      staging_(memory.first(get_staging_bytes(memory.size()))),
      chunk_plan_(std::make_shared<run::RunPlan>(run::RunPlan{options.run_set.get_format()})),
      omitted_{.min_key = options.min_key} {}

Result<std::span<std::byte>> RunSorter::start_load(uint64_t max_record_count) {
  if (load_record_count_ > 0) RS_RETURN_IF_ERROR(spill_load());
  const uint64_t record_count =
      std::min(max_record_count, get_chunk_capacity(memory_.size(), record_size_));
  std::span<std::byte> memory = memory_.subspan(staging_.size());
  const size_t size_bytes = record_count * record_size_;
  const std::span<std::byte> records =
      take_prefix(memory, round_up(size_bytes, 16)).first(size_bytes);
  sorter_ = sort::make_record_sorter(chunk_plan_->format.get_layout(), records,
                                     take_prefix(memory, record_count * kSortBytesPerRecord));
  load_ = records;
  is_load_filtered_ = omitted_.min_key.empty();
  return records;
}

void RunSorter::add_records(uint64_t record_count) {
  load_record_count_ += record_count;
  if (is_load_filtered_) sorter_->index_records(load_record_count_);
}

void RunSorter::start_source() {
  if (chunk_plan_->format.stores_sources()) source_starts_.push_back(load_record_count_);
}

// Moves the records from min_key on to the start of the load. That waits for its end, because a
// repeated request may write the buffer again. The last record stays, so that no file is empty.
void RunSorter::omit_records() {
  const sort::RecordLayout& layout = chunk_plan_->format.get_layout();
  std::array<uint64_t, sort::kHashBatchCount> hashes{};
  uint64_t kept_count = 0;
  auto source_start = source_starts_.begin();
  for (uint64_t first = 0; first < load_record_count_; first += hashes.size()) {
    const uint64_t count = std::min<uint64_t>(hashes.size(), load_record_count_ - first);
    sort::hash_records(load_.subspan(first * record_size_), record_size_,
                       std::span(hashes).first(count));
    for (uint64_t index = first; index < first + count; ++index) {
      while (source_start != source_starts_.end() && *source_start == index)
        *source_start++ = kept_count;
      const std::byte* const record = &load_[index * record_size_];
      if (layout.compare_key(record, omitted_.min_key) >= 0 || index + 1 == load_record_count_) {
        std::memmove(&load_[kept_count++ * record_size_], record, record_size_);
      } else {
        omitted_checksum_ += hashes[index - first];
      }
    }
    sorter_->index_records(kept_count);
  }
  omitted_.record_count += std::exchange(load_record_count_, kept_count) - kept_count;
}

void RunSorter::start_sort() {
  if (load_record_count_ == 0) return;  // All records of the last load are retracted.
  options_.set_activity(Activity::kSort);
  if (!std::exchange(is_load_filtered_, true)) omit_records();
  sorter_->start_sort(load_record_count_);
}

Status RunSorter::spill_load() {
  start_sort();
  const run::RunSummary summary = {chunks_.size(), std::exchange(load_record_count_, 0)};
  RS_ASSIGN_OR_RETURN(SortedFile chunk, write_load(*chunk_plan_, summary));
  chunks_.push_back(std::move(chunk));
  std::ranges::fill(source_starts_, 0);
  return {};
}

Result<SortedFile> RunSorter::write_load(const run::RunPlan& plan, const run::RunSummary& summary) {
  if (source_starts_.empty()) return write_sorted_file(options_, plan, summary, *sorter_, staging_);
  return write_sorted_file(
      options_, plan, summary,
      *add_source_offsets(*sorter_, record_size_, summary.record_count, source_starts_), staging_);
}

Result<SortedFile> RunSorter::write_unchecked_run(const run::RunPlan& plan,
                                                  const run::RunSummary& summary) {
  if (chunks_.empty()) return write_load(plan, summary);
  if (load_record_count_ > 0) RS_RETURN_IF_ERROR(spill_load());
  const size_t fan_in = get_max_merge_fan_in(memory_.size());
  while (chunks_.size() > fan_in) {
    std::vector<SortedFile> chunks = std::exchange(chunks_, {});
    for (size_t begin = 0; begin < chunks.size(); begin += fan_in) {
      const auto first = std::make_move_iterator(chunks.begin()) + begin;
      const std::vector<SortedFile> group(first, first + std::min(fan_in, chunks.size() - begin));
      RS_ASSIGN_OR_RETURN(SortedFile merged, merge_chunks(group, *chunk_plan_, {begin}));
      chunks_.push_back(std::move(merged));
    }
  }
  return merge_chunks(std::exchange(chunks_, {}), plan, summary);
}

Result<SortedFile> RunSorter::write_run(const run::RunPlan& plan, const run::RunSummary& expected) {
  start_sort();
  run::RunSummary kept = expected;
  kept.record_count -= omitted_.record_count;
  kept.checksum -= omitted_checksum_;
  kept.omitted = omitted_;
  RS_ASSIGN_OR_RETURN(SortedFile run, write_unchecked_run(plan, kept));
  RS_RETURN_IF_ERROR(check_sorted_records(run.summary, kept));
  return run;
}

Result<SortedFile> RunSorter::merge_chunks(std::span<const SortedFile> chunks,
                                           const run::RunPlan& plan, run::RunSummary summary) {
  summary.record_count = 0;
  for (const SortedFile& chunk : chunks) summary.record_count += chunk.summary.record_count;
  RS_ASSIGN_OR_RETURN(
      const std::unique_ptr<ChunkScanner> scanner,
      ChunkScanner::open(options_, chunk_plan_, chunks, memory_.subspan(staging_.size())));
  const sort::RecordLayout& layout = chunk_plan_->format.get_layout();
  const std::unique_ptr<sort::RecordSource> merger =
      source_starts_.empty()
          ? sort::make_record_merger(
                layout, chunks.size(),
                [&](size_t index) { return scanner->read_block(index, nullptr); })
          : merge_source_offsets(layout, *scanner, chunks.size());
  return write_sorted_file(options_, plan, summary, *merger, staging_);
}

}  // namespace rangesort::worker
