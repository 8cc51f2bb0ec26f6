#include "fetch/fetch_schedule.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Duration = FetchSchedule::Duration;
using Outcome = FetchSchedule::Outcome;
using Signal = FetchSchedule::Signal;

constexpr auto kStep = 50ms;
constexpr proto::FetchTimeouts kTimeouts;

enum class Behavior { kDeliver, kConfirm, kStaySilent, kRefuseConnection, kRefuseRequest };

// Runs a schedule for a window of empty slices against holders of the given behaviors. Run r is on
// holders r, r + 1, ... modulo `holder_count`.
struct ScheduledWindow {
  struct Report {
    Duration time;
    size_t holder_count;
  };

  ScheduledWindow(uint32_t run_count, uint32_t holder_count, uint32_t copy_count, Behavior behavior,
                  FetchSchedule::Options options = {})
      : behaviors(holder_count, behavior),
        window(run_count),
        schedule(window, std::move(options), {}) {
    for (uint32_t index = 0; index < holder_count; ++index) {
      locations.holders.push_back({std::to_string(index)});
    }
    for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
      std::vector<uint32_t>& holders = locations.run_holders.emplace_back();
      while (holders.size() < copy_count) {
        holders.push_back((run_id + holders.size()) % holder_count);
      }
    }
    schedule.set_locations(std::make_shared<RunLocationSnapshot>(locations));
  }

  void set_holders(uint32_t run_id, std::vector<uint32_t> holder_indexes) {
    locations.run_holders[run_id] = std::move(holder_indexes);
    schedule.set_locations(std::make_shared<RunLocationSnapshot>(locations));
  }

  void run_for(Duration duration, Duration step = kStep) {
    for (const Duration end = elapsed + duration; elapsed < end && !window.is_complete();) {
      schedule.update_assignments();
      std::erase_if(requests, [&](const auto& entry) {
        if (schedule.is_request_current(entry.first, entry.second)) return false;
        schedule.finish_request(entry.first, Outcome::kCancelled);
        return true;
      });
      if (const auto problem = schedule.take_report()) {
        reports.push_back({elapsed, static_cast<size_t>(problem->unreachable_worker_ids_size())});
      }
      while (const auto request = schedule.start_request()) {
        requests[request->holder_index] = request->run_ids;
        requested_holders.push_back(request->holder_index);
      }
      peak_request_count = std::max(peak_request_count, requests.size());
      schedule.advance_time(FetchSchedule::Time(elapsed += step));
      std::erase_if(requests, [&](const auto& entry) {
        const std::optional<Outcome> outcome = answer_request(entry.first, entry.second);
        if (outcome) schedule.finish_request(entry.first, *outcome);
        return outcome.has_value();
      });
    }
  }

  std::optional<Outcome> answer_request(uint32_t index, const std::vector<uint32_t>& run_ids) {
    switch (behaviors[index]) {
      case Behavior::kDeliver:
        for (const uint32_t run_id : run_ids) window.complete_slice(run_id);
        return Outcome::kDelivered;
      case Behavior::kRefuseConnection:
        return Outcome::kBroken;
      case Behavior::kRefuseRequest:
        return Outcome::kRefused;
      case Behavior::kConfirm:
        if (elapsed % kTimeouts.confirmation_interval == 0s) {
          schedule.record_signal(index, Signal::kConfirmation);
        }
        break;
      case Behavior::kStaySilent:
        break;
    }
    return schedule.has_timed_out(index) ? std::optional(Outcome::kTimedOut) : std::nullopt;
  }

  std::vector<Behavior> behaviors;
  RunLocationSnapshot locations;
  DeliveredRuns window;
  FetchSchedule schedule;
  Duration elapsed{};
  std::map<uint32_t, std::vector<uint32_t>> requests;  // By holder index.
  std::vector<uint32_t> requested_holders;
  size_t peak_request_count = 0;
  std::vector<Report> reports;
};

TEST(FetchScheduleTest, SendsOneRequestPerHolderInStaggeredOrder) {
  std::set<uint32_t> first_holders;
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    ScheduledWindow fetch(4000, 1000, 1, Behavior::kDeliver, {.seed = seed});
    fetch.run_for(1min);
    EXPECT_TRUE(fetch.window.is_complete());
    EXPECT_EQ(fetch.requested_holders.size(), 1000U);
    first_holders.insert(fetch.requested_holders.front());
  }
  EXPECT_GE(first_holders.size(), 18U);
}

TEST(FetchScheduleTest, DividesRequestsAboveTheRunLimit) {
  ScheduledWindow fetch(kMaxRunsPerRequest + 1, 1, 1, Behavior::kDeliver);
  fetch.run_for(kStep);
  EXPECT_TRUE(fetch.window.has_slice(kMaxRunsPerRequest - 1));
  EXPECT_FALSE(fetch.window.is_complete());
  fetch.run_for(kStep);
  EXPECT_TRUE(fetch.window.is_complete());
}

TEST(FetchScheduleTest, WaitsForConfirmingHoldersWithoutReportOrRetry) {
  ScheduledWindow fetch(250, 250, 1, Behavior::kConfirm,
                        {.max_request_count = 12, .max_waiting_count = 100});
  fetch.run_for(10min);
  EXPECT_THAT(fetch.reports, IsEmpty());
  EXPECT_EQ(fetch.requested_holders.size(), 100U);
  EXPECT_TRUE(fetch.schedule.is_blocked());
}

TEST(FetchScheduleTest, AsksFurtherHoldersOnlyInPlaceOfThoseThatConfirm) {
  ScheduledWindow fetch(250, 250, 1, Behavior::kStaySilent, {.max_request_count = 12});
  fetch.run_for(kStep);
  fetch.behaviors[fetch.requested_holders.front()] = Behavior::kConfirm;
  fetch.run_for(5s);
  EXPECT_EQ(fetch.requested_holders.size(), 13U);
  std::ranges::fill(fetch.behaviors, Behavior::kConfirm);
  fetch.run_for(1min);
  EXPECT_EQ(fetch.requests.size(), 250U);
}

TEST(FetchScheduleTest, BoundsTheExpectedBytesInFlight) {
  for (const auto& [response_bytes, request_count] : {std::pair{256 * kKiB, 32U}, {kGiB, 8U}}) {
    ScheduledWindow fetch(250, 250, 1, Behavior::kDeliver,
                          {.max_request_count = 64, .batch_bytes = 250 * response_bytes});
    fetch.run_for(1min);
    EXPECT_EQ(fetch.peak_request_count, request_count);
  }
}

TEST(FetchScheduleTest, RetriesOverloadedHolderWithoutReport) {
  ScheduledWindow fetch(1, 1, 1, Behavior::kRefuseRequest);
  fetch.run_for(1min);
  EXPECT_THAT(fetch.reports, IsEmpty());
  EXPECT_NEAR(fetch.requested_holders.size(), 1min / kTimeouts.max_retry_delay, 20);
}

TEST(FetchScheduleTest, ReportsSilentHolderEverySecondAcrossConnections) {
  ScheduledWindow fetch(20, 20, 1, Behavior::kDeliver);
  fetch.behaviors[7] = Behavior::kStaySilent;
  fetch.run_for(30s);
  EXPECT_EQ(std::ranges::count(fetch.requested_holders, 7), 3);  // At 0, 8 and 24 s.
  ASSERT_EQ(fetch.reports.size(), 27U);
  EXPECT_GE(fetch.reports.front().time, kTimeouts.unreachable_timeout);
  for (const auto& report : fetch.reports) EXPECT_EQ(report.holder_count, 1U);
}

TEST(FetchScheduleTest, StopsReportingHolderThatConfirmsAgain) {
  for (const Behavior failure : {Behavior::kStaySilent, Behavior::kRefuseConnection}) {
    ScheduledWindow fetch(1, 1, 1, failure);
    fetch.run_for(5s);
    EXPECT_GE(fetch.reports.size(), 2U);
    fetch.behaviors[0] = Behavior::kConfirm;
    fetch.run_for(kTimeouts.max_retry_delay + kTimeouts.confirmation_interval);
    fetch.reports.clear();
    fetch.run_for(1min);
    EXPECT_THAT(fetch.reports, IsEmpty());
  }
}

TEST(FetchScheduleTest, IsolatedReducerReportsAllHoldersPromptly) {
  for (const Behavior failure : {Behavior::kStaySilent, Behavior::kRefuseConnection}) {
    ScheduledWindow fetch(250, 250, 1, failure, {.max_request_count = 6});
    fetch.run_for(kTimeouts.get_isolation_report_delay() + kStep,
                  failure == Behavior::kStaySilent ? kStep : 5ms);
    ASSERT_FALSE(fetch.reports.empty());
    EXPECT_EQ(fetch.reports.back().holder_count, 250U);
  }
}

TEST(FetchScheduleTest, FanOutKeepsItsLimit) {
  ScheduledWindow fetch(250, 250, 1, Behavior::kStaySilent,
                        {.get_fan_out_count = [] { return 100; }});
  fetch.run_for(1min);
  EXPECT_EQ(fetch.peak_request_count, 100U);
  EXPECT_EQ(fetch.reports.back().holder_count, 250U);
}

TEST(FetchScheduleTest, OwnPauseIsNoSilenceOfTheHolder) {
  ScheduledWindow fetch(1, 2, 2, Behavior::kStaySilent);
  fetch.run_for(3min, 1min);
  fetch.run_for(kStep);
  EXPECT_THAT(fetch.reports, IsEmpty());
  EXPECT_THAT(fetch.requested_holders, ElementsAre(0));
}

TEST(FetchScheduleTest, ConnectionClosedDuringOwnPauseIsNoErrorOfTheHolder) {
  ScheduledWindow fetch(1, 1, 1, Behavior::kRefuseConnection);
  fetch.run_for(1min, 3s);
  EXPECT_EQ(fetch.requested_holders.size(), 20U);
  EXPECT_THAT(fetch.reports, IsEmpty());
}

TEST(FetchScheduleTest, StopsAlternatingBetweenTwoSilentHolders) {
  ScheduledWindow fetch(1, 2, 2, Behavior::kStaySilent);
  fetch.run_for(kTimeouts.connection_timeout);
  EXPECT_THAT(fetch.requested_holders, ElementsAre(0, 1, 0));
}

TEST(FetchScheduleTest, LeavesStalledHolderOnceAnotherCopyIsListedFirst) {
  ScheduledWindow fetch(1, 2, 2, Behavior::kDeliver);
  fetch.behaviors[0] = Behavior::kConfirm;
  fetch.run_for(1min);
  EXPECT_FALSE(fetch.window.is_complete());
  fetch.set_holders(0, {1, 0});
  fetch.run_for(kStep);
  EXPECT_TRUE(fetch.window.is_complete());
}

TEST(FetchScheduleTest, TriesFailedHolderAtOnceWhenItMovesToTheFront) {
  ScheduledWindow fetch(1, 2, 2, Behavior::kConfirm);
  fetch.behaviors[0] = Behavior::kRefuseConnection;
  fetch.run_for(kStep);
  fetch.set_holders(0, {1, 0});
  fetch.run_for(1min);
  fetch.behaviors[0] = Behavior::kDeliver;
  fetch.set_holders(0, {0, 1});
  fetch.run_for(kStep);
  EXPECT_TRUE(fetch.window.is_complete());
}

TEST(FetchScheduleTest, ReturnsFromStalledHolderToTheFirstCopyAtGrowingIntervals) {
  ScheduledWindow fetch(1, 2, 2, Behavior::kConfirm);
  fetch.behaviors[0] = Behavior::kRefuseConnection;
  fetch.run_for(20s);
  EXPECT_EQ(std::ranges::count(fetch.requested_holders, 0), 5);  // At 0, 1, 3, 7 and 15 s.
  fetch.behaviors[0] = Behavior::kDeliver;
  fetch.run_for(20s);
  EXPECT_TRUE(fetch.window.is_complete());
}

}  // namespace
}  // namespace rangesort::fetch
