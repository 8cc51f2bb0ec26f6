// Usage: sort_benchmark [DISTRIBUTION]...
// Prints the CPU nanoseconds per record of the checksum, of sort and gather, and of merges.
#include <fmt/format.h>

#include <numeric>
#include <random>

#include "measurement.h"
#include "shuffle/block_codec.h"
#include "sort/checksum.h"
#include "sort/record_merger.h"

namespace rangesort {
namespace {

using Slices = std::vector<std::span<const std::byte>>;

// Reads `source` in blocks, as tasks do, and passes each to `consume`.
template <typename Consume>
void read_blocks(const Chunk& chunk, RecordSource& source, Consume consume) {
  std::vector<std::byte> block(kMaxBlockRecordBytes);
  while (const size_t count = source.read_records(block).value()) {
    consume(std::span(block).first(count * chunk.record_size));
  }
}

// Verifies the order and the checksum of one source from `make_source`, then times others.
template <typename MakeSource>
double measure_source(const Chunk& chunk, MakeSource make_source) {
  uint64_t checksum = 0;
  std::string key(chunk.layout.get_key_size(), '\0');
  read_blocks(chunk, *make_source(), [&](std::span<const std::byte> records) {
    checksum += compute_record_checksum(records, chunk.record_size);
    for (size_t offset = 0; offset < records.size(); offset += chunk.record_size) {
      RS_CHECK(chunk.layout.compare_key(&records[offset], key) >= 0);
      chunk.layout.normalize_key(&records[offset], reinterpret_cast<std::byte*>(key.data()));
    }
  });
  RS_CHECK(checksum == compute_record_checksum(chunk.records.get_span(), chunk.record_size));
  return measure_nanoseconds(chunk.record_count,
                             [&] { read_blocks(chunk, *make_source(), [](auto) {}); });
}

// Overwrites chunk.records with sorted slices, to which the records are assigned at random.
Slices make_slices(Chunk& chunk, size_t slice_count) {
  std::mt19937_64 random(1);
  std::vector<std::vector<size_t>> indexes_by_slice(slice_count);
  for (size_t index = 0; index < chunk.record_count; ++index) {
    indexes_by_slice[random() % slice_count].push_back(index);
  }
  Slices slices;
  std::byte* output = chunk.records.data();
  for (const std::vector<size_t>& indexes : indexes_by_slice) {
    slices.emplace_back(output, indexes.size() * chunk.record_size);
    for (const size_t index : indexes) {
      output = std::copy_n(chunk.sorted_records.data() + index * chunk.record_size,
                           chunk.record_size, output);
    }
  }
  return slices;
}

// Tasks compute checksums of blocks that are in the cache.
double measure_checksum(const Chunk& chunk) {
  constexpr size_t kRepeatCount = 1000;
  const size_t record_count = kMaxBlockRecordBytes / chunk.record_size;
  const auto block = chunk.records.get_span().first(record_count * chunk.record_size);
  return measure_nanoseconds(record_count * kRepeatCount, [&] {
    for (size_t index = 0; index < kRepeatCount; ++index) {
      compute_record_checksum(block, chunk.record_size);
    }
  });
}

void print_row(const Distribution& distribution) {
  Chunk chunk(distribution);
  fmt::print("{:<16}{:>10.1f}{:>10.1f}", distribution.name, measure_checksum(chunk),
             measure_source(chunk, [&] { return chunk.make_sorter(); }));
  for (const size_t slice_count : {100, 4000}) {
    const Slices slices = make_slices(chunk, slice_count);
    fmt::print("{:>12.1f}",
               measure_source(chunk, [&] { return make_record_merger(chunk.layout, slices); }));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace rangesort

int main(int argument_count, char** arguments) {
  fmt::print("{:<16}{:>10}{:>10}{:>12}{:>12}\n", "ns/record", "checksum", "sort", "merge 100",
             "merge 4000");
  for (const auto& distribution : rangesort::select_distributions(argument_count, arguments)) {
    rangesort::print_row(distribution);
  }
}
