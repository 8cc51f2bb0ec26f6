#include "input/source_matching.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/types/span.h>

#include <algorithm>
#include <string_view>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "base/s3_url.h"
#include "proto/input_file.h"
#include "sort/byte_hash.h"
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

uint64_t hash_identity(const proto::InputFile& file) {
  return sort::hash_with_context(
      std::as_bytes(std::span(file.url())),
      {sort::hash_bytes(std::as_bytes(std::span(file.version()))), proto::get_stored_bytes(file)});
}

size_t hash_name(const auto& file) {
  return absl::HashOf(remove_compression_extension(file.url()));
}

size_t hash_size_and_time(const auto& file) {
  return absl::HashOf(file.size_bytes(), get_version_time_or_etag(file.version()));
}

bool has_version(const proto::InputFile& file, const proto::SourceFile& source) {
  return proto::get_stored_bytes(source) == proto::get_stored_bytes(file) &&
         is_same_version(source.version(), file.version());
}

// Requires: release 1.0 recorded `source`, so that it has neither a header nor compression.
proto::InputFile make_input_file(const proto::SourceFile& source) {
  return storage::make_input_file({source.url(), source.size_bytes(), source.version()});
}

class FileMatcher {
 public:
  FileMatcher(const proto::PinnedInputs& files, std::span<const output::OutputSources> outputs,
              uint32_t record_size, const ListingContext& context,
              FirstRecordVisitor visit_first_record)
      : files_(files),
        record_size_(record_size),
        stop_token_(context.stop_token),
        visit_first_record_(std::move(visit_first_record)),
        mapped_files_(*context.job),
        matches_(files.get_count()),
        file_heads_(files.get_count()) {
    const proto::CopyList& copies = context.job->provenance().copies();
    for (int index = 0; index < copies.checksums_size(); ++index) {
      copy_checksums_[copies.identity_hashes(index)] = copies.checksums(index);
    }
    for (const output::OutputSources& output : outputs) {
      for (const auto& copy : output.skipped_copies) copy_names_.insert(hash_name(copy.file()));
      for (const proto::SourceFile& file : output.files) {
        by_name_.emplace_back(hash_name(file), sources_.size());
        by_content_.emplace_back(
            file.has_digest() ? file.digest().checksum() : hash_size_and_time(file),
            sources_.size());
        if (file.has_digest()) source_sizes_.insert(file.size_bytes());
        source_heads_.insert(hash_head(file.digest()));
        if (!sort::get_identifying_body(file.digest()).empty())
          filler_heads_.insert(hash_head(file.digest()));
        max_source_bytes_ = std::max(max_source_bytes_, file.size_bytes());
        sources_.push_back({.file = &file, .output_url = output.output_url});
      }
    }
    std::ranges::sort(by_name_);
    std::ranges::sort(by_content_);
    for (uint32_t index = 0; index < mapped_files_.get_count(); ++index) {
      mapped_indexes_[hash_identity(mapped_files_.get_file(index))] = index;
    }
  }

  Result<std::vector<FileMatch>> match_files(ReadDepth depth, proto::CopyList* copies) && {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < files_.get_count(); ++index) {
      if (!files_.get_file(index).sorted_output_url().empty()) continue;
      if (!match_unchanged_file(index) && !match_known_copy(index)) indexes.push_back(index);
    }
    RS_RETURN_IF_ERROR(match_contents(indexes, sources_, sort::kHeadRecordCount * record_size_));
    std::vector<uint32_t> filler_indexes;
    std::ranges::copy_if(indexes, std::back_inserter(filler_indexes), [&](uint32_t index) {
      return matches_[index].relation == Relation::kDifferent &&
             filler_heads_.contains(file_heads_[index]);
    });
    RS_RETURN_IF_ERROR(
        match_contents(filler_indexes, sources_, sort::kBodyRecordCount * record_size_));
    std::vector<uint32_t> copy_indexes;
    for (const uint32_t index : indexes) {
      const proto::InputFile& file = files_.get_file(index);
      const Relation relation = matches_[index].relation;
      // A head hides a copy that starts with constant filler, or whose records are reordered.
      const bool may_be_copy = relation != Relation::kDifferent ||
                               source_heads_.contains(file_heads_[index]) ||
                               (file_heads_[index] != 0 && copy_names_.contains(hash_name(file)));
      if (!may_be_copy) continue;
      if (relation != Relation::kEqual && !match_renamed_file(index) &&
          depth == ReadDepth::kCopies &&
          (proto::is_compressed(file) || source_sizes_.contains(file.size_bytes()))) {
        copy_indexes.push_back(index);
      }
    }
    RS_RETURN_IF_ERROR(match_contents(copy_indexes, sources_, get_max_copy_bytes()));
    for (const uint32_t index : indexes) {
      if (matches_[index].relation == Relation::kDifferent)
        RS_RETURN_IF_ERROR(match_sources_without_digest(index));
    }
    RS_RETURN_IF_ERROR(match_reread_sources(indexes));
    for (uint32_t index = 0; copies != nullptr && index < files_.get_count(); ++index) {
      const proto::SourceFile* const source = matches_[index].source.file;
      if (matches_[index].relation != Relation::kEqual || !source->has_digest() ||
          has_version(files_.get_file(index), *source))
        continue;
      copies->add_identity_hashes(hash_identity(files_.get_file(index)));
      copies->add_checksums(source->digest().checksum());
    }
    return std::move(matches_);
  }

 private:
  // Sorted pairs of a 64-bit hash and an index in sources_. A map would take five times the memory.
  using SourceIndex = std::vector<std::pair<uint64_t, uint32_t>>;

  // A file of which this much can be read is longer than every source.
  uint64_t get_max_copy_bytes() const {
    return (max_source_bytes_ / record_size_ + 1) * record_size_;
  }

  // Matches a file with the first of the sources under `key` that satisfies `is_match`.
  bool match_first(uint32_t index, const SourceIndex& sources, uint64_t key, Relation relation,
                   const auto& is_match) {
    for (auto entry = std::ranges::lower_bound(sources, std::pair(key, 0U));
         entry != sources.end() && entry->first == key; ++entry) {
      if (!is_match(*sources_[entry->second].file)) continue;
      matches_[index] = {.relation = relation, .source = sources_[entry->second]};
      return true;
    }
    return false;
  }

  bool match_unchanged_file(uint32_t index) {
    const proto::InputFile& file = files_.get_file(index);
    return match_first(index, by_name_, hash_name(file), Relation::kEqual,
                       [&](const auto& source) { return has_version(file, source); });
  }

  bool match_known_copy(uint32_t index) {
    const auto entry = copy_checksums_.find(hash_identity(files_.get_file(index)));
    return entry != copy_checksums_.end() &&
           match_first(index, by_content_, entry->second, Relation::kEqual,
                       std::mem_fn(&proto::SourceFile::has_digest));
  }

  // Renaming a directory keeps the versions of its files, and copying an object may keep its ETag.
  // Without the change time, a version proves nothing: `cp -p` of a correction keeps the rest.
  bool match_renamed_file(uint32_t index) {
    if (matches_[index].relation == Relation::kDifferent) return false;
    const bool is_renamed = has_version(files_.get_file(index), *matches_[index].source.file);
    if (is_renamed) matches_[index].relation = Relation::kEqual;
    return is_renamed;
  }

  // Release 1.0 recorded no digest. Different files can have one modification time, so that
  // suggests a rename only if the source can no longer be read for a comparison.
  Status match_sources_without_digest(uint32_t index) {
    const proto::InputFile& file = files_.get_file(index);
    const bool is_object = is_s3_url(file.url());
    Status status;
    const auto is_moved = [&](const proto::SourceFile& source) {
      if (source.has_digest() || !is_same_version(source.version(), file.version())) return false;
      if (!is_object) status = storage::check_readable(make_input_file(source));
      return is_object || !status.ok();
    };
    if (!match_first(index, by_name_, hash_name(file), Relation::kUndecided,
                     [](const proto::SourceFile& source) { return !source.has_digest(); })) {
      match_first(index, by_content_, hash_size_and_time(file),
                  is_object ? Relation::kEqual : Relation::kUndecided, is_moved);
    }
    return keep_outage(status);
  }

  // Compares the unmatched ones of these files with the sources without a digest that still have
  // their versions. Reads all of a source only if its head equals or overlaps that of a file.
  Status match_reread_sources(std::span<const uint32_t> indexes) {
    std::vector<uint32_t> unmatched_indexes;
    std::ranges::copy_if(indexes, std::back_inserter(unmatched_indexes), [&](uint32_t index) {
      return matches_[index].relation == Relation::kDifferent && matches_[index].error.ok() &&
             file_heads_[index] != 0;
    });
    if (unmatched_indexes.empty()) return {};
    std::vector<sort::Source> candidates;
    std::vector<proto::InputFile> files;
    for (const sort::Source& source : sources_) {
      if (source.file->has_digest() || source.file->size_bytes() == 0) continue;
      candidates.push_back(source);
      files.push_back(make_input_file(*source.file));
    }
    const uint64_t head_bytes = sort::kHeadRecordCount * record_size_;
    RS_ASSIGN_OR_RETURN(const auto heads,
                        digest_files(files, record_size_, head_bytes, stop_token_));
    files.clear();
    std::vector<sort::Source> head_sources;
    absl::flat_hash_set<size_t> head_hashes;
    for (const Result<proto::SourceFile>& head : heads) {
      if (!head.ok()) continue;
      head_sources.push_back({.file = &*head, .is_head_only = true});
      head_hashes.insert(hash_head(head->digest()));
    }
    if (head_sources.empty()) return {};
    RS_RETURN_IF_ERROR(match_contents(unmatched_indexes, head_sources, head_bytes));
    std::vector<uint32_t> copy_indexes;
    absl::flat_hash_set<size_t> matched_head_hashes;
    for (const uint32_t index : unmatched_indexes) {
      if (matches_[index].relation != Relation::kDifferent) {
        matched_head_hashes.insert(hash_head(matches_[index].source.file->digest()));
        matches_[index] = {};  // The whole contents decide.
      } else if (!head_hashes.contains(file_heads_[index])) {
        continue;
      }
      matched_head_hashes.insert(file_heads_[index]);
      copy_indexes.push_back(index);
    }
    std::vector<sort::Source> originals;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (!heads[index].ok() || !matched_head_hashes.contains(hash_head(heads[index]->digest())))
        continue;
      originals.push_back(candidates[index]);
      files.push_back(make_input_file(*candidates[index].file));
    }
    for (const uint32_t index : copy_indexes) files.push_back(files_.get_file(index));
    RS_ASSIGN_OR_RETURN(auto contents,
                        digest_files(files, record_size_, get_max_copy_bytes(), stop_token_));
    std::vector<sort::Source> sources;
    for (Result<proto::SourceFile>& content : contents) {
      const bool is_original = sources.size() < originals.size();
      if (!content.ok()) {
        if (is_original) return content.status();
        matches_[copy_indexes[sources.size() - originals.size()]].error = content.status();
        content = proto::SourceFile();
      }
      sources.push_back({&*content, is_original ? 0U : 1U});
    }
    const std::vector<sort::SourceMatch> matches = sort::match_sources(sources, record_size_);
    for (size_t index = 0; index < copy_indexes.size(); ++index) {
      const auto [relation, original_index] = matches[originals.size() + index];
      if (relation == Relation::kDifferent) continue;
      matches_[copy_indexes[index]] = {.relation = relation, .source = originals[original_index]};
    }
    return {};
  }

  // Compares up to `max_bytes` of each of these files with `sources`, which is left unchanged.
  Status match_contents(absl::Span<const uint32_t> indexes, std::vector<sort::Source>& sources,
                        uint64_t max_bytes) {
    const size_t batch_size =
        std::max(kDigestBatchFileCount, sources.size() / kMaxSourcesPerBatchFile);
    for (size_t offset = 0; offset < indexes.size(); offset += batch_size) {
      RS_RETURN_IF_ERROR(match_batch(indexes.subspan(offset, batch_size), sources, max_bytes));
    }
    return {};
  }

  Status match_batch(absl::Span<const uint32_t> indexes, std::vector<sort::Source>& sources,
                     uint64_t max_bytes) {
    std::vector<Result<proto::SourceFile>> contents(indexes.size());
    std::vector<proto::InputFile> unknown_files;
    for (size_t index = 0; index < indexes.size(); ++index) {
      const proto::InputFile& file = files_.get_file(indexes[index]);
      const auto entry = mapped_indexes_.find(hash_identity(file));
      if (entry != mapped_indexes_.end() && mapped_files_.get_file(entry->second).has_digest()) {
        contents[index] = proto::make_source_file(mapped_files_.get_file(entry->second));
      } else {
        unknown_files.push_back(file);
      }
    }
    RS_ASSIGN_OR_RETURN(auto digests, digest_files(std::exchange(unknown_files, {}), record_size_,
                                                   max_bytes, stop_token_, visit_first_record_));
    auto digest = digests.begin();
    const size_t source_count = sources.size();
    for (size_t index = 0; index < indexes.size(); ++index) {
      Result<proto::SourceFile>& content = contents[index];
      // A map's digest covers the whole file.
      const bool was_mapped = content.ok();
      if (!was_mapped) content = std::move(*digest++);
      matches_[indexes[index]] = {.is_empty = content.ok() && content->size_bytes() == 0,
                                  .error = content.status()};
      if (!content.ok()) content = proto::SourceFile();
      sources.push_back({.file = &*content,
                         .group_index = 1,
                         .is_head_only = !was_mapped && content->size_bytes() == max_bytes});
    }
    const std::vector<sort::SourceMatch> matches = sort::match_sources(sources, record_size_);
    sources.resize(source_count);
    for (size_t index = 0; index < indexes.size(); ++index) {
      const auto [relation, source_index] = matches[source_count + index];
      matches_[indexes[index]].relation = relation;
      if (contents[index]->size_bytes() > 0)
        file_heads_[indexes[index]] = hash_head(contents[index]->digest());
      if (relation != Relation::kDifferent) matches_[indexes[index]].source = sources[source_index];
    }
    return {};
  }

  const proto::PinnedInputs& files_;
  const uint32_t record_size_;
  const std::stop_token stop_token_;
  const FirstRecordVisitor visit_first_record_;
  const proto::PinnedInputs mapped_files_;
  absl::flat_hash_map<uint64_t, uint32_t> mapped_indexes_;  // By hash_identity.
  absl::flat_hash_map<uint64_t, uint64_t> copy_checksums_;  // By hash_identity.
  std::vector<sort::Source> sources_;
  SourceIndex by_name_;
  SourceIndex by_content_;  // By checksum, or without a digest by hash_size_and_time.
  absl::flat_hash_set<uint64_t> source_sizes_;  // Of those with a digest.
  uint64_t max_source_bytes_ = 0;
  absl::flat_hash_set<size_t> copy_names_;    // By hash_name, the files that `outputs` skipped.
  absl::flat_hash_set<size_t> source_heads_;  // By hash_head.
  absl::flat_hash_set<size_t> filler_heads_;  // Those whose sources have identifying body_hashes.
  std::vector<FileMatch> matches_;
  std::vector<size_t> file_heads_;  // By hash_head. 0 unless a file's head was read.
};

}  // namespace

Result<std::vector<FileMatch>> match_files(const proto::PinnedInputs& files,
                                           std::span<const output::OutputSources> outputs,
                                           uint32_t record_size, ReadDepth depth,
                                           const ListingContext& context, proto::CopyList* copies,
                                           const FirstRecordVisitor& visit_first_record) {
  return FileMatcher(files, outputs, record_size, context, visit_first_record)
      .match_files(depth, copies);
}

}  // namespace rangesort::input
