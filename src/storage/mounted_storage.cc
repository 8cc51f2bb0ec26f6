#include "storage/mounted_storage.h"

#include <algorithm>
#include <array>
#include <cerrno>

#include "storage/known_mounts.h"
#include "storage/posix_storage.h"

namespace rangesort::storage {
namespace {

// As long as an S3 request is retried. A damaged file fails its job this much later.
constexpr std::chrono::seconds kMaxOutageDuration{30};
// A FUSE mount whose daemon has ended gives ECONNABORTED and then ENOTCONN; CIFS gives EHOSTDOWN.
constexpr std::array kOutageErrorNumbers = {EIO, ENOTCONN, ECONNABORTED, EHOSTDOWN};

// Wraps PosixStorage instead of extending it, so that an unclassified operation does not compile.
class MountedStorage final : public OutputStorage {
 public:
  Result<std::vector<FileInfo>> list_files(const std::string& directory_url) override {
    return classify_result(posix_.list_files(directory_url));
  }
  Result<FileInfo> get_file_info(const std::string& url) override {
    return classify_access(url, posix_.get_file_info(url));
  }
  Status read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                    const FillCallback& on_filled) override {
    return classify_access(file.url, posix_.read_range(file, offset, buffer, on_filled));
  }
  Result<std::string> read_file(const std::string& url, uint64_t max_size_bytes) override {
    return classify_access(url, posix_.read_file(url, max_size_bytes));
  }
  Result<std::unique_ptr<PendingFile>> create_pending_file(const std::string& url,
                                                           std::optional<uint64_t> size_bytes,
                                                           std::span<std::byte> buffer) override {
    RS_ASSIGN_OR_RETURN(std::unique_ptr<PendingFile> file,
                        classify_access(url, posix_.create_pending_file(url, size_bytes, buffer)));
    return std::make_unique<MountedFile>(*this, std::move(file));
  }
  Status create_if_absent(const std::string& url, std::string_view content) override {
    return run_on_mount(url, [&] { return posix_.create_if_absent(url, content); });
  }
  Status prepare_directory(const std::string& directory_url) override {
    return run_on_mount(directory_url, [&] { return posix_.prepare_directory(directory_url); });
  }
  Status delete_file(const std::string& url) override {
    return run_on_mount(url, [&] { return posix_.delete_file(url); });
  }
  std::string get_staging_url(const std::string& output_url, const std::string& job_id) override {
    return posix_.get_staging_url(output_url, job_id);
  }
  std::string get_published_path(const std::string& output_url, const std::string& staged_url,
                                 const std::string& preferred_name) override {
    return posix_.get_published_path(output_url, staged_url, preferred_name);
  }
  Status check_output_unused(const std::string& output_url) override {
    return run_on_mount(output_url, [&] { return posix_.check_output_unused(output_url); });
  }
  Status publish(const PublishRequest& request) override {
    return run_on_mount(request.output_url, [&] { return posix_.publish(request); });
  }
  Status sync_output(const std::string& output_url) override {
    return run_on_mount(output_url, [&] { return posix_.sync_output(output_url); });
  }
  Status delete_staging(const std::string& staging_url, const UrlPredicate& is_retained) override {
    return run_on_mount(staging_url,
                        [&] { return posix_.delete_staging(staging_url, is_retained); });
  }

 private:
  class MountedFile final : public PendingFile {
   public:
    MountedFile(MountedStorage& storage, std::unique_ptr<PendingFile> file)
        : storage_(storage), file_(std::move(file)) {}

    Status append_segment(const FileSegment& segment) override {
      return storage_.classify_result(file_->append_segment(segment));
    }
    Status finish() override { return storage_.classify_result(file_->finish()); }
    std::string get_version() const override { return file_->get_version(); }

   private:
    MountedStorage& storage_;
    std::unique_ptr<PendingFile> file_;
  };

  // The second check finds an unmount during `operation`, whose outcome is then unknown.
  Status run_on_mount(const std::string& url, const std::function<Status()>& operation) {
    // The lookup lets an automounter restore a mount that has expired.
    if (!check_mount(url).ok()) posix_.get_file_info(url).IgnoreError();
    RS_RETURN_IF_ERROR(check_mount(url));
    Status status = operation();
    RS_RETURN_IF_ERROR(check_mount(url));
    return classify_result(std::move(status));
  }

  // For a file that must exist, or whose directory must. If it does, an absent mount is no error:
  // a worker need not be restarted after the files were moved off a mount.
  template <typename Outcome>
  Outcome classify_access(const std::string& url, Outcome outcome) {
    if (outcome.ok()) check_mount(url).IgnoreError();
    return classify_result(std::move(outcome));
  }

  Status classify_result(Status status) {
    if (absl::IsNotFound(status)) return explain_by_absent_mount(get_attached_path(status), status);
    return classifier_.classify_error(std::move(status), IoErrorClassifier::Clock::now());
  }

  template <typename T>
  Result<T> classify_result(Result<T> result) {
    if (result.ok()) return result;
    return classify_result(result.status());
  }

  PosixStorage posix_;
  IoErrorClassifier classifier_;
};

}  // namespace

Status IoErrorClassifier::classify_error(Status status, Clock::time_point now) {
  const auto is_reported = [&](int error_number) { return has_error_number(status, error_number); };
  if (std::ranges::none_of(kOutageErrorNumbers, is_reported)) return status;
  const MutexLock lock(&mutex_);
  if (now > last_error_time_ + kMaxOutageDuration) first_error_time_ = now;
  last_error_time_ = now;
  if (now > first_error_time_ + kMaxOutageDuration) return status;
  return change_error_code(status, StatusCode::kUnavailable);
}

std::unique_ptr<OutputStorage> create_mounted_storage() {
  return std::make_unique<MountedStorage>();
}

}  // namespace rangesort::storage
