#include "dataset/name_patterns.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/shell_quoting.h"
#include "dataset/partition_order.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::vector<std::string> split_path(std::string_view path) {
  return absl::StrSplit(std::string(path), '/');
}

bool matches_components(const std::vector<std::string>& patterns,
                        const std::vector<std::string>& names) {
  return patterns.size() <= names.size() &&
         std::equal(patterns.begin(), patterns.end(), names.begin(), input::matches_pattern);
}

std::string_view remove_final_slash(std::string_view glob) {
  return glob.size() > 1 && glob.ends_with('/') ? glob.substr(0, glob.size() - 1) : glob;
}

// In a layout of MONTH/DAY, 01 may mean January or the first day of each month.
Status check_single_meaning(const proto::DatasetSnapshot& snapshot, std::string_view glob) {
  const std::vector<std::string> patterns = split_path(glob);
  std::string_view directory_match;
  std::string_view base_name_match;
  for (const proto::Partition& partition : snapshot.partitions()) {
    const std::vector<std::string> names = split_path(partition.name());
    if (matches_components(patterns, names)) {
      if (names.size() > patterns.size()) directory_match = partition.name();
    } else if (matches_components(patterns, {names.back()})) {
      base_name_match = partition.name();
    }
  }
  if (directory_match.empty() || base_name_match.empty()) return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "--partition {} matches the directory of partition={}, and the last component "
      "of partition={}: give the whole path, {} or {}",
      glob, directory_match, base_name_match, quote_argument(std::string(glob) + "/*"),
      quote_argument(
          absl::StrJoin(std::vector<std::string>(std::ranges::count(base_name_match, '/'), "*/"),
                        "") +
          std::string(glob)));
}

}  // namespace

bool matches_partition(std::string_view glob, std::string_view name) {
  const std::vector<std::string> patterns = split_path(remove_final_slash(glob));
  return glob.empty() || matches_components(patterns, split_path(name)) ||
         matches_components(patterns, {storage::get_base_name(name)});
}

bool has_wildcard(std::string_view glob) {
  return input::is_glob(
      absl::StrReplaceAll(std::string(glob), {{"[[]", ""}, {"[*]", ""}, {"[?]", ""}}));
}

Status check_partition_glob(const proto::DatasetSnapshot& snapshot, std::string_view glob) {
  PathMatcher matcher("--partition", {std::string(remove_final_slash(glob))});
  for (const proto::Partition& partition : snapshot.partitions()) {
    matcher.match_path(partition.name());
    matcher.match_path(storage::get_base_name(partition.name()));
  }
  RS_RETURN_IF_ERROR(matcher.check_unambiguous());
  return check_single_meaning(snapshot, remove_final_slash(glob));
}

Result<std::vector<const proto::Partition*>> select_partitions(
    const proto::DatasetSnapshot& snapshot, std::string_view glob) {
  RS_RETURN_IF_ERROR(check_partition_glob(snapshot, glob));
  std::vector<const proto::Partition*> partitions;
  for (const proto::Partition* const partition : list_ordered_partitions(snapshot)) {
    if (matches_partition(glob, partition->name())) partitions.push_back(partition);
  }
  if (!partitions.empty() || glob.empty()) return partitions;
  return make_error(StatusCode::kInvalidArgument,
                    "--partition {} matches none of the partition_count={} of version={}", glob,
                    snapshot.partitions_size(), snapshot.version());
}

PathMatcher::PathMatcher(std::string option_name, std::vector<std::string> globs)
    : option_name_(std::move(option_name)) {
  for (std::string& glob : globs) matches_by_glob_.try_emplace(std::move(glob));
}

bool PathMatcher::match_path(std::string_view path) {
  const std::vector<std::string> names = split_path(path);
  bool is_match = false;
  for (auto& [glob, matches] : matches_by_glob_) {
    const std::vector<std::string> patterns = split_path(glob);
    if (!matches_components(patterns, names)) continue;
    is_match = matches.has_path = true;
    for (size_t index = 0; index < patterns.size(); ++index) {
      if (patterns[index] == names[index]) {
        matches.literal_names.insert(names[index]);
      } else {
        matches.other_names.try_emplace(patterns[index], names[index]);
      }
    }
  }
  return is_match;
}

Status PathMatcher::check_unambiguous() const {
  for (const auto& [glob, matches] : matches_by_glob_) {
    for (const auto& [pattern, name] : matches.other_names) {
      if (!matches.literal_names.contains(pattern)) continue;
      return make_error(StatusCode::kInvalidArgument,
                        "{} {}: {} is both a name and a pattern that matches name={}; for the "
                        "former, write its [ as [[], its * as [*] and its ? as [?]",
                        option_name_, glob, pattern, name);
    }
  }
  return {};
}

Status PathMatcher::check_file_globs(std::string_view kind) const {
  for (const auto& [glob, matches] : matches_by_glob_) {
    if (matches.has_path) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "{} {} matches no {} file; `rangesort dataset files` lists them",
                      option_name_, glob, kind);
  }
  return check_unambiguous();
}

}  // namespace rangesort::dataset
