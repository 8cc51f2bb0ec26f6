#include "fetch/fetch_schedule.h"

#include <gtest/gtest.h>

#include <set>

#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;
using Outcome = FetchSchedule::Outcome;

constexpr FetchSchedule::Time kStartTime(1h);

// A window of empty slices, in which run r is on holders r, r + 1, ... modulo `holder_count`.
struct ScheduledWindow {
  ScheduledWindow(uint32_t run_count, uint32_t holder_count, uint32_t copy_count, uint32_t seed = 1)
      : table(1, run_count), schedule(window, seed, kStartTime) {
    auto locations = std::make_shared<RunLocationSnapshot>();
    for (uint32_t index = 0; index < holder_count; ++index) {
      locations->holders.push_back({std::to_string(index)});
    }
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      std::vector<uint32_t>& holders = locations->run_holders.emplace_back();
      while (holders.size() < copy_count) {
        holders.push_back((run_id + holders.size()) % holder_count);
      }
    }
    schedule.set_locations(locations);
    schedule.update_assignments();
  }

  FetchSchedule::Request start_request(FetchSchedule::Time now = kStartTime) {
    const std::optional<FetchSchedule::Request> request = schedule.start_request(now);
    RS_CHECK(request.has_value());
    return *request;
  }

  FetchSchedule::Request deliver_request() {
    FetchSchedule::Request request = start_request();
    for (const uint32_t run_id : request.run_ids) {
      EXPECT_TRUE(window.allocate_slice(run_id, 0).ok());
      window.complete_slice(run_id);
    }
    schedule.finish_request(request.holder_index, Outcome::kDelivered, kStartTime);
    return request;
  }

  RunLocationTable table;
  WindowSlices window{{.locations = &table, .record_size = 1}};
  FetchSchedule schedule;
};

TEST(FetchScheduleTest, SendsOneRequestPerHolderInStaggeredOrder) {
  std::set<uint32_t> first_holders;
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    ScheduledWindow fetch(4000, 1000, 1, seed);
    first_holders.insert(fetch.deliver_request().holder_index);
    for (int count = 1; count < 1000; ++count) {
      ASSERT_EQ(fetch.deliver_request().run_ids.size(), 4U);
    }
    EXPECT_TRUE(fetch.window.is_complete());
  }
  EXPECT_GE(first_holders.size(), 18U);
}

TEST(FetchScheduleTest, DividesRequestsAboveTheRunLimit) {
  ScheduledWindow fetch(kMaxRunsPerRequest + 1, 1, 1);
  EXPECT_EQ(fetch.deliver_request().run_ids.size(), kMaxRunsPerRequest);
  EXPECT_EQ(fetch.deliver_request().run_ids.size(), 1U);
  EXPECT_TRUE(fetch.window.is_complete());
}

TEST(FetchScheduleTest, StopsAlternatingBetweenTwoSlowHolders) {
  ScheduledWindow fetch(1, 2, 2);
  FetchSchedule::Time now = kStartTime;
  for (const int attempt : {0, 1, 2}) {
    const FetchSchedule::Request request = fetch.start_request(now);
    EXPECT_EQ(request.holder_index, attempt % 2U);
    fetch.schedule.record_silence(request.holder_index, 2s, now += 2s);
    fetch.schedule.update_assignments();
    EXPECT_EQ(fetch.schedule.is_request_current(request.holder_index, request.run_ids),
              attempt == 2);
    fetch.schedule.finish_request(request.holder_index, Outcome::kCancelled, now);
  }
}

TEST(FetchScheduleTest, ReportsSlowHoldersOnlyIfTheyAreFew) {
  for (const int slow_count : {1, 4, 30}) {
    ScheduledWindow fetch(100, 100, 1);
    for (int count = 0; count < slow_count; ++count) fetch.start_request();
    for (int count = slow_count; count < 100; ++count) fetch.deliver_request();
    EXPECT_EQ(fetch.schedule.get_problem(kStartTime + 500ms).slow_worker_ids_size(), 0);
    EXPECT_EQ(fetch.schedule.get_problem(kStartTime + 2s).slow_worker_ids_size(),
              slow_count == 30 ? 0 : slow_count);
    EXPECT_FALSE(fetch.schedule.is_blocked());
  }
}

}  // namespace
}  // namespace rangesort::fetch
