#include "worker/row_chunks.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/memory_layout.h"
#include "sort/row_merger.h"

namespace rangesort::worker {
namespace {

class ChunkMerge final : public sort::RowSource {
 public:
  ChunkMerge(std::vector<SortedFile> chunks, std::unique_ptr<ChunkScanner> scanner)
      : chunks_(std::move(chunks)),
        scanner_(std::move(scanner)),
        merger_(sort::make_row_merger(chunks_.size(), [this](size_t index) {
          return scanner_->read_block(index, nullptr);
        })) {}

  Result<size_t> read_rows(std::span<sort::Row> rows) override { return merger_->read_rows(rows); }

 private:
  const std::vector<SortedFile> chunks_;
  const std::unique_ptr<ChunkScanner> scanner_;
  const std::unique_ptr<sort::RowSource> merger_;
};

// Returns how many of the first `chunks` one ChunkScanner can read.
size_t count_mergeable_chunks(std::span<const SortedFile> chunks, size_t max_count,
                              size_t memory_bytes) {
  size_t count = 0;
  for (size_t used_bytes = run::kRunWorkspaceBytes; count < std::min(chunks.size(), max_count);
       ++count) {
    used_bytes += ChunkScanner::get_buffer_bytes(chunks[count]);
    if (used_bytes > memory_bytes) break;
  }
  return count;
}

}  // namespace

Status RowChunks::add_chunk(sort::RowSource& source, uint64_t row_bytes,
                            std::span<std::byte> staging) {
  RS_ASSIGN_OR_RETURN(
      SortedFile chunk,
      write_sorted_file(options_, *plan_, {.name = next_name_++, .row_bytes = row_bytes}, source,
                        staging));
  row_bytes_ += row_bytes;
  max_row_bytes_ = std::max(max_row_bytes_, chunk.summary.max_row_bytes);
  chunks_.push_back(std::move(chunk));
  return {};
}

Result<std::unique_ptr<sort::RowSource>> RowChunks::take_merge(std::span<std::byte> staging,
                                                               std::span<std::byte> memory) {
  const size_t max_count = get_max_merge_fan_in(staging.size() + memory.size());
  while (count_mergeable_chunks(chunks_, max_count, memory.size()) < chunks_.size()) {
    std::vector<SortedFile> chunks = std::exchange(chunks_, {});
    row_bytes_ = 0;
    for (std::span<SortedFile> rest = chunks; !rest.empty();) {
      const size_t count = count_mergeable_chunks(rest, max_count, memory.size());
      if (count < std::min<size_t>(rest.size(), 2)) {
        return attach_failure_cause(
            make_error(StatusCode::kResourceExhausted,
                       "memory_bytes={} cannot merge rows of up to max_row_bytes={}", memory.size(),
                       max_row_bytes_),
            ErrorSource::kComputation);
      }
      std::vector<SortedFile> group(std::move_iterator(rest.begin()),
                                    std::move_iterator(rest.begin() + std::ptrdiff_t(count)));
      rest = rest.subspan(count);
      uint64_t row_bytes = 0;
      for (const SortedFile& chunk : group) row_bytes += chunk.summary.row_bytes;
      RS_ASSIGN_OR_RETURN(const auto merge, open_merge(std::move(group), memory));
      RS_RETURN_IF_ERROR(add_chunk(*merge, row_bytes, staging));
    }
  }
  row_bytes_ = max_row_bytes_ = 0;
  return open_merge(std::exchange(chunks_, {}), memory);
}

Result<std::unique_ptr<sort::RowSource>> RowChunks::open_merge(std::vector<SortedFile> chunks,
                                                               std::span<std::byte> memory) const {
  RS_ASSIGN_OR_RETURN(auto scanner, ChunkScanner::open(options_, plan_, chunks, memory));
  return std::make_unique<ChunkMerge>(std::move(chunks), std::move(scanner));
}

}  // namespace rangesort::worker
