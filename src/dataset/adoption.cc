#include "dataset/adoption.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/late_output.h"
#include "base/refusal_list.h"
#include "dataset/adoption_builder.h"
#include "dataset/adoption_markers.h"
#include "dataset/adoption_series.h"
#include "dataset/metadata_files.h"
#include "dataset/snapshot.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

Status make_unlogged_error(const std::string& root_url, const std::string& output_url,
                           const output::DatasetMembership& membership,
                           const proto::DatasetSnapshot& snapshot) {
  const std::string& dataset_id = snapshot.settings().dataset_id();
  const std::string log_url = storage::join_url(root_url, storage::kDatasetDirectoryName);
  const std::string cause =
      dataset_id.empty() ? fmt::format("path={} is missing or has no log", log_url)
      : dataset_id == membership.dataset_id
          ? fmt::format("the log in path={} lacks its transaction_id={}", log_url,
                        membership.transaction_id)
          : fmt::format("path={} has the log of dataset_id={}", log_url, dataset_id);
  return make_path_error(
      StatusCode::kDataLoss, output_url,
      "output={} belongs to dataset_id={}, but {}; restore that directory, since "
      "only its log shows which outputs and files are current, or move the "
      "output away if it is a copy",
      output_url, membership.dataset_id, cause);
}

Status add_remedy(const Status& status, const std::string& output_url) {
  if (status.ok() || absl::IsUnavailable(status)) return status;
  return make_path_error(
      status.code(), get_attached_path(status),
      "output={} cannot be adopted: {}; restore it, or move it out of the dataset", output_url,
      get_message(status));
}

// Finds the outputs to adopt after `head`, which is empty if there is no log.
class OutputSelector {
 public:
  OutputSelector(const std::string& root_url, const proto::DatasetSnapshot& head,
                 const AdoptionOptions& options)
      : root_url_(root_url), head_(head), options_(options) {}

  Result<OutputsByPartition> select_outputs() && {
    const bool selects_new = options_.is_selected || !head_.has_settings();
    const uint32_t depth =
        std::max(selects_new ? options_.max_depth : 0, get_partition_depth(head_));
    RS_ASSIGN_OR_RETURN(std::vector<FoundOutput> outputs,
                        find_outputs(root_url_, depth, make_logged_path_predicate(head_)));
    erase_copies(outputs);
    for (FoundOutput& output : outputs) RS_RETURN_IF_ERROR(add_output(std::move(output)));
    RS_RETURN_IF_ERROR(refusals_.get_status());
    return std::move(outputs_);
  }

 private:
  bool is_selected(const std::string& name) const {
    if (find_partition(head_, name) != nullptr)
      return find_open_transaction(head_, name) == nullptr;
    return options_.is_selected ? options_.is_selected(name) : !head_.has_settings();
  }

  // Of the copies of an output, the one stays whose name is like the most others, or the shortest.
  void erase_copies(std::vector<FoundOutput>& outputs) const {
    const auto get_pattern = [](const FoundOutput& output) {
      return remove_digits(get_first_output_url(output.path));
    };
    std::map<std::string, int> counts_by_pattern;
    for (const FoundOutput& output : outputs) ++counts_by_pattern[get_pattern(output)];
    const auto get_rank = [&](const FoundOutput& output) {
      return std::pair(-counts_by_pattern[get_pattern(output)], output.path.size());
    };
    std::map<std::pair<std::string, int64_t>, const FoundOutput*> originals;
    std::set<std::string> copy_paths;
    for (const FoundOutput& output : outputs) {
      if (!output.manifest.ok() || !is_selected(std::string(get_first_output_url(output.path)))) {
        continue;
      }
      const auto [original, is_new] = originals.try_emplace(
          {output.manifest->job_id, output.manifest->commit_unix_ms}, &output);
      if (is_new) continue;
      const bool is_copy = get_rank(output) >= get_rank(*original->second);
      copy_paths.insert((is_copy ? &output : std::exchange(original->second, &output))->path);
    }
    std::erase_if(outputs, [&](const auto& output) { return copy_paths.contains(output.path); });
  }

  Status add_output(FoundOutput found) {
    const std::string url = storage::join_url(root_url_, found.path);
    const std::string name(get_first_output_url(found.path));
    Result<output::Manifest>& manifest = found.manifest;
    if (manifest.ok() && is_copy_of_logged_output(head_, *manifest)) return {};
    // The name of a rebuilt output is that of no partition.
    if (manifest.ok() && manifest->dataset &&
        (!head_.has_settings() || is_selected(name) ||
         manifest->dataset->dataset_id == head_.settings().dataset_id())) {
      return make_unlogged_error(root_url_, url, *manifest->dataset, head_);
    }
    if (!is_selected(name) || std::ranges::count(options_.expired_urls, url) > 0) return {};
    if (absl::IsNotFound(manifest.status())) {
      if (head_.has_settings() || (options_.may_be_unfinished && options_.may_be_unfinished(name)))
        return {};
      refusals_.add_error(make_path_error(
          StatusCode::kInvalidArgument, url,
          "output={} has staged files but no manifest, so its job is unfinished; repeat or cancel "
          "that job before the adoption",
          url));
      return {};
    }
    RS_RETURN_IF_ERROR(add_remedy(manifest.status(), url));
    if (is_path_used(head_, found.path)) {
      refusals_.add_error(make_path_error(
          StatusCode::kInvalidArgument, url,
          "output={} cannot be adopted, because the dataset has had another output at that path; "
          "move it out of the dataset, and a sync sorts those of its input files that are new",
          url));
      return {};
    }
    std::vector<StandaloneOutput>& outputs = outputs_[name];
    Result<StandaloneOutput> output =
        read_standalone_output(url, *std::move(manifest), outputs.empty() ? nullptr : &outputs[0]);
    RS_RETURN_IF_ERROR(add_remedy(output.status(), url));
    outputs.push_back(*std::move(output));
    return {};
  }

  const std::string& root_url_;
  const proto::DatasetSnapshot& head_;
  const AdoptionOptions& options_;
  OutputsByPartition outputs_;
  RefusalList refusals_;
};

// An adopted output may not be inside another dataset, or be the root itself.
Status check_new_root(const std::string& root_url) {
  if (output::read_manifest(root_url).ok()) {
    return make_path_error(
        StatusCode::kInvalidArgument, root_url,
        "path={} is an output; a dataset's root is the directory above its outputs", root_url);
  }
  for (std::string url = root_url; url != storage::get_parent_url(url);) {
    url = storage::get_parent_url(url);
    const Result<bool> is_root = has_log(url);
    RS_RETURN_IF_ERROR(keep_outage(is_root.status()));
    if (is_root.value_or(false)) {
      return make_path_error(StatusCode::kInvalidArgument, root_url,
                             "path={} is inside dataset={}, and cannot be the root of another",
                             root_url, url);
    }
  }
  return {};
}

Result<Log> create_log(const std::string& root_url, const AdoptionOptions& options) {
  RS_RETURN_IF_ERROR(check_new_root(root_url));
  proto::DatasetSnapshot head;
  RS_ASSIGN_OR_RETURN(const auto outputs, OutputSelector(root_url, head, options).select_outputs());
  RS_RETURN_IF_ERROR(prepare_root(root_url));
  *head.mutable_settings() = options.settings;
  RS_ASSIGN_OR_RETURN(Changes changes, build_adoption(root_url, head, outputs, options.series,
                                                      options.expired_urls));
  return Log::create(root_url, head.settings(), std::move(changes));
}

Result<Changes> extend_log(const std::string& root_url, const proto::DatasetSnapshot& head,
                           const AdoptionOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto outputs, OutputSelector(root_url, head, options).select_outputs());
  return build_adoption(root_url, head, outputs, options.series, options.expired_urls);
}

}  // namespace

Result<Log> adopt_outputs(const std::string& root_url, const AdoptionOptions& options) {
  Result<Log> log = Log::open(root_url);
  if (absl::IsNotFound(log.status())) {
    Result<Log> created = create_log(root_url, options);
    if (created.ok()) {
      RS_RETURN_IF_ERROR(mark_adopted_outputs(*created));
      return created;
    }
    // Another writer may have created the log, and begun a transaction, during the search.
    log = Log::open(root_url);
    if (absl::IsNotFound(log.status())) return created;
  }
  RS_RETURN_IF_ERROR(log.status());
  RS_RETURN_IF_ERROR(adopt_new_outputs(*log, options));
  return log;
}

Status adopt_new_outputs(Log& log, const AdoptionOptions& options) {
  const uint64_t version = log.get_snapshot().version();
  const Result<Changes> changes = extend_log(log.get_root_url(), log.get_snapshot(), options);
  RS_RETURN_IF_ERROR(log.append_if_needed([&](const proto::DatasetSnapshot& head) {
    return head.version() == version ? changes : extend_log(log.get_root_url(), head, options);
  }));
  return log.get_snapshot().version() == version ? Status() : mark_adopted_outputs(log);
}

}  // namespace rangesort::dataset
