// Finds the partitions of a command's series in the log and in the input, before any is selected.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/dataset.pb.h"
#include "sync/partition_selection.h"
#include "sync/path_template.h"
#include "sync/series.h"
#include "sync/sync_options.h"

namespace rangesort::sync {

struct Candidate {
  std::string key;
  const SeriesMember* member = nullptr;
  const proto::Partition* partition = nullptr;
  std::vector<std::string> input_texts;  // From the templates with placeholders.
  std::vector<std::string> dated_urls;   // The same, resolved.
  std::string input_list_file;
  bool is_stray = false;  // Its refusal says that it should be no partition.
  // With its name, whether the command names it, and what the conflicts of its inputs decide.
  PartitionTarget target;
};

struct CandidateSet {
  std::vector<Candidate> candidates;  // In order of their keys.
  std::vector<PathTemplate> input_templates;
  std::vector<std::string> resolved_templates;  // Of input_templates.
  std::vector<std::string> undated_texts;       // The other values of --input.
  std::string undated_list_file;
  std::string night_key;
  std::string first_key;  // A date, or empty.
  std::string last_sorted_key;
  // By dataset::remove_digits of the key: only numbers put names in an order of time.
  std::map<std::string, std::string> last_adopted_keys;
  std::vector<std::string> warnings;
};

// Lists the directories that the templates lead to. The result points into `series` and `snapshot`.
Result<CandidateSet> find_candidates(const SyncOptions& options,
                                     const proto::DatasetSnapshot& snapshot, const Series& series);

// Sets the name of a candidate, its recorded partition, and whether the command names it.
Status name_candidate(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                      const Series& series, Candidate& candidate);

// Whether one of `globs` matches the candidate's name or key.
bool matches_any(const std::vector<std::string>& globs, const Candidate& candidate);

bool is_earlier(const std::string& left_key, const std::string& right_key);

// Applies the command's --exclude.
Result<PathTemplate::Matches> find_matches(const SyncOptions& options, const PathTemplate& input);

Result<std::vector<std::string>> resolve_patterns(std::string_view option_name,
                                                  const std::vector<std::string>& texts);

}  // namespace rangesort::sync
