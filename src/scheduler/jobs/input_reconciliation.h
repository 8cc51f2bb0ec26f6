// The one way in which the input of a job changes. See journal/runs-belong-to-files.md.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// How a listing differs from the pinned files of a job. Each list holds increasing file indexes.
struct InputDifference {
  enum class Inodes { kCompared, kIgnored };

  InputDifference(const proto::JobRecord& job, std::span<const proto::InputFile> listed_files,
                  Inodes inodes = Inodes::kCompared);

  bool is_empty() const { return has_same_files() && other_versions.empty(); }
  // Whether the listing accepts every pinned file at its size, so possibly with its content.
  bool has_same_files() const { return missing_indexes.empty() && resized_indexes.empty(); }
  // Describes the first difference, and attaches its path. Requires: !is_empty().
  Status describe_first(const proto::JobRecord& job,
                        const proto::Provenance& listed_provenance) const;

  std::vector<uint32_t> missing_indexes;
  std::vector<uint32_t> resized_indexes;  // Or with another header, checksum or expected hash.
  std::vector<std::pair<uint32_t, std::string>> other_versions;  // The sizes are equal.
};

bool has_skipped_duplicates(const proto::JobRecord& job);

// Whether the job can keep its list of files, and with it what it inherits from earlier outputs. A
// skipped duplicate returns once any file has another version, since that file may have held its
// records.
bool can_keep_files(const proto::JobRecord& job, const InputDifference& difference,
                    const proto::Provenance& listed_provenance);

// Logs a RequestChange. Another header discards the plan too, since each range file starts with it.
void replace_request(Context& context, const proto::JobRecord& job, proto::JobRequest request,
                     int64_t deadline_unix_ms, bool discards_plan);

// Each of these logs one InputChange, which unseals the job, so its execution must start again. The
// job keeps the splits whose files remain at their sizes. Maps then read the splits with another
// version, and store only the runs that differ. `change_count` becomes job.input_change_count.

// Replaces the input by a listing. A mapped file becomes a removed source if neither the request,
// `provenance` nor `sorted_urls` explains its absence.
void replace_input(Context& context, const proto::JobRecord& job,
                   std::vector<proto::InputFile> files, proto::Provenance provenance,
                   std::span<const std::string> sorted_urls, uint32_t change_count);

// Pins the other versions of `difference`.
void update_versions(Context& context, const proto::JobRecord& job,
                     const InputDifference& difference, uint32_t change_count);

// Removes the files for which `omit_file` returns true, after it has recorded the reason.
void omit_files(Context& context, const proto::JobRecord& job,
                const std::function<bool(const proto::InputFile&, proto::Provenance&)>& omit_file);

// Has maps read these files again, although their versions are the same.
void reread_files(Context& context, const proto::JobRecord& job,
                  const std::set<uint32_t>& file_indexes);

// Replaces splits of text by others whose first record is at the offset for their id.
void restart_text_parts(Context& context, const proto::JobRecord& job,
                        const std::map<uint64_t, uint64_t>& start_offsets);

// Replaces each of these splits by its halves. Requires: see partition::halve_split.
void halve_splits(Context& context, const proto::JobRecord& job,
                  const std::set<uint64_t>& split_ids, std::string_view reason);

// Returns a missing file that has vanished before the job read all of it, and that `listed_files`
// does not have under another name.
std::optional<std::string> find_lost_file(const proto::JobRecord& job,
                                          const InputDifference& difference,
                                          std::span<const proto::InputFile> listed_files,
                                          const proto::Provenance& listed_provenance);

}  // namespace rangesort::scheduler
