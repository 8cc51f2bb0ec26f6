#include "sync/partition_candidates.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/compressed_name.h"
#include "base/shell_quoting.h"
#include "client/input_paths.h"
#include "dataset/adoption_series.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_order.h"
#include "dataset/snapshot.h"
#include "input/file_names.h"
#include "storage/url.h"
#include "sync/input_conflicts.h"
#include "sync/input_templates.h"
#include "sync/partition_gaps.h"

namespace rangesort::sync {
namespace {

using dataset::is_date_key;

std::string get_night_key(const SyncOptions& options) {
  return match_partition_name(options, options.night->name).value_or(options.night->name);
}

bool has_recorded_input(const Candidate& candidate, const std::string& url) {
  return candidate.partition != nullptr &&
         std::ranges::count(candidate.partition->request().input_urls(), url) > 0;
}

void refuse_candidate(Candidate& candidate, const Status& refusal, bool is_stray) {
  candidate.target.refusal.Update(refusal);
  candidate.is_stray |= is_stray;
}

Status make_name_error(const Candidate& candidate, const std::string& other_key) {
  return make_error(StatusCode::kInvalidArgument,
                    "--output gives this name to {}, but it is the partition of {}; rename that "
                    "input, or skip it with --exclude",
                    candidate.key, other_key);
}

class CandidateFinder {
 public:
  CandidateFinder(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                  const Series& series)
      : options_(options), snapshot_(snapshot), series_(series) {}

  Result<CandidateSet> find_candidates() && {
    add_recorded_partitions();
    if (options_.night) add_night();
    RS_RETURN_IF_ERROR(add_inputs());
    RS_RETURN_IF_ERROR(add_named_partitions());
    refuse_distant_dates();
    resolve_input_conflicts();
    found_.candidates = std::move(candidates_);
    return std::move(found_);
  }

 private:
  Candidate& get_candidate(const std::string& key) {
    const auto [entry, is_new] = indexes_by_key_.try_emplace(key, candidates_.size());
    if (is_new) candidates_.push_back({.key = key});
    return candidates_[entry->second];
  }

  void add_first_key(const std::string& key) {
    if (is_date_key(key) && (found_.first_key.empty() || key < found_.first_key))
      found_.first_key = key;
  }

  void add_recorded_partitions() {
    for (const SeriesMember& member : series_.members) {
      const proto::Partition& partition = *member.partition;
      indexes_by_key_.try_emplace(member.key, candidates_.size());
      candidates_.push_back({.key = member.key,
                             .member = &member,
                             .partition = &partition,
                             .target = {partition.name()}});
      if (partition.precedes_start()) continue;
      if (!partition.tables().empty()) found_.last_sorted_key = member.key;
      if (member.is_adopted)
        found_.last_adopted_keys[dataset::remove_digits(member.key)] = member.key;
    }
    for (const SeriesMember& member : list_started_members(snapshot_, series_)) {
      if (!member.partition->precedes_start()) add_first_key(member.key);
    }
    for (const std::string& name : snapshot_.settings().first_nights()) {
      add_first_key(match_partition_name(options_, name).value_or(""));
    }
  }

  void add_night() {
    found_.night_key = get_night_key(options_);
    Candidate& night = get_candidate(found_.night_key);
    if (night.partition == nullptr) night.target.name = options_.night->name;
    if (found_.first_key.empty()) add_first_key(found_.night_key);
  }

  // Returns the key of the partition that gets the input `url`, which a template has matched.
  std::string choose_key(const std::string& matched_key, const std::string& url) const {
    const auto is_moved = [&](const proto::InputMove& move) {
      return url == move.new_url() || storage::is_below_url(url, move.new_url());
    };
    // An --output without {partition} keeps only the date of a name.
    std::string key = matched_key;
    if (series_.name_template.get_text().find("{partition}") == std::string::npos &&
        !indexes_by_key_.contains(key)) {
      const std::string name = series_.name_template.format_path(key).value_or("");
      const std::string date = match_partition_name(options_, name).value_or(key);
      if (series_.name_template.format_path(date).ok()) key = date;
    }
    const auto own = indexes_by_key_.find(key);
    if (own != indexes_by_key_.end()) {
      const proto::Partition* const partition = candidates_[own->second].partition;
      if (partition != nullptr && !partition->tables().empty()) return key;
    }
    if (std::ranges::any_of(snapshot_.settings().moved_inputs(), is_moved)) {
      for (const Candidate& candidate : candidates_) {
        if (has_recorded_input(candidate, url)) return candidate.key;
      }
    }
    // A file may be compressed or decompressed after its delivery.
    for (const char* const extension : {"", ".gz", ".zst"}) {
      std::string variant = std::string(remove_compression_extension(key)) + extension;
      if (own == indexes_by_key_.end() && indexes_by_key_.contains(variant)) return variant;
    }
    return key;
  }

  Status add_dated_input(const std::string& matched_key, const PathTemplate::Match& match) {
    RS_ASSIGN_OR_RETURN(std::string url, client::resolve_url_option("--input", match.text));
    Candidate& candidate = get_candidate(choose_key(matched_key, url));
    const bool is_new = !has_recorded_input(candidate, url);
    proto::InputOptions included;
    included.mutable_include_patterns()->Add(options_.job.include_patterns.begin(),
                                             options_.job.include_patterns.end());
    if (is_new && input::classify_name(matched_key) == input::NameKind::kBackup &&
        !input::is_included(included, url)) {
      refuse_candidate(candidate,
                       make_path_error(StatusCode::kInvalidArgument, url, "input={}: {}", url,
                                       input::describe_reserved_name(input::NameKind::kBackup)),
                       /*is_stray=*/true);
    } else if (is_new && match.loses_date) {
      refuse_candidate(
          candidate,
          make_path_error(StatusCode::kInvalidArgument, url,
                          "input={} has a date beside {{partition}}={}, which that name lacks, so "
                          "other dates would join it; put the date into the name, or to join "
                          "them, write * for the date's placeholders",
                          url, matched_key),
          /*is_stray=*/true);
    }
    candidate.input_texts.push_back(match.text);
    candidate.dated_urls.push_back(std::move(url));
    return {};
  }

  // A broken link to partitions that are sorted counts as archived, unless more may follow there.
  void report_obstacle(const PathTemplate::Obstacle& obstacle) {
    const auto is_archived = [&](const SeriesMember& member) {
      return !member.partition->tables().empty() &&
             (member.key == obstacle.key || (member.key.starts_with(obstacle.key) &&
                                             !found_.last_sorted_key.starts_with(obstacle.key)));
    };
    if (obstacle.is_link && std::ranges::any_of(series_.members, is_archived)) return;
    found_.warnings.push_back(fmt::format("{}, or if it has no partition's files, add --exclude {}",
                                          obstacle.message,
                                          quote_argument(escape_glob(obstacle.url))));
  }

  Status visit_matches(
      const PathTemplate& input,
      const std::function<Status(const std::string& key, const PathTemplate::Match&)>& add_match) {
    RS_ASSIGN_OR_RETURN(PathTemplate::Matches matches, find_matches(options_, input));
    for (const PathTemplate::Obstacle& obstacle : matches.obstacles) report_obstacle(obstacle);
    if (options_.night) {
      RS_ASSIGN_OR_RETURN(const std::string text, input.format_path(found_.night_key));
      matches.paths[found_.night_key].insert({text});
    }
    for (const auto& [key, key_matches] : matches.paths) {
      for (const PathTemplate::Match& match : key_matches) {
        // The dataset may be beside the directories of its partitions.
        if (key == storage::get_base_name(options_.root_url) &&
            storage::normalize_url(match.text).value_or(match.text) == options_.root_url) {
          continue;
        }
        RS_RETURN_IF_ERROR(add_match(key, match));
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
        found_.undated_texts.push_back(text);
        continue;
      }
      found_.input_templates.push_back(input);
      RS_ASSIGN_OR_RETURN(found_.resolved_templates.emplace_back(), resolve_template(input));
      RS_RETURN_IF_ERROR(
          visit_matches(input, std::bind_front(&CandidateFinder::add_dated_input, this)));
    }
    RS_ASSIGN_OR_RETURN(const auto list,
                        PathTemplate::parse("--input-list", options_.job.input_list_file));
    if (!list.has_placeholders()) {
      found_.undated_list_file = list.get_text();
      return {};
    }
    return visit_matches(list, [&](const std::string& key, const PathTemplate::Match& match) {
      get_candidate(choose_key(key, "")).input_list_file = match.text;
      return Status();
    });
  }

  // A partition needs no directory if it gets other input, or may be empty.
  Status add_named_partitions() {
    const bool needs_no_directory = !found_.undated_texts.empty() ||
                                    !found_.undated_list_file.empty() || options_.job.allow_empty;
    RS_RETURN_IF_ERROR(name_candidates());
    for (const std::string& glob : options_.partition_globs) {
      const auto is_named = [&](const Candidate& candidate) {
        return matches_any({glob}, candidate);
      };
      if (!needs_no_directory || input::is_glob(glob) || std::ranges::any_of(candidates_, is_named))
        continue;
      get_candidate(match_partition_name(options_, glob).value_or(glob));
    }
    RS_RETURN_IF_ERROR(name_candidates());
    std::ranges::stable_sort(candidates_, is_earlier, &Candidate::key);
    return {};
  }

  // An --output without {year} gives two years the same names.
  Status name_candidates() {
    std::map<std::string, std::string> keys_by_name;
    for (Candidate& candidate : candidates_) {
      RS_RETURN_IF_ERROR(name_candidate(options_, snapshot_, series_, candidate));
      const std::string& key =
          keys_by_name.try_emplace(candidate.target.name, candidate.key).first->second;
      if (key == candidate.key || candidate.partition != nullptr) continue;
      refuse_candidate(candidate, make_name_error(candidate, key), /*is_stray=*/true);
    }
    return {};
  }

  // It would become the newest partition for good, and take the inputs without a placeholder.
  void refuse_distant_dates() {
    const std::string* previous_key = nullptr;
    for (Candidate& candidate : candidates_) {
      if (!is_date_key(candidate.key)) continue;
      if (previous_key != nullptr && is_date_key(found_.last_sorted_key) &&
          candidate.key > found_.last_sorted_key && candidate.partition == nullptr &&
          !candidate.target.is_named &&
          count_days_between(*previous_key, candidate.key) > kMaxGapDayCount) {
        refuse_candidate(candidate,
                         make_error(StatusCode::kInvalidArgument,
                                    "its date is more than day_count={} after that of the previous "
                                    "partition, {}; correct the input's name, or sort it with "
                                    "--partition {}",
                                    kMaxGapDayCount, *previous_key, candidate.key),
                         /*is_stray=*/true);
      } else {
        previous_key = &candidate.key;
      }
    }
  }

  // A template's input takes precedence over one that is only recorded.
  void resolve_input_conflicts() {
    std::vector<PartitionInputs> inputs;
    for (const Candidate& candidate : candidates_) {
      PartitionInputs& own = inputs.emplace_back();
      if (!candidate.is_stray) own.dated_urls = candidate.dated_urls;
      if (candidate.partition == nullptr) continue;
      const auto& recorded_urls = candidate.partition->request().input_urls();
      own.recorded_urls.assign(recorded_urls.begin(), recorded_urls.end());
    }
    for (const InputConflict& conflict : find_input_conflicts(inputs)) {
      Candidate& holder = candidates_[conflict.index];
      Candidate& other = candidates_[conflict.other_index];
      const Status refusal = make_path_error(
          StatusCode::kInvalidArgument, conflict.other_url,
          "partition={} and partition={} both have input={}{}; skip a link or a directory with "
          "--exclude NAME, make the template match each file once, or name a reused directory "
          "itself in --input",
          holder.target.name, other.target.name, conflict.other_url,
          conflict.url == conflict.other_url ? "" : ", which is in input=" + conflict.url);
      // A link for the new key may lead to the directory that an earlier link led to.
      const bool is_reused = conflict.url == conflict.other_url &&
                             !has_recorded_input(other, conflict.url) &&
                             !has_key_text(conflict.url, other.key);
      if (conflict.is_dated || is_reused) {
        refuse_candidate(holder, refusal, /*is_stray=*/false);
        refuse_candidate(other, refusal, /*is_stray=*/false);
      } else {
        holder.target.foreign_input_urls.push_back(conflict.url);
      }
    }
  }

  const SyncOptions& options_;
  const proto::DatasetSnapshot& snapshot_;
  const Series& series_;
  std::vector<Candidate> candidates_;
  std::map<std::string, size_t> indexes_by_key_;  // Until the candidates are sorted.
  CandidateSet found_;
};

}  // namespace

Result<CandidateSet> find_candidates(const SyncOptions& options,
                                     const proto::DatasetSnapshot& snapshot, const Series& series) {
  return CandidateFinder(options, snapshot, series).find_candidates();
}

Status name_candidate(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                      const Series& series, Candidate& candidate) {
  PartitionTarget& target = candidate.target;
  if (target.name.empty()) {
    RS_ASSIGN_OR_RETURN(target.name, series.name_template.format_path(candidate.key));
  }
  if (candidate.partition == nullptr) {
    candidate.partition = dataset::find_partition(snapshot, target.name);
  }
  if (candidate.member == nullptr && candidate.partition != nullptr &&
      !candidate.partition->key().empty()) {
    refuse_candidate(candidate, make_name_error(candidate, candidate.partition->key()),
                     /*is_stray=*/true);
  }
  const bool is_night = options.night && candidate.key == get_night_key(options);
  target.rebuilds_deleted_outputs = is_night || matches_any(options.rebuilt_partitions, candidate);
  target.is_named =
      target.rebuilds_deleted_outputs || matches_any(options.partition_globs, candidate);
  return {};
}

bool matches_any(const std::vector<std::string>& globs, const Candidate& candidate) {
  return std::ranges::any_of(globs, [&](const std::string& glob) {
    return dataset::matches_partition(glob, candidate.target.name) ||
           dataset::matches_partition(glob, candidate.key);
  });
}

bool is_earlier(const std::string& left_key, const std::string& right_key) {
  return std::is_lt(dataset::compare_partition_keys(left_key, right_key));
}

Result<PathTemplate::Matches> find_matches(const SyncOptions& options, const PathTemplate& input) {
  proto::InputOptions input_options;
  RS_ASSIGN_OR_RETURN(const auto patterns,
                      resolve_patterns("--exclude", options.job.exclude_patterns));
  input_options.mutable_exclude_patterns()->Add(patterns.begin(), patterns.end());
  return input.find_matches(input_options);
}

Result<std::vector<std::string>> resolve_patterns(std::string_view option_name,
                                                  const std::vector<std::string>& texts) {
  RS_ASSIGN_OR_RETURN(const client::InputPaths paths, client::InputPaths::create({}));
  return paths.resolve_patterns(option_name, texts);
}

}  // namespace rangesort::sync
