// Finds in the source tables what source_classification.h needs to know of some files.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "dataset/source_classification.h"

namespace rangesort::dataset {

using SourceKey = std::pair<std::string, uint32_t>;

inline SourceKey get_source_key(const proto::SourceId& source) {
  return {source.table_id(), source.index()};
}

// What the transaction that sorts the files does to its partition.
struct LookupOptions {
  std::set<std::string> retractable_table_ids;
  // Likewise for a source of any partition, if its output's source column permits it.
  std::function<bool(const SourceKey&)> retracts_by_index = [](const SourceKey&) { return false; };
  std::set<SourceKey> withdrawn_sources;
  std::set<SourceKey> ignored_sources;
  // hash_url of each file of a complete listing of the partition's input. Null: there is none.
  const absl::flat_hash_set<uint64_t>* listed_url_hashes = nullptr;
  // Whether the command has the absolute URL of this file in --allow-overlap.
  std::function<bool(const std::string&)> is_admitted = [](const std::string&) { return false; };
  bool allows_duplicate_records = true;  // Otherwise that URL allows no overlap with a live source.
  std::set<std::string_view> named_directory_urls;  // Of the inputs in the command, if known.
  // The files are those of an adopted output, so only a source that they match counts.
  bool are_files_sorted = false;
};

struct LookupResult {
  LookupResult() = default;
  LookupResult(LookupResult&&) = default;
  LookupResult& operator=(LookupResult&&) = default;

  std::map<SourceKey, KnownSource> sources;
  std::vector<FileFacts> files;    // They point into `sources`, and to the given files.
  std::vector<UrlRecord> records;  // For each file.
  std::deque<std::string> ambiguities;
  // By the URL of an absent recorded file, the file that has its name with another compression.
  std::map<std::string, std::string> renamed_urls;
  bool has_absent_sources = false;  // Any other new file may be the correction of one.
};

// Returns whether a pattern of --allow-overlap is `url` itself. Any other pattern may be meant for
// all files of a kind, and not for one pending file.
bool has_exact_overlap_pattern(const proto::InputOptions& options, const std::string& url);
void remove_exact_overlap_pattern(const std::string& url, proto::InputOptions& options);

// Finds equal sources in all partitions that compare sources with the view's. Finds overlapping
// ones and ranges in the view's partition and in the kOverlapPartitionCount partitions nearest to
// it, and in the
// others the overlapping sources that start or end as a file does.
inline constexpr size_t kOverlapPartitionCount = 31;
Result<LookupResult> look_up_sources(const PartitionView& view, const proto::JobRequest& request,
                                     std::span<const proto::SourceFile> files,
                                     const LookupOptions& options);

// Returns the partitions in which look_up_sources finds overlapping sources and ranges.
std::vector<const proto::Partition*> list_near_partitions(const PartitionView& view);

// Returns for each of `files` whether a committed source has its content.
Result<std::vector<bool>> find_committed_content(const PartitionView& view,
                                                 std::span<const proto::SourceFile> files);

// Returns the rows with these ids. An alias's `original` always has a table id.
Result<std::map<SourceKey, proto::SourceRow>> read_rows(const std::string& root_url,
                                                        const std::set<SourceKey>& keys);

// Visits the rows of the partition's tables in commit order, each as an alias of its source.
Status visit_rows(const std::string& root_url, const proto::Partition& partition,
                  const std::function<void(proto::SourceRow)>& visit_row);

struct OutputSource {
  proto::SourceId id;
  std::string url;
};

// Visits the live sources with records that `output` holds, in the order of their equal keys.
using SourceVisitor = std::function<void(const proto::SourceId&, const proto::SourceFile&)>;
Status visit_output_sources(const std::string& root_url, const proto::Partition& partition,
                            const proto::DatasetOutput& output, const SourceVisitor& visit_source);

// Returns those of the live outputs at `paths`.
Result<std::vector<OutputSource>> list_output_sources(
    const PartitionView& view, const google::protobuf::RepeatedPtrField<std::string>& paths);

}  // namespace rangesort::dataset
