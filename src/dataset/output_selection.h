// Selects outputs of one committed version of a dataset, by its log alone. See "Read a dataset" in
// docs/billing.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "dataset/tags.h"
#include "output/manifest.h"

namespace rangesort::dataset {

// The pointers are valid as long as the OutputSelection that returned it.
struct SelectedOutput {
  std::string url;
  const proto::Partition* partition = nullptr;
  const proto::DatasetOutput* entry = nullptr;

  bool is_late() const { return entry != &partition->outputs(0); }
  // Release 2.0 recorded no keys, and took the boundaries of shards from first outputs alone. Its
  // versions keep those boundaries, by which consumers may have stored results.
  bool decides_shards() const { return !is_late() || !partition->key().empty(); }
};

using SelectedOutputs = std::vector<SelectedOutput>;

// Something that a selection lacks.
struct SelectionWarning {
  std::string subject;  // partition=NAME or output=URL.
  std::string message;
  bool is_omission = false;  // The URLs of the selected outputs do not lead to it.
  std::string output_url;    // Only of an output that is no member of a partition.
};

// Each select function returns, in the order of their equal keys, the outputs that no earlier call
// has returned. It returns kFailedPrecondition if it names only expired partitions, or an output
// that vacuum has released. Not thread-safe.
class OutputSelection {
 public:
  // Without `version`, takes the newest one.
  static Result<OutputSelection> open(const std::string& root_url,
                                      const std::optional<VersionName>& version);
  static Result<OutputSelection> open(Log log, const std::optional<VersionName>& version);

  const Log& get_log() const { return log_; }
  const proto::DatasetSnapshot& get_snapshot() const {
    return earlier_snapshot_ ? *earlier_snapshot_ : log_.get_snapshot();
  }

  // `glob` is a value of --partition. Returns nothing if there is no match.
  Result<std::optional<SelectedOutputs>> select_partitions(const std::string& glob);

  Result<std::optional<SelectedOutputs>> select_partition(const std::string& name);
  // Whether all live partitions were selected as such.
  bool has_selected_root() const { return has_selected_root_; }

  // Selects the partitions that `pattern` matches, or that are below a match. It is relative to the
  // root; an empty one selects all live partitions. It never matches the path of an output.
  // Returns nothing if there is no match.
  Result<std::optional<SelectedOutputs>> select_matches(const std::string& pattern);

  // Selects the output at `path`, or its rebuilt successor. Otherwise as select_matches.
  Result<std::optional<SelectedOutputs>> select_path(const std::string& path);

  // Returns the partitions of all matches so far, also those without an output.
  std::vector<const proto::Partition*> list_partitions() const;

  // Returns all that the selection lacks: the problems of these partitions, their outputs that are
  // not selected, and unlogged outputs.
  std::vector<SelectionWarning> list_warnings() const;

  // Lists the root for the outputs that would be selected if the log had them: a job without a
  // transaction has published them. Finds none for an earlier version. Returns kDataLoss if the log
  // has lost entries.
  Status find_unlogged_outputs();

  // Whether the log shows that no two selected outputs hold a source against the user's intent.
  bool has_distinct_sources() const;

  // Returns the output's URL with its publication and the selected version.
  std::string format_pinned_url(const SelectedOutput& output) const;

  // Returns kDataLoss if the manifest is absent, or is not the one that the log has committed.
  // The result has its retracted_sources.
  Result<output::Manifest> read_manifest(const SelectedOutput& output) const;

  // Reads the log again. Returns an error if vacuum has released a selected output meanwhile.
  Status check_retention() const;

  // Returns the cause if vacuum has deleted a selected output during the read, and else `error`.
  Status explain_error(const Status& error) const;

 private:
  using NamePredicate = std::function<bool(const std::string& name)>;

  OutputSelection(Log log, std::optional<proto::DatasetSnapshot> earlier_snapshot)
      : log_(std::move(log)), earlier_snapshot_(std::move(earlier_snapshot)) {}

  Result<std::optional<SelectedOutputs>> select_if(bool selects_all, const NamePredicate& is_match);
  Status add_output(const proto::Partition& partition, const proto::DatasetOutput& entry,
                    SelectedOutputs& outputs);
  Status check_retained(const proto::DatasetSnapshot& head, const proto::Partition& partition,
                        const proto::DatasetOutput& entry) const;
  Status make_expired_error(const proto::Partition& partition) const;

  Log log_;
  std::optional<proto::DatasetSnapshot> earlier_snapshot_;
  bool has_selected_root_ = false;
  std::vector<NamePredicate> name_predicates_;  // Those of all calls so far.
  std::vector<std::string> unlogged_urls_;
  std::map<std::string, std::set<std::string>> paths_by_partition_;  // The selected outputs.
};

// Returns the warning for an output below `root_url` that the log lacks.
SelectionWarning make_unlogged_warning(const std::string& root_url, const std::string& output_url);

// Returns the live output that is at `path`, or has the position of the output that was; or null.
const proto::DatasetOutput* find_successor(const proto::Partition& partition,
                                           std::string_view path);

// Returns the part of `url` below `root_url`, which is empty for the root itself.
inline std::string get_relative_path(std::string_view root_url, std::string_view url) {
  return std::string(url.substr(std::min(url.size(), root_url.size() + (root_url != "/"))));
}

// Returns kDataLoss unless `manifest` is that of the log's entry for `output`.
Status check_manifest(const SelectedOutput& output, const output::Manifest& manifest);

}  // namespace rangesort::dataset
