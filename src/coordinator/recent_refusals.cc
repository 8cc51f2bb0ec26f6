#include "coordinator/recent_refusals.h"

#include <chrono>

#include "base/late_output.h"
#include "base/refusal_reason.h"

namespace rangesort::coordinator {
namespace {

constexpr size_t kMaxRefusalCount = 20;
constexpr std::chrono::hours kRetention(24);

}  // namespace

void RecentRefusals::record_reply(const std::string& output_url, const proto::ClientReply& reply,
                                  SteadyTime now) {
  const auto code = static_cast<StatusCode>(reply.error_code());
  if (code == StatusCode::kUnavailable) return;  // The client repeats the submission.
  const std::string first_url(get_first_output_url(output_url));
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.refusal.output_url == first_url; });
  const std::string& reason = reply.error_reason();
  const bool is_archived =
      first_url != output_url && (reason == kReasonNoFiles || reason == kReasonNoRecords);
  if (code == StatusCode::kOk || reason == kReasonAllSorted || is_archived) return;
  entries_.push_back({now, {first_url, reply.error_message()}});
  if (entries_.size() > kMaxRefusalCount) entries_.pop_front();
}

std::vector<monitoring::Refusal> RecentRefusals::list_refusals(SteadyTime now) const {
  std::vector<monitoring::Refusal> refusals;
  for (const Entry& entry : entries_) {
    if (now - entry.time < kRetention) refusals.push_back(entry.refusal);
  }
  return refusals;
}

}  // namespace rangesort::coordinator
