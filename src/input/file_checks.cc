#include "input/file_checks.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <string_view>
#include <tuple>

#include "base/compressed_name.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "input/file_names.h"
#include "input/hash_checker.h"
#include "input/record_framing.h"
#include "input/text_layout.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "storage/extents.h"
#include "storage/outage_detector.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// One round of concurrent reads finds a wrong --record-size or format before any work.
constexpr size_t kInspectedFileCount = kStorageConcurrency;
// With more files, many workers may be waiting while the listing of the seal repeats those reads.
constexpr size_t kMaxReinspectedInputCount = 64;

using Files = std::vector<const proto::InputFile*>;

// Two paths name one file if device and inode are equal. The size and the times of the version must
// agree too, because some network file systems do not have unique inode numbers.
void check_distinct_files(std::span<const proto::InputFile> files, RefusalList& refusals) {
  const auto get_key = [](const proto::InputFile* file) {
    return std::tuple(file->device_id(), proto::get_stored_bytes(*file),
                      std::string_view(file->version()));
  };
  const auto hash_key = [&](auto file) { return absl::HashOf(get_key(file)); };
  const auto has_same_key = [&](auto left, auto right) { return get_key(left) == get_key(right); };
  absl::flat_hash_set<std::string_view> urls(files.size());
  // Stored keys would add a fifth to the memory of a listing.
  absl::flat_hash_set<const proto::InputFile*, decltype(hash_key), decltype(has_same_key)>
      first_files(files.size(), hash_key, has_same_key);
  for (const proto::InputFile& file : files) {
    if (!urls.insert(file.url()).second) {
      refusals.add_refusal(file.url(), "is named twice");
    } else if (!is_s3_url(file.url()) && !file.is_absent()) {
      const auto [first, is_new] = first_files.insert(&file);
      if (is_new) continue;
      refusals.add_refusal(file.url(), "is named twice: it is the same file as {}",
                           (*first)->url());
    }
  }
}

// An unfinished upload is a bad file, since it may never be finished. --prepare leaves it for
// later.
void check_names(const proto::JobRequest& request, InputSelection& selection) {
  std::erase_if(selection.files, [&](const proto::InputFile& file) {
    const NameKind kind = classify_file(file);
    if (request.prepare() && kind == NameKind::kUpload) {
      selection.add_skipped_file(file.url(), proto::SkippedFile::UNFINISHED);
      return true;
    }
    if (kind == NameKind::kUpload) {
      selection.bad_files[file.url()] = make_malformed_error(file, describe_reserved_name(kind));
    } else if (kind != NameKind::kData) {
      selection.refusals.add_refusal(file.url(), "{}", describe_reserved_name(kind));
      selection.bad_files.erase(file.url());
    }
    return false;
  });
}

// Returns the files for which `check_file` fails, with their errors. Stops at an outage, for whose
// end the maps wait.
auto inspect_files(const Files& files, const auto& check_file) {
  std::vector<std::pair<const proto::InputFile*, Status>> results(files.size());
  run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    results[index] = {files[index], check_file(*files[index])};
    return keep_outage(results[index].second);
  }).IgnoreError();
  std::erase_if(results, [](const auto& result) { return result.second.ok(); });
  return results;
}

// A map has checked all of such an object, and its ETag identifies its content.
void remove_mapped_objects(const proto::JobRecord& job, Files& files) {
  if (files.empty() || !is_s3_url(files.front()->url())) return;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& pinned : inputs.get_files()) {
    if (!pinned.has_digest() || !is_s3_url(pinned.url())) continue;
    std::erase_if(files, [&](const proto::InputFile* file) {
      return file->url() == pinned.url() && file->version() == pinned.version();
    });
  }
}

// A restored object keeps its storage class, so only a read tells whether it is available.
void check_archived_files(InputSelection& selection) {
  Files files;
  for (const proto::InputFile& file : selection.files) {
    if (file.is_archived()) files.push_back(&file);
  }
  for (const auto& [file, error] : inspect_files(files, storage::check_readable)) {
    if (!absl::IsPermissionDenied(error)) continue;
    selection.refusals.add_refusal(
        file->url(), "is archived; restore it, or skip it with --exclude ({})", get_message(error));
  }
}

// Maps confirm the hashes of all files but those without records, such as a truncated upload.
void check_checksums(const proto::InputOptions& options, InputSelection& selection) {
  Files empty_files;
  for (const proto::InputFile& file : selection.files) {
    if (selection.bad_files.contains(file.url())) continue;
    if (!file.expected_hashes().empty()) {
      if (proto::is_empty_file(file)) empty_files.push_back(&file);
    } else if (options.requires_checksums() && file.sorted_output_url().empty() &&
               file.checksum() == 0 && !file.is_accepted() &&
               (proto::get_stored_bytes(file) > 0 ||
                !is_description_name(storage::get_base_name(file.url())))) {
      selection.bad_files[file.url()] =
          make_malformed_error(file, "no checksum file lists it, as --require-checksums demands");
    }
  }
  const auto check_hashes = [](const auto& file) { return HashChecker(file).check_hashes(); };
  for (const auto& [file, error] : inspect_files(empty_files, check_hashes)) {
    if (absl::IsUnavailable(error)) {
      selection.refusals.add_error(error);
    } else {
      selection.bad_files[file->url()] = error;
    }
  }
}

}  // namespace

void check_description_files(const proto::JobRequest& request, InputSelection& selection) {
  // JSON Lines may be named *.json, unless other files have an extension that is only theirs.
  const auto is_json = [](std::string_view url) {
    return absl::EqualsIgnoreCase(std::string(get_extension(remove_compression_extension(url))),
                                  "json");
  };
  const proto::TextFormat::Kind kind = request.text_format().kind();
  const bool may_read_json =
      request.has_text_format() &&
      (kind == proto::TextFormat::JSON_LINES || kind == proto::TextFormat::BY_EXTENSION) &&
      std::ranges::none_of(selection.files, [&](const proto::InputFile& file) {
        return text::find_format_by_extension(file.url()) && !is_json(file.url());
      });
  const auto has_description_name = [&](const std::string& url) {
    std::string name = storage::get_base_name(url);
    if (may_read_json && is_json(name)) name.resize(remove_compression_extension(name).rfind('.'));
    return is_description_name(name);
  };
  // Only for the URLs that another extends, to keep a large listing small.
  absl::flat_hash_map<std::string_view, uint64_t> subject_sizes;
  const auto get_subject_url = [](std::string_view url) {
    const std::string_view extension = get_extension(url);
    const std::string_view stem = url.substr(0, url.size() - extension.size() - 1);
    // Mixed case is that of a temporary copy's random suffix.
    const bool may_describe =
        !extension.empty() && !get_extension(stem).empty() && !has_mixed_case(extension) &&
        remove_compression_extension(url) == url && classify_name(url) == NameKind::kData;
    return may_describe ? stem : "";
  };
  for (const proto::InputFile& file : selection.files) subject_sizes[get_subject_url(file.url())];
  for (const proto::InputFile& file : selection.files) {
    const auto subject = subject_sizes.find(file.url());
    if (subject != subject_sizes.end()) subject->second = proto::get_stored_bytes(file);
  }
  for (const proto::InputFile& file : selection.files) {
    const uint64_t size_bytes = proto::get_stored_bytes(file);
    if (size_bytes == 0 || file.is_included() ||
        (!has_description_name(file.url()) &&
         subject_sizes[get_subject_url(file.url())] <= size_bytes)) {
      continue;
    }
    selection.bad_files.try_emplace(
        file.url(),
        make_malformed_error(file,
                             "its name indicates a description of other files; skip it with "
                             "--exclude, or sort it with --include"));
  }
}

void check_files(const proto::JobRequest& request, const proto::JobRecord& job,
                 InputSelection& selection) {
  const RecordFormat format{request.record_size(), request.input_options().record_terminator()};
  check_distinct_files(selection.files, selection.refusals);
  check_names(request, selection);
  check_archived_files(selection);
  check_checksums(request.input_options(), selection);
  if (!request.prepare() && request.input_options().max_bad_file_count() > 0)
    storage::refuse_possible_outage(selection.files, selection.bad_files, selection.refusals);
  Files record_files;
  Files sample;
  for (const proto::InputFile& file : selection.files) {
    if (!file.sorted_output_url().empty() || classify_file(file) != NameKind::kData ||
        selection.bad_files.contains(file.url()) || proto::is_empty_file(file))
      continue;
    if (proto::get_stored_bytes(file) == 0) {
      selection.bad_files[file.url()] = make_malformed_error(
          file, "size_bytes=0: a compressed file is never empty, so it is truncated");
    } else if (file.size_bytes() % format.record_size != 0) {
      selection.bad_files[file.url()] = make_size_error(file, format);
      if (sample.size() < RefusalList::kMaxShownCount) sample.push_back(&file);  // For its cause.
    } else {
      record_files.push_back(&file);
    }
  }
  const size_t count = std::min(record_files.size(), kInspectedFileCount);
  for (size_t index = 0; index < count; ++index) {
    sample.push_back(record_files[index * record_files.size() / count]);
  }
  if (record_files.size() > kMaxReinspectedInputCount) remove_mapped_objects(job, sample);
  const Result<text::RecordSyntax> syntax =
      text::RecordSyntax::parse(proto::make_record_format(request));
  const auto check_head = [&](const proto::InputFile& file) {
    return syntax.ok() ? read_checked_layout(*syntax, file).status()
                       : check_file_head(file, format);
  };
  for (const auto& [file, error] : inspect_files(sample, check_head)) {
    // A map reports an unreadable file.
    if (is_malformed_input(error)) selection.bad_files[file->url()] = error;
  }
}

}  // namespace rangesort::input
