#include "base/refusal_list.h"

#include "base/refusal_reason.h"

namespace rangesort {

void RefusalList::add_error(Status error) {
  const std::string reason = get_attached_reason(error);
  common_reason_ = count_ == 0 || reason == common_reason_ ? reason : "";
  ++count_;
  if (shown_errors_.size() < kMaxShownCount) shown_errors_.push_back(std::move(error));
}

void RefusalList::add_list(const RefusalList& other) {
  for (const Status& error : other.shown_errors_) add_error(error);
  if (other.count_ > 0 && other.common_reason_.empty()) common_reason_.clear();
  count_ += other.count_ - other.shown_errors_.size();
}

Status RefusalList::get_status() const {
  if (count_ == 0) return absl::OkStatus();
  std::string message = get_message(shown_errors_[0]);
  if (count_ > 1) {
    message = fmt::format("{} problems:", count_);
    for (size_t index = 0; index < shown_errors_.size(); ++index) {
      message += fmt::format(" ({}) {}.", index + 1, get_message(shown_errors_[index]));
    }
  }
  if (count_ > shown_errors_.size()) {
    message += fmt::format(" And {} more.", count_ - shown_errors_.size());
  }
  return attach_reason(
      attach_path(absl::InvalidArgumentError(message), get_attached_path(shown_errors_[0])),
      common_reason_);
}

}  // namespace rangesort
