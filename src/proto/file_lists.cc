#include "proto/file_lists.h"

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "proto/input_file.h"

namespace rangesort::proto {
namespace {

template <typename List, typename GetKey = std::identity>
void add_new_entries(const List& other, List& list, GetKey get_key = {}) {
  if (other.empty()) return;
  absl::flat_hash_set<std::string> keys;
  for (const auto& entry : list) keys.insert(std::invoke(get_key, entry));
  for (const auto& entry : other) {
    if (keys.insert(std::invoke(get_key, entry)).second) *list.Add() = entry;
  }
}

}  // namespace

void add_file_lists(const FileLists& other, FileLists& lists) {
  add_new_entries(other.late_files(), *lists.mutable_late_files());
  add_new_entries(other.changed_files(), *lists.mutable_changed_files());
  // Two nights may lack two files with one URL.
  add_new_entries(other.late_file_details(), *lists.mutable_late_file_details(),
                  &LateFile::SerializeAsString);
  add_new_entries(other.omitted_files(), *lists.mutable_omitted_files(), [](const BadFile& file) {
    return file.url() + '\0' + file.output_url() + '\0' + file.job_id();
  });
  add_new_entries(other.removed_sources(), *lists.mutable_removed_sources(), &SourceFile::url);
  std::string& warning = *lists.mutable_input_warning();
  if (warning.find(other.input_warning()) != std::string::npos) return;
  warning.append(warning.empty() ? "" : "; ").append(other.input_warning());
}

FileLists get_file_lists(const JobRecord& job, const std::string& own_warning) {
  FileLists lists;
  *lists.mutable_late_files() = job.late_files();
  *lists.mutable_late_file_details() = job.late_file_details();
  *lists.mutable_changed_files() = job.changed_files();
  *lists.mutable_omitted_files() = job.provenance().bad_files();
  *lists.mutable_removed_sources() = job.provenance().removed_sources();
  lists.set_input_warning(own_warning);
  add_file_lists(job.provenance().inherited_lists(), lists);
  Provenance removals;
  *removals.mutable_removed_sources() = lists.removed_sources();
  lists.set_input_warning(add_removal_warning(lists.input_warning(), removals));
  return lists;
}

std::string strip_removal_warning(std::string_view input_warning, const Provenance& provenance) {
  for (const std::string& suffix : {add_removal_warning("", provenance), std::string("; ")}) {
    if (input_warning.ends_with(suffix)) input_warning.remove_suffix(suffix.size());
  }
  return std::string(input_warning);
}

}  // namespace rangesort::proto
