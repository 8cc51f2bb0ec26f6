#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fetch/disk_sweep.h"
#include "fetch/fetch_protocol.h"
#include "proto/fetch.pb.h"
#include "run/run_reader.h"

namespace rangesort::fetch {

// The next bytes of a response: the start of a buffer, then possibly a range of a run file.
struct ResponseChunk {
  size_t buffered_bytes = 0;
  std::shared_ptr<const run::RunReader> file_reader;
  uint64_t file_offset = 0;
  uint64_t file_bytes = 0;
  bool needs_disk = false;  // If so, the chunk is empty.
};

struct ChunkOptions {
  bool allow_file_range = false;
  bool allow_disk_read = true;
};

inline constexpr uint64_t kMaxFileRangeBytes = kMiB;

// Returns any lower cut, the inner cuts, and any upper cut.
std::vector<sort::Cut> list_request_cuts(const proto::FetchRequest& request);

// Produces the response to one request. Between calls it holds no buffer and no open file: bytes
// that a socket did not accept are produced again. Reports lost runs to the RunSource.
class FetchResponse {
 public:
  // Requires: `request` has fewer than kMaxWindowsPerRequest inner cuts, and its cuts increase.
  FetchResponse(proto::FetchRequest request, DiskSweep& sweep);

  size_t get_slice_count() const { return request_.run_ids_size(); }
  bool is_complete() const { return slices_.empty() && next_run_index_ == request_.run_ids_size(); }

  // Returns the bytes after the consumed ones; at least as many as the last call left unconsumed,
  // if the arguments are the same. `buffer` holds at least kMaxBlockBytes, and `workspace`
  // kRunWorkspaceBytes. An error means that the response cannot be completed.
  Result<ResponseChunk> peek_chunk(std::span<std::byte> buffer, std::span<std::byte> workspace,
                                   ChunkOptions options);

  // Asks the sweep for the next few MiB of the response. Returns null if it needs no load.
  DiskSweep::RequestHandle request_load(std::span<std::byte> workspace,
                                        std::function<void()> on_loaded);

  void consume_bytes(uint64_t size_bytes);

 private:
  enum Part { kHeader, kHeadBlock, kWholeBlocks, kTailBlock, kPartCount };

  // A slice whose header has been produced.
  struct PendingSlice {
    SliceHeader header;
    std::array<uint64_t, kPartCount> part_bytes{};
    // For CachedFile::release_range. The tail block is left for the next slice.
    std::weak_ptr<const run::RunReader> reader;
    run::FileRange released_range;
  };
  struct OpenSlice {
    std::shared_ptr<const run::RunReader> reader;
    run::RunSlice extent;
    run::FileRange file_range;  // Of all blocks with a record of the slice.
    // For each inner cut, the number of the slice's records on its left.
    std::array<uint64_t, kMaxWindowsPerRequest - 1> window_ends{};
    // The blocks at the cuts are not cached, so only `reader` and a wider `file_range` are set.
    bool is_estimate = false;
  };
  enum class OpenMode { kAvoidDisk, kLocate, kVerify };
  struct ChunkBuilder;

  Result<OpenSlice> open_slice(uint32_t run_id, OpenMode mode, std::span<std::byte> workspace);
  run::FileRange get_unconsumed_range(size_t slice_index, const OpenSlice& source) const;
  Result<run::FileRange> estimate_file_range(const run::RunReader& reader,
                                             std::span<std::byte> workspace) const;
  OpenSlice start_next_slice(bool allow_disk_read, std::span<std::byte> workspace);
  Result<OpenSlice> reopen_slice(const PendingSlice& slice, std::span<std::byte> workspace);

  const proto::FetchRequest request_;
  DiskSweep& sweep_;
  RunSource& runs_ = sweep_.get_runs();
  std::optional<sort::Cut> lower_cut_;
  std::optional<sort::Cut> upper_cut_;
  const std::vector<sort::Cut> cuts_;  // From list_request_cuts.
  int next_run_index_ = 0;
  std::vector<PendingSlice> slices_;
  uint64_t consumed_bytes_ = 0;  // Of the first of `slices_`.
};

}  // namespace rangesort::fetch
