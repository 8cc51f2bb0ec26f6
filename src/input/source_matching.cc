#include "input/source_matching.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/types/span.h>

#include <algorithm>
#include <string_view>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "base/s3_url.h"
#include "input/file_digest.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "sort/extent_digester.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using sort::Relation;

// The sources are indexed again for each batch of files, so a batch grows with their count.
constexpr size_t kMaxSourcesPerBatchFile = 8;

size_t hash_head(const proto::ContentDigest& digest) {
  return absl::HashOf(digest.first_record_checksum(), absl::MakeSpan(digest.head_hashes()));
}

class FileMatcher {
 public:
  FileMatcher(std::span<const proto::InputFile> files,
              std::span<const output::OutputSources> outputs, uint32_t record_size,
              const ListingContext& context)
      : files_(files),
        record_size_(record_size),
        stop_token_(context.stop_token),
        mapped_files_(*context.job),
        matches_(files.size()),
        has_known_head_(files.size()) {
    for (const output::OutputSources& output : outputs) {
      for (const proto::SourceFile& file : output.files) {
        by_name_[remove_compression_extension(file.url())].push_back(sources_.size());
        by_size_[file.size_bytes()].push_back(sources_.size());
        head_hashes_.insert(hash_head(file.digest()));
        max_source_bytes_ = std::max(max_source_bytes_, file.size_bytes());
        sources_.push_back({.file = &file, .output_url = output.output_url});
      }
    }
    for (const proto::SourceFile& file : context.job->provenance().compared_files()) {
      compared_files_[file.url()] = &file;
    }
    for (uint32_t index = 0; index < mapped_files_.get_count(); ++index) {
      mapped_indexes_[absl::HashOf(mapped_files_.get_file(index).url())] = index;
    }
  }

  Result<std::vector<FileMatch>> match_files(ReadDepth depth, proto::Provenance* provenance) && {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < files_.size(); ++index) {
      if (!files_[index].sorted_output_url().empty()) continue;
      if (!match_unchanged_file(index)) indexes.push_back(index);
    }
    RS_RETURN_IF_ERROR(match_contents(indexes, sort::kHeadRecordCount * record_size_, nullptr));
    std::vector<size_t> copy_indexes;
    for (const size_t index : indexes) {
      const proto::InputFile& file = files_[index];
      const Relation relation = matches_[index].relation;
      if (relation == Relation::kDifferent && !has_known_head_[index]) {
        RS_RETURN_IF_ERROR(match_sources_without_digest(index));
      } else if (relation != Relation::kEqual && !match_renamed_file(index) &&
                 depth == ReadDepth::kCopies &&
                 (proto::is_compressed(file) || by_size_.contains(file.size_bytes()))) {
        copy_indexes.push_back(index);
      }
    }
    RS_RETURN_IF_ERROR(match_contents(
        copy_indexes, (max_source_bytes_ / record_size_ + 1) * record_size_, provenance));
    return std::move(matches_);
  }

 private:
  template <typename Key>
  using SourceIndex = absl::flat_hash_map<Key, absl::InlinedVector<uint32_t, 2>>;

  // Matches a file with the first of the sources under `key` that satisfies `is_match`.
  template <typename Key>
  bool match_first(size_t index, const SourceIndex<Key>& sources,
                   const std::type_identity_t<Key>& key, Relation relation, const auto& is_match) {
    const auto entry = sources.find(key);
    if (entry == sources.end()) return false;
    for (const uint32_t source_index : entry->second) {
      if (!is_match(*sources_[source_index].file)) continue;
      matches_[index] = {relation, sources_[source_index]};
      return true;
    }
    return false;
  }

  bool match_unchanged_file(size_t index) {
    const proto::InputFile& file = files_[index];
    return match_first(index, by_name_, remove_compression_extension(file.url()), Relation::kEqual,
                       [&](const proto::SourceFile& source) {
                         return proto::get_stored_bytes(source) == proto::get_stored_bytes(file) &&
                                is_same_version(source.version(), file.version());
                       });
  }

  // A rename or a chmod keeps the inode and the modification time, or the ETag.
  bool match_renamed_file(size_t index) {
    const proto::InputFile& file = files_[index];
    if (matches_[index].relation == Relation::kDifferent) return false;
    const proto::SourceFile& source = *matches_[index].source.file;
    const bool is_renamed = proto::get_stored_bytes(source) == proto::get_stored_bytes(file) &&
                            is_same_version(remove_change_time(source.version()), file.version());
    if (is_renamed) matches_[index].relation = Relation::kEqual;
    return is_renamed;
  }

  // Release 1.0 recorded no digest. Different files can have one modification time, so that
  // suggests a rename only if the source has gone.
  Status match_sources_without_digest(size_t index) {
    const proto::InputFile& file = files_[index];
    const bool is_object = is_s3_url(file.url());
    Status status;
    const auto is_moved = [&](const proto::SourceFile& source) {
      if (source.has_digest() || !is_same_version(source.version(), file.version())) return false;
      if (!is_object) status = storage::pin_file(source.url()).status();
      return is_object || !status.ok();
    };
    if (!match_first(index, by_name_, remove_compression_extension(file.url()),
                     Relation::kUndecided,
                     [](const proto::SourceFile& source) { return !source.has_digest(); })) {
      match_first(index, by_size_, file.size_bytes(),
                  is_object ? Relation::kEqual : Relation::kUndecided, is_moved);
    }
    return keep_outage(status);
  }

  std::optional<proto::SourceFile> find_known_digest(const proto::InputFile& file) const {
    std::optional<proto::SourceFile> known;
    if (const auto entry = compared_files_.find(file.url()); entry != compared_files_.end()) {
      known = *entry->second;
    }
    if (const auto entry = mapped_indexes_.find(absl::HashOf(file.url()));
        entry != mapped_indexes_.end()) {
      known = proto::make_source_file(mapped_files_.get_file(entry->second));
    }
    const bool is_current = known && known->has_digest() && known->url() == file.url() &&
                            proto::get_stored_bytes(*known) == proto::get_stored_bytes(file) &&
                            is_same_version(known->version(), file.version());
    return is_current ? known : std::nullopt;
  }

  // Compares up to `max_bytes` of each of these files with the sources.
  Status match_contents(absl::Span<const size_t> indexes, uint64_t max_bytes,
                        proto::Provenance* provenance) {
    const size_t batch_size =
        std::max(kDigestBatchFileCount, sources_.size() / kMaxSourcesPerBatchFile);
    for (size_t offset = 0; offset < indexes.size(); offset += batch_size) {
      RS_RETURN_IF_ERROR(match_batch(indexes.subspan(offset, batch_size), max_bytes, provenance));
    }
    return {};
  }

  Status match_batch(absl::Span<const size_t> indexes, uint64_t max_bytes,
                     proto::Provenance* provenance) {
    std::vector<Result<proto::SourceFile>> contents(indexes.size());
    std::vector<const proto::InputFile*> unknown_files;
    for (size_t index = 0; index < indexes.size(); ++index) {
      if (auto known = find_known_digest(files_[indexes[index]])) {
        contents[index] = *std::move(known);
      } else {
        unknown_files.push_back(&files_[indexes[index]]);
      }
    }
    RS_ASSIGN_OR_RETURN(auto digests,
                        digest_files(unknown_files, record_size_, max_bytes, stop_token_));
    auto digest = digests.begin();
    std::vector<sort::Source> sources = sources_;
    for (size_t index = 0; index < indexes.size(); ++index) {
      Result<proto::SourceFile>& content = contents[index];
      if (!content.ok()) content = std::move(*digest++);
      const bool is_head_only = content.ok() && content->size_bytes() == max_bytes;
      if (provenance != nullptr && content.ok() && !is_head_only) {
        *provenance->add_compared_files() = *content;
      }
      matches_[indexes[index]] = {.is_empty = content.ok() && content->size_bytes() == 0,
                                  .error = content.status()};
      if (!content.ok()) content = proto::SourceFile();
      sources.push_back({.file = &*content, .group_index = 1, .is_head_only = is_head_only});
    }
    const std::vector<sort::SourceMatch> matches = sort::match_sources(sources, record_size_);
    for (size_t index = 0; index < indexes.size(); ++index) {
      const auto [relation, source_index] = matches[sources_.size() + index];
      matches_[indexes[index]].relation = relation;
      has_known_head_[indexes[index]] = contents[index]->size_bytes() > 0 &&
                                        head_hashes_.contains(hash_head(contents[index]->digest()));
      if (relation != Relation::kDifferent)
        matches_[indexes[index]].source = sources_[source_index];
    }
    return {};
  }

  const std::span<const proto::InputFile> files_;
  const uint32_t record_size_;
  const std::stop_token stop_token_;
  const proto::PinnedInputs mapped_files_;
  absl::flat_hash_map<size_t, uint32_t> mapped_indexes_;  // By the hash of the URL.
  absl::flat_hash_map<std::string_view, const proto::SourceFile*> compared_files_;
  std::vector<sort::Source> sources_;
  SourceIndex<std::string_view> by_name_;  // By URL without .gz or .zst.
  SourceIndex<uint64_t> by_size_;
  uint64_t max_source_bytes_ = 0;
  absl::flat_hash_set<size_t> head_hashes_;
  std::vector<FileMatch> matches_;
  std::vector<bool> has_known_head_;  // Shows a possible copy that starts with constant filler.
};

}  // namespace

Result<std::vector<FileMatch>> match_files(std::span<const proto::InputFile> files,
                                           std::span<const output::OutputSources> outputs,
                                           uint32_t record_size, ReadDepth depth,
                                           const ListingContext& context,
                                           proto::Provenance* provenance) {
  return FileMatcher(files, outputs, record_size, context).match_files(depth, provenance);
}

}  // namespace rangesort::input
