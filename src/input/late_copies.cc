#include "input/late_copies.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>

#include "input/file_digest.h"
#include "input/source_matching.h"
#include "proto/input_file.h"
#include "sort/extent_digester.h"

namespace rangesort::input {
namespace {

// Returns the URLs of those of `files` that equal an earlier one. Reads all of a file only if
// another has the same start.
Result<std::vector<std::string>> find_repeated_files(std::span<const proto::InputFile> files,
                                                     uint32_t record_size) {
  std::vector<std::string> urls;
  if (files.size() < 2) return urls;
  const auto get_key = [](const proto::SourceFile& content) {
    return std::pair(content.size_bytes(), content.digest().checksum());
  };
  RS_ASSIGN_OR_RETURN(const auto starts,
                      digest_files(files, record_size, sort::kBodyRecordCount * record_size, {}));
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, size_t> file_counts;
  for (const Result<proto::SourceFile>& start : starts) {
    if (start.ok()) ++file_counts[get_key(*start)];
  }
  std::vector<proto::InputFile> candidates;
  for (size_t index = 0; index < files.size(); ++index) {
    if (starts[index].ok() && file_counts[get_key(*starts[index])] > 1)
      candidates.push_back(files[index]);
  }
  RS_ASSIGN_OR_RETURN(const auto contents, digest_files(candidates, record_size, INT64_MAX, {}));
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> keys;
  for (const Result<proto::SourceFile>& content : contents) {
    if (content.ok() && content->size_bytes() % record_size == 0 &&
        !keys.insert(get_key(*content)).second)
      urls.push_back(content->url());
  }
  return urls;
}

}  // namespace

Status mark_late_copies(const proto::JobRecord& job, std::span<const proto::InputFile> listed_files,
                        std::span<proto::LateFile> late_files) {
  if (job.request().input_options().duplicate_files() != proto::DUPLICATES_SKIP) return {};
  const uint32_t record_size = job.request().record_size();
  absl::flat_hash_map<std::string_view, proto::LateFile*> late_files_by_url;
  for (proto::LateFile& file : late_files) late_files_by_url[file.url()] = &file;
  std::vector<proto::InputFile> files;
  std::ranges::copy_if(listed_files, std::back_inserter(files),
                       [&](const auto& file) { return late_files_by_url.contains(file.url()); });
  if (files.empty()) return {};
  output::OutputSources sources;
  const auto& inherited_sources = job.provenance().inherited_sources();
  sources.files = {inherited_sources.begin(), inherited_sources.end()};
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    if (file.has_digest()) sources.files.push_back(proto::make_source_file(file));
  }
  RS_ASSIGN_OR_RETURN(
      const std::vector<FileMatch> matches,
      match_files(proto::PinnedInputs(files), {&sources, 1}, record_size, ReadDepth::kCopies, {}));
  std::vector<proto::InputFile> new_files;
  for (size_t index = 0; index < files.size(); ++index) {
    if (matches[index].is_empty) continue;  // It may be an upload that has just begun.
    const bool is_copy = matches[index].relation == sort::Relation::kEqual;
    late_files_by_url.at(files[index].url())->set_is_copy(is_copy);
    if (!is_copy && files[index].sorted_output_url().empty()) new_files.push_back(files[index]);
  }
  RS_ASSIGN_OR_RETURN(const auto repeated_urls, find_repeated_files(new_files, record_size));
  for (const std::string& url : repeated_urls) late_files_by_url.at(url)->set_is_copy(true);
  return {};
}

}  // namespace rangesort::input
