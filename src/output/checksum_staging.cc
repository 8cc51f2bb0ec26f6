#include "output/checksum_staging.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "base/sizes.h"
#include "proto/record_sizes.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// For all ranges of a job. It holds the checksums of 500 GB, so a range that needs a staged file
// is large beside the cost of that file's PUT.
constexpr uint64_t kMaxLoggedBytesPerJob = 16 * kMiB;
// Keeps a worker's message and a log record small: the checksums of 8 GB.
constexpr uint64_t kMaxLoggedBytesPerRange = 256 * kKiB;

}  // namespace

uint64_t get_checksum_bytes(const proto::RangeFile& file, uint32_t record_size) {
  return (file.has_block_index() ? kBlockEntryBytes : kBlockChecksumBytes) *
         divide_rounding_up(proto::get_record_bytes(file, record_size),
                            get_block_bytes(record_size));
}

Status stage_block_checksums(storage::Storage& storage, const BlockHasher& hasher,
                             uint32_t range_count, proto::RangeFile& file,
                             const BlockIndexBuilder* index) {
  RS_CHECK(range_count > 0);
  file.set_block_digest(hasher.compute_digest());
  std::string checksums = hasher.serialize_checksums();
  file.set_has_block_index(index != nullptr);
  if (index != nullptr) checksums = index->serialize_entries(checksums);
  if (checksums.size() <= std::min(kMaxLoggedBytesPerRange, kMaxLoggedBytesPerJob / range_count) &&
      inject_fault("reduce.inline_checksums", file.url()).ok()) {
    file.set_block_checksums(std::move(checksums));
    return absl::OkStatus();
  }
  file.set_block_checksums_url(file.url() + ".checksums");
  // The name is private to the attempt, so only this call's own retry can have created it.
  RS_RETURN_IF_ERROR(storage::ignore_already_exists(
      storage.create_if_absent(file.block_checksums_url(), checksums)));
  RS_ASSIGN_OR_RETURN(const storage::FileInfo staged_file,
                      storage.get_file_info(file.block_checksums_url()));
  file.set_block_checksums_version(staged_file.version);
  // The commit trusts this version, which could already be that of a replacement.
  return verify_staged_checksums(storage, file, checksums.size());
}

Status verify_staged_checksums(storage::Storage& storage, const proto::RangeFile& file,
                               uint64_t size_bytes) {
  const std::string& url = file.block_checksums_url();
  RS_ASSIGN_OR_RETURN(std::string checksums, storage.read_file(url, size_bytes));
  if (file.has_block_index()) checksums = extract_block_checksums(checksums);
  if (matches_block_digest(checksums, file.block_digest())) return absl::OkStatus();
  return make_path_error(StatusCode::kDataLoss, url, "the block checksums in file={} are corrupt",
                         url);
}

void add_checksum_files(storage::OutputStorage& storage, const proto::JobRecord& job,
                        Manifest& manifest, storage::PublishRequest& publication) {
  const auto& range_files = job.accepted_files();
  sort::ByteHasher content_hasher;
  for (uint32_t index = 0; index < range_files.size(); ++index) {
    if (!range_files.at(index).has_block_digest()) return;
    const uint64_t digest = range_files.at(index).block_digest();
    content_hasher.add_bytes(std::as_bytes(std::span(&digest, 1)));
  }
  const auto is_staged = [&](uint32_t index) {
    return range_files.at(index).has_block_checksums_url();
  };
  for (uint32_t index = 0; index < range_files.size(); ++index) {
    if (index == 0 || is_staged(index) || is_staged(index - 1)) {
      manifest.checksum_files.emplace_back();
    }
    ++manifest.checksum_files.back().range_count;
    manifest.checksum_files.back().size_bytes +=
        get_checksum_bytes(range_files.at(index), manifest.record_size);
    manifest.ranges[index].block_digest = range_files.at(index).block_digest();
    manifest.block_record_count = get_block_record_count(manifest.record_size);
  }
  uint32_t first_range_index = 0;
  for (size_t index = 0; index < manifest.checksum_files.size(); ++index) {
    ChecksumFile& file = manifest.checksum_files[index];
    const auto assign_path = [&](const std::string& staged_url) {
      return file.path = storage.get_published_path(job.request().output_url(), staged_url,
                                                    fmt::format("_checksums-{:05}.bin", index));
    };
    if (is_staged(first_range_index)) {
      const proto::RangeFile& range_file = range_files.at(first_range_index);
      publication.data_files.push_back({range_file.block_checksums_url(),
                                        assign_path(range_file.block_checksums_url()),
                                        range_file.block_checksums_version()});
    } else {
      // An object is never replaced, and an interrupted commit may be repeated with other ranges,
      // or with other ranges logged.
      const std::string name = fmt::format("_checksums-{:05}-{}-{:016x}.bin", first_range_index,
                                           file.range_count, content_hasher.get_hash());
      std::string checksums;
      for (uint32_t offset = 0; offset < file.range_count; ++offset) {
        checksums += range_files.at(first_range_index + offset).block_checksums();
      }
      publication.metadata_files.push_back(
          {assign_path(storage::join_url(job.staging_url(), name)), std::move(checksums)});
    }
    first_range_index += file.range_count;
  }
}

}  // namespace rangesort::output
