// Timing and input data for the micro-benchmarks.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <span>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/memory_layout.h"
#include "sort/record_sorter.h"
#include "tools/distributions.h"

namespace rangesort {

// The slot of a single-threaded worker with the default memory.
inline constexpr uint64_t kSlotBytes = compute_memory_layout(256 * kMiB, 1).slot_bytes;

// Returns the median CPU time of five calls of `function`, in nanoseconds per record.
template <typename Function>
double measure_nanoseconds(size_t record_count, Function function) {
  std::array<double, 5> times{};
  for (double& time : times) {
    const std::clock_t start = std::clock();
    function();
    time = static_cast<double>(std::clock() - start) * 1e9 / CLOCKS_PER_SEC;
  }
  std::ranges::sort(times);
  return times[times.size() / 2] / record_count;
}

// Returns the distributions that the command line names, or all if it names none.
inline std::vector<tools::Distribution> select_distributions(int argument_count, char** arguments) {
  if (argument_count == 1)
    return {tools::get_distributions().begin(), tools::get_distributions().end()};
  std::vector<tools::Distribution> distributions;
  for (const char* name : std::span(arguments, argument_count).subspan(1)) {
    distributions.push_back(*tools::find_distribution(name).value());
  }
  return distributions;
}

// The records of one map task, from the middle of a dataset of 100 GB.
struct Chunk {
  explicit Chunk(const tools::Distribution& distribution)
      : layout(sort::RecordLayout::parse(distribution.key, distribution.record_size).value()),
        record_size(distribution.record_size),
        record_count(get_chunk_capacity(kSlotBytes, record_size)),
        dataset{.seed = 1,
                .record_size = record_size,
                .total_record_count = uint64_t{100'000'000'000} / record_size},
        records(AlignedBuffer::allocate(record_count * record_size).value()),
        sorted_records(AlignedBuffer::allocate(records.size()).value()),
        workspace(AlignedBuffer::allocate(record_count * kSortBytesPerRecord).value()) {
    distribution.fill_records(dataset, dataset.total_record_count / 2, records.get_span());
    RS_CHECK(make_sorter()->read_records(sorted_records.get_span()).value() == record_count);
  }

  std::unique_ptr<sort::RecordSource> make_sorter() const {
    return sort::make_record_sorter(layout, records.get_span(), workspace.get_span());
  }

  sort::RecordLayout layout;
  uint32_t record_size;
  size_t record_count;
  tools::DatasetParameters dataset;
  AlignedBuffer records;
  AlignedBuffer sorted_records;
  AlignedBuffer workspace;
};

}  // namespace rangesort
