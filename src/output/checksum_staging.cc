#include "output/checksum_staging.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// For all ranges of a job. It holds the checksums of 500 GB, so a range that needs a staged file
// is large beside the cost of that file's PUT.
constexpr uint64_t kMaxLoggedBytesPerJob = 16 * kMiB;
// Keeps a worker's message and a log record small: the checksums of 8 GB.
constexpr uint64_t kMaxLoggedBytesPerRange = 256 * kKiB;
// The publisher's memory, unless one range has more. 40 TB then need 40 files.
constexpr uint64_t kMaxChecksumFileBytes = 32 * kMiB;

uint64_t get_checksum_bytes(const proto::JobRecord& job, const proto::RangeFile& file) {
  return kBlockChecksumBytes *
         divide_rounding_up(file.record_count(),
                            get_block_record_count(job.request().record_size()));
}

// Only reads of staged files gain from threads.
size_t get_thread_count(const proto::JobRecord& job) {
  const auto is_staged = [](const auto& entry) { return entry.second.has_block_checksums_url(); };
  const auto& files = job.accepted_files();
  return std::any_of(files.begin(), files.end(), is_staged) ? kStorageConcurrency : 1;
}

Result<std::string> load_checksums(storage::Storage& storage, const proto::JobRecord& job,
                                   uint32_t range_index) {
  const proto::RangeFile& file = job.accepted_files().at(range_index);
  const uint64_t size_bytes = get_checksum_bytes(job, file);
  std::string checksums = file.block_checksums();
  if (file.has_block_checksums_url()) {
    RS_ASSIGN_OR_RETURN(checksums, storage.read_file(file.block_checksums_url(), size_bytes));
  }
  if (checksums.size() != size_bytes || !matches_block_digest(checksums, file.block_digest())) {
    return make_path_error(StatusCode::kDataLoss, file.url(),
                           "the block checksums of file={} are corrupt", file.url());
  }
  return checksums;
}

Result<std::string> concatenate_checksums(storage::Storage& storage, const proto::JobRecord& job,
                                          uint32_t first_range_index, uint32_t range_count) {
  std::vector<std::string> parts(range_count);
  RS_RETURN_IF_ERROR(
      run_in_parallel(range_count, get_thread_count(job), [&](size_t index, size_t) -> Status {
        RS_ASSIGN_OR_RETURN(parts[index], load_checksums(storage, job, first_range_index + index));
        return absl::OkStatus();
      }));
  return absl::StrJoin(parts, "");
}

std::vector<ChecksumFile> plan_checksum_files(storage::Storage& storage,
                                              const proto::JobRecord& job) {
  std::vector<ChecksumFile> files;
  sort::ByteHasher content_hasher;
  for (uint32_t index = 0; index < job.accepted_files().size(); ++index) {
    const proto::RangeFile& range_file = job.accepted_files().at(index);
    if (!range_file.has_block_digest()) return {};
    const uint64_t size_bytes = get_checksum_bytes(job, range_file);
    if (files.empty() || files.back().size_bytes + size_bytes > kMaxChecksumFileBytes) {
      files.emplace_back();
    }
    ++files.back().range_count;
    files.back().size_bytes += size_bytes;
    const uint64_t digest = range_file.block_digest();
    content_hasher.add_bytes(std::as_bytes(std::span(&digest, 1)));
  }
  for (size_t index = 0; index < files.size(); ++index) {
    // An object is never replaced, and an interrupted commit may be repeated with other ranges.
    const std::string staged_name =
        fmt::format("_checksums-{:05}-{:016x}.bin", index, content_hasher.get_hash());
    files[index].path = storage.get_published_path(
        job.request().output_url(), storage::join_url(job.staging_url(), staged_name),
        fmt::format("_checksums-{:05}.bin", index));
  }
  return files;
}

}  // namespace

Status stage_block_checksums(storage::Storage& storage, const BlockHasher& hasher,
                             uint32_t range_count, proto::RangeFile& file) {
  RS_CHECK(range_count > 0);
  file.set_block_digest(hasher.compute_digest());
  std::string checksums = hasher.serialize_checksums();
  if (checksums.size() <= std::min(kMaxLoggedBytesPerRange, kMaxLoggedBytesPerJob / range_count) &&
      inject_fault("reduce.inline_checksums", file.url()).ok()) {
    file.set_block_checksums(std::move(checksums));
    return absl::OkStatus();
  }
  file.set_block_checksums_url(file.url() + ".checksums");
  // The name is private to the attempt, so only this call's own retry can have created it.
  const Status status = storage.create_if_absent(file.block_checksums_url(), checksums);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

Result<std::vector<uint32_t>> find_ranges_with_damaged_checksums(storage::Storage& storage,
                                                                 const proto::JobRecord& job) {
  std::vector<uint32_t> indexes;
  for (const auto& [index, file] : job.accepted_files()) {
    if (file.has_block_digest()) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  std::vector<Status> statuses(indexes.size());
  RS_RETURN_IF_ERROR(
      run_in_parallel(indexes.size(), get_thread_count(job), [&](size_t item, size_t) {
        const Status& status = statuses[item] =
            load_checksums(storage, job, indexes[item]).status();
        return absl::IsNotFound(status) || absl::IsDataLoss(status) ? absl::OkStatus() : status;
      }));
  std::vector<uint32_t> damaged_indexes;
  for (size_t item = 0; item < indexes.size(); ++item) {
    if (!statuses[item].ok()) damaged_indexes.push_back(indexes[item]);
  }
  return damaged_indexes;
}

void add_checksum_files(storage::Storage& storage, const proto::JobRecord& job, Manifest& manifest,
                        storage::PublishRequest& publication) {
  manifest.checksum_files = plan_checksum_files(storage, job);
  if (manifest.checksum_files.empty()) return;
  manifest.block_record_count = get_block_record_count(manifest.record_size);
  for (uint32_t index = 0; index < manifest.ranges.size(); ++index) {
    manifest.ranges[index].block_digest = job.accepted_files().at(index).block_digest();
  }
  uint32_t first_range_index = 0;
  for (const ChecksumFile& file : manifest.checksum_files) {
    publication.generated_files.push_back(
        {file.path, [&storage, &job, first_range_index, range_count = file.range_count] {
           return concatenate_checksums(storage, job, first_range_index, range_count);
         }});
    first_range_index += file.range_count;
  }
}

}  // namespace rangesort::output
