#include "input/file_checks.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <tuple>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "base/parallel.h"
#include "input/file_names.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// One round of concurrent reads finds a wrong --record-size or format before any work.
constexpr size_t kInspectedFileCount = kStorageConcurrency;

// Returns whether the name is acceptable.
bool check_name(const proto::InputFile& file, RefusalList& refusals) {
  const std::string& url = file.url();
  const std::string_view name = std::string_view(url).substr(url.rfind('/') + 1);
  const std::string_view content_name = remove_compression_extension(name);
  if (const auto suffix = find_upload_suffix(content_name)) {
    refusals.add_refusal(
        url,
        "extension {} indicates an unfinished upload; wait for it, remove it or skip it with "
        "--exclude",
        *suffix);
  } else if (const auto backup_suffix = find_backup_suffix(content_name)) {
    refusals.add_refusal(
        url, "extension {} indicates a backup copy; remove it or skip it with --exclude",
        *backup_suffix);
  } else if (proto::is_compressed(file) && file.compressed_bytes() == 0) {
    refusals.add_refusal(url, "size_bytes=0: a compressed file is never empty, so it is truncated");
  } else if (const auto compression_suffix = find_compression_suffix(name);
             compression_suffix && !proto::is_compressed(file)) {
    refusals.add_refusal(url,
                         "extension {} indicates a compressed file, but only *.gz and *.zst are "
                         "read; decompress it first",
                         *compression_suffix);
  } else {
    return true;
  }
  return false;
}

// Returns an error for each file with a malformed start. A map reports an unreadable file.
std::vector<Status> inspect_files(std::span<const proto::InputFile* const> files,
                                  const RecordFormat& format) {
  std::vector<Status> errors(files.size());
  run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    Status status = check_file_head(*files[index], format);
    if (is_malformed_input(status)) errors[index] = std::move(status);
    return absl::OkStatus();
  }).IgnoreError();
  return errors;
}

void refuse_sizes(std::span<const proto::InputFile* const> files, const RecordFormat& format,
                  RefusalList& refusals) {
  const std::vector<Status> causes =
      inspect_files(files.first(std::min(files.size(), RefusalList::kMaxShownCount)), format);
  for (size_t index = 0; index < files.size(); ++index) {
    refusals.add_refusal(files[index]->url(), "{}",
                         describe_uneven_size(*files[index], format,
                                              index < causes.size() ? causes[index] : Status()));
  }
}

}  // namespace

void check_files(const std::vector<ListedFile>& files, const RecordFormat& format,
                 RefusalList& refusals) {
  std::vector<const proto::InputFile*> uneven_files;
  std::vector<const proto::InputFile*> record_files;
  for (const auto& [file, identity] : files) {
    if (!file.sorted_output_url().empty() || !check_name(file, refusals)) continue;
    if (proto::is_empty_file(file)) continue;
    (file.size_bytes() % format.record_size == 0 ? record_files : uneven_files).push_back(&file);
  }
  refuse_sizes(uneven_files, format, refusals);
  std::vector<const proto::InputFile*> sample(std::min(record_files.size(), kInspectedFileCount));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = record_files[index * record_files.size() / sample.size()];
  }
  for (Status& error : inspect_files(sample, format)) {
    if (!error.ok()) refusals.add_error(std::move(error));
  }
}

// Two paths name one file if device and inode are equal. Size and modification time must agree too,
// because some network file systems do not have unique inode numbers.
void check_distinct_files(const std::vector<ListedFile>& files, RefusalList& refusals) {
  using Identity = std::tuple<uint64_t, std::string_view, storage::FileIdentity>;
  absl::flat_hash_set<std::string_view> urls(files.size());
  absl::flat_hash_map<Identity, std::string_view> url_by_identity;
  for (const auto& [file, identity] : files) {
    if (!urls.insert(file.url()).second) {
      refusals.add_refusal(file.url(), "is named twice");
    } else if (identity != storage::FileIdentity()) {
      const auto [entry, is_new] = url_by_identity.try_emplace(
          {proto::get_stored_bytes(file), get_version_time_or_etag(file.version()), identity},
          file.url());
      if (is_new) continue;
      refusals.add_refusal(file.url(), "is named twice: it is the same file as {}", entry->second);
    }
  }
}

}  // namespace rangesort::input
