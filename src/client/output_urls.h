// Resolves the arguments of `read`, `ranges` and `verify` to outputs. See docs/billing.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/url_resolver.h"
#include "output/output_reader.h"
#include "output/pinned_url.h"

namespace rangesort::client {

struct OutputQuery {
  // Each is a dataset's root, an output, a pinned URL or a glob, as the user typed it.
  std::vector<std::string> arguments;
  std::string partition_glob;                   // Only for roots. Empty: all live partitions.
  std::optional<dataset::VersionName> version;  // Only for one dataset.
};

struct ResolvedOutput {
  std::string url;
  std::string pin;  // JOB_ID@COMMIT_TIME, if the argument or the log gives one.
  // The symbolic links to a standalone output, after which its late outputs may be named.
  std::vector<std::string> link_urls;
  const dataset::OutputSelection* dataset = nullptr;  // Null for a standalone output.
  dataset::SelectedOutput member;                     // Only with `dataset`.
  // It was pinned before its adoption, so its name still decides whether it counts for shards.
  bool has_standalone_pin = false;
};

// Not thread-safe.
class OutputUrls {
 public:
  // Selects at least one output, and reads no manifest. Returns kInvalidArgument for an invalid URL
  // and for an argument without an output, and the errors of dataset::OutputSelection.
  static Result<OutputUrls> resolve(const OutputQuery& query);

  // Selects all live partitions of that version, which may have no output.
  static Result<OutputUrls> resolve_root(const std::string& root_url, uint64_t version);

  OutputUrls(OutputUrls&&) = default;
  OutputUrls& operator=(OutputUrls&&) = default;

  // In the order of their equal keys.
  const std::vector<ResolvedOutput>& get_outputs() const { return outputs_; }

  // Returns null unless all outputs are of one dataset.
  const dataset::OutputSelection* get_only_dataset() const;

  // Lists the datasets' roots, and adds the outputs that their logs lack to the omissions.
  Status find_unlogged_outputs() { return resolver_.find_unlogged_outputs(); }

  // Fixes the versions of --since and --shard-version, which pinned URLs may have brought along.
  // Returns kInvalidArgument if the two differ, or unless all outputs are of one dataset.
  Status pin_versions(const std::optional<dataset::VersionName>& since_version,
                      const std::optional<dataset::VersionName>& shard_version);
  std::optional<uint64_t> get_since_version() const { return inherited_.since_version; }
  std::optional<uint64_t> get_shard_version() const { return inherited_.shard_version; }

  // Whether a dataset's root was selected, here or by the read that has listed the pinned URLs.
  bool has_selected_root() const;

  // Returns URL#job_id=PIN for each output, with &version=N in a dataset, and with whatever else
  // the same read needs in another process. It names only that manifest, in only that version.
  // Without `reader`, a standalone output keeps only the pin of its argument.
  std::vector<std::string> format_pinned_urls(const output::OutputReader* reader) const;

  // Whether each argument stands for one output, whatever the log has.
  bool has_only_named_outputs() const { return has_only_named_outputs_; }

  // Returns a warning for each match of a glob that is left out, and for each selected partition
  // that has no output. The URLs of get_outputs do not lead to these.
  std::vector<std::string> list_omissions() const;

  // Returns the omissions, what the selected partitions lack, and which outputs are copies.
  std::vector<std::string> list_warnings() const;

  // Returns kInvalidArgument if the same query may select other outputs in another process.
  Status check_shardable() const;

  // Returns one element for each output. Refuses a manifest that differs from its pin or from the
  // log, and one that its dataset has not committed. Adds to the warnings for a copy.
  Result<std::vector<output::OutputReader::Output>> read_manifests();

  // Returns the cause if vacuum has deleted a selected output during the read, and else `error`.
  Status explain_error(const Status& error) const;

 private:
  OutputUrls() = default;

  std::vector<dataset::SelectionWarning> list_selection_warnings() const;
  Status inherit_selection(const output::PinnedSelection& selection);
  Status add_argument(const OutputQuery& query, const std::string& argument);
  Status add_named_url(const OutputQuery& query, const std::string& text, const std::string& pin,
                       std::optional<uint64_t> version);
  Status add_root(const OutputQuery& query, dataset::OutputSelection& selection);
  Status add_glob(const OutputQuery& query, const std::string& glob);
  // Returns whether `glob` matches anything at `url`.
  Result<bool> add_glob_item(const OutputQuery& query, const std::string& glob,
                             const std::string& url, bool is_root);
  void add_members(const dataset::OutputSelection& selection,
                   const dataset::SelectedOutputs& members, bool is_pinned);

  dataset::UrlResolver resolver_;
  std::vector<ResolvedOutput> outputs_;
  std::map<std::string, dataset::SelectionWarning> glob_omissions_;  // By the URL of the output.
  output::PinnedSelection inherited_;
  std::vector<std::string> copy_warnings_;
  bool has_only_named_outputs_ = true;
  Status shard_refusal_;
};

}  // namespace rangesort::client
