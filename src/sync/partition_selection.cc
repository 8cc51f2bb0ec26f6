#include "sync/partition_selection.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/shell_quoting.h"
#include "dataset/adoption_series.h"
#include "dataset/input_owner.h"
#include "dataset/partition_order.h"
#include "dataset/pending_changes.h"
#include "dataset/pending_report.h"
#include "dataset/source_table.h"
#include "input/input_listing.h"
#include "storage/url.h"
#include "sync/input_templates.h"
#include "sync/partition_candidates.h"
#include "sync/partition_gaps.h"
#include "sync/path_template.h"
#include "sync/recorded_targets.h"
#include "sync/series.h"

namespace rangesort::sync {
namespace {

using dataset::is_date_key;

class TargetSelector {
 public:
  TargetSelector(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                 const Series& series, CandidateSet found)
      : options_(options), snapshot_(snapshot), series_(series), found_(std::move(found)) {}

  Result<PartitionSelection> select_targets() && {
    selection_.series = series_.id;
    selection_.warnings = found_.warnings;
    RS_RETURN_IF_ERROR(select_candidates());
    assign_primary();
    for (Candidate& candidate : candidates_) RS_RETURN_IF_ERROR(complete_target(candidate));
    assign_shared_inputs();
    const bool has_searched_former_inputs = search_former_inputs();
    for (Candidate& candidate : candidates_) {
      candidate.target.has_searched_former_inputs = has_searched_former_inputs;
      candidate.target.search_cache = search_cache_;
      selection_.targets.push_back(std::move(candidate.target));
    }
    return std::move(selection_);
  }

 private:
  // Whether the command sorts files that wait for one that names their partition.
  bool releases_missed_files(const Candidate& candidate) const {
    return candidate.target.is_named &&
           !only_closes_gap(options_, candidate.target.name, candidate.key);
  }

  bool is_selected(Candidate& candidate) const {
    PartitionTarget& target = candidate.target;
    const bool is_night = options_.night && candidate.key == found_.night_key;
    if (!options_.partition_globs.empty() && !target.is_named) return false;
    if (options_.night) {
      target.is_preparation = options_.job.prepare;
      if (!is_night && (options_.job.prepare || options_.night->has_own_sources)) return false;
      // Only its own command starts a later night.
      if (candidate.partition == nullptr && is_earlier(found_.night_key, candidate.key))
        return false;
    } else if (!options_.last_partition.empty()) {
      const std::string& last = options_.last_partition;
      target.is_preparation =
          is_earlier(match_partition_name(options_, last).value_or(last), candidate.key);
      if (target.is_preparation && !options_.job.prepare) return false;
    }
    target.precedes_start = !releases_missed_files(candidate) && is_date_key(candidate.key) &&
                            candidate.key < found_.first_key;
    return true;
  }

  // Returns dataset::hash_file_version by URL.
  Result<std::map<std::string, uint64_t>> list_files(const proto::JobRequest& request) {
    std::map<std::string, uint64_t> hashes;
    const auto take_files = [&](std::vector<proto::InputFile>& files) {
      for (const proto::InputFile& file : files)
        hashes[file.url()] = dataset::hash_file_version(file);
      files.clear();
      return Status();
    };
    RS_RETURN_IF_ERROR(
        keep_outage(input::inspect_inputs(
                        request, {.search_cache = search_cache_.get(), .filter_files = take_files})
                        .status()));
    return hashes;
  }

  // Another system may have billed the dates before the first partition, or the dataset's first
  // command may have failed. The nearest of them that is not acknowledged has an entry, and its
  // expiry decides for all earlier ones.
  Status drop_earlier_candidates() {
    std::vector<std::string> dropped_names;
    bool has_nearest = false;
    for (size_t index = candidates_.size(); index-- > 0;) {
      Candidate& candidate = candidates_[index];
      if (!candidate.target.precedes_start) continue;
      bool is_kept = candidate.partition != nullptr;
      if (!is_kept && !has_nearest && !candidate.target.is_preparation) {
        Candidate listed = candidate;
        RS_RETURN_IF_ERROR(complete_target(listed));
        RS_ASSIGN_OR_RETURN(const auto files, list_files(listed.target.request));
        is_kept = !files.empty();
      }
      has_nearest |=
          is_kept && (candidate.partition == nullptr || candidate.partition->is_expired() ||
                      dataset::count_pending_files(*candidate.partition) > 0);
      if (!is_kept) dropped_names.push_back(std::exchange(candidate.target.name, ""));
    }
    std::erase_if(candidates_, [](const auto& candidate) { return candidate.target.name.empty(); });
    if (!dropped_names.empty()) {
      selection_.notices.push_back(fmt::format(
          "partition_count={} up to {} precede the dataset's first partition, and are not sorted; "
          "name one in --partition to add it",
          dropped_names.size(), dropped_names[0]));
    }
    return {};
  }

  Status select_candidates() {
    for (Candidate candidate : found_.candidates) {
      if (is_selected(candidate)) candidates_.push_back(std::move(candidate));
    }
    RS_RETURN_IF_ERROR(drop_earlier_candidates());
    for (const std::string& glob : options_.rebuilt_partitions) {
      if (std::ranges::none_of(candidates_, [&](const Candidate& candidate) {
            return candidate.partition != nullptr && matches_any({glob}, candidate);
          })) {
        return make_error(StatusCode::kInvalidArgument, "--rebuild {} names no partition of {}",
                          glob, options_.root_url);
      }
    }
    return {};
  }

  // Whether it has neither a directory nor files, and only an earlier command has named it.
  static bool is_only_declared(const Candidate& candidate) {
    return candidate.partition != nullptr && !dataset::has_had_files(*candidate.partition) &&
           candidate.input_texts.empty() && candidate.input_list_file.empty() &&
           !candidate.target.is_named;
  }

  void assign_primary() {
    const auto primary =
        std::find_if(candidates_.rbegin(), candidates_.rend(), [&](const Candidate& candidate) {
          return options_.night
                     ? candidate.key == found_.night_key
                     : !candidate.target.is_preparation && !candidate.target.precedes_start &&
                           !candidate.is_stray && !is_only_declared(candidate);
        });
    if (primary == candidates_.rend()) return;
    primary->target.is_primary = true;
    if (!is_earlier(primary->key, found_.last_sorted_key))
      selection_.current_templates = found_.resolved_templates;
  }

  std::string find_missed_reason(const Candidate& candidate) const {
    if (candidate.target.precedes_start) {
      return "it precedes the dataset's first partition; naming it sorts it, acknowledging it "
             "reports the input before it, and expiring it leaves out all earlier ones too";
    }
    // The outputs of a night that was missing at the adoption may have been merged and deleted.
    const auto adopted = found_.last_adopted_keys.find(dataset::remove_digits(candidate.key));
    const bool was_named =
        releases_missed_files(candidate) ||
        (candidate.partition != nullptr && !candidate.partition->request().input_urls().empty());
    return !was_named && adopted != found_.last_adopted_keys.end() &&
                   is_earlier(candidate.key, adopted->second)
               ? "the partition had no output at the adoption"
               : "";
  }

  Status complete_target(Candidate& candidate) {
    PartitionTarget& target = candidate.target;
    const bool has_sources =
        candidate.partition != nullptr && !candidate.partition->tables().empty();
    if (candidate.member != nullptr ? candidate.member->is_key_certain
                                    : !options_.night || !options_.name_template.empty()) {
      target.key = candidate.key;
      target.name_template = series_.name_template.get_text();
    }
    target.series = candidate.member != nullptr ? candidate.member->series
                    : has_sources               ? candidate.partition->series()
                                                : series_.id;
    target.has_own_sources = has_sources ? candidate.partition->has_own_sources()
                                         : options_.night && options_.night->has_own_sources;
    target.input_texts = options_.job.input_urls;
    if (target.input_texts.empty()) target.input_texts = {options_.root_url};
    target.missed_reason = find_missed_reason(candidate);
    target.dated_input_urls = candidate.dated_urls;
    target.replaces_changed_files = options_.replaces_changed_files;
    client::JobOptions job = options_.job;
    job.input_urls = candidate.input_texts;
    job.input_list_file = candidate.input_list_file;
    job.prepare = target.is_preparation;
    if (target.is_primary) {
      job.input_urls.insert(job.input_urls.end(), found_.undated_texts.begin(),
                            found_.undated_texts.end());
      if (job.input_list_file.empty()) job.input_list_file = found_.undated_list_file;
    } else {
      job.expected_record_count.reset();
      job.allow_empty &= target.is_named;
    }
    // The output of an empty partition needs an input too.
    if (job.allow_empty && candidate.input_texts.empty() && !options_.night &&
        (candidate.partition == nullptr || candidate.partition->outputs().empty())) {
      RS_ASSIGN_OR_RETURN(job.input_urls.emplace_back(),
                          format_expected_input(target.input_texts, candidate.key));
    }
    if (options_.night && !target.is_primary) {
      const client::JobOptions& configured = options_.night->configured_job;
      job.exclude_patterns = configured.exclude_patterns;
      job.overlap_patterns = configured.overlap_patterns;
      // An absolute pattern may accept a mount point, which describes the storage of every night.
      std::erase_if(job.include_patterns,
                    [](const auto& pattern) { return !pattern.starts_with('/'); });
      std::ranges::copy(configured.include_patterns, std::back_inserter(job.include_patterns));
      // Tonight's option must not sort another night's copies.
      if (job.duplicate_files == proto::DUPLICATES_KEEP && has_sources) {
        job.duplicate_files = candidate.partition->request().input_options().duplicate_files();
      }
    } else {
      RS_ASSIGN_OR_RETURN(target.ended_exclusions,
                          resolve_patterns("--end-exclusion", options_.ended_exclusions));
    }
    job.output_url = storage::join_url(options_.root_url, target.name);
    const bool has_inputs = !job.input_urls.empty() || !job.input_list_file.empty();
    if (!has_inputs) job.input_urls = {options_.root_url};  // A request is invalid without one.
    RS_ASSIGN_OR_RETURN(target.request, client::make_job_request(job));
    if (!has_inputs) target.request.clear_input_urls();
    if (target.is_primary) RS_RETURN_IF_ERROR(add_undated_urls(candidate));
    return has_sources ? Status() : add_named_inputs(candidate.key, target);
  }

  Status add_undated_urls(Candidate& candidate) const {
    PartitionTarget& target = candidate.target;
    if (candidate.input_list_file.empty() && !found_.undated_list_file.empty()) {
      std::ranges::copy_if(target.request.input_urls(),
                           std::back_inserter(target.undated_input_urls),
                           [&](const std::string& url) {
                             return std::ranges::count(candidate.dated_urls, url) == 0;
                           });
      return {};
    }
    for (const std::string& text : found_.undated_texts) {
      RS_ASSIGN_OR_RETURN(target.undated_input_urls.emplace_back(),
                          client::resolve_url_option("--input", text));
    }
    return {};
  }

  // An input without a placeholder that joins another one may be the new path of that one.
  void erase_added_inputs(PartitionTarget& target) const {
    const auto is_undated = [&](const std::string& url) {
      return std::ranges::count(target.undated_input_urls, url) > 0;
    };
    std::set<std::string> original_urls;
    for (const SeriesMember& member : series_.members) {
      const proto::Partition& partition = *member.partition;
      if (partition.tables().empty() || partition.request().input_urls().empty()) continue;
      std::ranges::copy_if(partition.original_input_urls(),
                           std::inserter(original_urls, original_urls.end()), is_undated);
      const std::string& first_url = partition.request().input_urls(0);
      if (partition.original_input_urls().empty() && is_undated(first_url)) {
        original_urls.insert(first_url);
      }
    }
    if (original_urls.empty()) return;
    std::erase_if(target.named_input_urls, [&](const std::string& url) {
      return is_undated(url) && !original_urls.contains(url);
    });
  }

  Status add_named_inputs(const std::string& key, PartitionTarget& target) const {
    target.named_input_urls.insert(target.request.input_urls().begin(),
                                   target.request.input_urls().end());
    if (options_.job.input_urls.size() < 2 && options_.job.input_list_file.empty()) return {};
    if (found_.undated_texts.size() > 1 && options_.job.input_list_file.empty())
      erase_added_inputs(target);
    const std::vector<bool> is_added =
        find_added_templates(snapshot_.settings(), series_.id, found_.resolved_templates);
    for (size_t index = 0; index < found_.input_templates.size(); ++index) {
      const Result<std::string> text = found_.input_templates[index].format_path(key);
      if (!text.ok()) continue;
      RS_ASSIGN_OR_RETURN(std::string url, client::resolve_url_option("--input", *text));
      if (is_added[index]) {
        target.named_input_urls.erase(url);
      } else {
        target.named_input_urls.insert(std::move(url));
      }
    }
    return {};
  }

  // Returns false if one cannot be listed. It may be gone for good, so that stops no partition.
  bool search_former_inputs() {
    bool is_complete = true;
    for (const std::string& text :
         list_former_templates(snapshot_.settings(), series_.id, found_.resolved_templates)) {
      const Status status = add_unlisted_inputs(text);
      if (status.ok()) continue;
      is_complete = false;
      selection_.warnings.push_back(
          fmt::format("the former input={} cannot be listed, and may have new files: {}; to end "
                      "that search, add --forget-input {}",
                      text, get_message(status), quote_argument(text)));
    }
    std::ranges::stable_sort(candidates_, is_earlier, &Candidate::key);
    return is_complete;
  }

  // Sorting them could bill a depot that has left for another dataset, so they are only pending.
  Status add_unlisted_inputs(const std::string& template_text) {
    RS_ASSIGN_OR_RETURN(const auto input, PathTemplate::parse("--input", template_text));
    RS_ASSIGN_OR_RETURN(const PathTemplate::Matches matches, find_matches(options_, input));
    for (const auto& [key, key_matches] : matches.paths) {
      Candidate absent{.key = key};
      const auto selected = std::ranges::find(candidates_, key, &Candidate::key);
      Candidate& candidate = selected == candidates_.end() ? absent : *selected;
      if (&candidate == &absent) {
        // Any other with a known key has been left out.
        RS_RETURN_IF_ERROR(name_candidate(options_, snapshot_, series_, absent));
        if (!is_selected(absent) || std::ranges::count(found_.candidates, key, &Candidate::key) > 0)
          continue;
        RS_RETURN_IF_ERROR(complete_target(absent));
      }
      PartitionTarget& target = candidate.target;
      if (target.is_preparation || target.precedes_start ||
          (candidate.partition != nullptr && candidate.partition->is_expired())) {
        continue;
      }
      for (const PathTemplate::Match& match : key_matches) {
        RS_ASSIGN_OR_RETURN(const std::string url,
                            client::resolve_url_option("--input", match.text));
        RS_ASSIGN_OR_RETURN(const uint64_t listing_hash, hash_unlisted_input(candidate, url));
        if (listing_hash == 0) continue;
        target.unlisted_files
            .emplace_back(
                dataset::make_pending_url(url, proto::PendingFile::UNLISTED,
                                          "an earlier command had --input " + template_text))
            .set_listing_hash(listing_hash);
      }
      if (!absent.target.unlisted_files.empty()) candidates_.push_back(std::move(absent));
    }
    return {};
  }

  // Returns a hash of the files of the input `url`, or 0 if all are in an input of the candidate.
  Result<uint64_t> hash_unlisted_input(const Candidate& candidate, const std::string& url) {
    proto::JobRequest request = candidate.target.request;
    if (candidate.partition != nullptr) {
      for (const std::string& recorded_url : candidate.partition->request().input_urls()) {
        if (std::ranges::count(request.input_urls(), recorded_url) == 0) {
          request.add_input_urls(recorded_url);
        }
      }
    }
    if (std::ranges::count(request.input_urls(), url) > 0) return 0;
    proto::JobRequest former_request = request;
    former_request.clear_input_urls();
    former_request.add_input_urls(url);
    RS_ASSIGN_OR_RETURN(const auto former_files, list_files(former_request));
    if (former_files.empty()) return 0;
    if (!request.input_urls().empty()) {
      RS_ASSIGN_OR_RETURN(const auto listed_files, list_files(request));
      if (std::ranges::includes(listed_files, former_files)) return 0;
    }
    uint64_t hash = 0;
    for (const auto& [file_url, file_hash] : former_files) hash += file_hash;
    return hash;
  }

  // The owner of an input is that of the log, unless the command gives it to a later partition, or
  // names one that has no output yet.
  void assign_shared_inputs() {
    const dataset::InputOwners owners(snapshot_);
    std::map<std::string_view, const Candidate*> takers;  // By URL.
    for (Candidate& candidate : candidates_) {
      const PartitionTarget& target = candidate.target;
      if (target.is_preparation || candidate.is_stray) continue;
      const bool is_new = candidate.partition == nullptr ||
                          (target.is_named && candidate.partition->outputs().empty() &&
                           !target.request.allow_empty());
      for (const std::string& url : target.request.input_urls()) {
        if (is_new || std::ranges::count(candidate.dated_urls, url) > 0 ||
            &owners.find_input_owner(*candidate.partition, url) == candidate.partition) {
          takers[url] = &candidate;
        }
      }
    }
    for (Candidate& candidate : candidates_) {
      if (candidate.partition == nullptr) continue;
      PartitionTarget& target = candidate.target;
      const auto find_owner_name = [&](const std::string& url) -> const std::string& {
        const auto taker = takers.find(url);
        return taker != takers.end() ? taker->second->target.name
                                     : owners.find_input_owner(*candidate.partition, url).name();
      };
      for (const std::string& url : candidate.partition->request().input_urls()) {
        if (find_owner_name(url) != target.name) target.foreign_input_urls.push_back(url);
      }
      for (const std::string& url : target.undated_input_urls) {
        if (find_owner_name(url) == target.name) continue;
        target.foreign_input_urls.push_back(url);
        if (!target.is_named || found_.undated_texts.empty()) continue;
        selection_.notices.push_back(
            fmt::format("partition={} gets no files from input={}, which belongs to the later "
                        "partition={}",
                        target.name, url, find_owner_name(url)));
      }
    }
  }

  const SyncOptions& options_;
  const proto::DatasetSnapshot& snapshot_;
  const Series& series_;
  const CandidateSet found_;
  std::vector<Candidate> candidates_;  // The selected ones.
  const std::shared_ptr<input::ChecksumSearchCache> search_cache_ =
      std::make_shared<input::ChecksumSearchCache>();
  PartitionSelection selection_;
};

}  // namespace

Result<PartitionSelection> select_targets(const SyncOptions& options,
                                          const proto::DatasetSnapshot& snapshot) {
  RS_ASSIGN_OR_RETURN(const Series series, find_series(options, snapshot));
  RS_RETURN_IF_ERROR(check_new_series(options, snapshot, series));
  RS_ASSIGN_OR_RETURN(CandidateSet found, find_candidates(options, snapshot, series));
  return TargetSelector(options, snapshot, series, std::move(found)).select_targets();
}

}  // namespace rangesort::sync
