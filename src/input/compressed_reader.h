// Decompresses the compressed extents of a list, one after the other.
//
// An extent of a seekable file starts at the frame that its seek table lists for it. An extent that
// ends within such a file confirms that a frame starts exactly where the table lists the one for
// its end, and the table's checksums up to there. So the contiguous extents of a file read its true
// content, or one of them fails. An extent with a checkpoint starts there, and confirms no table.
//
// Likewise, an extent of a bgzip file follows the members' stated sizes to its start, and one that
// ends within the file confirms those of every member that it has entered.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "input/content_stream.h"
#include "input/prefetcher.h"
#include "input/read_options.h"
#include "storage/extents.h"

namespace rangesort::input {

// Errors are those of ContentStream, and concern the open extent.
class CompressedReader {
 public:
  using CheckpointCallback = std::function<void(int extent_index, Checkpoint)>;

  // The arguments must outlive this object. See ReadCallbacks for `add_checkpoint`.
  CompressedReader(const storage::ExtentList& extents, const ReadOptions& options,
                   const CheckpointCallback& add_checkpoint)
      : extents_(extents),
        options_(options),
        add_checkpoint_(add_checkpoint),
        locations_(extents.size()) {}

  // Reads the seek tables that the extents need. Call it first. Only an outage is an error.
  Status locate_extents();

  // Returns an estimate of the stored bytes that a compressed extent reads.
  uint64_t get_expected_bytes(int extent_index) const;

  // Skips to the first record of an extent, calling `on_skipped` meanwhile, whose error it returns.
  // `hash_checker` is as in ContentStream.
  Status open_extent(int extent_index, HashChecker* hash_checker,
                     const std::function<Status()>& on_skipped);

  // Fills `buffer`, a size of whole records, unless the extent ends first, and returns the number
  // of bytes. The call that reaches the end of the file verifies it, and its size.
  Result<size_t> read_records(std::span<std::byte> buffer);

  // These three are about the open extent.
  bool has_ended() const { return remaining_bytes_ == 0; }
  uint64_t get_consumed_bytes() const;  // Stored ones.
  // Its size_bytes is UINT64_MAX until the end of the file is reached. An empty one has no header
  // and no trailer.
  const proto::InputFile& get_file() const { return file_; }

 private:
  struct Location {
    Status status;
    FrameBoundary start;
    std::string decoder_state;       // At `start`.
    FrameBoundary last_frame_start;  // That of the frame in which the next extent starts.
    uint64_t expected_end_offset = 0;
  };

  bool try_locate_checkpoint(int extent_index);
  void report_checkpoint(int extent_index, const RestartPoint& point) const;
  Status locate_frames(int begin_index, int end_index);
  Status check_end();

  const storage::ExtentList& extents_;
  const ReadOptions& options_;
  const CheckpointCallback& add_checkpoint_;
  std::vector<Location> locations_;  // By extent.
  std::vector<std::byte> heap_buffer_;
  std::optional<Prefetcher> prefetcher_;

  const Location* location_ = nullptr;
  bool starts_file_ = false;
  proto::InputFile file_;
  std::optional<ContentStream> stream_;
  uint64_t remaining_bytes_ = 0;
  bool is_last_frame_confirmed_ = false;
  bool has_other_checksums_ = false;
};

}  // namespace rangesort::input
