#include "input/copied_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/compressed_name.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "input/content_stream.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Longer than a header that different files share, and still one request.
constexpr uint64_t kComparedBytes = 128 * kKiB;
constexpr std::string_view kCopyPrefix = "Copy of ";

struct Candidate {
  const proto::InputFile* copy = nullptr;
  const proto::InputFile* original = nullptr;
  bool is_copy = false;
};

// Calls `visit` with each URL that `url` becomes if its component [begin, end) loses an addition.
void visit_original_urls(std::string_view url, size_t begin, size_t end, const auto& visit) {
  const std::string_view name = url.substr(begin, end - begin);
  std::string original_url;
  const auto visit_without = [&](size_t addition_begin, size_t addition_end) {
    visit(original_url.assign(url.substr(0, begin + addition_begin))
              .append(url.substr(begin + addition_end)));
  };
  if (name.starts_with(kCopyPrefix)) visit_without(0, kCopyPrefix.size());
  const size_t last_dot = name.rfind('.');
  for (size_t offset = 1; offset < name.size(); ++offset) {
    if (absl::ascii_isalnum(name[offset])) continue;
    visit_without(offset, name.size());
    if (last_dot != std::string_view::npos && offset < last_dot) visit_without(offset, last_dot);
  }
}

std::vector<Candidate> find_candidates(const std::vector<ListedFile>& files) {
  std::vector<Candidate> candidates;
  // The keys lack the extension of a compression.
  absl::flat_hash_map<std::string_view, const proto::InputFile*> files_by_url;
  const auto is_source = [](const proto::InputFile& file) {
    return !proto::is_empty_file(file) && file.sorted_output_url().empty();
  };
  for (const auto& [file, identity] : files) {
    if (!is_source(file)) continue;
    const auto [entry, is_new] =
        files_by_url.try_emplace(remove_compression_extension(file.url()), &file);
    // A URL that is named twice has a refusal of its own.
    if (!is_new && entry->second->url() != file.url()) candidates.push_back({&file, entry->second});
  }
  for (const ListedFile& listed : files) {
    if (!is_source(listed.file)) continue;
    const auto add_candidate = [&](const std::string& original_url) {
      const auto original = files_by_url.find(remove_compression_extension(original_url));
      if (original != files_by_url.end()) candidates.push_back({&listed.file, original->second});
    };
    const std::string_view url = remove_compression_extension(listed.file.url());
    const size_t slash = url.rfind('/');
    visit_original_urls(url, slash + 1, url.size(), add_candidate);
    if (slash > 0) visit_original_urls(url, url.rfind('/', slash - 1) + 1, slash, add_candidate);
  }
  return candidates;
}

Result<bool> has_same_start(const proto::InputFile& left, const proto::InputFile& right) {
  RS_ASSIGN_OR_RETURN(const std::string left_start, read_content(left, 0, kComparedBytes));
  RS_ASSIGN_OR_RETURN(const std::string right_start, read_content(right, 0, kComparedBytes));
  return !left_start.empty() && !right_start.empty() &&
         (left_start.starts_with(right_start) || right_start.starts_with(left_start));
}

}  // namespace

Status check_copied_files(const std::vector<ListedFile>& files, RefusalList& refusals) {
  std::vector<Candidate> candidates = find_candidates(files);
  RS_RETURN_IF_ERROR(
      run_in_parallel(candidates.size(), kStorageConcurrency, [&](size_t index, size_t) {
        Candidate& candidate = candidates[index];
        // A map reports an unreadable file.
        const Result<bool> is_same = has_same_start(*candidate.copy, *candidate.original);
        candidate.is_copy = is_same.value_or(false);
        return absl::IsUnavailable(is_same.status()) ? is_same.status() : absl::OkStatus();
      }));
  for (const auto& [copy, original, is_copy] : candidates) {
    if (!is_copy) continue;
    refusals.add_refusal(copy->url(),
                         "its name and its first records indicate a copy of {}; skip one of them "
                         "with --exclude, or rename one if both are meant",
                         original->url());
  }
  return absl::OkStatus();
}

}  // namespace rangesort::input
