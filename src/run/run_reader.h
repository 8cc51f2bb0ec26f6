#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "run/block_codec.h"
#include "run/cached_file.h"
#include "run/run_format.h"
#include "run/run_index_cache.h"
#include "run/run_plan.h"

namespace rangesort::run {

// Size of the `workspace` arguments below, which must be 8-byte aligned. A workspace serves one
// call at a time, and its content need not be preserved between calls.
inline constexpr size_t kRunWorkspaceBytes = kCodecWorkspaceBytes + 2 * kMaxBlockRecordBytes + 4096;

// A position between two records of a run. Valid only for the reader that returned it.
struct RunPosition {
  uint64_t ordinal = 0;  // The number of units on its left; see sort/record_format.h.
  // The block that the position divides. Both are the position itself if it divides none.
  BlockBoundary block_begin;
  BlockBoundary block_end;
};

// The records [begin_ordinal, end_ordinal) of one block.
struct EdgeBlock {
  BlockBoundary block_begin;
  BlockBoundary block_end;
  uint64_t begin_ordinal = 0;
  uint64_t end_ordinal = 0;
};

// The blocks that hold exactly the records between two positions: `head`, a byte range of the file
// with whole blocks, and `tail`. The first block's BlockAddress has `first_ordinal`, and each later
// one continues after the records of its predecessor.
struct RunSlice {
  uint64_t first_ordinal = 0;
  uint64_t record_count = 0;  // In units.
  std::optional<EdgeBlock> head;
  uint64_t file_offset = 0;
  uint64_t size_bytes = 0;
  std::optional<EdgeBlock> tail;
};

// Returns the slice between two positions of one run; an empty one if `upper` precedes `lower`.
RunSlice get_run_slice(const RunPosition& lower, const RunPosition& upper);

// Searches for dense cuts share large disk reads. Those for sparse cuts read only their blocks.
enum class CutDensity { kDense, kSparse };

struct RunIdentity {
  uint64_t name = 0;
  uint32_t run_id = 0;  // Its rank in the seal, which only cuts and samples depend on.
};

// Reads one run file. Thread-safe. Every method returns kDataLoss, with the path attached, if a
// part of the file that it reads is truncated or corrupt.
class RunReader {
 public:
  // Reads only the file's footer. Returns kNotFound if `path` is absent, and kDataLoss if it is not
  // a complete file of this format version, layout and name. `cache` must outlive the reader, and
  // so must any `read_cache`.
  static Result<std::unique_ptr<RunReader>> open(const std::string& path,
                                                 std::shared_ptr<const RunPlan> plan,
                                                 RunIdentity identity, RunIndexCache& cache,
                                                 ReadCache* read_cache = nullptr);
  // Likewise. The reader has no file descriptor.
  static Result<std::unique_ptr<RunReader>> open(const RemoteFile& file,
                                                 std::shared_ptr<const RunPlan> plan,
                                                 RunIdentity identity, RunIndexCache& cache,
                                                 ReadCache& read_cache);

  const RunSummary& get_summary() const { return summary_; }
  // Frees the part of the summary that grows with the number of input files. Not thread-safe.
  void discard_annotation() { std::string().swap(summary_.annotation); }
  const std::string& get_path() const { return path_; }
  int get_file_descriptor() const { return file_.get(); }

  // Gives unverified bytes of the file, such as the byte range of a RunSlice.
  CachedFile& get_cached_file() const { return cached_file_; }

  // Fills the index cache with the positions of all partition cuts, while they share one disk read.
  Status load_cut_index() const;

  // Returns kUnavailable if this is a partial copy that may lack records on the right of `cut`, or
  // of the start of the order if there is none. The positions of such a cut have no meaning.
  Status check_coverage(const std::optional<sort::Cut>& cut) const;

  RunPosition get_begin_position() const { return {}; }
  RunPosition get_end_position() const { return {end_.ordinal, end_, end_}; }

  // Returns the position of any cut: from the index for a partition cut, otherwise from the cache
  // or by binary search among the blocks of one partition. A run that was written with other cuts
  // than the plan's is one partition.
  Result<RunPosition> locate_cut(const sort::Cut& cut, std::span<std::byte> workspace) const;

  // Returns the blocks that locate_cut would read, or that the cut divides. Reads only the indexes.
  Result<FileRange> find_cut_blocks(const sort::Cut& run_cut, std::span<std::byte> workspace) const;

  // As locate_cut for each of the increasing `cuts`, at a total cost of about one pass at most.
  // Only the ordinal of a result is valid before resolve_position.
  Result<std::vector<RunPosition>> locate_cuts(std::span<const sort::Cut> cuts,
                                               std::span<std::byte> workspace,
                                               CutDensity density = CutDensity::kDense) const;

  Result<RunPosition> resolve_position(const RunPosition& position) const;

  // Encodes the records of `edge` as one block in `output`, which holds kMaxBlockBytes, and returns
  // the size of that block.
  Result<size_t> read_edge_block(const EdgeBlock& edge, std::span<std::byte> output,
                                 std::span<std::byte> workspace) const;

  // Appends to `samples` the records with ordinals first_ordinal, first_ordinal + stride, ... below
  // `end_ordinal`. An ordinal within a row has that row's key. Requires: stride >= 1.
  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples, std::span<std::byte> workspace) const;

  const OrdinalSequence& get_indexed_ordinals() const { return footer_.key_index.ordinals; }

  // The result refers to this reader. `loads_range` sends its reads through the read cache.
  KeyIndexReader open_key_index(bool loads_range) const;

  // Verifies every block that holds a record between the positions.
  Status verify_blocks(const RunPosition& lower, const RunPosition& upper,
                       std::span<std::byte> workspace) const;

  // Decodes the block at `cursor` into `output`, which holds kMaxBlockRecordBytes, advances
  // `cursor` and returns the records, or an empty span at the end. A scan starts at
  // BlockBoundary{}. A row that exceeds a block is returned whole, so `output` must hold it too.
  // Appends to `source_offsets`, if given, those of records of fixed width.
  Result<std::span<const std::byte>> read_next_block(
      BlockBoundary& cursor, std::span<std::byte> output, std::span<std::byte> workspace,
      std::vector<uint32_t>* source_offsets = nullptr) const;

 private:
  struct OpenBlock;
  struct CutSearch;

  RunReader(std::string path, FileDescriptor file, uint64_t file_bytes,
            std::shared_ptr<const RunPlan> plan, RunIdentity identity, RunIndexCache& cache,
            ReadCache* read_cache);
  RunReader(const RemoteFile& file, std::shared_ptr<const RunPlan> plan, RunIdentity identity,
            RunIndexCache& cache, ReadCache& read_cache);

  Status read_footer();
  Status read_annotation(uint64_t size_bytes);
  bool try_read_omitted_records();
  sort::Cut convert_to_copy_ordinals(sort::Cut cut) const;
  Status read_bytes(uint64_t file_offset, std::span<std::byte> output) const;
  Result<BlockBoundary> read_index_entry(uint64_t entry_index) const;
  Result<RunPosition> find_block(uint64_t ordinal) const;
  Result<FileRange> find_position_blocks(const RunPosition& position) const;
  Result<OpenBlock> read_block(const BlockBoundary& begin, uint64_t end_offset,
                               std::span<std::byte> workspace) const;
  Result<OpenBlock> read_indexed_block(uint64_t ordinal, std::span<std::byte> workspace) const;
  Result<OpenBlock> read_block_with_record(uint64_t ordinal, std::span<std::byte> workspace) const;
  Status index_rows(OpenBlock& block) const;
  Result<size_t> decode_next_block(BlockBoundary& cursor, std::span<std::byte> output,
                                   std::span<std::byte> workspace,
                                   std::vector<uint32_t>* source_offsets = nullptr) const;
  size_t find_partition(const sort::Cut& cut) const;
  Result<std::optional<RunPosition>> find_known_position(const sort::Cut& cut) const;
  Result<FileRange> estimate_cut_blocks(const sort::Cut& cut, std::span<std::byte> workspace) const;
  Result<std::pair<BlockBoundary, BlockBoundary>> read_partition_bounds(size_t index) const;
  Status search_blocks(const BlockBoundary& begin, const BlockBoundary& end,
                       std::span<const CutSearch> searches, std::span<std::byte> workspace) const;
  Result<uint64_t> estimate_ordinal(const sort::Cut& cut, const BlockBoundary& begin,
                                    const BlockBoundary& end, std::span<std::byte> workspace) const;
  Status annotate_error(const Status& status) const;

  const std::string path_;
  const FileDescriptor file_;
  const std::shared_ptr<const RunPlan> plan_;
  RunIndexCache& cache_;
  const uint64_t cache_id_;
  const uint32_t run_id_;
  mutable CachedFile cached_file_;
  std::span<const sort::Cut> partition_cuts_;  // Those of the plan, or none.
  RunSummary summary_;
  BlockBoundary end_;
  RunFooter footer_;
};

}  // namespace rangesort::run
