#include "input/held_files.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "input/file_digest.h"
#include "input/file_names.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "provenance/source_matching.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using provenance::Relation;
using provenance::Source;

class HeldFileFinder {
 public:
  HeldFileFinder(const proto::JobRequest& request, InputSelection& selection)
      : request_(request), selection_(selection) {
    for (const proto::InputFile& file : selection.files) {
      const bool is_range = !file.sorted_output_url().empty() || file.checksum() != 0;
      if (!is_range && !proto::is_empty_file(file)) files_.push_back(&file);
    }
  }

  Status refuse_files(std::span<const output::OutputSources> all_sources) {
    if (files_.empty()) return {};
    const bool may_skip = request_.input_options().duplicate_files() == proto::DUPLICATES_SKIP;
    std::vector<Source> refusing_sources;
    std::vector<Source> sampled_sources;
    std::vector<Source> sources_without_digest;
    for (size_t index = 0; index < all_sources.size(); ++index) {
      for (const proto::SourceFile& file : all_sources[index].files) {
        const Source source = {.file = &file, .output_url = all_sources[index].output_url};
        if (!file.has_digest()) {
          sources_without_digest.push_back(source);
          continue;
        }
        const bool is_inherited = selection_.outputs[index].is_whole;
        if (!is_inherited) sampled_sources.push_back(source);
        if (!is_inherited || !may_skip) refusing_sources.push_back(source);
      }
    }
    refuse_by_key(refusing_sources, Relation::kEqual, [](const auto& file) {
      return std::pair<uint64_t, std::string_view>(proto::get_stored_bytes(file), file.version());
    });
    refuse_by_key(sources_without_digest, Relation::kEqual,
                  [](const auto& file) { return provenance::get_version_identity(file); });
    RS_RETURN_IF_ERROR(sample_sources(sources_without_digest, sampled_sources));
    // Nothing else is known of a source that is gone or changed.
    refuse_by_key(sources_without_digest, Relation::kOverlapping,
                  [](const auto& file) { return remove_compression_extension(file.url()); });
    refuse_by_key(sources_without_digest, Relation::kOverlapping, [](const auto& file) {
      return std::pair(file.size_bytes(), get_version_time_or_etag(file.version()));
    });
    return refuse_by_sample(std::move(sampled_sources));
  }

 private:
  bool try_refuse_file(const proto::InputFile& file, const Source& source, Relation relation) {
    const proto::InputOptions& options = request_.input_options();
    if (relation == Relation::kDifferent ||
        (relation == Relation::kOverlapping &&
         (allows_overlap(options, file.url()) || allows_overlap(options, source.file->url())))) {
      return false;
    }
    const proto::SourceFile refused = proto::make_source_file(file);
    provenance::refuse_duplicate({&refused}, source, relation, selection_.refusals);
    return true;
  }

  void refuse_by_key(std::span<const Source> sources, Relation relation, const auto& get_key) {
    absl::flat_hash_map<decltype(get_key(*files_[0])), const Source*> sources_by_key;
    for (const Source& source : sources) sources_by_key.emplace(get_key(*source.file), &source);
    std::erase_if(files_, [&](const proto::InputFile* file) {
      const auto entry = sources_by_key.find(get_key(*file));
      return entry != sources_by_key.end() && try_refuse_file(*file, *entry->second, relation);
    });
  }

  // Moves each of `sources` that is unchanged to `sampled_sources`, as the sample of its start.
  Status sample_sources(std::vector<Source>& sources, std::vector<Source>& sampled_sources) {
    std::vector<proto::InputFile> files;
    files.reserve(sources.size());
    for (const Source& source : sources) {
      files.push_back(storage::make_input_file(
          {source.file->url(), source.file->size_bytes(), source.file->version()}));
    }
    RS_ASSIGN_OR_RETURN(auto samples, sample_files(files, proto::make_record_format(request_)));
    std::vector<Source> unread_sources;
    for (size_t index = 0; index < sources.size(); ++index) {
      if (samples[index].ok())
        sources[index].file = &samples_.emplace_back(*std::move(samples[index]));
      (samples[index].ok() ? sampled_sources : unread_sources).push_back(sources[index]);
    }
    sources = std::move(unread_sources);
    return {};
  }

  Status refuse_by_sample(std::vector<Source> sources) {
    if (sources.empty()) return {};
    std::vector<proto::InputFile> files;
    files.reserve(files_.size());
    for (const proto::InputFile* const file : files_) files.push_back(*file);
    RS_ASSIGN_OR_RETURN(auto samples, sample_files(files, proto::make_record_format(request_)));
    const size_t source_count = sources.size();
    for (Result<proto::SourceFile>& sample : samples) {
      if (!sample.ok()) sample = proto::SourceFile();  // A bad file is reported as such.
      sources.push_back({.file = &*sample, .group_index = 1});
    }
    const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
    for (size_t index = 0; index < files.size(); ++index) {
      const auto [relation, source_index, second_index] = matches[source_count + index];
      // Equal samples do not show equal files.
      try_refuse_file(files[index], sources[source_index],
                      std::max(relation, Relation::kOverlapping));
    }
    return {};
  }

  const proto::JobRequest& request_;
  InputSelection& selection_;
  std::vector<const proto::InputFile*> files_;  // The plain ones that are not refused yet.
  std::deque<proto::SourceFile> samples_;
};

}  // namespace

Status refuse_held_files(const proto::JobRequest& request,
                         std::span<const output::OutputSources> sources,
                         InputSelection& selection) {
  return HeldFileFinder(request, selection).refuse_files(sources);
}

}  // namespace rangesort::input
