#include "input/renamed_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/sizes.h"
#include "input/source_matching.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Bounds the delay of a commit. Beyond it, renamed files count as late, and a late job reads them.
constexpr uint64_t kMaxMissingBytes = 4 * kGiB;

}  // namespace

Status remove_renamed_files(const proto::JobRecord& job,
                            std::span<const proto::InputFile> listed_files,
                            std::vector<std::string>& late_urls) {
  if (late_urls.empty()) return {};
  absl::flat_hash_map<std::string_view, const proto::InputFile*> files_by_url(listed_files.size());
  for (const proto::InputFile& file : listed_files) files_by_url[file.url()] = &file;
  output::OutputSources missing;
  uint64_t missing_bytes = 0;
  absl::flat_hash_map<uint64_t, int64_t> missing_counts;  // By checksum.
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    if (files_by_url.contains(file.url()) || !file.has_digest()) continue;
    missing.files.push_back(proto::make_source_file(file));
    missing_bytes += file.size_bytes();
    ++missing_counts[file.digest().checksum()];
  }
  if (missing.files.empty() || missing_bytes > kMaxMissingBytes) return {};
  std::vector<proto::InputFile> late_files;
  late_files.reserve(late_urls.size());
  for (const std::string& url : late_urls) late_files.push_back(*files_by_url.at(url));
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(late_files), {&missing, 1},
                                  job.request().record_size(), ReadDepth::kCopies, {}));
  late_urls.clear();
  for (size_t index = 0; index < matches.size(); ++index) {
    const FileMatch& match = matches[index];
    const bool is_equal = match.relation == sort::Relation::kEqual;
    const uint64_t checksum = is_equal ? match.source.file->digest().checksum() : 0;
    const bool is_renamed = (is_equal || match.is_empty) && --missing_counts[checksum] >= 0;
    if (!is_renamed) late_urls.push_back(late_files[index].url());
  }
  return {};
}

}  // namespace rangesort::input
