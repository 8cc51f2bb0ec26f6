#include "dataset/log.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "dataset/entry_format.h"
#include "dataset/lease.h"
#include "dataset/metadata_files.h"
#include "dataset/snapshot.h"
#include "dataset/source_table.h"
#include "dataset/test_changes.h"
#include "input/test_files.h"

namespace rangesort::dataset {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class LogTest : public testing::Test {
 protected:
  // Each entry adds one partition.
  void append_entries(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_EQ(
          append_test_entry(log_, fmt::format("{{expire: '{}'}}", log_.get_snapshot().version())),
          Status());
    }
  }

  std::string get_entry_path(int version) const {
    return get_metadata_url(root_, fmt::format("log/{:020}.json", version));
  }

  static void replace_text(const std::string& path, const std::string& text,
                           const std::string& replacement) {
    const std::string content = read_metadata_file(path).value();
    ASSERT_THAT(content, HasSubstr(text));
    std::ofstream(path) << absl::StrReplaceAll(content, {{text, replacement}});
  }

  void expect_open_error(StatusCode code, const std::string& message) const {
    const Status status = Log::open(root_).status();
    EXPECT_EQ(status.code(), code) << status;
    EXPECT_THAT(get_message(status), HasSubstr(message));
  }

  input::TestFiles files_;
  const std::string root_ = files_.get_root() / "sorted";
  Log log_ = Log::create(root_, make_default_settings()).value();
};

TEST(EntryFormatTest, KeepsEveryValueAndFindsEveryChangedByte) {
  const proto::DatasetEntry entry = parse_test_entry(
      R"({begin {partition: "\377\n" request {priority: -3 expected_record_count: 0
            input_urls: ["/ä", ""] compression: COMPRESSION_ZSTD stable: true}}},
         {commit {output {commit_unix_ms: -1 totals {record_count: 18446744073709551615
            checksum: 18446744073709551615}}}}, {abort: ""}, {claim {}})");
  const std::string content = serialize_entry(entry);
  EXPECT_EQ(parse_entry(content).value().DebugString(), entry.DebugString());
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string changed = content;
    changed[offset] ^= 1;
    EXPECT_FALSE(parse_entry(changed).ok()) << offset;
    EXPECT_FALSE(parse_entry(content.substr(0, offset)).ok()) << offset;
  }
}

TEST_F(LogTest, EachWriterBuildsOnItsExactPredecessor) {
  constexpr int kWriterCount = 4;
  constexpr int kAppendCount = 30;
  {
    std::vector<std::jthread> writers;
    writers.reserve(kWriterCount);
    for (int index = 0; index < kWriterCount; ++index) {
      writers.emplace_back([&] {
        Log log = Log::open(root_).value();
        for (int count = 0; count < kAppendCount; ++count) {
          EXPECT_EQ(log.append([](const proto::DatasetSnapshot& head) {
            Changes changes(1);
            changes[0].set_expire(std::to_string(head.partitions_size()));
            return changes;
          }),
                    Status());
        }
      });
    }
  }
  ASSERT_EQ(log_.refresh(), Status());
  EXPECT_EQ(log_.get_snapshot().version(), kWriterCount * kAppendCount);
  EXPECT_EQ(log_.get_snapshot().partitions_size(), kWriterCount * kAppendCount);
}

TEST_F(LogTest, LoserOfARaceIsValidatedAgain) {
  Log other = Log::open(root_).value();
  const auto format_begin = [](const char* id) {
    return fmt::format("{{begin {{transaction_id: '{0}' partition: 'a' output_path: '{0}'}}}}", id);
  };
  int call_count = 0;
  const Status status = log_.append([&](const proto::DatasetSnapshot&) {
    if (++call_count == 1) RS_CHECK(append_test_entry(other, format_begin("winner")).ok());
    return Changes{parse_test_entry(format_begin("loser")).changes(0)};
  });
  EXPECT_EQ(call_count, 2);
  EXPECT_THAT(get_message(status), HasSubstr("open transaction_id=winner"));
  EXPECT_EQ(log_.get_snapshot().version(), 1);
}

TEST_F(LogTest, EveryVersionIsTheSameWithAndWithoutCheckpoints) {
  append_entries(205);
  const auto expect_versions = [&] {
    const Log log = Log::open(root_).value();
    EXPECT_EQ(log.get_snapshot().DebugString(), log_.get_snapshot().DebugString());
    for (const int version : {0, 99, 100, 101, 199, 200, 204}) {
      EXPECT_EQ(log.read_snapshot(version).value().partitions_size(), version);
    }
    EXPECT_EQ(log.read_snapshot(206).status().code(), StatusCode::kInvalidArgument);
  };
  expect_versions();
  // Only a checkpoint lets the log open without this entry.
  fs::rename(get_entry_path(150), files_.get_root() / "entry");
  EXPECT_EQ(Log::open(root_).status(), Status());
  std::ofstream(get_metadata_url(root_, fmt::format("checkpoints/{:020}.checkpoint-2", 200)))
      << "damaged";
  expect_open_error(StatusCode::kDataLoss, "150.json: it is missing");
  fs::rename(files_.get_root() / "entry", get_entry_path(150));
  expect_versions();
  fs::remove_all(get_metadata_url(root_, "checkpoints"));
  expect_versions();
}

TEST_F(LogTest, LegacyCheckpointIsUsedOnlyBeforeTheFirstCurrentOne) {
  const auto get_checkpoint_url = [&](int version, int kind) {
    return get_metadata_url(root_, fmt::format("checkpoints/{:020}.checkpoint-{}", version, kind));
  };
  // A checkpoint without its partitions stands for one without the members of later releases.
  const auto write_legacy_checkpoint = [&] {
    proto::DatasetSnapshot snapshot = log_.get_snapshot();
    snapshot.clear_partitions();
    ASSERT_EQ(write_checked_file(get_checkpoint_url(static_cast<int>(snapshot.version()), 1),
                                 snapshot.SerializeAsString()),
              Status());
  };
  append_entries(3);
  write_legacy_checkpoint();
  EXPECT_EQ(Log::open(root_).value().get_snapshot().partitions_size(), 3);
  ASSERT_TRUE(fs::remove(get_checkpoint_url(0, 2)));
  log_ = Log::open(root_).value();
  EXPECT_EQ(log_.get_snapshot().partitions_size(), 0);
  append_entries(2);
  EXPECT_TRUE(fs::exists(get_checkpoint_url(3, 2)));
  write_legacy_checkpoint();
  EXPECT_EQ(Log::open(root_).value().get_snapshot().partitions_size(), 2);
}

TEST_F(LogTest, DeletedReceiptsGiveUpLostEntriesAcrossACheckpoint) {
  append_entries(101);
  for (const int version : {99, 100, 101}) fs::remove(get_entry_path(version));
  expect_open_error(StatusCode::kDataLoss, "99.json: it is missing, but was written");
  for (const int version : {99, 100, 101}) {
    fs::remove(get_metadata_url(root_, fmt::format("receipts/{:020}", version)));
  }
  log_ = Log::open(root_).value();
  ASSERT_EQ(append_test_entry(log_, "{expire: 'other'}"), Status());
  append_entries(3);
  EXPECT_EQ(Log::open(root_).value().get_snapshot().DebugString(),
            log_.get_snapshot().DebugString());
}

TEST_F(LogTest, ReceiptShowsThatTheNewestEntryWasReplaced) {
  const std::string other_root = files_.get_root() / "other";
  fs::copy(root_, other_root, fs::copy_options::recursive);
  Log other = Log::open(other_root).value();
  ASSERT_EQ(append_test_entry(other, "{expire: 'other'}"), Status());
  append_entries(1);
  fs::copy_file(get_metadata_url(other_root, fmt::format("log/{:020}.json", 1)), get_entry_path(1),
                fs::copy_options::overwrite_existing);
  expect_open_error(StatusCode::kDataLoss, "1.json: it has replaced another entry");
}

TEST_F(LogTest, OpenLogDoesNotReplaceAnEntryThatWasLostSince) {
  Log other = Log::open(root_).value();
  append_entries(1);
  fs::remove(get_entry_path(1));
  EXPECT_THAT(get_message(append_test_entry(other, "{expire: 'other'}")),
              HasSubstr("1.json: it is missing, but was written"));
  EXPECT_FALSE(fs::exists(get_entry_path(1)));
}

TEST_F(LogTest, OldCheckpointsBecomeSparse) {
  append_entries(600);
  ASSERT_EQ(log_.delete_old_checkpoints(), Status());
  std::set<int> versions;
  for (const auto& file : fs::directory_iterator(get_metadata_url(root_, "checkpoints"))) {
    versions.insert(std::stoi(file.path().filename()));
  }
  EXPECT_THAT(versions, testing::ElementsAre(0, 200, 300, 400, 500, 600));
  EXPECT_EQ(log_.read_snapshot(199).value().partitions_size(), 199);
}

TEST_F(LogTest, MissingEntryIsNeverTheEndOfTheLog) {
  append_entries(103);
  fs::remove_all(get_metadata_url(root_, "checkpoints"));
  for (const int version : {0, 1, 99, 100, 102}) {
    fs::rename(get_entry_path(version), files_.get_root() / "entry");
    expect_open_error(StatusCode::kDataLoss, get_entry_path(version) + ": it is missing");
    EXPECT_EQ(Log::create(root_, {}).status().code(), StatusCode::kDataLoss);
    fs::rename(files_.get_root() / "entry", get_entry_path(version));
  }
}

TEST_F(LogTest, ErrorNamesTheEntryAndTheCause) {
  append_entries(3);
  const std::string path = get_entry_path(2);
  const std::string content = read_metadata_file(path).value();
  replace_text(path, R"("expire":"1")", R"("expire":"7")");
  expect_open_error(StatusCode::kDataLoss, path + ": entry_checksum does not match");
  replace_text(path, R"("format_version": 1)", R"("format_version": 2)");
  expect_open_error(StatusCode::kInvalidArgument, path + ": format_version=2 is newer");
  proto::DatasetEntry entry = parse_entry(content).value();
  entry.set_entry_id("other");
  std::ofstream(path) << serialize_entry(entry);
  expect_open_error(StatusCode::kDataLoss, get_entry_path(3) + ": its previous_checksum differs");
  fs::copy_file(get_entry_path(1), path, fs::copy_options::overwrite_existing);
  expect_open_error(StatusCode::kDataLoss, path + ": it has version=1");
}

TEST_F(LogTest, AbsentOrReplacedRootIsUnavailable) {
  append_entries(1);
  const std::string dataset_id = log_.get_snapshot().settings().dataset_id();
  fs::rename(root_, root_ + "-moved");
  expect_open_error(StatusCode::kNotFound, "is no dataset");
  for (const bool is_replaced : {false, true}) {
    if (is_replaced) {
      Log other = Log::create(root_, {}).value();
      ASSERT_EQ(append_test_entry(other, "{expire: 'x'}"), Status());
    }
    EXPECT_EQ(Log::open(root_, dataset_id).status().code(), StatusCode::kUnavailable);
    EXPECT_EQ(append_test_entry(log_, "{expire: 'a'}").code(), StatusCode::kUnavailable);
    EXPECT_FALSE(fs::exists(is_replaced ? get_entry_path(2) : root_));
  }
  EXPECT_EQ(Log::open(root_ + "-moved", dataset_id).status(), Status());
  EXPECT_EQ(Log::create(root_, {}).status().code(), StatusCode::kAlreadyExists);
}

TEST_F(LogTest, IndexOfASourceTableIsRecomputed) {
  proto::SourceTable table;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "rows {file {url: 'a' digest {checksum: 5}} record_count: 2}"
      "rows {file {url: 'b' digest {checksum: 5}} record_count: 2 original {index: 0}}",
      &table));
  const proto::SourceTableInfo info = write_source_table(root_, table).value();
  EXPECT_EQ(write_source_table(root_, table).value().table_id(), info.table_id());
  EXPECT_EQ(info.totals().record_count(), 2);
  EXPECT_EQ(info.alias_count(), 1);
  const std::string stem = get_metadata_url(root_, "sources/" + info.table_id());
  const auto expect_indexes = [&] {
    EXPECT_THAT(read_checksum_index(root_, info.table_id()).value(), testing::ElementsAre(5, 0));
    const auto entries = read_url_index(root_, info.table_id()).value();
    EXPECT_EQ(entries.at(1).url_hash, hash_url("b"));
    EXPECT_EQ(entries.at(1).source_hash, entries.at(0).source_hash);
  };
  fs::rename(stem + ".table", stem + ".moved");
  expect_indexes();
  EXPECT_THAT(get_message(read_source_table(root_, info.table_id()).status()),
              HasSubstr(".table is missing"));
  fs::rename(stem + ".moved", stem + ".table");
  fs::rename(stem + ".urls", stem + ".checksums");
  expect_indexes();
  std::ofstream(stem + ".table", std::ios::app) << 'x';
  EXPECT_THAT(get_message(read_url_index(root_, info.table_id()).status()),
              HasSubstr(".table is damaged"));
}

TEST_F(LogTest, LeaseLastsFromItsRenewalToItsRelease) {
  proto::Transaction transaction;  // It began in 1970.
  transaction.set_transaction_id("t");
  EXPECT_TRUE(has_lease_expired(root_, transaction).value());
  ASSERT_EQ(renew_lease(root_, "t"), Status());
  ASSERT_EQ(release_lease(root_, "other"), Status());
  EXPECT_FALSE(has_lease_expired(root_, transaction).value());
  ASSERT_EQ(release_lease(root_, "t"), Status());
  EXPECT_TRUE(has_lease_expired(root_, transaction).value());
  ASSERT_EQ(delete_ended_leases(log_), Status());
  EXPECT_TRUE(fs::is_empty(get_metadata_url(root_, "leases")));
}

}  // namespace
}  // namespace rangesort::dataset
