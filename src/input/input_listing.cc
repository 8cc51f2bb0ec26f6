#include "input/input_listing.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <string_view>
#include <tuple>

#include "base/parallel.h"
#include "input/url_expansion.h"
#include "output/manifest.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

constexpr size_t kMaxNoticeCount = 20;
constexpr std::array<std::string_view, 13> kCompressedExtensions = {
    ".gz",  ".bz2", ".xz",     ".zst", ".zstd",    ".lz4", ".lzo",
    ".zip", ".7z",  ".snappy", ".tgz", ".deflate", ".br"};
constexpr std::array<std::string_view, 8> kUnfinishedExtensions = {
    ".tmp", ".temp", "._copying_", ".part", ".partial", ".filepart", ".crdownload", ".inprogress"};

template <typename... Args>
Status make_refusal(std::string_view url, fmt::format_string<Args...> format, Args&&... args) {
  return attach_path(make_error(StatusCode::kInvalidArgument, "input={}: {}", url,
                                fmt::format(format, std::forward<Args>(args)...)),
                     url);
}

Result<std::vector<UrlExpansion>> expand_input_urls(const proto::JobRequest& request) {
  std::vector<UrlExpansion> expansions(request.input_urls_size());
  const auto expand_one_url = [&](size_t index, size_t) -> Status {
    RS_ASSIGN_OR_RETURN(expansions[index], expand_url(request.input_urls(index)));
    return absl::OkStatus();
  };
  const Status status = run_in_parallel(expansions.size(), kStorageConcurrency, expand_one_url);
  if (status.ok()) return expansions;
  if (absl::IsUnavailable(status)) return status;
  return attach_path({StatusCode::kInvalidArgument, status.message()}, get_attached_path(status));
}

// A later run of the same command would otherwise read the output as input.
Status check_output_outside(const std::string& output_url, const std::string& input_url,
                            const UrlExpansion& expansion) {
  if (output_url.empty()) return absl::OkStatus();
  const std::string range_url = storage::join_url(output_url, output::format_range_name(0, 1));
  const auto holds_output = [&](const std::string& directory_url) {
    // A symbolic link in the input may lead to the output's parent.
    return storage::is_below_url(range_url,
                                 storage::normalize_url(directory_url).value_or(directory_url));
  };
  if ((expansion.is_glob && is_matched_by_glob(input_url, range_url)) ||
      std::ranges::any_of(expansion.directory_urls, holds_output)) {
    return make_refusal(input_url, "output={} is inside the input; choose an output outside it",
                        output_url);
  }
  return absl::OkStatus();
}

Status check_expansion(const proto::JobRequest& request, const std::string& url,
                       const UrlExpansion& expansion) {
  RS_RETURN_IF_ERROR(check_output_outside(request.output_url(), url, expansion));
  for (const UrlExpansion::SortedOutput& output : expansion.sorted_outputs) {
    if (output.record_size != request.record_size()) {
      return make_refusal(output.url, "its manifest has record_size={}, not record_size={}",
                          output.record_size, request.record_size());
    }
  }
  if (!expansion.files.empty() || !expansion.sorted_outputs.empty()) return absl::OkStatus();
  std::error_code ignored;
  const bool is_directory = is_s3_url(url) ? !expansion.is_glob && !expansion.hidden_urls.empty()
                                           : std::filesystem::is_directory(url, ignored);
  // Among several URLs, an empty directory is more likely a missing mount than an empty dataset.
  if (is_directory && request.allow_empty() && request.input_urls_size() == 1) return {};
  if (expansion.hidden_urls.empty()) return make_refusal(url, "matches no file");
  return make_refusal(url,
                      "matches no file; names starting with '.' or '_' are skipped, such as {}",
                      expansion.hidden_urls.front());
}

Status check_file(const proto::InputFile& file, uint32_t record_size) {
  const std::string name = storage::get_base_name(file.url());
  const std::string extension = name.substr(std::min(name.rfind('.'), name.size()));
  const std::string lower_extension = absl::AsciiStrToLower(extension);
  if (std::ranges::count(kCompressedExtensions, lower_extension) > 0) {
    return make_refusal(file.url(), "extension {} indicates a compressed file; decompress it first",
                        extension);
  }
  if (std::ranges::count(kUnfinishedExtensions, lower_extension) > 0) {
    return make_refusal(file.url(),
                        "extension {} indicates an unfinished upload; wait for it or remove it",
                        extension);
  }
  if (file.size_bytes() % record_size != 0) {
    return make_refusal(file.url(),
                        "size_bytes={} is not a multiple of record_size={} (remainder {})",
                        file.size_bytes(), record_size, file.size_bytes() % record_size);
  }
  return absl::OkStatus();
}

// Two paths name one file if device and inode are equal. Size and version must agree too, because
// some network file systems do not have unique inode numbers.
Status check_distinct_files(const std::vector<proto::InputFile>& files) {
  using Identity = std::tuple<uint64_t, std::string_view, dev_t, ino_t>;
  std::vector<std::optional<Identity>> identities(files.size());
  const auto read_identity = [&](size_t index, size_t) {
    const proto::InputFile& file = files[index];
    struct stat attributes {};
    if (!is_s3_url(file.url()) && ::stat(file.url().c_str(), &attributes) == 0) {
      identities[index].emplace(file.size_bytes(), file.version(), attributes.st_dev,
                                attributes.st_ino);
    }
    return absl::OkStatus();
  };
  RS_RETURN_IF_ERROR(run_in_parallel(files.size(), kStorageConcurrency, read_identity));
  absl::flat_hash_set<std::string_view> urls(files.size());
  absl::flat_hash_map<Identity, std::string_view> url_by_identity(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    const proto::InputFile& file = files[index];
    if (!urls.insert(file.url()).second) return make_refusal(file.url(), "is named twice");
    if (!identities[index]) continue;
    const auto [entry, is_new] = url_by_identity.try_emplace(*identities[index], file.url());
    if (!is_new) {
      return make_refusal(file.url(), "is named twice: it is the same file as {}", entry->second);
    }
  }
  return absl::OkStatus();
}

Status check_record_count(const proto::JobRequest& request, const InputListing& listing) {
  const std::string inputs =
      request.input_urls_size() == 1
          ? request.input_urls(0)
          : fmt::format("{} and {} more", request.input_urls(0), request.input_urls_size() - 1);
  const uint64_t record_count = listing.total_bytes / request.record_size();
  if (request.has_expected_record_count() && record_count != request.expected_record_count()) {
    return make_refusal(inputs, "record_count={} in file_count={} differs from --expect-records={}",
                        record_count, listing.files.size(), request.expected_record_count());
  }
  if (record_count == 0 && !request.allow_empty()) {
    return make_refusal(inputs, "has no records; pass --allow-empty to accept an empty dataset");
  }
  return absl::OkStatus();
}

std::vector<std::string> format_notices(const std::vector<UrlExpansion>& expansions) {
  std::vector<std::string> notices;
  size_t omitted_count = 0;
  const auto add_notices = [&](const std::vector<std::string>& urls, std::string_view reason) {
    const size_t shown_count = std::min(urls.size(), kMaxNoticeCount - notices.size());
    for (size_t index = 0; index < shown_count; ++index) {
      notices.push_back(fmt::format("skipped {}: {}", urls[index], reason));
    }
    omitted_count += urls.size() - shown_count;
  };
  for (const UrlExpansion& expansion : expansions) {
    add_notices(expansion.unlisted_urls, "the directory's manifest does not list it");
    add_notices(expansion.hidden_urls, "its name starts with '.' or '_'");
  }
  if (omitted_count > 0) notices.push_back(fmt::format("skipped {} more names", omitted_count));
  return notices;
}

}  // namespace

Result<InputListing> list_inputs(const proto::JobRequest& request) {
  if (request.input_urls().empty() || request.record_size() == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "input_url_count={} and record_size={} must both be at least 1",
                      request.input_urls_size(), request.record_size());
  }
  RS_ASSIGN_OR_RETURN(std::vector<UrlExpansion> expansions, expand_input_urls(request));
  InputListing listing;
  for (size_t index = 0; index < expansions.size(); ++index) {
    RS_RETURN_IF_ERROR(check_expansion(request, request.input_urls(index), expansions[index]));
    for (proto::InputFile& file : expansions[index].files) {
      RS_RETURN_IF_ERROR(check_file(file, request.record_size()));
      listing.total_bytes += file.size_bytes();
      listing.files.push_back(std::move(file));
    }
  }
  RS_RETURN_IF_ERROR(check_distinct_files(listing.files));
  RS_RETURN_IF_ERROR(check_record_count(request, listing));
  listing.notices = format_notices(expansions);
  return listing;
}

Result<InputChanges> find_input_changes(const proto::JobRequest& request,
                                        const std::vector<proto::InputFile>& pinned_files) {
  RS_ASSIGN_OR_RETURN(const std::vector<UrlExpansion> expansions, expand_input_urls(request));
  absl::flat_hash_map<std::string_view, const proto::InputFile*> known_files;
  for (const proto::InputFile& file : pinned_files) known_files[file.url()] = &file;
  InputChanges changes;
  for (const UrlExpansion& expansion : expansions) {
    for (const proto::InputFile& file : expansion.files) {
      const auto [entry, is_late] = known_files.try_emplace(file.url(), &file);
      if (is_late) {
        changes.late_urls.push_back(file.url());
      } else if (entry->second->size_bytes() != file.size_bytes() ||
                 entry->second->version() != file.version()) {
        changes.modified_urls.push_back(file.url());
      }
    }
  }
  return changes;
}

}  // namespace rangesort::input
