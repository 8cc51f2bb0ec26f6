#include "input/sorted_exclusion.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "base/compressed_name.h"
#include "base/late_output.h"
#include "base/runtime.h"
#include "input/file_names.h"
#include "input/source_matching.h"
#include "proto/input_file.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

using sort::Relation;

// Returns the finished outputs named OUTPUT-late-*. Without them, the advice to exclude OUTPUT
// would put a late file into a second output.
Result<std::vector<ListedOutput>> find_late_outputs(const std::string& output_url,
                                                    proto::DuplicatePolicy policy) {
  const std::string prefix = storage::get_base_name(output_url).append(kLateOutputInfix);
  const std::string parent_url = storage::get_parent_url(output_url);
  std::vector<ListedOutput> outputs;
  if (parent_url == output_url) return outputs;
  ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, DirectoryReader::create(output_url, budget));
  const Result<Entries> entries = reader->read_entries(
      parent_url, {prefix, [&](const std::string& name) { return name.starts_with(prefix); },
                   /*is_shallow=*/true});
  if (absl::IsPermissionDenied(entries.status())) {
    if (policy == proto::DUPLICATES_KEEP) return outputs;
    return make_error(StatusCode::kInvalidArgument,
                      "--exclude-sorted must list {}*, unless --duplicate-files is keep: {}",
                      storage::join_url(parent_url, prefix), get_message(entries.status()));
  }
  RS_RETURN_IF_ERROR(entries.status());
  for (const Entry& entry : *entries) {
    if (entry.type == Entry::Type::kUnknown) {
      if (absl::IsUnavailable(entry.error)) return entry.error;
      return make_path_error(StatusCode::kInvalidArgument, entry.file.url,
                             "--exclude-sorted {} covers output={}, which cannot be read; restore "
                             "access to it, or remove it: {}",
                             output_url, entry.file.url, get_message(entry.error));
    }
    if (entry.type != Entry::Type::kDirectory) continue;
    Result<output::Manifest> manifest = output::read_manifest(entry.file.url);
    if (absl::IsNotFound(manifest.status())) continue;
    RS_RETURN_IF_ERROR(manifest.status());
    outputs.push_back({entry.file.url, *std::move(manifest)});
  }
  return outputs;
}

// Without all of an output's sources, a file that it holds could be sorted again.
Result<std::vector<output::OutputSources>> read_excluded_sources(const proto::JobRequest& request,
                                                                 InputSelection& selection) {
  std::vector<ListedOutput> outputs;
  RefusalList refusals;
  // A shell pattern also matches the job's own output when the command is repeated.
  absl::flat_hash_set<std::string> urls = {request.output_url()};
  for (const std::string& url : request.input_options().excluded_output_urls()) {
    if (!urls.insert(url).second) continue;
    Result<output::Manifest> manifest = output::read_required_manifest(url);
    if (absl::IsUnavailable(manifest.status())) return manifest.status();
    if (manifest.ok()) {
      outputs.push_back({url, *std::move(manifest)});
    } else {
      refusals.add_error(make_path_error(StatusCode::kInvalidArgument, url, "--exclude-sorted: {}",
                                         get_message(manifest.status())));
    }
  }
  for (size_t index = 0, named_count = outputs.size(); index < named_count; ++index) {
    RS_ASSIGN_OR_RETURN(
        std::vector<ListedOutput> late_outputs,
        find_late_outputs(outputs[index].url, request.input_options().duplicate_files()));
    for (ListedOutput& output : late_outputs) {
      if (!urls.insert(output.url).second) continue;
      selection.notices.push_back(
          fmt::format("--exclude-sorted {} also covers its late files in output={}",
                      outputs[index].url, output.url));
      outputs.push_back(std::move(output));
    }
  }
  RS_ASSIGN_OR_RETURN(std::vector<output::OutputSources> all_sources,
                      read_all_sources(outputs, request.record_size(), refusals));
  for (const output::OutputSources& sources : all_sources) {
    if (sources.unknown_urls.empty()) continue;
    refusals.add_refusal(sources.output_url,
                         "--exclude-sorted needs its source files, but some are unknown: it holds "
                         "records of {}, which was deleted, replaced or read only in part",
                         sources.unknown_urls.front());
  }
  RS_RETURN_IF_ERROR(refusals.get_status());
  return all_sources;
}

class SortedExclusion {
 public:
  SortedExclusion(const proto::JobRequest& request, InputSelection& selection)
      : request_(request),
        selection_(selection),
        keeps_duplicates_(request.input_options().duplicate_files() == proto::DUPLICATES_KEEP) {}

  Status exclude_files(const ListingContext& context) {
    std::vector<proto::InputFile>& files = selection_.files;
    // The listing and the sources together would exceed 1 KiB a file as messages.
    const proto::InputSet packed = proto::pack_input_set(std::exchange(files, {}));
    const proto::PinnedInputs listed_files(packed.packed_inputs());
    release_free_memory();
    RS_ASSIGN_OR_RETURN(excluded_outputs_, read_excluded_sources(request_, selection_));
    release_free_memory();
    RS_RETURN_IF_ERROR(find_held_outputs());
    RS_ASSIGN_OR_RETURN(
        const std::vector<FileMatch> matches,
        match_files(listed_files, excluded_outputs_, request_.record_size(), ReadDepth::kCopies,
                    context, selection_.provenance.mutable_copies()));
    files.reserve(matches.size());  // unmatched_files_ points into it.
    for (uint32_t index = 0; index < matches.size(); ++index) {
      if (!apply_match(files.emplace_back(listed_files.get_file(index)), matches[index])) continue;
      selection_.sorted_urls.push_back(files.back().url());
      files.pop_back();
    }
    check_missing_sources();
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
      selection_.bad_files.try_emplace(file.url(), match.error);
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

  // Finds the sources that were rewritten under their names, or withdrawn. A copy of the earlier
  // content excuses no rewrite: a backup of a corrected file looks like a rotated log.
  void check_missing_sources() {
    for (const output::OutputSources& output : excluded_outputs_) {
      for (const proto::SourceFile& source : output.files) {
        const auto entry = unmatched_files_.find(remove_compression_extension(source.url()));
        if (entry == unmatched_files_.end()) {
          if (found_contents_.contains(get_content_key(source)) ||
              !is_selected(request_, source.url()))
            continue;
          (*selection_.provenance.add_removed_sources() = source).clear_digest();
        } else if (!selection_.bad_files.contains(entry->second->url())) {
          refuse_changed_file(*entry->second, {&source, 0, output.output_url}, "has");
        }
      }
    }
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
  std::vector<output::OutputSources> excluded_outputs_;
  InputSelection& selection_;
  const bool keeps_duplicates_;
  absl::flat_hash_set<std::string> held_output_urls_;
  absl::flat_hash_set<std::string> refused_output_urls_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> found_contents_;
  // By URL without .gz or .zst.
  absl::flat_hash_map<std::string_view, proto::InputFile*> unmatched_files_;
  std::deque<proto::InputFile> empty_files_;
};

}  // namespace

Status exclude_sorted_files(const proto::JobRequest& request, InputSelection& selection,
                            const ListingContext& context) {
  if (request.input_options().excluded_output_urls().empty()) return absl::OkStatus();
  return SortedExclusion(request, selection).exclude_files(context);
}

}  // namespace rangesort::input
