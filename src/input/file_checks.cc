#include "input/file_checks.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <tuple>

#include "base/file_version.h"
#include "base/parallel.h"
#include "input/file_names.h"
#include "input/record_framing.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// One round of concurrent reads finds a wrong --record-size or format before any work.
constexpr size_t kInspectedFileCount = kStorageConcurrency;

bool has_data_name(const proto::InputFile& file) {
  return file.is_included() || classify_name(file.url()) == NameKind::kData;
}

// An unfinished upload is a bad file, since it may never be finished. --prepare leaves it for
// later.
void check_names(const proto::JobRequest& request, InputSelection& selection) {
  std::erase_if(selection.files, [&](const ListedFile& listed) {
    const std::string& url = listed.file.url();
    if (has_data_name(listed.file)) return false;
    const NameKind kind = classify_name(url);
    if (request.prepare() && kind == NameKind::kUpload) {
      add_skipped_file(url, proto::SkippedFile::UNFINISHED, selection.skipped_files);
      return true;
    }
    if (kind == NameKind::kUpload) {
      selection.bad_files[url] = make_malformed_error(listed.file, describe_reserved_name(kind));
    } else {
      selection.refusals.add_refusal(url, "{}", describe_reserved_name(kind));
      selection.bad_files.erase(url);
    }
    return false;
  });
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

// A restored object keeps its storage class, so only a read tells whether it is available.
void check_archived_files(InputSelection& selection) {
  std::vector<const proto::InputFile*> files;
  for (const auto& [file, identity] : selection.files) {
    if (file.is_archived()) files.push_back(&file);
  }
  std::vector<Status> errors(files.size());
  run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    errors[index] = storage::check_readable(*files[index]);
    return keep_outage(errors[index]);
  }).IgnoreError();  // The maps wait for the end of an outage.
  for (size_t index = 0; index < files.size(); ++index) {
    if (!absl::IsPermissionDenied(errors[index])) continue;
    selection.refusals.add_refusal(files[index]->url(),
                                   "is archived; restore it, or skip it with --exclude ({})",
                                   get_message(errors[index]));
  }
}

}  // namespace

void check_files(const proto::JobRequest& request, InputSelection& selection) {
  const RecordFormat format{request.record_size(), request.input_options().record_terminator()};
  check_names(request, selection);
  check_archived_files(selection);
  std::vector<const proto::InputFile*> uneven_files;
  std::vector<const proto::InputFile*> record_files;
  for (const auto& [file, identity] : selection.files) {
    if (!file.sorted_output_url().empty() || !has_data_name(file) ||
        selection.bad_files.contains(file.url()) || proto::is_empty_file(file))
      continue;
    if (proto::get_stored_bytes(file) == 0) {
      selection.bad_files[file.url()] = make_malformed_error(
          file, "size_bytes=0: a compressed file is never empty, so it is truncated");
    } else {
      (file.size_bytes() % format.record_size == 0 ? record_files : uneven_files).push_back(&file);
    }
  }
  const std::vector<Status> causes = inspect_files(
      std::span(uneven_files).first(std::min(uneven_files.size(), RefusalList::kMaxShownCount)),
      format);
  for (size_t index = 0; index < uneven_files.size(); ++index) {
    const proto::InputFile& file = *uneven_files[index];
    selection.bad_files[file.url()] = make_malformed_error(
        file, describe_uneven_size(file, format, index < causes.size() ? causes[index] : Status()));
  }
  std::vector<const proto::InputFile*> sample(std::min(record_files.size(), kInspectedFileCount));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = record_files[index * record_files.size() / sample.size()];
  }
  const std::vector<Status> errors = inspect_files(sample, format);
  for (size_t index = 0; index < sample.size(); ++index) {
    if (!errors[index].ok()) selection.bad_files[sample[index]->url()] = errors[index];
  }
}

// Two paths name one file if device and inode are equal. Size and modification time must agree too,
// because some network file systems do not have unique inode numbers.
void check_distinct_files(const std::vector<ListedFile>& files, RefusalList& refusals) {
  const auto get_key = [](const ListedFile* listed) {
    return std::tuple(listed->identity, proto::get_stored_bytes(listed->file),
                      get_version_time_or_etag(listed->file.version()));
  };
  const auto hash_key = [&](const ListedFile* file) { return absl::HashOf(get_key(file)); };
  const auto has_same_key = [&](const ListedFile* left, const ListedFile* right) {
    return get_key(left) == get_key(right);
  };
  absl::flat_hash_set<std::string_view> urls(files.size());
  // Stored keys would add a fifth to the memory of a listing.
  absl::flat_hash_set<const ListedFile*, decltype(hash_key), decltype(has_same_key)> first_files(
      files.size(), hash_key, has_same_key);
  for (const ListedFile& listed : files) {
    const std::string& url = listed.file.url();
    if (!urls.insert(url).second) {
      refusals.add_refusal(url, "is named twice");
    } else if (listed.identity != storage::FileIdentity()) {
      const auto [first, is_new] = first_files.insert(&listed);
      if (is_new) continue;
      refusals.add_refusal(url, "is named twice: it is the same file as {}", (*first)->file.url());
    }
  }
}

}  // namespace rangesort::input
