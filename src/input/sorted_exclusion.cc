#include "input/sorted_exclusion.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "base/compressed_name.h"
#include "base/late_output.h"
#include "base/runtime.h"
#include "base/s3_url.h"
#include "input/excluded_outputs.h"
#include "input/file_digest.h"
#include "input/file_names.h"
#include "input/input_errors.h"
#include "input/range_copies.h"
#include "input/source_matching.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using sort::Relation;

// With the copy's own source, these take 64 bytes of an input list.
constexpr size_t kMaxSiblingCount = 7;

class SortedExclusion {
 public:
  SortedExclusion(const proto::JobRequest& request, InputSelection& selection)
      : request_(request),
        input_matcher_(request),
        selection_(selection),
        keeps_duplicates_(request.input_options().duplicate_files() == proto::DUPLICATES_KEEP),
        is_dated_night_(output::is_dated_night(request.output_url(), request.input_urls()) ||
                        !request.input_options().series_output_urls().empty()) {}

  Status exclude_files(const ListingContext& context) {
    std::vector<proto::InputFile>& files = selection_.files;
    // The listing and the sources together would exceed 1 KiB a file as messages.
    const proto::InputSet packed = proto::pack_input_set(std::exchange(files, {}));
    const proto::PinnedInputs listed_files(packed.packed_inputs());
    release_free_memory();
    RS_ASSIGN_OR_RETURN(ExcludedOutputs excluded,
                        read_excluded_outputs(request_, listed_files, context, selection_.notices));
    excluded_outputs_ = std::move(excluded.outputs);
    named_output_count_ = excluded.named_output_count;
    release_free_memory();
    RS_RETURN_IF_ERROR(find_held_outputs());
    RangeCopyFinder range_copies(excluded.listed_outputs, request_.record_size());
    RS_ASSIGN_OR_RETURN(
        const std::vector<FileMatch> matches,
        match_files(listed_files, excluded_outputs_, request_.record_size(), ReadDepth::kCopies,
                    context, selection_.provenance.mutable_copies(), range_copies.get_visitor()));
    find_replaced_files(listed_files, matches, *context.job);
    files.reserve(matches.size());  // unmatched_files_ points into it.
    for (uint32_t index = 0; index < matches.size(); ++index) {
      if (!apply_match(files.emplace_back(listed_files.get_file(index)), matches[index])) continue;
      selection_.sorted_urls.push_back(files.back().url());
      files.pop_back();
    }
    record_siblings(excluded.listed_outputs);
    record_exclusions(excluded.listed_outputs);
    RS_RETURN_IF_ERROR(check_missing_sources(context.stop_token));
    RS_RETURN_IF_ERROR(refuse_orphaned_copies(excluded.orphaned_copies, context));
    refuse_changed_copies(excluded.released_copy_urls);
    if (!keeps_duplicates_) RS_RETURN_IF_ERROR(range_copies.refuse_copies(selection_, context));
    selection_.provenance.set_has_new_copies(has_new_copies());
    std::erase_if(selection_.outputs, [&](const ListedOutput& output) {
      return held_output_urls_.contains(output.url);
    });
    std::erase_if(selection_.output_sources, [&](const output::OutputSources& sources) {
      return held_output_urls_.contains(sources.output_url);
    });
    return absl::OkStatus();
  }

 private:
  // Equal sources stand for each other. One without a digest stands only for itself.
  static std::pair<uint64_t, uint64_t> get_content_key(const proto::SourceFile& source) {
    return {source.size_bytes(), source.has_digest() ? source.digest().checksum()
                                                     : absl::Hash<std::string>()(source.url())};
  }

  static size_t hash_name(std::string_view url) {
    return absl::HashOf(remove_compression_extension(url));
  }

  // Finds the outputs in the input of which the excluded outputs hold all sources.
  Status find_held_outputs() {
    std::vector<output::OutputSources>& all_sources = selection_.output_sources;
    RS_ASSIGN_OR_RETURN(all_sources, read_all_sources(selection_.outputs, request_.record_size(),
                                                      selection_.refusals));
    if (all_sources.empty()) return absl::OkStatus();
    std::vector<sort::Source> sources;
    const auto add_sources = [&](const auto& outputs, uint32_t group_index) {
      for (const output::OutputSources& output : outputs) {
        for (const auto& file : output.files)
          sources.push_back({&file, group_index, output.output_url});
      }
    };
    add_sources(excluded_outputs_, 0);
    size_t source_index = sources.size();
    add_sources(all_sources, 1);
    const std::vector<sort::SourceMatch> matches =
        sort::match_sources(sources, request_.record_size());
    for (size_t index = 0; index < all_sources.size(); ++index) {
      RefusalList overlaps;
      bool is_held = selection_.outputs[index].is_whole;
      for (const size_t end = source_index + all_sources[index].files.size(); source_index < end;
           ++source_index) {
        const auto [relation, earlier_index] = matches[source_index];
        is_held = is_held && relation == Relation::kEqual;
        if (relation == Relation::kDifferent) continue;
        found_contents_.insert(get_content_key(*sources[earlier_index].file));
        sort::refuse_duplicate(sources[source_index], sources[earlier_index], relation, overlaps);
      }
      if (is_held) held_output_urls_.insert(all_sources[index].output_url);
      if (is_held || keeps_duplicates_ || overlaps.get_count() == 0) continue;
      selection_.refusals.add_list(overlaps);
      refused_output_urls_.insert(all_sources[index].output_url);
    }
    return absl::OkStatus();
  }

  // The commit must report these as changed, although they are no input any more.
  void find_replaced_files(const proto::PinnedInputs& files, std::span<const FileMatch> matches,
                           const proto::JobRecord& job) {
    const proto::PinnedInputs mapped_files(job);
    if (mapped_files.get_count() == 0) return;
    absl::flat_hash_map<size_t, uint32_t> indexes_by_url_hash;
    for (uint32_t index = 0; index < matches.size(); ++index) {
      if (matches[index].is_empty || matches[index].relation == Relation::kEqual)
        indexes_by_url_hash[absl::HashOf(files.get_file(index).url())] = index;
    }
    for (const proto::InputFile& mapped : mapped_files.get_files()) {
      const auto entry = indexes_by_url_hash.find(absl::HashOf(mapped.url()));
      if (entry == indexes_by_url_hash.end()) continue;
      const FileMatch& match = matches[entry->second];
      const uint64_t checksum = match.is_empty ? 0 : match.source.file->digest().checksum();
      if (checksum != mapped.digest().checksum())
        selection_.replaced_files.push_back(files.get_file(entry->second));
    }
  }

  // Returns whether `file` needs no sorting, and records why it is skipped, bad or refused.
  bool apply_match(proto::InputFile& file, const FileMatch& match) {
    if (!file.sorted_output_url().empty()) {
      file.set_is_refused(refused_output_urls_.contains(file.sorted_output_url()));
      return held_output_urls_.contains(file.sorted_output_url());
    }
    const std::string& url = file.url();
    // A leftover upload is the start of the file that was sorted. check_files reports it.
    if (match.relation != Relation::kEqual && classify_file(file) == NameKind::kUpload)
      return false;
    if (!match.error.ok()) {
      // A gateway may refuse one request with any status, so check_files must read the file again.
      const bool is_refused_request =
          is_s3_url(url) &&
          (absl::IsInvalidArgument(match.error) || absl::IsUnimplemented(match.error) ||
           absl::IsResourceExhausted(match.error)) &&
          !is_malformed_input(match.error);
      selection_.bad_files.try_emplace(
          url, is_refused_request ? change_error_code(match.error, StatusCode::kPermissionDenied)
                                  : match.error);
      file.set_is_refused(true);
    }
    if (match.relation == Relation::kDifferent) {
      const bool is_empty = match.is_empty && !selection_.bad_files.contains(url);
      proto::InputFile& kept_file = is_empty ? empty_files_.emplace_back(file) : file;
      unmatched_files_[remove_compression_extension(kept_file.url())] = &kept_file;
      return is_empty;
    }
    found_contents_.insert(get_content_key(*match.source.file));
    const std::string& source_url = match.source.file->url();
    if (match.relation == Relation::kEqual) {
      if (source_url != url) selection_.add_skipped_file(url, proto::SkippedFile::SORTED);
      if (source_url != url || is_dated_night_) record_copy(file, match.source);
      sorted_name_hashes_.insert(hash_name(url));
      selection_.bad_files.erase(url);  // Its --header-prefix may have been unreadable.
      return true;
    }
    const bool has_same_name =
        remove_compression_extension(source_url) == remove_compression_extension(url);
    // A truncated copy is a bad file, which check_files reports.
    const bool is_uneven = file.size_bytes() % request_.record_size() != 0;
    if (!has_same_name && !proto::is_compressed(file) && is_uneven) return false;
    const bool is_certain = match.relation == Relation::kOverlapping || has_same_name;
    refuse_changed_file(file, match.source, is_certain ? "has" : "may have");
    return false;
  }

  // The outputs of one night are deleted together, so only another holder is worth recording.
  void record_copy(const proto::InputFile& file, const sort::Source& source) {
    if (is_same_night(source.output_url)) return;
    proto::SkippedCopy& copy = *selection_.provenance.add_skipped_copies();
    copy.set_output_url(std::string(source.output_url));
    copy.add_source_hashes(hash_source(*source.file));
    proto::SourceFile& content = *copy.mutable_file() = proto::make_source_file(file);
    content.set_size_bytes(source.file->size_bytes());
    if (source.file->has_digest()) *content.mutable_digest() = source.file->digest();
    if (source.file->url() != file.url()) renamed_contents_.insert(get_content_key(content));
  }

  // A sibling is a source of the holder's night that this input lacks, so that it probably stays
  // when misplaced files are removed from that night.
  void record_siblings(std::span<const ListedOutput> outputs) {
    absl::flat_hash_map<std::string_view, std::string> pin_hashes;  // By output URL.
    // By the URL of the night's first output.
    absl::flat_hash_map<std::string_view, std::vector<uint32_t>> source_hashes;
    for (size_t index = 0; index < outputs.size(); ++index) {
      pin_hashes[outputs[index].url] = hash_pin(outputs[index].manifest);
      std::vector<uint32_t>& hashes = source_hashes[get_first_output_url(outputs[index].url)];
      for (const proto::SourceFile& source : excluded_outputs_[index].files) {
        if (hashes.size() == kMaxSiblingCount) break;
        if (!found_contents_.contains(get_content_key(source)))
          hashes.push_back(hash_source(source));
      }
    }
    for (proto::SkippedCopy& copy : *selection_.provenance.mutable_skipped_copies()) {
      const std::string_view url = get_first_output_url(copy.output_url());
      copy.set_first_pin_hash(pin_hashes[url]);
      for (const uint32_t hash : source_hashes[url]) copy.add_source_hashes(hash);
    }
  }

  // Tells readers whether this input continues that of an excluded output, or has replaced it.
  void record_exclusions(std::span<const ListedOutput> outputs) {
    // Later jobs do not inherit a transient pattern, such as the `*` of --record-exclusions.
    proto::JobRequest lasting_request = request_;
    auto& patterns = *lasting_request.mutable_input_options()->mutable_exclude_patterns();
    for (const std::string& pattern : request_.input_options().transient_exclude_patterns()) {
      patterns.erase(std::remove(patterns.begin(), patterns.end(), pattern), patterns.end());
    }
    const InputMatcher lasting_matcher(lasting_request);
    for (size_t index = 0; index < outputs.size(); ++index) {
      proto::Exclusion& exclusion = *selection_.provenance.add_exclusions();
      exclusion.set_output_url(outputs[index].url);
      exclusion.set_job_id(outputs[index].manifest.job_id);
      bool has_lost_source = false;
      for (const proto::SourceFile& source : excluded_outputs_[index].files) {
        const bool is_present = sorted_name_hashes_.contains(hash_name(source.url()));
        if (!is_present && !input_matcher_.is_selected(source.url())) continue;
        exclusion.set_shares_input(true);
        has_lost_source = has_lost_source || !is_present;
      }
      exclusion.set_has_intact_sources(exclusion.shares_input() && !has_lost_source);
      if (exclusion.shares_input() || request_.input_options().transient_exclude_patterns().empty())
        continue;
      exclusion.set_shares_input(
          std::ranges::any_of(excluded_outputs_[index].files, [&](const proto::SourceFile& source) {
            return lasting_matcher.is_selected(source.url());
          }));
    }
  }

  // Returns whether this is a late job with a copy that no earlier output of its night records.
  bool has_new_copies() const {
    absl::flat_hash_set<std::pair<uint64_t, uint64_t>> recorded_contents;
    bool is_late_job = false;
    for (const output::OutputSources& output : excluded_outputs_) {
      if (!is_same_night(output.output_url)) continue;
      is_late_job = true;
      for (const proto::SkippedCopy& copy : output.skipped_copies) {
        recorded_contents.insert(get_content_key(copy.file()));
      }
    }
    // The next night records a file that stays in an input which both nights share.
    const auto is_shared_file = [&](const proto::SkippedCopy& copy) {
      return !renamed_contents_.contains(get_content_key(copy.file())) &&
             output::are_different_nights(copy.output_url(), request_.output_url());
    };
    return is_late_job &&
           std::ranges::any_of(selection_.provenance.skipped_copies(), [&](const auto& copy) {
             return !recorded_contents.contains(get_content_key(copy.file())) &&
                    !is_shared_file(copy);
           });
  }

  // A deleted output may have been merged or withdrawn, so its copies may or may not be sorted.
  Status refuse_orphaned_copies(std::span<const output::OutputSources> copies,
                                const ListingContext& context) {
    if (copies.empty() || keeps_duplicates_) return {};
    std::vector<proto::InputFile>& files = selection_.files;
    RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                        match_files(proto::PinnedInputs(files), copies, request_.record_size(),
                                    ReadDepth::kCopies, context));
    for (size_t index = 0; index < files.size(); ++index) {
      proto::InputFile& file = files[index];
      const FileMatch& match = matches[index];
      if (match.relation == Relation::kDifferent || file.is_refused()) continue;
      file.set_is_refused(true);
      selection_.refusals.add_refusal(
          file.url(),
          "may already be sorted: output={} skipped {} as a copy of a file in an output that is "
          "now missing or replaced; if that output was merged, remove this file or add the merged "
          "output to "
          "--exclude-sorted; otherwise sort the whole input into a new output, or pass "
          "--duplicate-files keep",
          match.source.output_url,
          match.source.file->url() == file.url() ? "it" : match.source.file->url());
    }
    return {};
  }

  // Which of two equal files became the source is an accident of their names, so a correction may
  // replace either.
  void refuse_changed_copies(const absl::flat_hash_set<std::string>& released_urls) {
    if (keeps_duplicates_) return;
    absl::flat_hash_map<std::string_view, std::string_view> output_urls;  // By the copy's name.
    for (size_t index = 0; index < excluded_outputs_.size(); ++index) {
      if (is_distant_night(index)) continue;
      const output::OutputSources& output = excluded_outputs_[index];
      for (const proto::SkippedCopy& copy : output.skipped_copies) {
        if (released_urls.contains(copy.file().url())) continue;
        output_urls[remove_compression_extension(copy.file().url())] = output.output_url;
      }
    }
    for (proto::InputFile& file : selection_.files) {
      const auto entry = output_urls.find(remove_compression_extension(file.url()));
      if (entry == output_urls.end() || file.is_refused() ||
          selection_.bad_files.contains(file.url()))
        continue;
      file.set_is_refused(true);
      selection_.refusals.add_refusal(
          file.url(),
          "has changed since output={} skipped it as a copy, or the output that held it is "
          "missing; if all its records are new, rename it or pass --duplicate-files keep; if a "
          "merged output holds them, remove it; for a correction, remove the outdated copies and "
          "sort the whole input into a new output",
          entry->second);
    }
  }

  // Finds the sources that were rewritten under their names, or withdrawn. A copy of the earlier
  // content excuses no rewrite: a backup of a corrected file looks like a rotated log.
  // A further holder may be of any age, so its withdrawn sources are not reported.
  Status check_missing_sources(const std::stop_token& stop_token) {
    absl::flat_hash_set<uint64_t> file_sizes;
    for (const proto::InputFile& file : selection_.files) file_sizes.insert(file.size_bytes());
    const bool has_compressed_file = std::ranges::any_of(
        selection_.files, [](const auto& file) { return proto::is_compressed(file); });
    // By size, the sources without a digest that a moved input may still have under other versions.
    absl::flat_hash_map<uint64_t, sort::Source> moved_sources;
    for (size_t index = 0; index < excluded_outputs_.size(); ++index) {
      const output::OutputSources& output = excluded_outputs_[index];
      const bool allows_reused_names = is_distant_night(index);
      for (const proto::SourceFile& source : output.files) {
        const auto entry = unmatched_files_.find(remove_compression_extension(source.url()));
        if (entry != unmatched_files_.end() && (!allows_reused_names || !source.has_digest())) {
          if (selection_.bad_files.contains(entry->second->url())) continue;
          refuse_changed_file(*entry->second, {&source, 0, output.output_url}, "has");
          continue;
        }
        if (found_contents_.contains(get_content_key(source))) continue;
        const bool is_removed = input_matcher_.is_selected(source.url());
        if (is_removed && index < named_output_count_)
          (*selection_.provenance.add_removed_sources() = source).clear_digest();
        if (!source.has_digest() && (is_removed || is_same_night(output.output_url)) &&
            (has_compressed_file || file_sizes.contains(source.size_bytes())) &&
            !moved_sources.contains(source.size_bytes())) {
          // match_files has compared the files with each source that is still readable.
          const Status status = storage::check_readable(
              storage::make_input_file({source.url(), source.size_bytes(), source.version()}));
          RS_RETURN_IF_ERROR(keep_outage(status));
          if (!status.ok()) moved_sources[source.size_bytes()] = {&source, 0, output.output_url};
        }
      }
    }
    return refuse_moved_files(moved_sources, stop_token);
  }

  // Refuses the files whose size is a key of `moved_sources`. The listed size of a compressed file
  // is an estimate, so it is decompressed until it ends or exceeds those sizes.
  Status refuse_moved_files(const absl::flat_hash_map<uint64_t, sort::Source>& moved_sources,
                            const std::stop_token& stop_token) {
    if (moved_sources.empty() || keeps_duplicates_) return {};
    const uint32_t record_size = request_.record_size();
    uint64_t max_source_bytes = 0;
    for (const auto& entry : moved_sources)
      max_source_bytes = std::max(max_source_bytes, entry.first);
    for (proto::InputFile& file : selection_.files) {
      if (file.is_refused() || !file.sorted_output_url().empty()) continue;
      uint64_t size_bytes = file.size_bytes();
      if (proto::is_compressed(file)) {
        RS_ASSIGN_OR_RETURN(
            const auto contents,
            digest_files({&file, 1}, record_size,
                         (max_source_bytes / record_size + 1) * record_size, stop_token));
        if (!contents[0].ok()) {
          selection_.bad_files.try_emplace(file.url(), contents[0].status());
          file.set_is_refused(true);
          continue;
        }
        size_bytes = contents[0]->size_bytes();
      }
      const auto entry = moved_sources.find(size_bytes);
      if (entry != moved_sources.end()) refuse_changed_file(file, entry->second, "may have");
    }
    return {};
  }

  bool is_same_night(std::string_view output_url) const {
    return get_first_output_url(output_url) == get_first_output_url(request_.output_url());
  }

  // Whether excluded_outputs_[index] is another night that only holds a skipped file. Its names may
  // be reused: a file that has stayed in the input is in the skipped_copies of a named night,
  // which only dated nights record.
  bool is_distant_night(size_t index) const {
    return is_dated_night_ && index >= named_output_count_ &&
           output::are_different_nights(excluded_outputs_[index].output_url, request_.output_url());
  }

  void refuse_changed_file(proto::InputFile& file, const sort::Source& source,
                           std::string_view verb) {
    if (keeps_duplicates_) return;
    file.set_is_refused(true);
    selection_.refusals.add_refusal(
        file.url(),
        "{} changed since output={} read it{}: size_bytes={} version={}, was size_bytes={} "
        "version={}; sort the whole input into a new output, or pass --duplicate-files keep if all "
        "its records are new",
        verb, source.output_url,
        source.file->url() == file.url() ? "" : " as " + source.file->url(),
        proto::get_stored_bytes(file), file.version(), proto::get_stored_bytes(*source.file),
        source.file->version());
  }

  const proto::JobRequest& request_;
  const InputMatcher input_matcher_;
  std::vector<output::OutputSources> excluded_outputs_;
  size_t named_output_count_ = 0;
  InputSelection& selection_;
  const bool keeps_duplicates_;
  // A holder may be deleted before its file, so a night records the holder of each skipped file.
  // Any other input may be cumulative, and each of its outputs would list all earlier files.
  const bool is_dated_night_;
  absl::flat_hash_set<std::string> held_output_urls_;
  absl::flat_hash_set<std::string> refused_output_urls_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> found_contents_;
  // Of the skipped_copies whose source has another URL.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> renamed_contents_;
  absl::flat_hash_set<size_t> sorted_name_hashes_;  // Of the files that equal a source.
  // By URL without .gz or .zst.
  absl::flat_hash_map<std::string_view, proto::InputFile*> unmatched_files_;
  std::deque<proto::InputFile> empty_files_;
};

}  // namespace

Status exclude_sorted_files(const proto::JobRequest& request, InputSelection& selection,
                            const ListingContext& context) {
  const proto::InputOptions& options = request.input_options();
  if (options.excluded_output_urls().empty() && options.series_output_urls().empty()) return {};
  return SortedExclusion(request, selection).exclude_files(context);
}

}  // namespace rangesort::input
