#include "dataset/snapshot.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "dataset/input_directories.h"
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

void add_totals(proto::RecordTotals& sum, const proto::RecordTotals& totals) {
  sum.set_record_count(sum.record_count() + totals.record_count());
  sum.set_checksum(sum.checksum() + totals.checksum());
}

void subtract_totals(proto::RecordTotals& sum, const proto::RecordTotals& totals) {
  sum.set_record_count(sum.record_count() - totals.record_count());
  sum.set_checksum(sum.checksum() - totals.checksum());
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

bool is_in_version(const RetiredOutput& retired, uint64_t version) {
  return retired.output().commit_version() <= version && version < retired.retire_version();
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

  Status begin_transaction(const proto::Transaction& transaction) {
    RS_RETURN_IF_ERROR(check_no_transaction(transaction.partition()));
    RS_RETURN_IF_ERROR(require(find_transaction(snapshot_, transaction.transaction_id()) == nullptr,
                               "transaction_id={} is open already", transaction.transaction_id()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(transaction.partition()));
    RS_RETURN_IF_ERROR(find_superseded_index(*partition, transaction).status());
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
    proto::Transaction& opened = *snapshot_.add_transactions() = transaction;
    opened.set_begin_version(snapshot_.version());
    opened.set_begin_unix_ms(snapshot_.unix_ms());
    opened.clear_claim();
    return {};
  }

  Status apply_claim(const proto::Claim& claim) {
    RS_ASSIGN_OR_RETURN(proto::Transaction* const transaction,
                        get_transaction(claim.transaction_id()));
    const proto::Partition& partition = *find_partition(snapshot_, transaction->partition());
    std::set<std::string_view> table_ids;  // Those whose sources it may retract.
    for (const std::string& path : transaction->superseded_paths()) {
      const auto& ids = find_live_output(partition, path)->table_ids();
      table_ids.insert(ids.begin(), ids.end());
    }
    std::set<std::pair<std::string_view, uint32_t>> sources;
    for (const proto::Retraction& retraction : partition.retractions()) {
      sources.emplace(retraction.source().table_id(), retraction.source().index());
    }
    for (const proto::Retraction& retraction : claim.retractions()) {
      const proto::SourceId& source = retraction.source();
      const proto::SourceTableInfo* const table =
          find_element(partition.tables(), source.table_id(), &proto::SourceTableInfo::table_id);
      RS_RETURN_IF_ERROR(
          require(table != nullptr && source.index() < table->row_count() &&
                      (partition.is_expired() || table_ids.contains(source.table_id())) &&
                      sources.emplace(source.table_id(), source.index()).second,
                  "table_id={} index={} is no live source of a superseded output",
                  source.table_id(), source.index()));
    }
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
                              const proto::RecordTotals& totals) {
    const proto::Claim& claim = transaction.claim();
    RS_RETURN_IF_ERROR(require(transaction.has_claim() && claim.job_id() == job_id,
                               "job_id={} has no claim in transaction_id={}", job_id,
                               transaction.transaction_id()));
    RS_RETURN_IF_ERROR(require(!find_partition(snapshot_, transaction.partition())->is_expired(),
                               "partition={} has expired, and takes no output",
                               transaction.partition()));
    const proto::RecordTotals expected = compute_output_totals(snapshot_, transaction, claim);
    return require(is_same_totals(totals, expected),
                   "job_id={} has record_count={} and checksum={:016x}, but its claim has "
                   "record_count={} and checksum={:016x}",
                   job_id, totals.record_count(), totals.checksum(), expected.record_count(),
                   expected.checksum());
  }

  Status check_renewal(const proto::ClaimRenewal& renewal) {
    RS_ASSIGN_OR_RETURN(const proto::Transaction* const transaction,
                        get_transaction(renewal.transaction_id()));
    return check_claimed_output(*transaction, renewal.job_id(), renewal.totals());
  }

  // Retires `count` outputs from `index` on.
  void retire_outputs(proto::Partition& partition, int index, int count,
                      const std::string& successor_path) {
    for (int offset = 0; offset < count; ++offset) {
      RetiredOutput& retired = *partition.add_retired_outputs();
      *retired.mutable_output() = partition.outputs(index + offset);
      retired.set_retire_version(snapshot_.version());
      retired.set_retire_unix_ms(snapshot_.unix_ms());
      retired.set_successor_path(successor_path);
      if (retired.output().path() == successor_path) retired.set_state(RetiredOutput::DELETED);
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
    RS_RETURN_IF_ERROR(check_claimed_output(transaction, output.job_id(), output.totals()));
    RS_ASSIGN_OR_RETURN(const int index, find_superseded_index(partition, transaction));
    const int superseded_count = transaction.superseded_paths_size();
    output.set_path(transaction.output_path());
    output.set_commit_version(snapshot_.version());
    output.clear_table_ids();
    for (int offset = 0; offset < superseded_count; ++offset) {
      output.mutable_table_ids()->MergeFrom(partition.outputs(index + offset).table_ids());
    }
    if (transaction.claim().has_table()) {
      output.add_table_ids(transaction.claim().table().table_id());
    }
    retire_outputs(partition, index, superseded_count, output.path());
    insert_element(*partition.mutable_outputs(), index) = std::move(output);
    return {};
  }

  Status commit_transaction(const proto::Commit& commit) {
    RS_ASSIGN_OR_RETURN(const proto::Transaction transaction,
                        take_transaction(commit.transaction_id()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(transaction.partition()));
    const proto::Claim& claim = transaction.claim();
    if (commit.has_output()) {
      RS_RETURN_IF_ERROR(add_output(transaction, commit.output(), *partition));
    } else {
      RS_RETURN_IF_ERROR(
          require(transaction.has_claim() && claim.table().totals().record_count() == 0 &&
                      (claim.retractions().empty() || partition->is_expired()),
                  "transaction_id={} needs a claim, and an output if that adds or retracts records",
                  commit.transaction_id()));
    }
    if (claim.has_table()) {
      (*partition->add_tables() = claim.table()).set_commit_version(snapshot_.version());
    }
    for (const proto::Retraction& retraction : claim.retractions()) {
      (*partition->add_retractions() = retraction).set_version(snapshot_.version());
    }
    apply_pending_change(claim.pending(), snapshot_.version(), *partition->mutable_pending_files());
    *partition->mutable_request() = transaction.request();
    return {};
  }

  Status change_pending_files(const proto::PendingChange& change) {
    const bool is_new = find_partition(snapshot_, change.partition()) == nullptr;
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(change.partition()));
    if (is_new) partition->set_precedes_start(change.precedes_start());
    apply_pending_change(change, snapshot_.version(), *partition->mutable_pending_files());
    return {};
  }

  Status change_options(const proto::PartitionOptions& options) {
    RS_RETURN_IF_ERROR(check_no_transaction(options.partition()));
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition,
                        get_or_add_partition(options.partition()));
    *partition->mutable_request() = options.request();
    return {};
  }

  Status restore_sources(const proto::Restoration& restoration) {
    RS_ASSIGN_OR_RETURN(proto::Partition* const partition, get_partition(restoration.partition()));
    auto& retractions = *partition->mutable_retractions();
    for (const proto::SourceId& source : restoration.sources()) {
      const auto retraction = std::find_if(
          retractions.begin(), retractions.end(),
          [&](const proto::Retraction& other) { return is_same_source(other.source(), source); });
      RS_RETURN_IF_ERROR(require(
          retraction != retractions.end() && retraction->kind() == proto::Retraction::WITHDRAWN,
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
  return find_element(snapshot.transactions(), partition_name, &proto::Transaction::partition);
}

Status check_no_open_transaction(const proto::DatasetSnapshot& snapshot,
                                 std::string_view partition_name) {
  if (find_open_transaction(snapshot, partition_name) == nullptr) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "partition={} has an open transaction: finish it with `rangesort dataset "
                    "sync`, or end it with `rangesort dataset abort`",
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

proto::RecordTotals compute_output_totals(const proto::DatasetSnapshot& snapshot,
                                          const proto::Transaction& transaction,
                                          const proto::Claim& claim) {
  const proto::Partition& partition = *find_partition(snapshot, transaction.partition());
  proto::RecordTotals totals = claim.table().totals();
  for (const std::string& path : transaction.superseded_paths()) {
    add_totals(totals, find_live_output(partition, path)->totals());
  }
  for (const proto::Retraction& retraction : claim.retractions()) {
    subtract_totals(totals, retraction.totals());
  }
  return totals;
}

proto::RecordTotals sum_live_totals(const proto::Partition& partition) {
  proto::RecordTotals totals;
  for (const proto::DatasetOutput& output : partition.outputs())
    add_totals(totals, output.totals());
  return totals;
}

}  // namespace rangesort::dataset
