#include "dataset/output_search.h"

#include <algorithm>
#include <set>

#include "base/late_output.h"
#include "base/parallel.h"
#include "input/directory_reader.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using PathPredicate = std::function<bool(const std::string& path)>;

// On S3, the directory of an output's ranges, also before its manifest exists.
constexpr std::string_view kDataDirectoryName = "_data";

class OutputSearch {
 public:
  OutputSearch(const std::string& root_url, uint32_t max_depth, const PathPredicate& is_known)
      : root_url_(root_url), max_depth_(max_depth), is_known_(is_known) {}

  // Searches the directory at `path`, which has `depth` components and no manifest.
  Status search_directory(const std::string& path, uint32_t depth) {
    RS_ASSIGN_OR_RETURN(const std::set<std::string> names, list_directories(path));
    if (depth > 0 && names.contains(std::string(storage::kDatasetDirectoryName))) return {};
    if (depth > 0 && names.contains(std::string(kDataDirectoryName))) {
      RS_ASSIGN_OR_RETURN(const bool has_data,
                          has_files(storage::join_url(get_url(path), kDataDirectoryName)));
      if (has_data) outputs_.push_back({path, absl::NotFoundError(path)});
      return {};
    }
    if (depth == max_depth_) return {};
    const std::string prefix = path.empty() ? "" : path + '/';
    std::set<std::string> paths;
    std::set<std::string> staged_paths;
    for (const std::string& name : names) {
      const std::optional<std::string> staged_name = input::parse_staging_name(name);
      const std::string child_path = prefix + staged_name.value_or(name);
      if (input::is_hidden_name(staged_name.value_or(name)) || is_known_(child_path) ||
          is_link_within_root(child_path)) {
        continue;
      }
      paths.insert(child_path);
      if (staged_name) staged_paths.insert(child_path);
    }
    RS_ASSIGN_OR_RETURN(std::vector<FoundOutput> children, read_manifests(paths));
    for (FoundOutput& child : children) {
      if (absl::IsNotFound(child.manifest.status()) && !staged_paths.contains(child.path)) {
        if (depth + 1 < max_depth_ || is_s3_url(root_url_)) {
          RS_RETURN_IF_ERROR(search_directory(child.path, depth + 1));
        }
      } else {
        outputs_.push_back(std::move(child));
      }
    }
    return {};
  }

  std::vector<FoundOutput>& get_outputs() { return outputs_; }

 private:
  std::string get_url(const std::string& path) const {
    return path.empty() ? root_url_ : storage::join_url(root_url_, path);
  }

  Result<std::set<std::string>> list_directories(const std::string& path) const {
    input::ListingBudget budget;
    RS_ASSIGN_OR_RETURN(const auto reader, input::DirectoryReader::create(root_url_, budget));
    RS_ASSIGN_OR_RETURN(
        const input::Entries entries,
        reader->read_entries(get_url(path), {.is_shallow = true, .needs_only_names = true}));
    std::set<std::string> names;
    for (const input::Entry& entry : entries) {
      RS_RETURN_IF_ERROR(keep_outage(entry.error));
      if (entry.type == input::Entry::Type::kDirectory) {
        names.insert(storage::get_base_name(entry.file.url));
      }
    }
    return names;
  }

  // MinIO lists a prefix whose objects were all deleted.
  static Result<bool> has_files(const std::string& directory_url) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(directory_url));
    bool has_file = false;
    RS_RETURN_IF_ERROR(storage->list_keys({.url_prefix = directory_url + '/', .page_size = 1},
                                          [&](const storage::FileInfo&) {
                                            has_file = true;
                                            return false;
                                          }));
    return has_file;
  }

  bool is_link_within_root(const std::string& path) const {
    const Result<std::string> target_url = storage::normalize_url(get_url(path));
    return target_url.ok() && *target_url != get_url(path) &&
           (*target_url == root_url_ || storage::is_below_url(*target_url, root_url_));
  }

  Result<std::vector<FoundOutput>> read_manifests(const std::set<std::string>& paths) const {
    std::vector<FoundOutput> outputs;
    outputs.reserve(paths.size());
    for (const std::string& path : paths) outputs.push_back({path, absl::NotFoundError(path)});
    RS_RETURN_IF_ERROR(
        run_in_parallel(outputs.size(), kStorageConcurrency, [&](size_t index, size_t) {
          Result<output::Manifest>& manifest = outputs[index].manifest;
          manifest = output::read_manifest(get_url(outputs[index].path));
          if (manifest.ok()) manifest->ranges = std::vector<output::ManifestRange>();
          return keep_outage(manifest.status());
        }));
    return outputs;
  }

  const std::string& root_url_;
  const uint32_t max_depth_;
  const PathPredicate& is_known_;
  std::vector<FoundOutput> outputs_;
};

void visit_logged_outputs(const proto::DatasetSnapshot& snapshot, const auto& visit_output) {
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::DatasetOutput& output : partition.outputs()) visit_output(output);
    for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
      visit_output(retired.output());
    }
  }
}

// The output's transaction may have begun after `log` was read.
Status check_logged_since(Log log, const std::string& path, const output::Manifest& manifest) {
  RS_RETURN_IF_ERROR(log.refresh());
  if (make_logged_path_predicate(log.get_snapshot())(path) ||
      is_copy_of_logged_output(log.get_snapshot(), manifest)) {
    return {};
  }
  const std::string url = storage::join_url(log.get_root_url(), path);
  return make_path_error(StatusCode::kDataLoss, url,
                         "dataset={}: the log ends at version={}, without transaction_id={} of "
                         "output={}; restore its later entries from a backup",
                         log.get_root_url(), log.get_snapshot().version(),
                         manifest.dataset->transaction_id, url);
}

}  // namespace

Result<std::vector<FoundOutput>> find_outputs(const std::string& root_url, uint32_t max_depth,
                                              const PathPredicate& is_known) {
  OutputSearch search(root_url, max_depth, is_known);
  RS_RETURN_IF_ERROR(search.search_directory("", 0));
  std::ranges::sort(search.get_outputs(), {}, &FoundOutput::path);
  return std::move(search.get_outputs());
}

Result<std::vector<std::string>> find_unlogged_outputs(const Log& log) {
  const proto::DatasetSnapshot& snapshot = log.get_snapshot();
  const Result<std::vector<FoundOutput>> outputs = find_outputs(
      log.get_root_url(), get_partition_depth(snapshot), make_logged_path_predicate(snapshot));
  std::vector<std::string> paths;
  if (absl::IsPermissionDenied(outputs.status())) return paths;
  RS_RETURN_IF_ERROR(outputs.status());
  for (const auto& [path, manifest] : *outputs) {
    if (!manifest.ok() || is_copy_of_logged_output(snapshot, *manifest)) continue;
    if (!manifest->dataset) {
      paths.push_back(path);
    } else if (manifest->dataset->dataset_id == snapshot.settings().dataset_id()) {
      RS_RETURN_IF_ERROR(check_logged_since(log, path, *manifest));
    }
  }
  return paths;
}

uint32_t get_partition_depth(const proto::DatasetSnapshot& snapshot) {
  uint32_t depth = 1;
  for (const proto::Partition& partition : snapshot.partitions()) {
    depth = std::max<uint32_t>(depth, 1 + std::ranges::count(partition.name(), '/'));
  }
  return depth;
}

PathPredicate make_logged_path_predicate(const proto::DatasetSnapshot& snapshot) {
  std::set<std::string, std::less<>> paths;
  std::set<std::string, std::less<>> expired_names;
  for (const proto::Transaction& open : snapshot.transactions()) paths.insert(open.output_path());
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::DatasetOutput& output : partition.outputs()) paths.insert(output.path());
    for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
      if (retired.state() != proto::RetiredOutput::DELETED) paths.insert(retired.output().path());
    }
    if (partition.is_expired()) expired_names.insert(partition.name());
  }
  // The name of an expired month may also be that of the directory of its live nights.
  for (const std::string& path : paths) {
    if (const size_t slash = path.rfind('/'); slash != std::string::npos)
      expired_names.erase(path.substr(0, slash));
  }
  return [paths = std::move(paths), names = std::move(expired_names)](const std::string& path) {
    return paths.contains(path) || names.contains(get_first_output_url(path));
  };
}

bool is_copy_of_logged_output(const proto::DatasetSnapshot& snapshot,
                              const output::Manifest& manifest) {
  bool is_copy = false;
  visit_logged_outputs(snapshot, [&](const proto::DatasetOutput& output) {
    is_copy |=
        output.job_id() == manifest.job_id && output.commit_unix_ms() == manifest.commit_unix_ms;
  });
  return is_copy;
}

}  // namespace rangesort::dataset
