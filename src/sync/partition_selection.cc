#include "sync/partition_selection.h"

#include <algorithm>
#include <map>
#include <set>

#include "client/input_paths.h"
#include "dataset/name_patterns.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "input/file_names.h"
#include "input/input_listing.h"
#include "storage/url.h"
#include "sync/input_templates.h"
#include "sync/path_template.h"

namespace rangesort::sync {
namespace {

// What is known of one partition before it is selected.
struct Candidate {
  std::string key;
  const proto::Partition* partition = nullptr;
  std::vector<std::string> input_texts;  // From the templates with placeholders.
  std::string input_list_file;
  PartitionTarget target;
};

Result<std::vector<std::string>> resolve_patterns(std::string_view option_name,
                                                  const std::vector<std::string>& texts) {
  RS_ASSIGN_OR_RETURN(const client::InputPaths paths, client::InputPaths::create({}));
  return paths.resolve_patterns(option_name, texts);
}

class TargetSelector {
 public:
  TargetSelector(const SyncOptions& options, const proto::DatasetSnapshot& snapshot)
      : options_(options), snapshot_(snapshot), series_(find_series(options, snapshot)) {}

  Result<PartitionSelection> select_targets() && {
    add_recorded_partitions();
    if (options_.night) add_night();
    RS_RETURN_IF_ERROR(add_inputs());
    add_named_partitions();
    RS_RETURN_IF_ERROR(drop_unselected_candidates());
    assign_primary();
    for (Candidate& candidate : candidates_) RS_RETURN_IF_ERROR(complete_target(candidate));
    find_foreign_inputs();
    const bool has_searched_former_inputs = search_former_inputs();
    for (Candidate& candidate : candidates_) {
      candidate.target.has_searched_former_inputs = has_searched_former_inputs;
      candidate.target.search_cache = search_cache_;
      selection_.targets.push_back(std::move(candidate.target));
    }
    return std::move(selection_);
  }

 private:
  Candidate& get_candidate(const std::string& key) {
    const auto [entry, is_new] = indexes_by_key_.try_emplace(key, candidates_.size());
    if (is_new) candidates_.push_back({.key = key});
    return candidates_[entry->second];
  }

  void add_recorded_partitions() {
    for (const proto::Partition& partition : snapshot_.partitions()) {
      const std::optional<std::string> key = find_partition_key(options_, partition.name());
      if (!key) continue;
      indexes_by_key_.try_emplace(*key, candidates_.size());
      candidates_.push_back({.key = *key, .partition = &partition, .target = {partition.name()}});
      if (partition.precedes_start()) continue;
      if (first_key_.empty() || *key < first_key_) first_key_ = *key;
      if (!partition.tables().empty()) last_sorted_key_ = std::max(last_sorted_key_, *key);
    }
    for (const std::string& name : snapshot_.settings().first_nights()) {
      const std::optional<std::string> key = find_partition_key(options_, name);
      if (key && (first_key_.empty() || *key < first_key_)) first_key_ = *key;
    }
  }

  void add_night() {
    const std::string& name = options_.night->name;
    night_key_ = find_partition_key(options_, name).value_or(name);
    Candidate& night = get_candidate(night_key_);
    if (night.partition == nullptr) night.target.name = name;
    if (first_key_.empty()) first_key_ = night_key_;
  }

  Result<PathTemplate::Matches> find_matches(const PathTemplate& input) const {
    proto::InputOptions input_options;
    RS_ASSIGN_OR_RETURN(const auto patterns,
                        resolve_patterns("--exclude", options_.job.exclude_patterns));
    input_options.mutable_exclude_patterns()->Add(patterns.begin(), patterns.end());
    return input.find_matches(input_options);
  }

  // Calls `add_text` for each candidate that `text` has a path for.
  Status visit_matches(const PathTemplate& input,
                       const std::function<void(Candidate&, const std::string&)>& add_text) {
    RS_ASSIGN_OR_RETURN(PathTemplate::Matches matches, find_matches(input));
    if (options_.night) {
      RS_ASSIGN_OR_RETURN(const std::string text, input.format_path(night_key_));
      matches[night_key_].insert(text);
    }
    for (const auto& [key, texts] : matches) {
      for (const std::string& text : texts) {
        // The dataset may be beside the directories of its partitions.
        if (key == storage::get_base_name(options_.root_url) &&
            storage::normalize_url(text).value_or(text) == options_.root_url) {
          continue;
        }
        add_text(get_candidate(key), text);
      }
    }
    return {};
  }

  Status add_inputs() {
    const bool has_templates = !options_.night || !options_.night->has_own_sources;
    for (const std::string& text : options_.job.input_urls) {
      RS_ASSIGN_OR_RETURN(const auto input,
                          PathTemplate::parse("--input", has_templates ? text : ""));
      if (!input.has_placeholders()) {
        undated_texts_.push_back(text);
        continue;
      }
      input_templates_.push_back(input);
      RS_ASSIGN_OR_RETURN(resolved_templates_.emplace_back(), resolve_template(input));
      RS_RETURN_IF_ERROR(visit_matches(input, [](Candidate& candidate, const std::string& path) {
        candidate.input_texts.push_back(path);
      }));
    }
    RS_ASSIGN_OR_RETURN(const auto list,
                        PathTemplate::parse("--input-list", options_.job.input_list_file));
    if (!list.has_placeholders()) {
      undated_list_file_ = list.get_text();
      return {};
    }
    return visit_matches(list, [](Candidate& candidate, const std::string& path) {
      candidate.input_list_file = path;
    });
  }

  // A partition needs no directory if it gets other input, or may be empty.
  void add_named_partitions() {
    if (undated_texts_.empty() && undated_list_file_.empty() && !options_.job.allow_empty) return;
    for (const std::string& glob : options_.partition_globs) {
      const auto is_named = [&](const Candidate& candidate) {
        return matches_any({glob}, candidate);
      };
      if (input::is_glob(glob) || std::ranges::any_of(candidates_, is_named)) continue;
      get_candidate(find_partition_key(options_, glob).value_or(glob));
    }
  }

  static bool matches_any(const std::vector<std::string>& globs, const Candidate& candidate) {
    return std::ranges::any_of(globs, [&](const std::string& glob) {
      return dataset::matches_partition(glob, candidate.target.name) ||
             dataset::matches_partition(glob, candidate.key);
    });
  }

  Result<bool> is_selected(Candidate& candidate) {
    PartitionTarget& target = candidate.target;
    if (target.name.empty()) {
      const std::string text =
          options_.name_template.empty() ? "{partition}" : options_.name_template;
      RS_ASSIGN_OR_RETURN(const auto name_template, PathTemplate::parse("--output", text));
      RS_ASSIGN_OR_RETURN(target.name, name_template.format_path(candidate.key));
    }
    const bool is_night = options_.night && candidate.key == night_key_;
    target.rebuilds_deleted_outputs =
        is_night || matches_any(options_.rebuilt_partitions, candidate);
    target.is_named =
        target.rebuilds_deleted_outputs || matches_any(options_.partition_globs, candidate);
    if (!options_.partition_globs.empty() && !target.is_named) return false;
    if (options_.night) {
      target.is_preparation = options_.job.prepare;
      if (!is_night && (options_.job.prepare || options_.night->has_own_sources)) return false;
      // Only its own command starts a later night.
      if (candidate.partition == nullptr && candidate.key > night_key_) return false;
    } else if (!options_.last_partition.empty()) {
      const std::string& last = options_.last_partition;
      target.is_preparation = candidate.key > find_partition_key(options_, last).value_or(last);
      if (target.is_preparation && !options_.job.prepare) return false;
    }
    target.precedes_start =
        !target.is_named && is_date(candidate.key) && candidate.key < first_key_;
    return true;
  }

  Result<std::set<std::string>> list_file_urls(const proto::JobRequest& request) {
    std::set<std::string> urls;
    const auto take_files = [&](std::vector<proto::InputFile>& files) {
      for (const proto::InputFile& file : files) urls.insert(file.url());
      files.clear();
      return Status();
    };
    RS_RETURN_IF_ERROR(
        keep_outage(input::inspect_inputs(
                        request, {.search_cache = search_cache_.get(), .filter_files = take_files})
                        .status()));
    return urls;
  }

  // Another system may have billed the dates before the first partition, or the dataset's first
  // command may have failed. One entry, for the nearest of them, makes the operator decide.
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
        RS_ASSIGN_OR_RETURN(const auto urls, list_file_urls(listed.target.request));
        is_kept = !urls.empty();
      }
      has_nearest |= is_kept;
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

  Status drop_unselected_candidates() {
    std::ranges::stable_sort(candidates_, {}, &Candidate::key);
    std::vector<Candidate> selected;
    for (Candidate& candidate : candidates_) {
      RS_ASSIGN_OR_RETURN(const bool is_kept, is_selected(candidate));
      if (is_kept) selected.push_back(std::move(candidate));
    }
    candidates_ = std::move(selected);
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

  void assign_primary() {
    const auto primary =
        std::find_if(candidates_.rbegin(), candidates_.rend(), [&](const Candidate& candidate) {
          return options_.night
                     ? candidate.key == night_key_
                     : !candidate.target.is_preparation && !candidate.target.precedes_start;
        });
    if (primary == candidates_.rend()) return;
    primary->target.is_primary = true;
    if (primary->key >= last_sorted_key_) selection_.current_templates = resolved_templates_;
  }

  Status complete_target(Candidate& candidate) {
    PartitionTarget& target = candidate.target;
    const bool has_sources =
        candidate.partition != nullptr && !candidate.partition->tables().empty();
    target.series = has_sources ? candidate.partition->series() : series_;
    target.has_own_sources = has_sources ? candidate.partition->has_own_sources()
                                         : options_.night && options_.night->has_own_sources;
    if (target.precedes_start) {
      target.missed_reason =
          "it is the last input before the dataset's first partition; naming it, or an earlier "
          "one, sorts it, and expiring it leaves out all of them";
    } else if (!target.is_named && target.name < snapshot_.settings().last_adopted_partition() &&
               (candidate.partition == nullptr ||
                candidate.partition->request().input_urls().empty())) {
      target.missed_reason = "the partition had no output at the adoption";
    }
    target.replaces_changed_files = options_.replaces_changed_files;
    client::JobOptions job = options_.job;
    job.input_urls = candidate.input_texts;
    job.input_list_file = candidate.input_list_file;
    job.prepare = target.is_preparation;
    if (target.is_primary) {
      job.input_urls.insert(job.input_urls.end(), undated_texts_.begin(), undated_texts_.end());
      if (job.input_list_file.empty()) job.input_list_file = undated_list_file_;
    } else {
      job.expected_record_count.reset();
      job.allow_empty = false;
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
    return has_sources ? Status() : add_named_inputs(candidate.key, target);
  }

  Status add_named_inputs(const std::string& key, PartitionTarget& target) const {
    target.named_input_urls.insert(target.request.input_urls().begin(),
                                   target.request.input_urls().end());
    if (options_.job.input_urls.size() < 2 && options_.job.input_list_file.empty()) return {};
    const std::vector<bool> is_added =
        find_added_templates(snapshot_.settings(), series_, resolved_templates_);
    for (size_t index = 0; index < input_templates_.size(); ++index) {
      const Result<std::string> text = input_templates_[index].format_path(key);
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
         list_former_templates(snapshot_.settings(), series_, resolved_templates_)) {
      const Status status = add_unlisted_inputs(text);
      if (status.ok()) continue;
      is_complete = false;
      selection_.notices.push_back(
          fmt::format("the former input={} cannot be listed; --forget-input ends that search: {}",
                      text, get_message(status)));
    }
    std::ranges::stable_sort(candidates_, {}, &Candidate::key);
    return is_complete;
  }

  // Sorting them could bill a depot that has left for another dataset, so they are only pending.
  Status add_unlisted_inputs(const std::string& template_text) {
    RS_ASSIGN_OR_RETURN(const auto input, PathTemplate::parse("--input", template_text));
    RS_ASSIGN_OR_RETURN(const PathTemplate::Matches matches, find_matches(input));
    for (const auto& [key, texts] : matches) {
      Candidate absent{.key = key};
      const auto selected = std::ranges::find(candidates_, key, &Candidate::key);
      Candidate& candidate = selected == candidates_.end() ? absent : *selected;
      if (&candidate == &absent) {
        // Any other with a known key has been left out.
        RS_ASSIGN_OR_RETURN(const bool is_kept, is_selected(absent));
        if (!is_kept || indexes_by_key_.contains(key)) continue;
        RS_RETURN_IF_ERROR(complete_target(absent));
      }
      PartitionTarget& target = candidate.target;
      if (target.is_preparation || target.precedes_start ||
          (candidate.partition != nullptr && candidate.partition->is_expired())) {
        continue;
      }
      for (const std::string& text : texts) {
        RS_ASSIGN_OR_RETURN(const std::string url, client::resolve_url_option("--input", text));
        RS_ASSIGN_OR_RETURN(const bool has_files, has_unlisted_files(candidate, url));
        if (!has_files) continue;
        target.unlisted_files.push_back(dataset::make_pending_url(
            url, proto::PendingFile::UNLISTED, "an earlier command had --input " + template_text));
      }
      if (!absent.target.unlisted_files.empty()) candidates_.push_back(std::move(absent));
    }
    return {};
  }

  // Returns whether the input `url` has a file that is in no input of the candidate.
  Result<bool> has_unlisted_files(const Candidate& candidate, const std::string& url) {
    proto::JobRequest request = candidate.target.request;
    if (candidate.partition != nullptr) {
      for (const std::string& recorded_url : candidate.partition->request().input_urls()) {
        if (std::ranges::count(request.input_urls(), recorded_url) == 0) {
          request.add_input_urls(recorded_url);
        }
      }
    }
    if (std::ranges::count(request.input_urls(), url) > 0) return false;
    proto::JobRequest former_request = request;
    former_request.clear_input_urls();
    former_request.add_input_urls(url);
    RS_ASSIGN_OR_RETURN(const auto former_urls, list_file_urls(former_request));
    if (former_urls.empty() || request.input_urls().empty()) return !former_urls.empty();
    RS_ASSIGN_OR_RETURN(const auto listed_urls, list_file_urls(request));
    return !std::ranges::includes(listed_urls, former_urls);
  }

  // An input URL that several partitions have belongs to the primary one, or else to the newest.
  void find_foreign_inputs() {
    std::map<std::string_view, std::string_view> owner_names;
    for (const proto::Partition& partition : snapshot_.partitions()) {
      if (!find_partition_key(options_, partition.name())) continue;
      for (const std::string& url : partition.request().input_urls()) {
        owner_names[url] = partition.name();
      }
    }
    for (const Candidate& candidate : candidates_) {
      for (const std::string& url : candidate.target.request.input_urls()) {
        if (!candidate.target.is_preparation) owner_names[url] = candidate.target.name;
      }
    }
    for (Candidate& candidate : candidates_) {
      if (candidate.partition == nullptr) continue;
      for (const std::string& url : candidate.partition->request().input_urls()) {
        if (owner_names[url] == candidate.target.name) continue;
        candidate.target.foreign_input_urls.push_back(url);
      }
    }
  }

  const SyncOptions& options_;
  const proto::DatasetSnapshot& snapshot_;
  const std::string series_;
  std::vector<Candidate> candidates_;
  std::map<std::string, size_t> indexes_by_key_;  // Until the candidates are sorted.
  std::vector<PathTemplate> input_templates_;
  std::vector<std::string> resolved_templates_;  // Of input_templates_.
  const std::shared_ptr<input::ChecksumSearchCache> search_cache_ =
      std::make_shared<input::ChecksumSearchCache>();
  std::vector<std::string> undated_texts_;
  std::string undated_list_file_;
  std::string first_key_;
  std::string last_sorted_key_;
  std::string night_key_;
  PartitionSelection selection_;
};

}  // namespace

Result<PartitionSelection> select_targets(const SyncOptions& options,
                                          const proto::DatasetSnapshot& snapshot) {
  return TargetSelector(options, snapshot).select_targets();
}

std::string find_series(const SyncOptions& options, const proto::DatasetSnapshot& snapshot) {
  std::optional<std::string> own_series;
  bool has_other_series = false;
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (partition.tables().empty()) continue;
    if (find_partition_key(options, partition.name())) {
      own_series = partition.series();
    } else {
      has_other_series = true;
    }
  }
  if (options.night && options.name_template.empty())
    return own_series.value_or(options.night->name);
  return own_series.value_or(has_other_series ? options.name_template : "");
}

std::optional<std::string> find_partition_key(const SyncOptions& options, const std::string& name) {
  if (options.night && options.name_template.empty()) {
    return name == options.night->name ? std::optional(name) : std::nullopt;
  }
  if (options.name_template.empty()) return name.substr(name.rfind('/') + 1);
  const Result<PathTemplate> name_template = PathTemplate::parse("--output", options.name_template);
  if (!name_template.ok()) return std::nullopt;
  const auto count_slashes = [](std::string_view path) { return std::ranges::count(path, '/'); };
  const std::string directory = name_template->get_directory();
  if (count_slashes(name) != count_slashes(options.name_template) ||
      (directory != "." && !name.starts_with(directory + '/'))) {
    return std::nullopt;
  }
  return name_template->match_suffix(name);
}

}  // namespace rangesort::sync
