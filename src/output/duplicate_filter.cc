#include "output/duplicate_filter.h"

#include <utility>

#include "sort/record_format.h"

namespace rangesort::output {
namespace {

// A larger copy is freed before the next one is made.
constexpr size_t kMaxRetainedBytes = 128 * kKiB;

}  // namespace

Result<DuplicateFilter::Bytes> DuplicateFilter::add_record(std::string_view key, Bytes record,
                                                           Bytes item) {
  if (has_group_) RS_RETURN_IF_ERROR(rule_.check_padding(group_start_, key));
  RS_ASSIGN_OR_RETURN(const bool is_new, is_new_record(key, record));
  if (rule_.keep == DuplicateRule::Keep::kLast) item = std::exchange(pending_item_, item);
  return is_new ? item : Bytes();
}

void DuplicateFilter::copy_pending_item() {
  if (pending_item_.data() == pending_copy_.data()) return;
  if (pending_copy_.capacity() > kMaxRetainedBytes) pending_copy_ = std::vector<std::byte>();
  pending_copy_.assign(pending_item_.begin(), pending_item_.end());
  pending_item_ = pending_copy_;
}

Result<bool> DuplicateFilter::is_new_record(std::string_view key, Bytes record) {
  const bool is_new_group = start_group(rule_.groups.get_group(key));
  if (rule_.keep != DuplicateRule::Keep::kDistinct) return is_new_group;
  if (is_new_group) group_records_.clear();
  return group_records_.insert(compute_fingerprint(record, seed_));
}

// Returns false if `group` is the current one.
bool DuplicateFilter::start_group(std::string_view group) {
  const std::string_view start = sort::truncate_key(group);
  const Fingerprint fingerprint = start.size() == group.size()
                                      ? Fingerprint()
                                      : compute_fingerprint(std::as_bytes(std::span(group)), seed_);
  if (has_group_ && start == group_start_ && fingerprint == group_fingerprint_) return false;
  has_group_ = true;
  group_start_ = start;
  group_fingerprint_ = fingerprint;
  return true;
}

}  // namespace rangesort::output
