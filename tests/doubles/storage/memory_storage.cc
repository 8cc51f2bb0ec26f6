#include "storage/memory_storage.h"

#include "storage/storage_errors.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

FileInfo make_file_info(const std::string& url, const MemoryStorage::File& file) {
  return {url, file.content->size(), std::to_string(file.version)};
}

}  // namespace

class MemoryStorage::MemoryPendingFile final : public BufferedPendingFile {
 public:
  MemoryPendingFile(MemoryStorage& storage, std::string url, std::optional<uint64_t> size_bytes,
                    std::span<std::byte> buffer)
      : storage_(storage), url_(std::move(url)), size_bytes_(size_bytes), buffer_(buffer) {}

  Result<std::span<std::byte>> acquire_buffer() override { return buffer_; }

  Status append_buffer(size_t size_bytes) override {
    content_.append(reinterpret_cast<const char*>(buffer_.data()), size_bytes);
    return {};
  }

  Status finish() override {
    RS_RETURN_IF_ERROR(check_written_size(url_, content_.size(), size_bytes_));
    return storage_.run_operation(Operation::kWrite, url_, [&] {
      storage_.files_[url_] = storage_.make_file(std::move(content_));
      version_ = make_file_info(url_, storage_.files_[url_]).version;
      return Status();
    });
  }

  std::string get_version() const override { return version_; }

 private:
  MemoryStorage& storage_;
  std::string url_;
  std::optional<uint64_t> size_bytes_;
  std::span<std::byte> buffer_;
  std::string content_;
  std::string version_;
};

MemoryStorage::Files MemoryStorage::get_files() const {
  const std::lock_guard lock(mutex_);
  return files_;
}

void MemoryStorage::set_files(Files files) {
  const std::lock_guard lock(mutex_);
  files_ = std::move(files);
}

void MemoryStorage::put_file(const std::string& url, std::string content) {
  const std::lock_guard lock(mutex_);
  files_[url] = make_file(std::move(content));
}

Result<std::vector<FileInfo>> MemoryStorage::list_files(const std::string& directory_url) {
  std::vector<FileInfo> result;
  RS_RETURN_IF_ERROR(run_operation(Operation::kList, directory_url, [&] {
    const std::string prefix = join_url(directory_url, "");
    for (auto entry = files_.lower_bound(prefix);
         entry != files_.end() && entry->first.starts_with(prefix); ++entry) {
      result.push_back(make_file_info(entry->first, entry->second));
    }
    return Status();
  }));
  return result;
}

Result<FileInfo> MemoryStorage::get_file_info(const std::string& url) {
  RS_ASSIGN_OR_RETURN(const File file, find_file(Operation::kGetInfo, url));
  return make_file_info(url, file);
}

Status MemoryStorage::read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                                 const FillCallback& /*on_filled*/) {
  RS_RETURN_IF_ERROR(check_read_bounds(file, offset, buffer.size()));
  RS_ASSIGN_OR_RETURN(const File current, find_file(Operation::kRead, file.url));
  RS_RETURN_IF_ERROR(check_pinned_version(file, make_file_info(file.url, current)));
  current.content->copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), offset);
  return {};
}

Result<std::string> MemoryStorage::read_file(const std::string& url, uint64_t max_size_bytes) {
  RS_ASSIGN_OR_RETURN(const File file, find_file(Operation::kRead, url));
  RS_RETURN_IF_ERROR(check_size_limit(url, file.content->size(), max_size_bytes));
  return *file.content;
}

Result<std::unique_ptr<PendingFile>> MemoryStorage::create_pending_file(
    const std::string& url, std::optional<uint64_t> size_bytes, std::span<std::byte> buffer) {
  return std::make_unique<MemoryPendingFile>(*this, url, size_bytes, buffer);
}

Status MemoryStorage::create_if_absent(const std::string& url, std::string_view content) {
  return run_operation(Operation::kCreateIfAbsent, url, [&] {
    if (files_.emplace(url, make_file(std::string(content))).second) return Status();
    return make_storage_error(StatusCode::kAlreadyExists, url, "already exists");
  });
}

Status MemoryStorage::prepare_directory(const std::string& /*directory_url*/) { return {}; }

Status MemoryStorage::delete_file(const std::string& url) {
  return run_operation(Operation::kDelete, url, [&] {
    files_.erase(url);
    return Status();
  });
}

Status MemoryStorage::delete_staged_files(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) RS_RETURN_IF_ERROR(delete_file(url));
  return {};
}

Status MemoryStorage::run_operation(Operation operation, const std::string& url,
                                    const std::function<Status()>& action) {
  if (before_operation) RS_RETURN_IF_ERROR(before_operation(operation, url));
  std::unique_lock lock(mutex_);
  Status status = action();
  lock.unlock();
  if (after_operation) RS_RETURN_IF_ERROR(after_operation(operation, url));
  return status;
}

Result<MemoryStorage::File> MemoryStorage::find_file(Operation operation, const std::string& url) {
  File file;
  RS_RETURN_IF_ERROR(run_operation(operation, url, [&] {
    const auto entry = files_.find(url);
    if (entry == files_.end()) return make_storage_error(StatusCode::kNotFound, url, "not found");
    file = entry->second;
    return Status();
  }));
  return file;
}

MemoryStorage::File MemoryStorage::make_file(std::string content) {
  return {std::make_shared<const std::string>(std::move(content)), ++last_version_};
}

}  // namespace rangesort::storage
