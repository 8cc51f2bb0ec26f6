#include "sync/rebuild_plan.h"

#include <algorithm>

#include "dataset/claim_builder.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "output/manifest.h"
#include "storage/gateway_reply.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

// Whether the table's files are another partition's, and have other records under `request`.
bool has_other_framing(const dataset::PartitionView& view, const std::string& table_id,
                       const proto::JobRequest& request) {
  const auto get_format = [](const proto::JobRequest& options) {
    const proto::InputOptions& input = options.input_options();
    return std::tuple(input.header_bytes(), input.header_prefix(), input.trailer_bytes());
  };
  return std::ranges::any_of(view.snapshot.partitions(), [&](const proto::Partition& partition) {
    return partition.name() != view.partition.name() &&
           get_format(partition.request()) != get_format(request) &&
           std::ranges::count(partition.tables(), table_id, &proto::SourceTableInfo::table_id) > 0;
  });
}

}  // namespace

Result<std::set<std::string>> find_deleted_outputs(const dataset::PartitionView& view) {
  std::set<std::string> paths;
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(view.root_url));
  for (const proto::DatasetOutput& output : view.partition.outputs()) {
    const std::string output_url = storage::join_url(view.root_url, output.path());
    const Status status =
        storage->get_file_info(storage::join_url(output_url, output::kManifestName)).status();
    if (storage::is_gateway_reply_error(status)) {
      return change_error_code(status, StatusCode::kUnavailable);
    }
    if (absl::IsNotFound(status)) paths.insert(output.path());
    // Only a reader needs access to an output.
    RS_RETURN_IF_ERROR(keep_outage(status));
  }
  return paths;
}

std::string make_output_path(const dataset::PartitionView& view, std::string_view kind) {
  const proto::Transaction* const open =
      dataset::find_open_transaction(view.snapshot, view.partition.name());
  for (int number = 1;; ++number) {
    std::string path = fmt::format("{}-{}-{}", view.partition.name(), kind, number);
    if ((open != nullptr && open->output_path() == path) ||
        !dataset::is_path_used(view.snapshot, path)) {
      return path;
    }
  }
}

void choose_superseded_outputs(const dataset::PartitionView& view,
                               const std::set<std::string>& deleted_paths, bool retracts_by_index,
                               proto::Transaction& transaction) {
  std::set<std::string_view> table_ids;
  bool has_correction = false;
  for (const proto::Retraction& retraction : transaction.planned_retractions()) {
    if (!retracts_by_index ||
        dataset::find_indexing_output(view.partition, retraction.source()) == nullptr) {
      table_ids.insert(retraction.source().table_id());
    }
    has_correction |= dataset::is_correction(retraction);
  }
  const auto is_affected = [&](const proto::DatasetOutput& output) {
    return deleted_paths.contains(output.path()) ||
           std::ranges::any_of(output.table_ids(),
                               [&](const std::string& id) { return table_ids.contains(id); });
  };
  const auto& outputs = view.partition.outputs();
  const auto first = std::find_if(outputs.begin(), outputs.end(), is_affected);
  const auto end = has_correction
                       ? outputs.end()
                       : std::find_if(outputs.rbegin(), outputs.rend(), is_affected).base();
  for (auto output = first; output < end; ++output) {
    transaction.add_superseded_paths(output->path());
    if (transaction.output_path().empty() && deleted_paths.contains(output->path())) {
      transaction.set_output_path(output->path());
    }
  }
  if (transaction.output_path().empty()) {
    transaction.set_output_path(make_output_path(view, "revision"));
  }
}

Result<std::vector<std::string>> locate_kept_sources(const dataset::PartitionView& view,
                                                     const proto::Transaction& transaction,
                                                     const proto::JobRequest& request,
                                                     const PartitionListing& listing,
                                                     const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(auto missing,
                      dataset::list_output_sources(view, transaction.superseded_paths()));
  const auto remove_sources = [&](const auto& source_hashes) {
    const absl::flat_hash_set<uint64_t> hashes(source_hashes.begin(), source_hashes.end());
    std::erase_if(missing, [&](const dataset::OutputSource& source) {
      return hashes.contains(dataset::hash_source_id(source.id));
    });
  };
  std::vector<uint64_t> retracted_hashes;
  for (const proto::Retraction& retraction : transaction.planned_retractions()) {
    retracted_hashes.push_back(dataset::hash_source_id(retraction.source()));
  }
  remove_sources(retracted_hashes);
  std::vector<uint64_t> moved_hashes;
  for (const proto::MovedSource& moved : transaction.moved_sources()) {
    moved_hashes.push_back(dataset::hash_source_id(moved.source()));
  }
  remove_sources(moved_hashes);
  remove_sources(listing.known_source_hashes);
  if (missing.empty()) return std::vector<std::string>();

  std::vector<proto::SourceId> ids;
  ids.reserve(missing.size());
  for (const dataset::OutputSource& source : missing) ids.push_back(source.id);
  RS_ASSIGN_OR_RETURN(auto holders, dataset::find_content_holders(view, ids));
  std::erase_if(holders, [&](const dataset::ContentHolder& holder) {
    return has_other_framing(view, holder.row.table_id(), request);
  });
  std::set<dataset::SourceKey> keys;
  for (const dataset::ContentHolder& holder : holders) {
    keys.insert(dataset::get_source_key(holder.row));
  }
  RS_ASSIGN_OR_RETURN(const auto rows, dataset::read_rows(view.root_url, keys));
  std::set<std::string> urls;
  for (const auto& [key, row] : rows) urls.insert(row.file().url());
  proto::JobRequest copy_request = request;
  copy_request.mutable_input_urls()->Assign(urls.begin(), urls.end());
  copy_request.mutable_dataset()->set_supersedes_outputs(true);
  RS_ASSIGN_OR_RETURN(const PartitionListing copies,
                      list_partition(view, copy_request, {}, stop_token));
  remove_sources(copies.known_source_hashes);
  if (missing.empty()) return copies.input.sorted_urls;
  // The source's own URL may have other content by now, which a withdrawal of that URL would take.
  const auto holder = std::ranges::find(holders, dataset::hash_source_id(missing[0].id),
                                        &dataset::ContentHolder::source_hash);
  if (holder != holders.end())
    missing[0].url = rows.at(dataset::get_source_key(holder->row)).file().url();
  return make_path_error(
      StatusCode::kInvalidArgument, missing[0].url,
      "output={} must be sorted again from its other files, but file_count={} of them are absent, "
      "excluded, unreadable or changed, first path={}; restore them, accept a change with "
      "--changed-files replace, or give up their records with "
      "`dataset withdraw` or `dataset expire`",
      transaction.superseded_paths(0), missing.size(), missing[0].url);
}

}  // namespace rangesort::sync
