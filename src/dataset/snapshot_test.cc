#include "dataset/snapshot.h"

#include <gmock/gmock.h>

#include "dataset/test_changes.h"

namespace rangesort::dataset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string format_totals(int record_count) {
  return fmt::format("totals {{record_count: {0} checksum: {0}00}}", record_count);
}

std::string format_begin(const std::string& path, const std::string& fields = "",
                         const std::string& partition = "a") {
  return fmt::format("{{begin {{transaction_id: '{0}' partition: '{1}' output_path: '{0}' {2}}}}}",
                     path, partition, fields);
}

// Its table has two rows.
std::string format_claim(const std::string& id, int record_count, const std::string& fields = "") {
  return fmt::format(
      "{{claim {{transaction_id: '{0}' job_id: 'j' table {{table_id: '{0}' row_count: 2 {1}}} "
      "{2}}}}}",
      id, format_totals(record_count), fields);
}

std::string format_commit(const std::string& id, int record_count) {
  return fmt::format("{{commit {{transaction_id: '{}' output {{job_id: 'j' {}}}}}}}", id,
                     format_totals(record_count));
}

std::string format_retraction(const std::string& table_id, int index) {
  return fmt::format("retractions {{source {{table_id: '{}' index: {}}} kind: WITHDRAWN {}}}",
                     table_id, index, format_totals(4));
}

Status apply_changes(const std::vector<std::string>& changes, proto::DatasetSnapshot& snapshot) {
  proto::DatasetEntry entry = parse_test_entry(fmt::to_string(fmt::join(changes, ",")));
  entry.set_version(snapshot.version() + 1);
  return apply_entry(entry, snapshot);
}

// Partition `a` has the outputs a, a1 and a2, with 10 records each.
proto::DatasetSnapshot make_snapshot() {
  proto::DatasetSnapshot snapshot;
  RS_CHECK(apply_changes({"{configure {dataset_id: 'd'}}"}, snapshot).ok());
  for (const std::string path : {"a", "a1", "a2"}) {
    RS_CHECK(apply_changes({format_begin(path), format_claim(path, 10), format_commit(path, 10)},
                           snapshot)
                 .ok());
  }
  return snapshot;
}

std::vector<std::string> list_paths(const proto::Partition& partition) {
  std::vector<std::string> paths;
  for (const proto::DatasetOutput& output : partition.outputs()) paths.push_back(output.path());
  return paths;
}

TEST(SnapshotTest, RefusesTheLastChangeOfEachConflict) {
  const std::string begin = format_begin("r");
  const std::string rebuild = format_begin("r", "superseded_paths: 'a'");
  const std::string withdrawal = format_claim("r", 0, format_retraction("a", 0));
  const std::string expiry = "{expire: 'a'}";
  const std::string abort = "{abort: 'r'}";
  const std::string compaction = format_begin("c", "is_compaction: true superseded_paths: 'a'");
  const std::string rebuild_commit = format_commit("r", 10);
  const std::string release = "{vacuum {partition: 'a' released_paths: 'a'}}";
  const std::string tag = "{tag {name: 't' version: 4}}";
  const std::string source_column = "source_column {spans {table_id: 'r' row_count: 2}}";
  const auto format_renewal = [](const char* job_id, int record_count) {
    return fmt::format("{{renew {{transaction_id: 'r' job_id: '{}' {}}}}}", job_id,
                       format_totals(record_count));
  };
  const std::vector<std::pair<std::vector<std::string>, std::string>> test_cases = {
      {{"{configure {dataset_id: 'e'}}"}, "differs from that of entry 0"},
      {{begin, "{adopt {name: 'a'}}"}, "has the open transaction"},
      {{expiry, "{adopt {name: 'a' outputs {path: 'a3'}}}"}, "takes no output"},
      {{"{adopt {name: 'b' outputs {path: 'a1'}}}"}, "another output"},
      {{begin, format_begin("s")}, "has the open transaction"},
      {{begin, expiry}, "has the open transaction"},
      {{begin, "{options {partition: 'a'}}"}, "has the open transaction"},
      {{begin, format_begin("r/x", "", "b")}, "another output"},
      {{format_begin("a1")}, "another output"},
      {{format_begin("m/x", "", "b"), format_begin("m")}, "another output"},
      {{expiry, format_begin("a1", "", "b")}, "another output"},
      {{format_begin("../x")}, "normalized path"},
      {{format_begin("_dataset/log")}, "normalized path"},
      {{format_begin("r", "superseded_paths: ['a', 'a2']")}, "not adjacent live outputs"},
      {{format_begin("r", "superseded_paths: 'a'", "b")}, "not adjacent live outputs"},
      {{begin, abort, format_claim("r", 5)}, "is not open"},
      {{begin, format_claim("r", 5), abort, format_renewal("j", 5)}, "is not open"},
      {{begin, format_claim("r", 5), abort, format_commit("r", 5)}, "is not open"},
      {{begin, format_claim("r", 5), format_commit("r", 5), abort}, "is not open"},
      {{begin, format_commit("r", 0)}, "has no claim"},
      {{begin, format_claim("r", 5), format_renewal("k", 5)}, "has no claim"},
      {{begin, format_claim("r", 5), format_renewal("j", 6)}, "but its claim has"},
      {{begin, format_claim("r", 5), format_commit("r", 6)}, "but its claim has"},
      {{begin, format_claim("r", 5), "{commit {transaction_id: 'r'}}"}, "and an output if"},
      {{begin, "{claim {transaction_id: 'r' table {table_id: 'a1'}}}"}, "committed already"},
      {{rebuild, withdrawal, format_commit("r", 10)}, "but its claim has"},
      {{rebuild, withdrawal, "{commit {transaction_id: 'r'}}"}, "and an output if"},
      {{begin, withdrawal}, "no live source"},
      {{rebuild, format_claim("r", 0, format_retraction("a1", 0))}, "no live source"},
      {{rebuild, format_claim("r", 0, format_retraction("a", 2))}, "no live source"},
      {{rebuild, format_claim("r", 0, format_retraction("a", 0) + format_retraction("a", 0))},
       "no live source"},
      {{rebuild, withdrawal, format_commit("r", 6), format_begin("s", "superseded_paths: 'r'"),
        format_claim("s", 0, format_retraction("a", 0))},
       "no live source"},
      {{expiry, begin, format_claim("r", 5)}, "takes no records"},
      {{expiry, begin, format_claim("r", 0), format_commit("r", 0)}, "takes no output"},
      {{"{restore {partition: 'a' sources {table_id: 'a'}}}"}, "is not withdrawn"},
      {{"{vacuum {partition: 'a' released_paths: 'a'}}"}, "no retired output"},
      {{expiry, "{vacuum {partition: 'a' deleted_paths: 'a'}}"}, "no retired output"},
      // The path of a deleted output now holds its rebuild.
      {{"{begin {transaction_id: 'r' partition: 'a' output_path: 'a' superseded_paths: 'a'}}",
        format_claim("r", 0), format_commit("r", 10),
        "{vacuum {partition: 'a' released_paths: 'a'}}"},
       "no retired output"},
      {{begin, "{begin {transaction_id: 'r' partition: 'b' output_path: 'b'}}"}, "open already"},
      {{"{restore {partition: 'b'}}"}, "does not exist"},
      {{"{discard {partition: 'a' table_id: 't'}}"}, "has not expired"},
      {{"{move {partition: 'a' table {table_id: 't' row_count: 1}}}"}, "only aliases"},
      {{begin, "{move {partition: 'a'}}"}, "has the open transaction"},
      {{compaction, format_begin("d", "is_compaction: true superseded_paths: 'a1'")},
       "has an open compaction"},
      {{format_begin("c", "is_compaction: true")}, "superseded_paths is empty"},
      {{compaction, format_claim("c", 0), rebuild,
        fmt::format("{{renew {{transaction_id: 'c' job_id: 'j' {}}}}}", format_totals(10))},
       "has taken an output"},
      {{compaction, rebuild, format_claim("r", 0), rebuild_commit, release},
       "an open compaction reads"},
      {{begin, format_claim("r", 5, "source_column {checksum: 1}"), format_commit("r", 5)},
       "but its claim has source_checksum"},
      {{begin, format_claim("r", 5, source_column), format_commit("r", 5),
        format_begin("s", "", "b"), format_claim("s", 0, format_retraction("r", 0)),
        format_begin("t", "superseded_paths: 'r'")},
       "retracts a source of partition=a"},
      {{tag, rebuild, format_claim("r", 0), rebuild_commit, release}, "is in a tagged version"},
      {{rebuild, format_claim("r", 0), rebuild_commit, release, tag}, "cannot be tagged"},
      {{"{tag {name: 't' version: 5}}"}, "no earlier one"},
      {{tag, "{untag: 't'}", "{untag: 't'}"}, "does not exist"},
      {{""}, "has no changes"},
      {{"{}"}, "unknown kind"},
  };
  for (const auto& [changes, expected_message] : test_cases) {
    SCOPED_TRACE(fmt::to_string(fmt::join(changes, "\n")));
    proto::DatasetSnapshot snapshot = make_snapshot();
    for (size_t index = 0; index + 1 < changes.size(); ++index) {
      ASSERT_EQ(apply_changes({changes[index]}, snapshot), Status());
    }
    const Status status = apply_changes({changes.back()}, snapshot);
    EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
    EXPECT_THAT(get_message(status), HasSubstr(expected_message));
  }
}

TEST(SnapshotTest, RefusesALogThatStartsWithoutSettings) {
  proto::DatasetSnapshot snapshot;
  EXPECT_THAT(get_message(apply_changes({format_begin("a")}, snapshot)),
              HasSubstr("must start with `configure`"));
}

TEST(SnapshotTest, RebuildTakesThePositionOfItsOutputsAtTheCommit) {
  proto::DatasetSnapshot snapshot = make_snapshot();
  ASSERT_EQ(apply_changes({format_begin("r", "superseded_paths: ['a', 'a1']"),
                           format_claim("r", 3, format_retraction("a1", 1))},
                          snapshot),
            Status());
  EXPECT_THAT(list_paths(snapshot.partitions(0)), ElementsAre("a", "a1", "a2"));
  ASSERT_EQ(apply_changes({format_commit("r", 19)}, snapshot), Status());
  const proto::Partition& partition = snapshot.partitions(0);
  EXPECT_THAT(list_paths(partition), ElementsAre("r", "a2"));
  EXPECT_THAT(partition.outputs(0).table_ids(), ElementsAre("a", "a1", "r"));
  EXPECT_EQ(sum_live_totals(partition).record_count(), 29);
  ASSERT_EQ(partition.retired_outputs_size(), 2);
  EXPECT_EQ(partition.retired_outputs(1).successor_path(), "r");
  EXPECT_EQ(partition.retractions(0).version(), snapshot.version());
  EXPECT_TRUE(snapshot.transactions().empty());
}

TEST(SnapshotTest, PendingFilesOfAClaimTakeEffectOnlyAtItsCommit) {
  const std::string claim = format_claim(
      "r", 5, "pending {resolved {file {url: 'x'}} added {file {url: 'y'} reason: OMITTED}}");
  for (const bool commits : {false, true}) {
    proto::DatasetSnapshot snapshot = make_snapshot();
    ASSERT_EQ(
        apply_changes({"{pending {partition: 'a' added {file {url: 'x'}}}}", format_begin("r"),
                       claim, commits ? format_commit("r", 5) : "{abort: 'r'}"},
                      snapshot),
        Status());
    ASSERT_EQ(snapshot.partitions(0).pending_files_size(), 1);
    EXPECT_EQ(snapshot.partitions(0).pending_files(0).file().url(), commits ? "y" : "x");
  }
}

}  // namespace
}  // namespace rangesort::dataset
