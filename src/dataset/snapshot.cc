#include "dataset/snapshot.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "dataset/input_directories.h"
#include "dataset/source_indexes.h"
#include "storage/storage.h"

namespace rangesort::dataset {
namespace {

using proto::DatasetChange;
using proto::RetiredOutput;
using PendingFiles = google::protobuf::RepeatedPtrField<proto::PendingFile>;

template <typename... Args>
Status require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (condition) return {};
  return make_error(StatusCode::kFailedPrecondition, format, std::forward<Args>(args)...);
}

// Returns the first element with `value`, or null.
template <typename Range, typename Projection>
auto* find_element(Range& range, std::string_view value, Projection projection) {
  const auto found = std::find_if(range.begin(), range.end(), [&](const auto& element) {
    return std::invoke(projection, element) == value;
  });
  return found == range.end() ? nullptr : &*found;
}

template <typename Elements>
auto find_name_position(Elements& elements, std::string_view name) {
  return std::partition_point(elements.begin(), elements.end(),
                              [&](const auto& element) { return element.name() < name; });
}

template <typename Message>
Message& insert_element(google::protobuf::RepeatedPtrField<Message>& elements, int index) {
  elements.Add();
  std::rotate(elements.pointer_begin() + index, elements.pointer_end() - 1, elements.pointer_end());
  return elements[index];
}

Status check_relative_path(std::string_view path) {
  const std::vector<std::string> components = absl::StrSplit(std::string(path), '/');
  return require(std::ranges::none_of(components,
                                      [](const std::string& name) {
                                        return name.empty() || name == "." || name == ".." ||
                                               name == storage::kDatasetDirectoryName;
                                      }),
                 "path={} must be a normalized path below the root, outside {}", path,
                 storage::kDatasetDirectoryName);
}

void apply_pending_change(const proto::PendingChange& change, uint64_t version,
                          PendingFiles& files) {
  using Key = std::pair<std::string, int>;
  const auto get_key = [](const proto::PendingFile& file) {
    return Key(file.file().url(), file.reason());
  };
  std::map<Key, proto::PendingFile> files_by_key;
  for (proto::PendingFile& file : files) files_by_key[get_key(file)].Swap(&file);
  for (const proto::PendingFile& file : change.resolved()) files_by_key.erase(get_key(file));
  for (const proto::PendingFile& file : change.added()) {
    (files_by_key[get_key(file)] = file).set_since_version(version);
  }
  for (const proto::PendingFile& file : change.acknowledged()) {
    const auto entry = files_by_key.find(get_key(file));
    if (entry != files_by_key.end()) entry->second.set_is_acknowledged(true);
  }
  files.Clear();
  for (auto& [key, file] : files_by_key) *files.Add() = std::move(file);
}

// Requires: `transaction` is no compaction, and its superseded outputs are live.
bool supersedes_table(const proto::Partition& partition, const proto::Transaction& transaction,
                      const std::string& table_id) {
  return std::ranges::any_of(transaction.superseded_paths(), [&](const std::string& path) {
    return std::ranges::count(find_live_output(partition, path)->table_ids(), table_id) > 0;
  });
}

// Whether the compaction's output can still take the position of its inputs.
bool can_replace_inputs(const proto::DatasetSnapshot& snapshot,
                        const proto::Transaction& compaction) {
  const proto::Partition& partition = *find_partition(snapshot, compaction.partition());
  const proto::Transaction* const open = find_open_transaction(snapshot, partition.name());
  return std::ranges::all_of(compaction.compacted_outputs(), [&](const auto& input) {
    const proto::DatasetOutput* const live = find_live_output(partition, input.path());
    return live != nullptr && live->commit_version() == input.commit_version() &&
           (open == nullptr || std::ranges::count(open->superseded_paths(), input.path()) == 0);
  });
}

// Applies the changes of one entry.
class SnapshotEditor {
 public:
  explicit SnapshotEditor(proto::DatasetSnapshot& snapshot) : snapshot_(snapshot) {}

  Status apply_change(const DatasetChange& change) {
    RS_RETURN_IF_ERROR(require(snapshot_.has_settings() || change.has_configure(),
                               "the log must start with `configure`"));
    switch (change.change_case()) {
      case DatasetChange::kConfigure:
        return apply_settings(change.configure());
      case DatasetChange::kAdopt:
        return adopt_partition(change.adopt());
      case DatasetChange::kBegin:
        return begin_transaction(change.begin());
      case DatasetChange::kClaim:
        return apply_claim(change.claim());
      case DatasetChange::kRenew:
        return check_renewal(change.renew());
      case DatasetChange::kCommit:
        return commit_transaction(change.commit());
      case DatasetChange::kAbort:
        return take_transaction(change.abort()).status();
      case DatasetChange::kPending:
        return change_pending_files(change.pending());
      case DatasetChange::kOptions:
        RS_RETURN_IF_ERROR(check_no_transaction(change.options().partition()));
        return change_options(change.options());
      case DatasetChange::kRestore:
        return restore_sources(change.restore());
      case DatasetChange::kExpire:
        return expire_partition(change.expire());
      case DatasetChange::kDiscard:
        return discard_files(change.discard());
      case DatasetChange::kMove:
        return move_input(change.move());
      case DatasetChange::kVacuum:
        return apply_vacuum(change.vacuum());
      case DatasetChange::kTag:
        return set_tag(change.tag());
      case DatasetChange::kUntag:
        return delete_tag(change.untag());
      case DatasetChange::CHANGE_NOT_SET:
        break;
    }
    return require(false, "it has a change of an unknown kind");
  }

 private:
  Result<proto::Partition*> get_or_add_partition(const std::string& name) {
    auto& partitions = *snapshot_.mutable_partitions();
    const auto position = find_name_position(partitions, name);
    if (position != partitions.end() && position->name() == name) return &*position;
    RS_RETURN_IF_ERROR(check_relative_path(name));
    proto::Partition& added =
        insert_element(partitions, static_cast<int>(position - partitions.begin()));
    added.set_name(name);
    return &added;
  }

  Result<proto::Partition*> get_partition(const std::string& name) {
    RS_RETURN_IF_ERROR(
        require(find_partition(snapshot_, name) != nullptr, "partition={} does not exist", name));
    return get_or_add_partition(name);
  }

  Result<proto::Transaction*> get_transaction(const std::string& transaction_id) {
    proto::Transaction* const transaction = find_element(
        *snapshot_.mutable_transactions(), transaction_id, &proto::Transaction::transaction_id);
    RS_RETURN_IF_ERROR(
        require(transaction != nullptr, "transaction_id={} is not open", transaction_id));
    return transaction;
  }

  Result<proto::Transaction> take_transaction(const std::string& transaction_id) {
    RS_ASSIGN_OR_RETURN(proto::Transaction* const open, get_transaction(transaction_id));
    auto& transactions = *snapshot_.mutable_transactions();
    const auto index =
        static_cast<int>(std::find(transactions.pointer_begin(), transactions.pointer_end(), open) -
                         transactions.pointer_begin());
    proto::Transaction transaction = std::move(*open);
    transactions.DeleteSubrange(index, 1);
    return transaction;
  }

  Status check_no_transaction(const std::string& partition_name) {
    const proto::Transaction* const open = find_open_transaction(snapshot_, partition_name);
    return require(open == nullptr, "partition={} has the open transaction_id={}", partition_name,
                   open == nullptr ? "" : open->transaction_id());
  }

  Status check_new_path(const std::string& path) {
    RS_RETURN_IF_ERROR(check_relative_path(path));
    return require(!is_path_used(snapshot_, path),
                   "path={} is, contains or is inside that of another output", path);
  }

  Status apply_settings(const proto::DatasetSettings& settings) {
    RS_RETURN_IF_ERROR(require(
        !snapshot_.has_settings() || snapshot_.settings().dataset_id() == settings.dataset_id(),
        "dataset_id={} differs from that of entry 0", settings.dataset_id()));
    *snapshot_.mutable_settings() = settings;
    return {};
  }

  Status adopt_partition(const proto::Partition& adopted) {
    RS_RETURN_IF_ERROR(check_no_transaction(adopted.name()));
    const bool is_new = find_partition(snapshot_, adopted.name()) == nullptr;
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_or_add_partition(adopted.name()));
    if (is_new) {
      partition->set_series(adopted.series());
      partition->set_is_expired(adopted.is_expired());
    }
    if (!adopted.key().empty()) partition->set_key(adopted.key());
    if (!adopted.name_template().empty()) partition->set_name_template(adopted.name_template());
    if (adopted.is_adopted()) partition->set_is_adopted(true);
    if (!adopted.outputs().empty()) partition->clear_precedes_start();
    if (adopted.has_request()) *partition->mutable_request() = adopted.request();
    if (partition->tables().empty() && adopted.request().input_urls_size() > 1) {
      *partition->mutable_original_input_urls() = adopted.request().input_urls();
    }
    RS_RETURN_IF_ERROR(require(!partition->is_expired() || adopted.outputs().empty(),
                               "partition={} has expired, and takes no output", adopted.name()));
    for (const proto::DatasetOutput& output : adopted.outputs()) {
      RS_RETURN_IF_ERROR(check_new_path(output.path()));
      (*partition->add_outputs() = output).set_commit_version(snapshot_.version());
    }
    for (const proto::SourceTableInfo& table : adopted.tables()) {
      (*partition->add_tables() = table).set_commit_version(snapshot_.version());
    }
    proto::PendingChange pending;
    *pending.mutable_added() = adopted.pending_files();
    apply_pending_change(pending, snapshot_.version(), *partition->mutable_pending_files());
    return {};
  }

  // Returns the index of the first superseded output, or the output count if there is none.
  static Result<int> find_superseded_index(const proto::Partition& partition,
                                           const proto::Transaction& transaction) {
    const auto& paths = transaction.superseded_paths();
    const auto& outputs = partition.outputs();
    if (paths.empty()) return outputs.size();
    const auto first = std::search(outputs.begin(), outputs.end(), paths.begin(), paths.end(),
                                   [](const proto::DatasetOutput& output, const std::string& path) {
                                     return output.path() == path;
                                   });
    RS_RETURN_IF_ERROR(require(first != outputs.end(),
                               "superseded_paths={} are not adjacent live outputs of partition={}",
                               fmt::join(paths, ","), partition.name()));
    return static_cast<int>(first - outputs.begin());
  }

  proto::Transaction& open_transaction(const proto::Transaction& transaction) {
    proto::Transaction& opened = *snapshot_.add_transactions() = transaction;
    opened.set_begin_version(snapshot_.version());
    opened.set_begin_unix_ms(snapshot_.unix_ms());
    opened.clear_compacted_outputs();
    opened.clear_claim();
    opened.clear_has_outdated_options();
    return opened;
  }

  Status begin_compaction(const proto::Transaction& compaction) {
    RS_ASSIGN_OR_RETURN(const proto::Partition* partition, get_partition(compaction.partition()));
    RS_RETURN_IF_ERROR(require(find_open_compaction(snapshot_, partition->name()) == nullptr &&
                                   !compaction.superseded_paths().empty(),
                               "partition={} has an open compaction, or superseded_paths is empty",
                               partition->name()));
    RS_RETURN_IF_ERROR(find_superseded_index(*partition, compaction).status());
    RS_RETURN_IF_ERROR(check_new_path(compaction.output_path()));
    proto::Transaction& opened = open_transaction(compaction);
    for (const std::string& path : compaction.superseded_paths()) {
      *opened.add_compacted_outputs() = *find_live_output(*partition, path);
    }
    return {};
  }

  // The totals of a rebuild must not change between its claim and its commit.
  Status check_no_foreign_retraction(const proto::Partition& partition,
                                     const proto::Transaction& transaction) const {
    for (const proto::Transaction& other : snapshot_.transactions()) {
      for (const proto::Retraction& retraction : other.claim().retractions()) {
        RS_RETURN_IF_ERROR(require(
            !supersedes_table(partition, transaction, retraction.source().table_id()),
            "the open transaction of partition={} retracts a source of partition={}: repeat its "
            "command, or end it with `rangesort dataset abort`",
            other.partition(), partition.name()));
      }
    }
    return {};
  }

  Status begin_transaction(const proto::Transaction& transaction) {
    RS_RETURN_IF_ERROR(require(find_transaction(snapshot_, transaction.transaction_id()) == nullptr,
                               "transaction_id={} is open already", transaction.transaction_id()));
    if (transaction.is_compaction()) return begin_compaction(transaction);
    RS_RETURN_IF_ERROR(check_no_transaction(transaction.partition()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(transaction.partition()));
    RS_RETURN_IF_ERROR(find_superseded_index(*partition, transaction).status());
    RS_RETURN_IF_ERROR(check_no_foreign_retraction(*partition, transaction));
    if (std::ranges::count(transaction.superseded_paths(), transaction.output_path()) == 0) {
      RS_RETURN_IF_ERROR(check_new_path(transaction.output_path()));
    }
    if (partition->outputs().empty()) *partition->mutable_request() = transaction.request();
    if (partition->tables().empty() && !transaction.original_input_urls().empty()) {
      *partition->mutable_original_input_urls() = transaction.original_input_urls();
    }
    if (!partition->is_expired()) partition->clear_precedes_start();
    partition->set_series(transaction.series());
    partition->set_has_own_sources(transaction.has_own_sources());
    open_transaction(transaction);
    return {};
  }

  Status check_retractions(const proto::Transaction& transaction, const proto::Claim& claim) const {
    if (claim.retractions().empty()) return {};
    std::set<std::pair<std::string_view, uint32_t>> sources;  // Retracted, or claimed to be.
    const auto try_add_source = [&](const proto::Retraction& retraction) {
      return sources.emplace(retraction.source().table_id(), retraction.source().index()).second;
    };
    for (const proto::Partition& other : snapshot_.partitions()) {
      std::ranges::for_each(other.retractions(), try_add_source);
    }
    for (const proto::Transaction& other : snapshot_.transactions()) {
      if (&other != &transaction)
        std::ranges::for_each(other.claim().retractions(), try_add_source);
    }
    const proto::Partition& partition = *find_partition(snapshot_, transaction.partition());
    for (const proto::Retraction& retraction : claim.retractions()) {
      const proto::SourceId& source = retraction.source();
      const proto::SourceTableInfo* const table =
          find_element(partition.tables(), source.table_id(), &proto::SourceTableInfo::table_id);
      const bool needs_no_index =
          table != nullptr && source.index() < table->row_count() &&
          (partition.is_expired() || supersedes_table(partition, transaction, source.table_id()));
      RS_RETURN_IF_ERROR(require(
          (needs_no_index || can_retract_by_index(snapshot_, partition.name(), source)) &&
              try_add_source(retraction),
          "table_id={} index={} is no live source of a superseded output or of a source column",
          source.table_id(), source.index()));
    }
    return {};
  }

  Status apply_claim(const proto::Claim& claim) {
    RS_ASSIGN_OR_RETURN(proto::Transaction* const transaction,
                        get_transaction(claim.transaction_id()));
    const proto::Partition& partition = *find_partition(snapshot_, transaction->partition());
    if (transaction->is_compaction()) {
      *transaction->mutable_claim() = make_compaction_claim(*transaction, claim.job_id());
      return {};
    }
    RS_RETURN_IF_ERROR(check_retractions(*transaction, claim));
    RS_RETURN_IF_ERROR(require(find_element(partition.tables(), claim.table().table_id(),
                                            &proto::SourceTableInfo::table_id) == nullptr,
                               "table_id={} is committed already", claim.table().table_id()));
    RS_RETURN_IF_ERROR(
        require(!partition.is_expired() || claim.table().totals().record_count() == 0,
                "partition={} has expired, and takes no records", partition.name()));
    *transaction->mutable_claim() = claim;
    return {};
  }

  Status check_claimed_output(const proto::Transaction& transaction, const std::string& job_id,
                              const proto::RecordTotals& totals, uint64_t source_checksum) {
    const proto::Claim& claim = transaction.claim();
    RS_RETURN_IF_ERROR(require(transaction.has_claim() && claim.job_id() == job_id,
                               "job_id={} has no claim in transaction_id={}", job_id,
                               transaction.transaction_id()));
    RS_RETURN_IF_ERROR(
        require(transaction.is_compaction() ||
                    !find_partition(snapshot_, transaction.partition())->is_expired(),
                "partition={} has expired, and takes no output", transaction.partition()));
    const proto::RecordTotals expected = compute_output_totals(snapshot_, transaction, claim);
    RS_RETURN_IF_ERROR(
        require(is_same_totals(totals, expected),
                "job_id={} has record_count={} and checksum={:016x}, but its claim has "
                "record_count={} and checksum={:016x}",
                job_id, totals.record_count(), totals.checksum(), expected.record_count(),
                expected.checksum()));
    return require(
        source_checksum == claim.source_column().checksum(),
        "job_id={} has source_checksum={:016x}, but its claim has source_checksum={:016x}", job_id,
        source_checksum, claim.source_column().checksum());
  }

  Status check_renewal(const proto::ClaimRenewal& renewal) {
    RS_ASSIGN_OR_RETURN(const proto::Transaction* const transaction,
                        get_transaction(renewal.transaction_id()));
    RS_RETURN_IF_ERROR(
        require(!transaction->is_compaction() || can_replace_inputs(snapshot_, *transaction),
                "a rebuild or an expiry has taken an output that output={} compacts",
                transaction->output_path()));
    return check_claimed_output(*transaction, renewal.job_id(), renewal.totals(),
                                renewal.source_checksum());
  }

  void add_retired_output(proto::Partition& partition, const proto::DatasetOutput& output,
                          const std::string& successor_path) {
    RetiredOutput& retired = *partition.add_retired_outputs();
    *retired.mutable_output() = output;
    retired.set_retire_version(snapshot_.version());
    retired.set_retire_unix_ms(snapshot_.unix_ms());
    retired.set_successor_path(successor_path);
    if (output.path() == successor_path) retired.set_state(RetiredOutput::DELETED);
  }

  // Retires `count` outputs from `index` on.
  void retire_outputs(proto::Partition& partition, int index, int count,
                      const std::string& successor_path) {
    for (int offset = 0; offset < count; ++offset) {
      add_retired_output(partition, partition.outputs(index + offset), successor_path);
    }
    partition.mutable_outputs()->DeleteSubrange(index, count);
    proto::PendingChange change;
    for (const proto::PendingFile& file : partition.pending_files()) {
      if (file.reason() == proto::PendingFile::DAMAGED &&
          find_live_output(partition, file.file().url()) == nullptr) {
        *change.add_resolved() = file;
      }
    }
    apply_pending_change(change, snapshot_.version(), *partition.mutable_pending_files());
  }

  Status add_output(const proto::Transaction& transaction, proto::DatasetOutput output,
                    proto::Partition& partition) {
    RS_RETURN_IF_ERROR(check_claimed_output(transaction, output.job_id(), output.totals(),
                                            output.source_column().checksum()));
    output.set_path(transaction.output_path());
    output.set_commit_version(snapshot_.version());
    output.clear_table_ids();
    output.clear_retracted_sources();
    output.clear_source_column();
    if (const proto::SourceColumn& column = transaction.claim().source_column();
        !column.spans().empty()) {
      *output.mutable_source_column() = column;
    }
    if (transaction.is_compaction() && !can_replace_inputs(snapshot_, transaction)) {
      add_retired_output(partition, output, transaction.superseded_paths(0));
      return {};
    }
    RS_ASSIGN_OR_RETURN(const int index, find_superseded_index(partition, transaction));
    const int superseded_count = transaction.superseded_paths_size();
    for (int offset = 0; offset < superseded_count; ++offset) {
      output.mutable_table_ids()->MergeFrom(partition.outputs(index + offset).table_ids());
    }
    if (transaction.claim().has_table()) {
      output.add_table_ids(transaction.claim().table().table_id());
    }
    inherit_retractions(transaction.compacted_outputs(), partition, output);
    retire_outputs(partition, index, superseded_count, output.path());
    insert_element(*partition.mutable_outputs(), index) = std::move(output);
    return {};
  }

  // Makes the readers of the live output that has the source, if any, omit its records.
  static void omit_source(proto::Partition& partition, const proto::Retraction& retraction) {
    for (proto::DatasetOutput& output : *partition.mutable_outputs()) {
      const std::optional<uint32_t> index = find_source_index(output, retraction.source());
      if (!index) continue;
      proto::RetractedSource& source = *output.add_retracted_sources();
      source.set_index(*index);
      *source.mutable_totals() = retraction.totals();
    }
  }

  Status commit_transaction(const proto::Commit& commit) {
    RS_ASSIGN_OR_RETURN(const proto::Transaction transaction,
                        take_transaction(commit.transaction_id()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(transaction.partition()));
    const proto::Claim& claim = transaction.claim();
    if (commit.has_output()) {
      RS_RETURN_IF_ERROR(add_output(transaction, commit.output(), *partition));
      if (transaction.is_compaction()) return {};
    } else {
      RS_RETURN_IF_ERROR(
          require(transaction.has_claim() && !transaction.is_compaction() &&
                      claim.table().totals().record_count() == 0 &&
                      (claim.retractions().empty() || partition->is_expired()),
                  "transaction_id={} needs a claim, and an output if that adds or retracts records",
                  commit.transaction_id()));
    }
    if (claim.has_table()) {
      (*partition->add_tables() = claim.table()).set_commit_version(snapshot_.version());
    }
    for (const proto::Retraction& retraction : claim.retractions()) {
      RS_ASSIGN_OR_RETURN(
          proto::Partition* const owner,
          get_partition(find_table_owner(snapshot_, retraction.source().table_id())->name()));
      (*owner->add_retractions() = retraction).set_version(snapshot_.version());
      omit_source(*owner, retraction);
    }
    apply_pending_change(claim.pending(), snapshot_.version(), *partition->mutable_pending_files());
    proto::JobRequest request = transaction.request();
    if (transaction.has_outdated_options()) {
      *request.mutable_input_options()->mutable_exclude_patterns() =
          partition->request().input_options().exclude_patterns();
    }
    *partition->mutable_request() = std::move(request);
    if (commit.has_output()) partition->mutable_request()->clear_expected_record_count();
    return {};
  }

  Status change_pending_files(const proto::PendingChange& change) {
    const bool is_new = find_partition(snapshot_, change.partition()) == nullptr;
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(change.partition()));
    if (is_new) partition->set_precedes_start(change.precedes_start());
    apply_pending_change(change, snapshot_.version(), *partition->mutable_pending_files());
    return change.has_options() ? change_options(change.options()) : Status();
  }

  Status change_options(const proto::PartitionOptions& options) {
    for (proto::Transaction& open : *snapshot_.mutable_transactions()) {
      if (open.partition() == options.partition() && !open.is_compaction())
        open.set_has_outdated_options(true);
    }
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(options.partition()));
    *partition->mutable_request() = options.request();
    if (options.has_key()) partition->set_key(options.key());
    if (options.has_series()) partition->set_series(options.series());
    if (options.has_is_adopted()) partition->set_is_adopted(options.is_adopted());
    if (options.has_name_template()) partition->set_name_template(options.name_template());
    if (options.has_precedes_start()) partition->set_precedes_start(options.precedes_start());
    return {};
  }

  Status restore_sources(const proto::Restoration& restoration) {
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(restoration.partition()));
    std::map<std::pair<std::string_view, uint32_t>, proto::Retraction*> retractions;
    for (proto::Retraction& retraction : *partition->mutable_retractions()) {
      retractions.try_emplace({retraction.source().table_id(), retraction.source().index()},
                              &retraction);
    }
    for (const proto::SourceId& source : restoration.sources()) {
      proto::Retraction* const retraction = retractions[{source.table_id(), source.index()}];
      RS_RETURN_IF_ERROR(
          require(retraction != nullptr && retraction->kind() == proto::Retraction::WITHDRAWN,
                  "table_id={} index={} is not withdrawn", source.table_id(), source.index()));
      retraction->set_kind(proto::Retraction::RESTORED);
      retraction->set_version(snapshot_.version());
    }
    return {};
  }

  Status expire_partition(const std::string& name) {
    RS_RETURN_IF_ERROR(check_no_transaction(name));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_or_add_partition(name));
    retire_outputs(*partition, 0, partition->outputs_size(), "");
    partition->set_is_expired(true);
    partition->clear_pending_files();
    return {};
  }

  Status discard_files(const proto::Discard& discard) {
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(discard.partition()));
    partition->set_discarded_table_id(discard.table_id());
    return require(partition->is_expired(), "partition={} has not expired", partition->name());
  }

  // The old inputs stay, because late files may still arrive there.
  Status move_input(const proto::InputMove& move) {
    RS_RETURN_IF_ERROR(check_no_transaction(move.partition()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(move.partition()));
    RS_RETURN_IF_ERROR(require(move.table().alias_count() == move.table().row_count(),
                               "table_id={} of a move must have only aliases",
                               move.table().table_id()));
    if (move.has_table()) {
      (*partition->add_tables() = move.table()).set_commit_version(snapshot_.version());
    }
    proto::JobRequest& request = *partition->mutable_request();
    for (auto* const urls : {request.mutable_input_urls(), request.mutable_prefix_urls()}) {
      std::set<std::string> known_urls(urls->begin(), urls->end());
      for (int index = 0, count = urls->size(); index < count; ++index) {
        const std::optional<std::string> url = find_moved_url(move, urls->Get(index));
        if (url && known_urls.insert(*url).second) *urls->Add() = *url;
      }
    }
    move_urls(move, *partition->mutable_original_input_urls());
    return {};
  }

  Status advance_states(proto::Partition& partition, const auto& paths,
                        RetiredOutput::State earlier_state, RetiredOutput::State state) {
    auto& retired_outputs = *partition.mutable_retired_outputs();
    for (const std::string& path : paths) {
      const auto retired =
          std::find_if(retired_outputs.begin(), retired_outputs.end(), [&](const auto& other) {
            return other.output().path() == path && other.state() == earlier_state;
          });
      RS_RETURN_IF_ERROR(require(retired != retired_outputs.end(),
                                 "path={} is no retired output with state={}", path,
                                 RetiredOutput::State_Name(earlier_state)));
      RS_RETURN_IF_ERROR(require(find_protecting_tag(snapshot_, *retired) == nullptr,
                                 "path={} is in a tagged version", path));
      retired->set_state(state);
    }
    return {};
  }

  Status apply_vacuum(const proto::Vacuum& vacuum) {
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(vacuum.partition()));
    for (const std::string& path : vacuum.released_paths()) {
      RS_RETURN_IF_ERROR(
          require(!is_being_compacted(snapshot_, path), "an open compaction reads path={}", path));
    }
    RS_RETURN_IF_ERROR(advance_states(*partition, vacuum.released_paths(), RetiredOutput::RETAINED,
                                      RetiredOutput::RELEASED));
    return advance_states(*partition, vacuum.deleted_paths(), RetiredOutput::RELEASED,
                          RetiredOutput::DELETED);
  }

  Status set_tag(const proto::Tag& tag) {
    RS_RETURN_IF_ERROR(require(tag.version() < snapshot_.version(),
                               "tag={} has version={}, which is no earlier one", tag.name(),
                               tag.version()));
    for (const proto::Partition& partition : snapshot_.partitions()) {
      for (const RetiredOutput& retired : partition.retired_outputs()) {
        RS_RETURN_IF_ERROR(require(
            retired.state() == RetiredOutput::RETAINED || !is_in_version(retired, tag.version()),
            "version={} cannot be tagged: its output={} has been vacuumed or deleted",
            tag.version(), retired.output().path()));
      }
    }
    auto& tags = *snapshot_.mutable_tags();
    const auto position = find_name_position(tags, tag.name());
    const auto index = static_cast<int>(position - tags.begin());
    const bool exists = position != tags.end() && position->name() == tag.name();
    (exists ? *position : insert_element(tags, index)) = tag;
    return {};
  }

  Status delete_tag(const std::string& name) {
    RS_RETURN_IF_ERROR(
        require(find_tag(snapshot_, name) != nullptr, "tag={} does not exist", name));
    snapshot_.mutable_tags()->erase(find_name_position(*snapshot_.mutable_tags(), name));
    return {};
  }

  proto::DatasetSnapshot& snapshot_;
};

}  // namespace

Status apply_entry(const proto::DatasetEntry& entry, proto::DatasetSnapshot& snapshot) {
  RS_RETURN_IF_ERROR(require(!entry.changes().empty(), "it has no changes"));
  snapshot.set_version(entry.version());
  snapshot.set_unix_ms(entry.unix_ms());
  SnapshotEditor editor(snapshot);
  for (const DatasetChange& change : entry.changes()) {
    RS_RETURN_IF_ERROR(editor.apply_change(change));
  }
  return {};
}

const proto::Partition* find_partition(const proto::DatasetSnapshot& snapshot,
                                       std::string_view name) {
  const auto position = find_name_position(snapshot.partitions(), name);
  return position != snapshot.partitions().end() && position->name() == name ? &*position : nullptr;
}

const proto::Transaction* find_transaction(const proto::DatasetSnapshot& snapshot,
                                           std::string_view transaction_id) {
  return find_element(snapshot.transactions(), transaction_id, &proto::Transaction::transaction_id);
}

const proto::Transaction* find_open_transaction(const proto::DatasetSnapshot& snapshot,
                                                std::string_view partition_name) {
  for (const proto::Transaction& open : snapshot.transactions()) {
    if (open.partition() == partition_name && !open.is_compaction()) return &open;
  }
  return nullptr;
}

const proto::Transaction* find_open_compaction(const proto::DatasetSnapshot& snapshot,
                                               std::string_view partition_name) {
  for (const proto::Transaction& open : snapshot.transactions()) {
    if (open.partition() == partition_name && open.is_compaction()) return &open;
  }
  return nullptr;
}

const proto::Transaction* find_job_transaction(const proto::DatasetSnapshot& snapshot,
                                               std::string_view job_id) {
  for (const proto::Transaction& open : snapshot.transactions()) {
    if (open.has_claim() && open.claim().job_id() == job_id) return &open;
  }
  return nullptr;
}

const proto::Partition* find_table_owner(const proto::DatasetSnapshot& snapshot,
                                         std::string_view table_id) {
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (find_element(partition.tables(), table_id, &proto::SourceTableInfo::table_id) != nullptr) {
      return &partition;
    }
  }
  return nullptr;
}

proto::DatasetChange make_options_change(const proto::Partition& partition) {
  DatasetChange change;
  change.mutable_options()->set_partition(partition.name());
  *change.mutable_options()->mutable_request() = partition.request();
  return change;
}

bool is_being_compacted(const proto::DatasetSnapshot& snapshot, std::string_view path) {
  return std::ranges::any_of(snapshot.transactions(), [&](const proto::Transaction& open) {
    return open.is_compaction() && std::ranges::count(open.superseded_paths(), path) > 0;
  });
}

bool can_retract_by_index(const proto::DatasetSnapshot& snapshot, std::string_view partition_name,
                          const proto::SourceId& source) {
  const proto::Partition* const owner = find_table_owner(snapshot, source.table_id());
  if (owner == nullptr || find_indexing_output(*owner, source) == nullptr) return false;
  const proto::Transaction* const open = find_open_transaction(snapshot, owner->name());
  return owner->name() == partition_name || open == nullptr ||
         !supersedes_table(*owner, *open, source.table_id());
}

Status check_no_open_transaction(const proto::DatasetSnapshot& snapshot,
                                 std::string_view partition_name) {
  if (find_open_transaction(snapshot, partition_name) == nullptr) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "partition={} has an open transaction: repeat the command that "
                    "has begun it, or end it with `rangesort dataset abort`",
                    partition_name);
}

const proto::DatasetOutput* find_live_output(const proto::Partition& partition,
                                             std::string_view path) {
  return find_element(partition.outputs(), path, &proto::DatasetOutput::path);
}

const proto::Retraction* find_retraction(const proto::Partition& partition,
                                         const proto::SourceId& source) {
  for (const proto::Retraction& retraction : partition.retractions()) {
    if (is_same_source(retraction.source(), source)) return &retraction;
  }
  return nullptr;
}

const proto::Tag* find_tag(const proto::DatasetSnapshot& snapshot, std::string_view name) {
  return find_element(snapshot.tags(), name, &proto::Tag::name);
}

bool is_in_version(const RetiredOutput& retired, uint64_t version) {
  return retired.output().commit_version() <= version && version < retired.retire_version();
}

const proto::Tag* find_protecting_tag(const proto::DatasetSnapshot& snapshot,
                                      const RetiredOutput& retired) {
  for (const proto::Tag& tag : snapshot.tags()) {
    if (is_in_version(retired, tag.version())) return &tag;
  }
  return nullptr;
}

bool is_path_used(const proto::DatasetSnapshot& snapshot, std::string_view path) {
  const auto is_related = [&](std::string_view other) {
    const size_t size = std::min(path.size(), other.size());
    const std::string_view longer = path.size() > size ? path : other;
    return path.substr(0, size) == other.substr(0, size) &&
           (longer.size() == size || longer[size] == '/');
  };
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::DatasetOutput& output : partition.outputs()) {
      if (is_related(output.path())) return true;
    }
    for (const RetiredOutput& retired : partition.retired_outputs()) {
      if (is_related(retired.output().path())) return true;
    }
  }
  return std::ranges::any_of(snapshot.transactions(), is_related, &proto::Transaction::output_path);
}

proto::Claim make_compaction_claim(const proto::Transaction& compaction,
                                   const std::string& job_id) {
  proto::Claim claim;
  claim.set_transaction_id(compaction.transaction_id());
  claim.set_job_id(job_id);
  *claim.mutable_source_column() =
      describe_compacted_output(compaction.compacted_outputs()).source_column();
  return claim;
}

proto::RecordTotals compute_output_totals(const proto::DatasetSnapshot& snapshot,
                                          const proto::Transaction& transaction,
                                          const proto::Claim& claim) {
  if (transaction.is_compaction()) {
    return describe_compacted_output(transaction.compacted_outputs()).totals();
  }
  const proto::Partition& partition = *find_partition(snapshot, transaction.partition());
  proto::RecordTotals totals = claim.table().totals();
  for (const std::string& path : transaction.superseded_paths()) {
    add_totals(totals, get_live_totals(*find_live_output(partition, path)));
  }
  for (const proto::Retraction& retraction : claim.retractions()) {
    if (supersedes_table(partition, transaction, retraction.source().table_id())) {
      subtract_totals(totals, retraction.totals());
    }
  }
  return totals;
}

proto::RecordTotals sum_live_totals(const proto::Partition& partition) {
  proto::RecordTotals totals;
  for (const proto::DatasetOutput& output : partition.outputs())
    add_totals(totals, get_live_totals(output));
  return totals;
}

}  // namespace rangesort::dataset
