#include "dataset_checker.h"

#include "dataset/entry_format.h"
#include "dataset/metadata_files.h"
#include "dataset/stale_outputs.h"
#include "storage/url.h"
#include "world.h"

namespace rangesort::simulation {
namespace {

constexpr size_t kFileChecksumBytes = 16;
constexpr std::string_view kTableSuffix = ".table";

}  // namespace

void DatasetChecker::handle_metadata_file(const std::string& url, const std::string& content) {
  const std::string name = storage::get_base_name(url);
  if (name.ends_with(kTableSuffix)) {
    RS_CHECK(tables_[name.substr(0, name.size() - kTableSuffix.size())].ParseFromString(
        content.substr(0, content.size() - kFileChecksumBytes)));
  }
  if (!storage::get_parent_url(url).ends_with("/log")) return;
  const proto::DatasetEntry entry = dataset::parse_entry(content).value();
  for (const proto::DatasetChange& change : entry.changes()) {
    const auto* const field =
        proto::DatasetChange::descriptor()->FindFieldByNumber(change.change_case());
    world_.record_event("log_" + field->name(), name);
    if (change.has_begin()) {
      transactions_[change.begin().transaction_id()] = change.begin();
    } else if (change.has_claim()) {
      *transactions_.at(change.claim().transaction_id()).mutable_claim() = change.claim();
    } else if (change.has_commit()) {
      commit_transaction(change.commit());
    } else if (change.has_abort()) {
      transactions_.erase(change.abort());
      world_.checker.check_condition(!published_records_.contains(change.abort()),
                                     "D1: a published transaction was aborted:", change.abort());
    }
  }
}

void DatasetChecker::handle_manifest(const output::Manifest& manifest,
                                     std::vector<Record> records) {
  const std::string transaction_id =
      manifest.dataset.value_or(output::DatasetMembership()).transaction_id;
  const auto open = transactions_.find(transaction_id);
  world_.checker.check_condition(
      open != transactions_.end() && open->second.claim().job_id() == manifest.job_id,
      "D1: a job published without the claim of an open transaction:", manifest.job_id);
  published_records_[transaction_id] = std::move(records);
}

void DatasetChecker::check_success(const std::string& job_id) {
  world_.checker.check_condition(committed_job_ids_.contains(job_id),
                                 "D4: success was reported before the log's commit:", job_id);
}

void DatasetChecker::commit_transaction(const proto::Commit& commit) {
  InvariantChecker& checker = world_.checker;
  const std::string& id = commit.transaction_id();
  const proto::Transaction transaction = transactions_.extract(id).mapped();
  committed_ids_.insert(id);
  checker.check_condition(commit.has_output() == published_records_.contains(id),
                          "D1: a commit and its manifest do not exist together:", id);
  std::vector<Record> previous_records = list_live_records();
  if (commit.has_output()) {
    committed_job_ids_.insert(commit.output().job_id());
    for (const std::string& path : transaction.superseded_paths()) {
      live_outputs_.erase(path);
      checker.exempt_file(dataset::get_stale_marker_url(storage::join_url(kDatasetUrl, path)));
    }
    live_outputs_[transaction.output_path()] = published_records_[id];
    if (!transaction.superseded_paths().empty()) world_.record_event("outputs_superseded");
  }
  for (const proto::Retraction& retraction : transaction.claim().retractions()) {
    retract_source(transaction, retraction);
  }
  if (transaction.claim().has_table()) add_sources(transaction.claim().table().table_id());

  const std::vector<Record> records = list_live_records();
  checker.check_condition(std::ranges::adjacent_find(records) == records.end(),
                          "D1: two live outputs hold one record after transaction", id);
  std::erase_if(previous_records,
                [&](Record record) { return retracted_records_.contains(record); });
  checker.check_condition(std::ranges::includes(records, previous_records),
                          "D3: records left without a retraction in transaction", id);
  std::vector<Record> source_records;
  for (const auto& [key, file] : live_sources_) {
    std::ranges::copy(get_records(file), std::back_inserter(source_records));
  }
  std::ranges::sort(source_records);
  checker.check_condition(records == source_records,
                          "D1: the live outputs differ from the sources after transaction", id);
}

void DatasetChecker::add_sources(const std::string& table_id) {
  const proto::SourceTable& table = tables_.at(table_id);
  for (int index = 0; index < table.rows_size(); ++index) {
    const proto::SourceRow& row = table.rows(index);
    if (!row.has_original()) {
      live_sources_[{table_id, index}] = row.file();
      continue;
    }
    world_.record_event("alias_committed", row.file().url());
    const proto::SourceId& id = row.original();
    const proto::SourceTable& holder = id.table_id().empty() ? table : tables_.at(id.table_id());
    world_.checker.check_condition(
        std::ranges::is_permutation(get_records(row.file()),
                                    get_records(holder.rows(static_cast<int>(id.index())).file())),
        "D1: an alias has other records than its source:", row.file().url());
  }
}

void DatasetChecker::retract_source(const proto::Transaction& transaction,
                                    const proto::Retraction& retraction) {
  const auto get_key = [](const proto::Retraction& other) {
    return SourceKey(other.source().table_id(), other.source().index());
  };
  const auto source = live_sources_.extract(get_key(retraction));
  world_.checker.check_condition(!source.empty(), "D3: a retraction names no live source in",
                                 transaction.transaction_id());
  if (source.empty()) return;
  const proto::SourceFile& file = source.mapped();
  const bool is_withdrawn = retraction.kind() == proto::Retraction::WITHDRAWN;
  world_.record_event(is_withdrawn ? "source_withdrawn" : "source_replaced", file.url());
  const bool is_declared =
      is_withdrawn
          ? std::ranges::count(transaction.planned_retractions(), source.key(), get_key) > 0
          : transaction.replaces_changed_files() &&
                has_had_other_records(file, transaction.request().stable());
  world_.checker.check_condition(is_declared, "D3: no declaration retracts", file.url());
  retracted_records_.insert(get_records(file).begin(), get_records(file).end());
}

// Whether a URL has had both the records of `file` and others. If `counts_order`, as in a stable
// dataset, whose order of equal keys is that of its files, the same records reordered are others.
bool DatasetChecker::has_had_other_records(const proto::SourceFile& file, bool counts_order) const {
  std::map<std::string, std::set<bool>> matches_by_url;
  const uint64_t checksum = compute_checksum(get_records(file));
  for (const ModelInput::Versions& files : world_.input.get_history()) {
    for (const auto& [url, version] : files) {
      const std::vector<Record>& records = world_.input.get_content(version).records;
      matches_by_url[url].insert(counts_order ? std::ranges::equal(records, get_records(file))
                                              : compute_checksum(records) == checksum);
    }
  }
  return std::ranges::any_of(matches_by_url,
                             [](const auto& entry) { return entry.second.size() > 1; });
}

void DatasetChecker::check_completeness() {
  const std::vector<Record> live_records = list_live_records();
  for (const auto& [url, version] : world_.input.get_versions()) {
    proto::SourceFile file;
    file.set_version(version);
    const auto is_settled = [&](Record record) {
      return std::ranges::binary_search(live_records, record) ||
             retracted_records_.contains(record);
    };
    world_.checker.check_condition(std::ranges::all_of(get_records(file), is_settled) ||
                                       has_had_other_records(file, /*counts_order=*/false),
                                   "D4: the dataset lacks the records of", url);
  }
}

const std::vector<Record>& DatasetChecker::get_records(const proto::SourceFile& file) const {
  return world_.input.get_content(file.version()).records;
}

std::vector<Record> DatasetChecker::list_live_records() const {
  std::vector<Record> records;
  for (const auto& [path, output_records] : live_outputs_) {
    records.insert(records.end(), output_records.begin(), output_records.end());
  }
  std::ranges::sort(records);
  return records;
}

}  // namespace rangesort::simulation
