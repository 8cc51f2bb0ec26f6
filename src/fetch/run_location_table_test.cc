#include "fetch/run_location_table.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "proto/worker.pb.h"

namespace rangesort::fetch {
namespace {

Status apply_text(RunLocationTable& table, const std::string& text) {
  proto::RunLocations update;
  RS_CHECK(google::protobuf::TextFormat::ParseFromString(text, &update));
  return table.apply_update(update);
}

constexpr char kUpdate[] =
    "seal_hash: 7 holders { holder_index: 2 worker_id: 'a' address: 'host:1' } "
    "locations { run_id: 1 holder_indexes: 2 } ";

TEST(RunLocationTableTest, AppliesUpdatesWithoutChangingEarlierSnapshots) {
  RunLocationTable table(7, 2);
  ASSERT_EQ(apply_text(table, kUpdate), Status());
  const auto snapshot = table.get_snapshot();
  ASSERT_EQ(apply_text(table, "seal_hash: 7 locations { run_id: 1 }"), Status());
  EXPECT_EQ(snapshot->holders.at(2), (RunHolder{"a", {"host", 1}}));
  EXPECT_EQ(snapshot->run_holders[1], std::vector<uint32_t>{2});
  EXPECT_TRUE(table.get_snapshot()->run_holders[1].empty());
  EXPECT_EQ(table.get_version(), 2U);
}

TEST(RunLocationTableTest, IgnoresOtherPlan) {
  RunLocationTable table(8, 2);
  EXPECT_EQ(apply_text(table, kUpdate), Status());
  EXPECT_EQ(table.get_version(), 0U);
}

TEST(RunLocationTableTest, InvalidUpdateChangesNothing) {
  RunLocationTable table(7, 2);
  for (const char* invalid_entry :
       {"locations { run_id: 2 }", "locations { holder_indexes: 1 }",
        "holders { worker_id: 'b' address: 'host' }", "holders { address: 'host:1' }",
        "holders { holder_index: 4000000000 worker_id: 'b' address: 'host:1' }"}) {
    SCOPED_TRACE(invalid_entry);
    EXPECT_EQ(apply_text(table, std::string(kUpdate) + invalid_entry).code(),
              StatusCode::kDataLoss);
    EXPECT_TRUE(table.get_snapshot()->holders.empty());
  }
}

}  // namespace
}  // namespace rangesort::fetch
