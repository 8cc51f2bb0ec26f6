#include "input/renamed_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/file_version.h"
#include "input/file_digest.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"

namespace rangesort::input {
namespace {

// A rename keeps these, but a new file may have them too.
std::pair<uint64_t, std::string> get_identity(const proto::InputFile& file) {
  return {proto::get_stored_bytes(file), remove_change_time(file.version())};
}

}  // namespace

Status remove_renamed_files(const proto::JobRecord& job,
                            std::span<const proto::InputFile> listed_files,
                            std::vector<std::string>& late_urls) {
  if (late_urls.empty()) return {};
  absl::flat_hash_map<std::string_view, const proto::InputFile*> files_by_url(listed_files.size());
  for (const proto::InputFile& file : listed_files) files_by_url[file.url()] = &file;
  absl::flat_hash_map<std::pair<uint64_t, std::string>, const proto::InputFile*> late_files;
  for (const std::string& url : late_urls) {
    late_files.try_emplace(get_identity(*files_by_url.at(url)), files_by_url.at(url));
  }
  std::vector<proto::InputFile> candidates;  // With the sizes and digests of the missing files.
  uint64_t compared_bytes = 0;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    if (files_by_url.contains(file.url()) || !file.has_digest()) continue;
    const auto late = late_files.extract(get_identity(file));
    if (late.empty()) continue;
    proto::InputFile& candidate = candidates.emplace_back(file);
    candidate.set_url(late.mapped()->url());
    candidate.set_version(late.mapped()->version());
    compared_bytes += file.size_bytes();
  }
  const proto::RecordFormat format = proto::make_record_format(job.request());
  RS_ASSIGN_OR_RETURN(const auto contents,
                      digest_files(candidates, format, compared_bytes + format.record_size(), {}));
  absl::flat_hash_set<std::string_view> renamed_urls;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const proto::InputFile& file = candidates[index];
    if (contents[index].ok() && contents[index]->size_bytes() == file.size_bytes() &&
        provenance::is_same_content(contents[index]->digest(), file.digest())) {
      renamed_urls.insert(file.url());
    }
  }
  std::erase_if(late_urls, [&](const std::string& url) { return renamed_urls.contains(url); });
  return {};
}

}  // namespace rangesort::input
