#include "proto/submission_history.h"

#include <algorithm>

namespace rangesort::proto {
namespace {

constexpr int kMaxEntryCount = 100;

template <typename Entries, typename Predicate>
void erase_entries(Entries& entries, const Predicate& is_erased) {
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_erased), entries.end());
}

template <typename Entries>
auto& add_entry(Entries& entries) {
  if (entries.size() == kMaxEntryCount) entries.DeleteSubrange(0, 1);
  return *entries.Add();
}

void record_dataset(const DatasetBinding& binding, int64_t unix_ms, PersistentState& state) {
  if (binding.root_url().empty()) return;
  // The dataset may have been moved, or replaced by another.
  erase_entries(*state.mutable_datasets(), [&](const KnownDataset& dataset) {
    return dataset.root_url() == binding.root_url() || dataset.dataset_id() == binding.dataset_id();
  });
  KnownDataset& dataset = add_entry(*state.mutable_datasets());
  dataset.set_root_url(binding.root_url());
  dataset.set_dataset_id(binding.dataset_id());
  dataset.set_submit_unix_ms(unix_ms);
}

}  // namespace

void update_submission_history(const LogRecord& record, PersistentState& state) {
  record_dataset(record.creation().request().dataset(), record.creation().submit_unix_ms(), state);
  if (!record.has_refusal()) return;
  const Refusal& refusal = record.refusal();
  record_dataset(refusal.dataset(), refusal.unix_ms(), state);
  erase_entries(*state.mutable_refusals(),
                [&](const Refusal& other) { return other.output_url() == refusal.output_url(); });
  if (!refusal.message().empty()) add_entry(*state.mutable_refusals()) = refusal;
}

}  // namespace rangesort::proto
