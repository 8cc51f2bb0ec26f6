#include "storage/extents.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_version.h"
#include "base/mutex.h"
#include "base/parallel.h"
#include "proto/input_file.h"
#include "storage/storage_errors.h"

namespace rangesort::storage {

FileInfo make_file_info(const proto::InputFile& file) {
  return {file.url(), proto::get_stored_bytes(file), file.version()};
}

proto::InputFile make_input_file(const FileInfo& file) {
  proto::InputFile input_file;
  input_file.set_url(file.url);
  input_file.set_size_bytes(file.size_bytes);
  input_file.set_version(file.version);
  input_file.set_is_archived(file.is_archived);
  return input_file;
}

bool try_skip_header(proto::InputFile& file, uint64_t header_bytes) {
  if (proto::is_size_known(file.size_state())) {
    if (file.size_bytes() < header_bytes) return false;
    file.set_size_bytes(file.size_bytes() - header_bytes);
  }
  file.set_header_bytes(header_bytes);
  return true;
}

proto::Extent make_extent(const proto::InputFile& file, uint64_t offset_bytes,
                          uint64_t size_bytes) {
  proto::Extent extent;
  *extent.mutable_file() = file;
  extent.set_offset_bytes(offset_bytes);
  extent.set_size_bytes(size_bytes);
  return extent;
}

Result<proto::InputFile> pin_file(const std::string& url) {
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(url));
  RS_ASSIGN_OR_RETURN(FileInfo file, storage->get_file_info(url));
  file.version = remove_change_time(file.version);
  return make_input_file(file);
}

std::vector<proto::InputFile> find_modified_files(const ExtentList& extents) {
  std::vector<proto::InputFile> files(extents.size());
  const auto compare_file = [&](size_t index, size_t) -> Status {
    const proto::InputFile& pinned = extents[static_cast<int>(index)].file();
    if (index > 0 && extents[static_cast<int>(index) - 1].file().url() == pinned.url()) return {};
    RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(pinned.url()));
    const Result<FileInfo> current = storage->get_file_info(pinned.url());
    if (current.ok() && !check_pinned_version(make_file_info(pinned), *current).ok()) {
      files[index] = make_input_file(*current);
    }
    return absl::IsUnavailable(current.status()) ? current.status() : Status();
  };
  run_in_parallel(files.size(), kStorageConcurrency, compare_file).IgnoreError();
  std::erase_if(files, [](const proto::InputFile& file) { return file.url().empty(); });
  return files;
}

Status read_stored_range(const proto::InputFile& file, uint64_t offset_bytes,
                         std::span<std::byte> buffer) {
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(file.url()));
  return storage->read_range(make_file_info(file), offset_bytes, buffer);
}

Status read_file_range(const proto::InputFile& file, uint64_t offset_bytes,
                       std::span<std::byte> buffer, const FillCallback& on_filled) {
  RS_CHECK(!proto::is_compressed(file));
  RS_ASSIGN_OR_RETURN(Storage* const storage, get_storage(file.url()));
  return storage->read_range_in_parts(make_file_info(file), file.header_bytes() + offset_bytes,
                                      buffer, on_filled);
}

uint64_t get_read_size(uint64_t max_bytes, uint32_t record_size) {
  const uint64_t aligned_unit = std::lcm<uint64_t>(record_size, 4096);
  const uint64_t unit = aligned_unit <= max_bytes ? aligned_unit : record_size;
  return max_bytes / unit * unit;
}

uint64_t get_total_bytes(const ExtentList& extents) {
  uint64_t total_bytes = 0;
  for (const proto::Extent& extent : extents) total_bytes += extent.size_bytes();
  return total_bytes;
}

Status read_extents(const ExtentList& extents, uint64_t offset_bytes, std::span<std::byte> buffer,
                    const std::function<Status(uint64_t size_bytes)>& on_read,
                    const FillCallback& on_filled) {
  struct Read {
    const proto::InputFile* file;
    uint64_t offset_bytes;
    std::span<std::byte> buffer;
  };
  std::vector<Read> reads;
  for (const proto::Extent& extent : extents) {
    if (buffer.empty()) break;
    if (offset_bytes >= extent.size_bytes()) {
      offset_bytes -= extent.size_bytes();
      continue;
    }
    const size_t size_bytes = std::min(extent.size_bytes() - offset_bytes, buffer.size());
    reads.push_back(
        {&extent.file(), extent.offset_bytes() + offset_bytes, take_prefix(buffer, size_bytes)});
    offset_bytes = 0;
  }
  RS_CHECK(buffer.empty());
  Mutex callback_mutex;
  return run_in_parallel(reads.size(), kStorageConcurrency, [&](size_t index, size_t) {
    const Read& read = reads[index];
    RS_RETURN_IF_ERROR(read_file_range(*read.file, read.offset_bytes, read.buffer,
                                       reads.size() == 1 ? on_filled : FillCallback()));
    const MutexLock lock(&callback_mutex);
    return on_read ? on_read(read.buffer.size()) : Status();
  });
}

}  // namespace rangesort::storage
