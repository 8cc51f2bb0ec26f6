#include "dataset/history.h"

#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

using proto::DatasetChange;

void add_table(const proto::SourceTableInfo& table, HistoryItem& item) {
  item.added_file_count += table.row_count() - table.alias_count();
  item.added_record_count += table.totals().record_count();
  item.added_table_ids.push_back(table.table_id());
}

void describe_commit(const proto::Commit& commit, const proto::Transaction& transaction,
                     HistoryItem& item) {
  if (commit.has_output()) item.output_path = transaction.output_path();
  if (transaction.claim().has_table()) add_table(transaction.claim().table(), item);
  for (const proto::Retraction& retraction : transaction.claim().retractions()) {
    item.retracted_sources.push_back(retraction.source());
    ++item.removed_file_count;
    // Without an output, the records have left with the partition's expiry.
    if (commit.has_output()) item.removed_record_count += retraction.totals().record_count();
  }
}

void describe_expiry(const proto::Partition* partition, HistoryItem& item) {
  if (partition == nullptr || partition->is_expired()) return;
  for (const proto::SourceTableInfo& table : partition->tables()) {
    item.removed_file_count += table.row_count() - table.alias_count();
  }
  item.removed_file_count -= partition->retractions_size();
  item.removed_record_count = sum_live_totals(*partition).record_count();
}

// `snapshot` is the state directly before `change`.
void describe_change(const DatasetChange& change, const proto::DatasetSnapshot& snapshot,
                     HistoryItem& item) {
  const auto get_transaction = [&](const std::string& id) -> const proto::Transaction& {
    const proto::Transaction* const transaction = find_transaction(snapshot, id);
    if (transaction == nullptr) return proto::Transaction::default_instance();
    item.partition = transaction->partition();
    return *transaction;
  };
  if (change.has_adopt()) {
    item.partition = change.adopt().name();
    for (const proto::SourceTableInfo& table : change.adopt().tables()) add_table(table, item);
  } else if (change.has_commit()) {
    describe_commit(change.commit(), get_transaction(change.commit().transaction_id()), item);
  } else if (change.change_case() == DatasetChange::kExpire) {
    item.partition = change.expire();
    describe_expiry(find_partition(snapshot, item.partition), item);
  } else if (change.has_tag()) {
    item.tag = fmt::format("{}={}", change.tag().name(), change.tag().version());
  } else {
    item.tag = change.untag();
    // The members that are not set are empty.
    item.partition = change.begin().partition() + change.pending().partition() +
                     change.options().partition() + change.restore().partition() +
                     change.vacuum().partition() + change.discard().partition() +
                     change.move().partition();
    get_transaction(change.claim().transaction_id() + change.renew().transaction_id() +
                    change.abort());
  }
}

}  // namespace

Result<std::vector<HistoryItem>> read_history(const Log& log) {
  std::vector<HistoryItem> items;
  // A change may refer to an earlier one of its entry, so this takes them one by one.
  proto::DatasetSnapshot snapshot;
  RS_RETURN_IF_ERROR(log.visit_entries([&](const proto::DatasetEntry& entry) -> Status {
    for (const DatasetChange& change : entry.changes()) {
      HistoryItem& item = items.emplace_back(HistoryItem{
          .version = entry.version(), .unix_ms = entry.unix_ms(), .kind = get_change_name(change)});
      describe_change(change, snapshot, item);
      proto::DatasetEntry single_entry;
      single_entry.set_version(entry.version());
      *single_entry.add_changes() = change;
      RS_RETURN_IF_ERROR(apply_entry(single_entry, snapshot));
    }
    return {};
  }));
  return items;
}

}  // namespace rangesort::dataset
