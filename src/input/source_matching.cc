#include "input/source_matching.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>
#include <string_view>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "base/sizes.h"
#include "input/content_digests.h"
#include "input/content_stream.h"
#include "input/file_measurement.h"
#include "input/input_errors.h"
#include "proto/input_file.h"
#include "sort/checksum.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using Relation = SourceMatch::Relation;

// The coordinator reads this much in seconds. Further files are compared by their versions.
constexpr uint64_t kMaxComparedBytes = 16 * kGiB;
// Comparisons that usually find a difference have a smaller budget of their own.
constexpr uint64_t kMaxPrefixBytes = 4 * kGiB;
constexpr size_t kMaxPrefixCount = 4;

class SourceMatcher {
 public:
  SourceMatcher(std::span<const output::OutputSources> outputs, uint32_t record_size,
                ReorderedFiles reordered_files)
      : record_size_(record_size), reordered_files_(reordered_files) {
    for (const output::OutputSources& output : outputs) {
      for (const proto::SourceFile& file : output.files) {
        const SourceMatch source{.source = &file, .output = &output};
        by_url_[remove_compression_extension(file.url())].push_back(source);
        if (file.has_digest()) {
          by_first_record_[file.digest().first_record_checksum()].push_back(source);
          by_start_[{file.size_bytes(), file.digest().first_record_checksum()}].push_back(source);
        } else {
          by_version_[{file.size_bytes(), get_version_time_or_etag(file.version())}].push_back(
              source);
        }
      }
    }
  }

  Result<SourceMatch> match_file(const proto::InputFile& file) {
    const Sources named = find_sources(by_url_, remove_compression_extension(file.url()));
    for (const SourceMatch& match : named) {
      if (proto::get_stored_bytes(*match.source) == proto::get_stored_bytes(file) &&
          is_same_version(match.source->version(), file.version())) {
        return relate(match, Relation::kIdentical);
      }
    }
    if (proto::is_compressed(file)) return match_compressed_file(file, named);
    if (file.size_bytes() < record_size_) return match_short_file(file, named);
    if (named.empty() && by_first_record_.empty()) return match_version(file);
    RS_ASSIGN_OR_RETURN(const proto::ContentDigest first,
                        compute_prefix_digest(file, record_size_));
    return match_records(file, named, first.checksum());
  }

 private:
  using Sources = std::span<const SourceMatch>;
  template <typename Key>
  using SourceMap = absl::flat_hash_map<Key, absl::InlinedVector<SourceMatch, 1>>;

  template <typename Key>
  static Sources find_sources(const SourceMap<Key>& map, const std::type_identity_t<Key>& key) {
    const auto entry = map.find(key);
    return entry == map.end() ? Sources() : Sources(entry->second.data(), entry->second.size());
  }

  static SourceMatch relate(SourceMatch match, Relation relation) {
    match.relation = relation;
    return match;
  }

  static SourceMatch match_short_file(const proto::InputFile& file, Sources named) {
    SourceMatch match = named.empty() ? SourceMatch() : relate(named.front(), Relation::kReplaced);
    match.is_empty = proto::is_empty_file(file);
    return match;
  }

  // Decompresses all of `file` only if it may be a source. The job refuses a malformed one.
  Result<SourceMatch> match_compressed_file(const proto::InputFile& file, Sources named) {
    const Result<std::string> record = read_content(file, 0, record_size_);
    if (is_malformed_input(record.status())) return match_short_file(file, named);
    RS_RETURN_IF_ERROR(record.status());
    if (record->size() < record_size_) {
      return match_short_file(measure_file(file, kMaxComparedBytes).value_or(file), named);
    }
    const uint64_t first_checksum =
        sort::compute_record_checksum(std::as_bytes(std::span(*record)), record_size_);
    const Sources candidates = find_sources(by_first_record_, first_checksum);
    if (candidates.empty() && (named.empty() || reordered_files_ == ReorderedFiles::kIgnore)) {
      return match_records(file, named, first_checksum);
    }
    const uint64_t max_bytes =
        kMaxComparedBytes - std::min(kMaxComparedBytes, measured_bytes_.load());
    const Result<proto::InputFile> measured = measure_file(file, max_bytes);
    measured_bytes_ += measured.ok() ? measured->size_bytes() : 0;
    if (measured.ok()) return match_records(*measured, named, first_checksum);
    if (absl::IsOutOfRange(measured.status())) {
      measured_bytes_ += max_bytes;
      // A first record that several sources share is a header, unless the stored size agrees too.
      std::vector<SourceMatch> likely_sources;
      std::ranges::copy_if(candidates, std::back_inserter(likely_sources), [&](const auto& match) {
        return candidates.size() == 1 ||
               match.source->compressed_bytes() == file.compressed_bytes();
      });
      if (!likely_sources.empty()) return match_unread_file(file, likely_sources);
    } else if (!is_malformed_input(measured.status())) {
      return measured.status();
    }
    return match_records(file, named, first_checksum);
  }

  // A file of unknown size counts as having no source's size.
  Result<SourceMatch> match_records(const proto::InputFile& file, Sources named,
                                    uint64_t first_checksum) {
    RS_ASSIGN_OR_RETURN(SourceMatch match, match_content(file, first_checksum));
    if (match.relation != Relation::kUnrelated) return match;
    for (const SourceMatch& source : named) {
      if (!source.source->has_digest() || source.source->header_bytes() != file.header_bytes() ||
          source.source->digest().first_record_checksum() == first_checksum) {
        return relate(source, Relation::kOverlapping);
      }
    }
    RS_ASSIGN_OR_RETURN(match, match_start(file, first_checksum));
    if (match.relation != Relation::kUnrelated) return match;
    return named.empty() ? match_version(file) : match_reordered(file, named);
  }

  // A rename or a chmod keeps the inode and the modification time, or the ETag.
  static SourceMatch match_unread_file(const proto::InputFile& file, Sources candidates) {
    for (const SourceMatch& match : candidates) {
      if (is_same_version(remove_change_time(match.source->version()), file.version())) {
        return relate(match, Relation::kIdentical);
      }
    }
    return relate(candidates.front(), Relation::kOverlapping);
  }

  Result<SourceMatch> match_content(const proto::InputFile& file, uint64_t first_checksum) {
    const Sources candidates = find_sources(by_start_, {file.size_bytes(), first_checksum});
    if (candidates.empty()) return SourceMatch();
    if ((compared_bytes_ += file.size_bytes()) > kMaxComparedBytes) {
      return match_unread_file(file, candidates);
    }
    RS_ASSIGN_OR_RETURN(const proto::ContentDigest digest,
                        compute_prefix_digest(file, file.size_bytes()));
    for (const SourceMatch& match : candidates) {
      if (match.source->digest().checksum() == digest.checksum())
        return relate(match, Relation::kIdentical);
    }
    return SourceMatch();
  }

  // Finds a source that has another name and other content now, as a rotated log has. A first
  // record that several sources share is a header, and identifies none of them.
  Result<SourceMatch> match_start(const proto::InputFile& file, uint64_t first_checksum) {
    const Sources candidates = find_sources(by_first_record_, first_checksum);
    const bool is_unique = candidates.size() == 1;
    for (const SourceMatch& match :
         candidates.first(std::min(candidates.size(), kMaxPrefixCount))) {
      const uint64_t size_bytes = match.source->size_bytes();
      // A source of one record may be only that header.
      if (size_bytes >= file.size_bytes() || size_bytes == record_size_) continue;
      RS_ASSIGN_OR_RETURN(const bool is_prefix, starts_with_source(file, *match.source));
      if (is_prefix) return relate(match, Relation::kOverlapping);
    }
    return is_unique ? relate(candidates.front(), Relation::kSimilar) : SourceMatch();
  }

  Result<SourceMatch> match_reordered(const proto::InputFile& file, Sources named) {
    for (const SourceMatch& match : named) {
      if (reordered_files_ == ReorderedFiles::kIgnore ||
          match.source->size_bytes() != file.size_bytes()) {
        continue;
      }
      RS_ASSIGN_OR_RETURN(const bool is_equal, starts_with_source(file, *match.source));
      if (is_equal) return relate(match, Relation::kIdentical);
    }
    return relate(named.front(), Relation::kReplaced);
  }

  // The order of the records does not count. Returns false beyond kMaxPrefixBytes.
  Result<bool> starts_with_source(const proto::InputFile& file, const proto::SourceFile& source) {
    if ((prefix_bytes_ += source.size_bytes()) > kMaxPrefixBytes) return false;
    RS_ASSIGN_OR_RETURN(const proto::ContentDigest digest,
                        compute_prefix_digest(file, source.size_bytes()));
    return digest.checksum() == source.digest().checksum();
  }

  // Finds a renamed source of release 1.0. Different files can have one modification time, so that
  // suggests a rename only if the source has gone.
  Result<SourceMatch> match_version(const proto::InputFile& file) const {
    for (const SourceMatch& match :
         find_sources(by_version_, {file.size_bytes(), get_version_time_or_etag(file.version())})) {
      if (is_s3_url(file.url())) return relate(match, Relation::kIdentical);
      const Status status = storage::pin_file(match.source->url()).status();
      if (absl::IsUnavailable(status)) return status;
      if (!status.ok()) return relate(match, Relation::kOverlapping);
    }
    return SourceMatch();
  }

  Result<proto::ContentDigest> compute_prefix_digest(const proto::InputFile& file,
                                                     uint64_t size_bytes) const {
    return compute_digest(storage::make_extent(file, 0, size_bytes - size_bytes % record_size_),
                          record_size_);
  }

  const uint32_t record_size_;
  const ReorderedFiles reordered_files_;
  SourceMap<std::string_view> by_url_;                           // Without .gz or .zst.
  SourceMap<std::pair<uint64_t, uint64_t>> by_start_;            // Size and first record.
  SourceMap<std::pair<uint64_t, std::string_view>> by_version_;  // Only those without a digest.
  SourceMap<uint64_t> by_first_record_;
  std::atomic<uint64_t> compared_bytes_ = 0;
  std::atomic<uint64_t> prefix_bytes_ = 0;
  std::atomic<uint64_t> measured_bytes_ = 0;
};

}  // namespace

Result<std::vector<SourceMatch>> match_sources(std::span<const proto::InputFile* const> files,
                                               std::span<const output::OutputSources> outputs,
                                               uint32_t record_size,
                                               ReorderedFiles reordered_files) {
  std::vector<SourceMatch> matches(files.size());
  if (outputs.empty()) {
    for (size_t index = 0; index < files.size(); ++index) {
      matches[index].is_empty = proto::is_empty_file(*files[index]);
    }
    return matches;
  }
  SourceMatcher matcher(outputs, record_size, reordered_files);
  RS_RETURN_IF_ERROR(
      run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
        RS_ASSIGN_OR_RETURN(matches[index], matcher.match_file(*files[index]));
        return absl::OkStatus();
      }));
  return matches;
}

}  // namespace rangesort::input
