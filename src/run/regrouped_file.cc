#include "run/regrouped_file.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "base/file_io.h"
#include "run/run_reader.h"

namespace rangesort::run {
namespace {

// Partitions are grouped up to this size over all runs, so that a slice has few pieces.
constexpr uint64_t kGroupBytes = kMiB;
constexpr uint64_t kBufferBytes = kHugePageBytes;

// Appends ranges of runs to a file in aligned writes.
class PieceWriter {
 public:
  explicit PieceWriter(int descriptor) : descriptor_(descriptor) {}

  uint64_t get_size_bytes() const { return written_bytes_ + buffered_bytes_; }

  Status append_range(const RunReader& reader, FileRange range) {
    while (range.get_size_bytes() > 0) {
      const uint64_t size_bytes = std::min(range.get_size_bytes(), kBufferBytes - buffered_bytes_);
      RS_RETURN_IF_ERROR(reader.read_bytes(
          range.begin_offset, std::span(buffer_).subspan(buffered_bytes_, size_bytes)));
      range.begin_offset += size_bytes;
      buffered_bytes_ += size_bytes;
      if (buffered_bytes_ == kBufferBytes) RS_RETURN_IF_ERROR(flush_buffer());
    }
    return {};
  }

  // Starts the write-back, since dirty pages would take the cache that the reads need.
  Status flush_buffer() {
    RS_RETURN_IF_ERROR(write_fully(descriptor_, std::span(buffer_).first(buffered_bytes_),
                                   written_bytes_, "regrouped runs"));
    ::sync_file_range(descriptor_, written_bytes_, buffered_bytes_, SYNC_FILE_RANGE_WRITE);
    written_bytes_ += std::exchange(buffered_bytes_, 0);
    return {};
  }

 private:
  const int descriptor_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kBufferBytes);
  uint64_t written_bytes_ = 0;
  uint64_t buffered_bytes_ = 0;
};

}  // namespace

std::vector<FileRange> RegroupedRun::translate_range(FileRange range) const {
  std::vector<FileRange> parts;
  while (range.begin_offset < range.end_offset) {
    const size_t index =
        std::ranges::upper_bound(source_offsets, range.begin_offset) - source_offsets.begin() - 1;
    const uint64_t size_bytes =
        std::min(range.end_offset, source_offsets[index + 1]) - range.begin_offset;
    const uint64_t offset = target_offsets[index] + range.begin_offset - source_offsets[index];
    parts.push_back({offset, offset + size_bytes});
    range.begin_offset += size_bytes;
  }
  return parts;
}

Status regroup_runs(std::span<const std::shared_ptr<const RunReader>> readers) {
  if (readers.size() < 2) return {};
  const auto file = std::make_shared<RegroupedFile>();
  RS_ASSIGN_OR_RETURN(
      file->file,
      open_file(std::filesystem::path(readers[0]->get_path()).parent_path(), O_RDWR | O_TMPFILE));
  uint64_t total_bytes = 0;
  for (const auto& reader : readers) total_bytes += reader->get_summary().stored_bytes;
  const size_t partition_count = readers[0]->get_plan().partition_cuts.size() + 1;
  const size_t group_size = std::max<size_t>(partition_count * kGroupBytes / total_bytes, 1);
  std::vector<RegroupedRun> runs(readers.size(), {file, {0}});
  PieceWriter writer(file->file.get());
  for (size_t begin = 0; begin < partition_count; begin += group_size) {
    for (size_t index = 0; index < readers.size(); ++index) {
      RunPosition end = readers[index]->get_end_position();
      if (begin + group_size < partition_count) {
        RS_ASSIGN_OR_RETURN(end, readers[index]->locate_partition_cut(begin + group_size - 1));
      }
      const FileRange range = {runs[index].source_offsets.back(), end.block_end.file_offset};
      runs[index].source_offsets.push_back(range.end_offset);
      runs[index].target_offsets.push_back(writer.get_size_bytes());
      RS_RETURN_IF_ERROR(writer.append_range(*readers[index], range));
    }
  }
  RS_RETURN_IF_ERROR(writer.flush_buffer());
  disable_read_ahead(file->file.get());
  file->cache.emplace(file->file.get(), writer.get_size_bytes());
  for (size_t index = 0; index < readers.size(); ++index) {
    readers[index]->use_regrouped_blocks(std::move(runs[index]));
    ::posix_fadvise(readers[index]->get_file_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return {};
}

}  // namespace rangesort::run
