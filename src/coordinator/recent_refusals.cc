#include "coordinator/recent_refusals.h"

#include <algorithm>
#include <chrono>

#include "base/late_output.h"
#include "base/refusal_reason.h"
#include "base/sizes.h"

namespace rangesort::coordinator {
namespace {

constexpr std::chrono::milliseconds kRetention = std::chrono::hours(24);
constexpr size_t kMaxTextBytes = 4 * kKiB;

}  // namespace

std::optional<proto::Refusal> find_refusal_change(proto::Refusal submission,
                                                  const proto::ClientReply& reply,
                                                  const proto::PersistentState& state) {
  const auto code = static_cast<StatusCode>(reply.error_code());
  if (code == StatusCode::kUnavailable) return std::nullopt;  // The client repeats the submission.
  const std::string first_url(get_first_output_url(submission.output_url()));
  const std::string& reason = reply.error_reason();
  const bool is_archived = first_url != submission.output_url() &&
                           (reason == kReasonNoFiles || reason == kReasonNoRecords);
  submission.set_output_url(first_url.substr(0, kMaxTextBytes));
  if (code != StatusCode::kOk && reason != kReasonAllSorted && !is_archived) {
    submission.set_message(reply.error_message().substr(0, kMaxTextBytes));
    return submission;
  }
  const bool has_refusal = std::ranges::count(state.refusals(), submission.output_url(),
                                              &proto::Refusal::output_url) > 0;
  submission.clear_dataset();
  return has_refusal ? std::optional(std::move(submission)) : std::nullopt;
}

std::vector<monitoring::Refusal> list_recent_refusals(const proto::PersistentState& state,
                                                      int64_t now_unix_ms) {
  std::vector<monitoring::Refusal> refusals;
  for (const proto::Refusal& refusal : state.refusals()) {
    if (now_unix_ms - refusal.unix_ms() >= kRetention.count()) continue;
    refusals.push_back({refusal.output_url(), refusal.message()});
  }
  return refusals;
}

}  // namespace rangesort::coordinator
