#include "storage/request_pacer.h"

#include <gtest/gtest.h>

#include "storage/s3_client.h"

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;
using Clock = RequestPacer::Clock;

struct Counts {
  int served = 0;
  int refused = 0;
};

// Offers a request every 100 us for `duration`, to a store that serves one per `service_interval`.
Counts offer_requests(RequestPacer& pacer, Clock::time_point& now, Clock::duration duration,
                      Clock::duration service_interval) {
  Counts counts;
  Clock::time_point next_service_time = now;
  for (const Clock::time_point end_time = now + duration; now < end_time; now += 100us) {
    if (pacer.try_start_request(now)) continue;
    if (now < next_service_time) {
      ++counts.refused;
      pacer.record_throttling(now, now);
    } else {
      ++counts.served;
      next_service_time =
          std::max(next_service_time, now - 10 * service_interval) + service_interval;
      pacer.record_success();
    }
  }
  return counts;
}

TEST(RequestPacerTest, FollowsTheLimitOfTheStoreAndThenRemovesItself) {
  RequestPacer pacer;
  Clock::time_point now(1h);
  const Counts limited = offer_requests(pacer, now, 10s, 20ms);
  EXPECT_GE(limited.served, 450);
  EXPECT_LE(limited.refused, limited.served / 3);
  EXPECT_LE(offer_requests(pacer, now, 10s, 1h).refused, 30);
  offer_requests(pacer, now, 5s, 0s);
  EXPECT_EQ(offer_requests(pacer, now, 1s, 0s).served, 10'000);
}

TEST(RequestPacerTest, CountsConcurrentRefusalsOnce) {
  RequestPacer pacer;
  const Clock::time_point start_time(1h);
  for (int index = 0; index < 100; ++index) pacer.record_throttling(start_time, start_time + 1s);
  EXPECT_EQ(pacer.try_start_request(start_time + 1s), std::nullopt);
  EXPECT_EQ(pacer.try_start_request(start_time + 1s), 1ms);
}

TEST(RequestPacerTest, RecognizesThrottledHeadByItsHeaders) {
  const auto is_throttled_head = [](unsigned status_code, HttpHeaders headers) {
    return is_throttling({.http = {.method = "HEAD"}},
                         {.http = {.status_code = status_code, .headers = std::move(headers)}});
  };
  EXPECT_TRUE(is_throttled_head(503, {{"x-amz-request-id", "1"}}));
  EXPECT_TRUE(
      is_throttled_head(503, {{"x-amz-request-id", "1"}, {"x-minio-error-code", "SlowDown"}}));
  EXPECT_FALSE(
      is_throttled_head(503, {{"x-amz-request-id", "1"}, {"x-minio-error-code", "SlowDownRead"}}));
  EXPECT_FALSE(is_throttled_head(500, {{"x-amz-request-id", "1"}}));
  EXPECT_FALSE(is_throttled_head(503, {}));  // A gateway without a backend.
}

}  // namespace
}  // namespace rangesort::storage
