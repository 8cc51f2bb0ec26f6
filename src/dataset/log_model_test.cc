// Applies every interleaving of some writers' steps to the real rules of the log. The model knows
// which records each output holds, and what the writers have declared.
#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>

#include <array>
#include <map>
#include <set>

#include "dataset/known_files.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"

namespace rangesort::dataset {
namespace {

// A source has one record. Its name is its table's id and its row's index, as in "t0".
struct Record {
  std::string source;
  uint32_t source_index = 0;
};
using Records = std::vector<Record>;

proto::SourceId parse_source(const std::string& name) {
  return make_source_id(name.substr(0, 1), name[1] - '0');
}

uint64_t hash_record(const std::string& source) { return std::hash<std::string>()(source); }

proto::RecordTotals sum_records(const Records& records) {
  proto::RecordTotals totals;
  totals.set_record_count(records.size());
  for (const Record& record : records)
    totals.set_checksum(totals.checksum() + hash_record(record.source));
  return totals;
}

uint64_t sum_source_checksums(const Records& records) {
  uint64_t sum = 0;
  for (const Record& record : records) sum += hash_record(record.source) * record.source_index;
  return sum;
}

struct Writer {
  std::string id;  // Of its transaction, job and table, and its output's path.
  std::string partition;
  std::vector<std::string> added_sources;
  std::string retracted_source;
  bool supersedes_all = false;
  bool is_compaction = false;
  bool has_column = true;
};

enum class Step : char { kIdle = '0', kBegun, kClaimed, kPublished, kEnded };

class Model {
 public:
  Model() {
    proto::DatasetChange change;
    change.mutable_configure()->set_dataset_id("d");
    RS_CHECK(try_apply(change));
  }

  // Returns false, and leaves the model unspecified, if the log refuses the step.
  bool try_step(const Writer& writer) {
    Step& step = steps_.try_emplace(writer.id, Step::kIdle).first->second;
    const Step previous = std::exchange(step, static_cast<Step>(static_cast<char>(step) + 1));
    if (previous == Step::kIdle) return try_begin(writer);
    if (previous == Step::kBegun) return try_claim(writer);
    if (previous == Step::kClaimed) return try_renew(writer);
    if (previous == Step::kPublished) commit_output(writer);
    return previous != Step::kEnded;
  }

  bool try_abort(const Writer& writer) {
    if (!steps_.contains(writer.id) ||
        std::exchange(steps_[writer.id], Step::kEnded) == Step::kPublished)
      return false;
    files_.erase(writer.id);
    proto::DatasetChange change;
    change.set_abort(writer.id);
    return try_apply(change);
  }

  bool try_expire() {
    proto::DatasetChange change;
    change.set_expire("a");
    return !std::exchange(is_expired_, true) && try_apply(change);
  }

  bool try_vacuum() {
    proto::DatasetChange change;
    change.mutable_vacuum()->set_partition("a");
    for (const proto::RetiredOutput& retired : find_partition(snapshot_, "a")->retired_outputs()) {
      if (files_.erase(retired.output().path()) > 0)
        change.mutable_vacuum()->add_released_paths(retired.output().path());
    }
    return !change.vacuum().released_paths().empty() && try_apply(change);
  }

  void check_invariants() const {
    std::vector<std::string> read_sources;
    for (const proto::Partition& partition : snapshot_.partitions()) {
      for (const proto::DatasetOutput& output : partition.outputs()) {
        const Records records = read_output(output);
        ASSERT_TRUE(is_same_totals(sum_records(records), get_live_totals(output)));
        for (const Record& record : records) read_sources.push_back(record.source);
      }
    }
    std::vector<std::string> expected_sources;
    for (const auto& [source, partition] : declared_sources_) {
      if (partition == "b" || !is_expired_) expected_sources.push_back(source);
    }
    std::stable_partition(expected_sources.begin(), expected_sources.end(),
                          [](const std::string& source) { return source[0] != 'f'; });
    ASSERT_EQ(read_sources, expected_sources) << snapshot_.DebugString();
    for (const proto::Transaction& open : snapshot_.transactions()) {
      for (const std::string& path : open.superseded_paths()) ASSERT_TRUE(files_.contains(path));
    }
  }

  // Leaves out the versions, which only record the order of the steps.
  std::string serialize_state() const {
    std::string text = is_expired_ ? "expired" : "";
    for (const auto& [id, step] : steps_) text += id + static_cast<char>(step);
    for (const auto& [path, records] : files_) {
      text += '/' + path;
      for (const Record& record : records) text += record.source;
    }
    for (const proto::Partition& partition : snapshot_.partitions()) {
      for (const proto::DatasetOutput& output : partition.outputs()) {
        text += ' ' + output.path();
        for (const auto& source : output.retracted_sources())
          text += std::to_string(source.index());
      }
    }
    for (const proto::Transaction& open : snapshot_.transactions()) {
      text += fmt::format(" {}:{}", open.transaction_id(), fmt::join(open.superseded_paths(), ""));
      for (const auto& input : open.compacted_outputs())
        text += std::to_string(input.retracted_sources_size());
    }
    return text;
  }

  // Names the rare outcomes that this state shows.
  void add_outcomes(std::set<std::string>& outcomes) const {
    const proto::Partition& partition = *find_partition(snapshot_, "a");
    const proto::DatasetOutput* const compacted = find_live_output(partition, "c");
    if (compacted != nullptr) outcomes.insert("compacted");
    for (const proto::Retraction& retraction : partition.retractions()) {
      if (compacted != nullptr && retraction.version() < compacted->commit_version() &&
          !compacted->retracted_sources().empty())
        outcomes.insert("inherited");
    }
    for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
      if (retired.retire_version() == retired.output().commit_version())
        outcomes.insert("overtaken");
    }
  }

 private:
  bool try_apply(const proto::DatasetChange& change) {
    proto::DatasetEntry entry;
    entry.set_version(snapshot_.version() + 1);
    *entry.add_changes() = change;
    return apply_entry(entry, snapshot_).ok();
  }

  Records read_output(const proto::DatasetOutput& output) const {
    const output::SourceFilter filter = make_live_filter(output);
    Records records = files_.at(output.path());
    std::erase_if(records, [&](const Record& record) {
      return !filter.empty() && filter[record.source_index];
    });
    return records;
  }

  bool try_begin(const Writer& writer) {
    proto::DatasetChange change;
    proto::Transaction& transaction = *change.mutable_begin();
    transaction.set_transaction_id(writer.id);
    transaction.set_partition(writer.partition);
    transaction.set_output_path(writer.id);
    transaction.set_is_compaction(writer.is_compaction);
    if (writer.supersedes_all) {
      for (const auto& output : find_partition(snapshot_, writer.partition)->outputs())
        transaction.add_superseded_paths(output.path());
    }
    return try_apply(change);
  }

  Records compact_outputs(const proto::Transaction& compaction) const {
    Records records;
    uint32_t first_index = 0;
    for (const proto::DatasetOutput& input : compaction.compacted_outputs()) {
      for (const Record& record : read_output(input))
        records.push_back({record.source, first_index + record.source_index});
      if (!files_.at(input.path()).empty())
        first_index += std::max(count_sources(input.source_column()), 1U);
    }
    return records;
  }

  Records sort_sources(const Writer& writer, const proto::Transaction& transaction,
                       proto::Claim& claim) const {
    std::vector<std::string> sources;
    for (const std::string& path : transaction.superseded_paths()) {
      for (const Record& record :
           read_output(*find_live_output(*find_partition(snapshot_, writer.partition), path))) {
        if (record.source != writer.retracted_source) sources.push_back(record.source);
      }
    }
    sources.insert(sources.end(), writer.added_sources.begin(), writer.added_sources.end());
    Records records;
    for (const std::string& source : sources) {
      records.push_back({source, writer.has_column ? static_cast<uint32_t>(records.size()) : 0});
      if (writer.has_column)
        append_source(parse_source(source), hash_record(source), *claim.mutable_source_column());
    }
    claim.mutable_table()->set_table_id(writer.id);
    claim.mutable_table()->set_row_count(writer.added_sources.size());
    *claim.mutable_table()->mutable_totals() =
        sum_records({records.end() - std::ssize(writer.added_sources), records.end()});
    return records;
  }

  bool try_claim(const Writer& writer) {
    const proto::Transaction& transaction = *find_transaction(snapshot_, writer.id);
    proto::DatasetChange change;
    proto::Claim& claim = *change.mutable_claim();
    claim.set_transaction_id(writer.id);
    claim.set_job_id(writer.id);
    files_[writer.id] = writer.is_compaction ? compact_outputs(transaction)
                                             : sort_sources(writer, transaction, claim);
    if (!writer.retracted_source.empty()) {
      proto::Retraction& retraction = *claim.add_retractions();
      *retraction.mutable_source() = parse_source(writer.retracted_source);
      *retraction.mutable_totals() = sum_records({{writer.retracted_source}});
    }
    return try_apply(change);
  }

  bool try_renew(const Writer& writer) {
    proto::DatasetChange change;
    change.mutable_renew()->set_transaction_id(writer.id);
    change.mutable_renew()->set_job_id(writer.id);
    *change.mutable_renew()->mutable_totals() = sum_records(files_[writer.id]);
    change.mutable_renew()->set_source_checksum(sum_source_checksums(files_[writer.id]) + 1);
    EXPECT_FALSE(try_apply(change)) << "a wrong source column was accepted";
    change.mutable_renew()->set_source_checksum(change.renew().source_checksum() - 1);
    return try_apply(change);
  }

  void commit_output(const Writer& writer) {
    proto::DatasetChange change;
    change.mutable_commit()->set_transaction_id(writer.id);
    proto::DatasetOutput& output = *change.mutable_commit()->mutable_output();
    output.set_job_id(writer.id);
    *output.mutable_totals() = sum_records(files_[writer.id]);
    output.mutable_source_column()->set_checksum(sum_source_checksums(files_[writer.id]));
    EXPECT_TRUE(try_apply(change)) << "a published output was not committed: " << writer.id;
    for (const std::string& source : writer.added_sources)
      declared_sources_[source] = writer.partition;
    if (!writer.retracted_source.empty())
      EXPECT_EQ(declared_sources_.erase(writer.retracted_source), 1);
  }

  proto::DatasetSnapshot snapshot_;
  std::map<std::string, Step> steps_;     // By writer.
  std::map<std::string, Records> files_;  // By output path, until it is vacuumed.
  // The partition of each. In one partition, the order of their names is that of their commits.
  std::map<std::string, std::string> declared_sources_;
  bool is_expired_ = false;
};

class LogModelTest : public testing::TestWithParam<const char*> {};

TEST_P(LogModelTest, EveryVersionHasEachDeclaredSourceOnceAndInOrder) {
  Model initial;
  for (const Writer& writer :
       {Writer{.id = "s", .partition = "a", .added_sources = {"s0"}, .has_column = false},
        Writer{"t", "a", {"t0", "t1", "t2"}}}) {
    while (Model(initial).try_step(writer)) initial.try_step(writer);
  }
  const std::array<Writer, 4> writers = {
      Writer{"w", "a", {"w0"}, "t1"}, Writer{"f", "b", {"f0"}, GetParam()},
      Writer{"r", "a", {}, "s0", /*supersedes_all=*/true},
      Writer{"c", "a", {}, "", /*supersedes_all=*/true, /*is_compaction=*/true}};
  std::vector<Model> models = {initial};
  absl::flat_hash_set<std::string> states;
  std::set<std::string> outcomes;
  while (!models.empty() && !HasFailure()) {
    const Model model = std::move(models.back());
    models.pop_back();
    model.check_invariants();
    model.add_outcomes(outcomes);
    const auto try_action = [&](const auto& action) {
      Model next = model;
      if (action(next) && states.insert(next.serialize_state()).second)
        models.push_back(std::move(next));
    };
    for (const Writer& writer : writers) {
      try_action([&](Model& next) { return next.try_step(writer); });
      try_action([&](Model& next) { return next.try_abort(writer); });
    }
    try_action(std::mem_fn(&Model::try_expire));
    try_action(std::mem_fn(&Model::try_vacuum));
  }
  RecordProperty("state_count", static_cast<int>(states.size()));
  EXPECT_THAT(outcomes, testing::ElementsAre("compacted", "inherited", "overtaken"));
}

// The writer of partition b retracts the source that another one retracts, or the next.
INSTANTIATE_TEST_SUITE_P(ForeignRetraction, LogModelTest, testing::Values("t1", "t2"));

}  // namespace
}  // namespace rangesort::dataset
