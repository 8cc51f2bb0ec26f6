// Usage: frame_benchmark [DISTRIBUTION]...
// Prints the ratio and the CPU seconds per GB of output frames, from libzstd alone and from
// FrameEncoder with each format, whose time includes its probes and its verification.
#include <fmt/format.h>

#include "compression/frame_encoder.h"
#include "measurement.h"

namespace rangesort {
namespace {

using Bytes = std::vector<std::byte>;

// Returns a whole dataset, so that all scans of a parcel are adjacent.
Bytes make_sorted_dataset(const tools::Distribution& distribution) {
  constexpr uint32_t kFileCount = 32;
  constexpr uint64_t kFileBytes = 2'000'000;
  const uint32_t record_size = distribution.record_size;
  const uint64_t file_record_count = kFileBytes / record_size;
  const uint64_t record_count = kFileCount * file_record_count;
  Bytes records(record_count * record_size);
  for (uint32_t index = 0; index < kFileCount; ++index) {
    const uint64_t first = index * file_record_count;
    distribution.fill_records(
        {1, record_size, record_count, index, kFileCount, first, file_record_count}, first,
        std::span(records).subspan(first * record_size, file_record_count * record_size));
  }
  const auto layout = sort::RecordLayout::parse(distribution.key, record_size).value();
  const AlignedBuffer workspace =
      AlignedBuffer::allocate(record_count * kSortBytesPerRecord).value();
  Bytes sorted_records(records.size());
  RS_CHECK(sort::make_record_sorter(layout, records, workspace.get_span())
               ->read_records(sorted_records)
               .value() == record_count);
  return sorted_records;
}

void print_measurements(const tools::Distribution& distribution) {
  const Bytes records = make_sorted_dataset(distribution);
  const uint32_t record_size = distribution.record_size;
  Bytes workspace(compression::FrameEncoder::kWorkspaceBytes);
  Bytes content(compression::kMaxFrameContentBytes / record_size * record_size);
  Bytes output(compression::get_max_frame_bytes(content.size()));
  const size_t frame_count = records.size() / content.size();
  const size_t total_bytes = frame_count * content.size();
  fmt::print("{:<20}", distribution.name);
  // With a record size of 1, only libzstd encodes.
  using enum compression::RecordFrameFormat;
  for (const auto& variant :
       {std::pair(1U, kZstd), {record_size, kZstd}, {record_size, kColumns}}) {
    double stored_bytes = 0;
    uint64_t record_frame_count = 0;
    const double time = measure_nanoseconds(total_bytes, [&] {
      compression::FrameEncoder encoder(workspace, variant.first, variant.second);
      stored_bytes = 0;
      for (size_t offset = 0; offset < total_bytes; offset += content.size()) {
        // The copy stands for the merge, which leaves a frame in the cache.
        std::copy_n(&records[offset], content.size(), content.data());
        stored_bytes += encoder.encode_frame(content, total_bytes, output).value().size();
      }
      record_frame_count = encoder.get_record_frame_count();
    });
    fmt::print(" |{:>8.2f}x{:>6.2f} s/GB{:>4}% record frames", total_bytes / stored_bytes, time,
               100 * record_frame_count / frame_count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace rangesort

int main(int argument_count, char** arguments) {
  for (const auto& distribution : rangesort::select_distributions(argument_count, arguments)) {
    rangesort::print_measurements(distribution);
  }
}
