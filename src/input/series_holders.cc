#include "input/series_holders.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "input/file_names.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// A file keeps the first hash if it is sent again or compressed, and the second if it is renamed.
std::array<size_t, 2> hash_identities(const auto& file) {
  return {absl::HashOf(remove_compression_extension(file.url())),
          absl::HashOf(proto::get_stored_bytes(file), get_version_time_or_etag(file.version()))};
}

bool has_identity(const absl::flat_hash_set<size_t>& hashes, const auto& file) {
  return std::ranges::any_of(hash_identities(file),
                             [&](size_t hash) { return hashes.contains(hash); });
}

void add_identities(const auto& file, absl::flat_hash_set<size_t>& hashes) {
  for (const size_t hash : hash_identities(file)) hashes.insert(hash);
}

Result<output::OutputSources> read_output_sources(const std::string& url) {
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(url));
  return output::read_sources(url, manifest);
}

struct Candidate {
  size_t output_index = 0;  // Of the output whose input list has the entry.
  bool is_source = false;
  proto::SkippedCopy copy;
};

}  // namespace

Result<std::vector<output::OutputSources>> find_series_holders(
    const std::vector<std::string>& output_urls, const proto::JobRequest& request,
    const proto::PinnedInputs& files, const std::function<bool(const proto::SourceFile&)>& is_held,
    const ListingContext& context, std::vector<std::string>& notices) {
  std::vector<output::OutputSources> outputs;
  if (output_urls.empty()) return outputs;
  absl::flat_hash_set<size_t> listed_hashes;
  for (const proto::InputFile& file : files.get_files()) add_identities(file, listed_hashes);
  const InputMatcher input_matcher(request);
  // By URL and checksum. A source takes precedence, and otherwise the last night's record.
  std::map<std::pair<std::string, uint64_t>, Candidate> candidates;
  const auto find_candidate = [&](const proto::SourceFile& file) -> Candidate* {
    if (!has_identity(listed_hashes, file) || is_held(file) ||
        !input_matcher.is_selected(file.url()))
      return nullptr;
    Candidate& candidate = candidates[{file.url(), file.digest().checksum()}];
    return candidate.is_source ? nullptr : &candidate;
  };
  // Only one input list is in memory at a time.
  for (const std::string& url : output_urls) {
    if (context.stop_token.stop_requested()) return absl::CancelledError("the client has left");
    const Result<output::OutputSources> sources = read_output_sources(url);
    RS_RETURN_IF_ERROR(keep_outage(sources.status()));
    if (!sources.ok()) {
      notices.push_back(
          fmt::format("output={} counts as missing: {}", url, get_message(sources.status())));
      continue;
    }
    for (const proto::SourceFile& file : sources->files) {
      Candidate* const candidate = find_candidate(file);
      if (candidate == nullptr) continue;
      *candidate = {.output_index = outputs.size(), .is_source = true};
      *candidate->copy.mutable_file() = file;
      candidate->copy.set_output_url(url);
    }
    for (const proto::SkippedCopy& copy : sources->skipped_copies) {
      Candidate* const candidate =
          copy.output_url().empty() ? nullptr : find_candidate(copy.file());
      if (candidate == nullptr) continue;
      *candidate = {.output_index = outputs.size(), .copy = copy};
      candidate->copy.set_output_url(sources->relocation.relocate_url(copy.output_url()));
    }
    outputs.push_back({.output_url = url});
  }

  output::OutputSources entries;  // One file for each of `candidates`.
  std::vector<Candidate*> candidates_by_index;
  absl::flat_hash_set<size_t> entry_hashes;
  for (auto& [key, candidate] : candidates) {
    add_identities(entries.files.emplace_back(candidate.copy.file()), entry_hashes);
    candidates_by_index.push_back(&candidate);
  }
  std::vector<proto::InputFile> compared_files;
  for (const proto::InputFile& file : files.get_files()) {
    if (has_identity(entry_hashes, file)) compared_files.push_back(file);
  }
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(compared_files), {&entries, 1},
                                  request.record_size(), ReadDepth::kHeads, context));
  for (const FileMatch& match : matches) {
    // Other content under an earlier name is a new file.
    if (match.relation != sort::Relation::kEqual && match.relation != sort::Relation::kOverlapping)
      continue;
    const Candidate& candidate = *candidates_by_index[match.source.file - entries.files.data()];
    outputs[candidate.output_index].skipped_copies.push_back(candidate.copy);
  }
  std::erase_if(outputs, [](const auto& output) { return output.skipped_copies.empty(); });
  return outputs;
}

}  // namespace rangesort::input
