#include "dataset/released_job.h"

#include <algorithm>

#include "dataset/log.h"
#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

Result<std::optional<Log>> find_log(const proto::DatasetBinding& binding) {
  Result<Log> log = Log::open(binding.root_url());
  if (absl::IsNotFound(log.status())) return std::nullopt;
  RS_RETURN_IF_ERROR(log.status());
  if (log->get_snapshot().settings().dataset_id() != binding.dataset_id()) return std::nullopt;
  return *std::move(log);
}

}  // namespace

Result<bool> is_dataset_absent(const proto::DatasetBinding& binding) {
  RS_ASSIGN_OR_RETURN(const std::optional<Log> log, find_log(binding));
  return !log.has_value();
}

Result<bool> may_have_other_output(const proto::JobRecord& job,
                                   std::optional<int64_t> known_commit_unix_ms) {
  const proto::DatasetBinding& binding = job.request().dataset();
  RS_ASSIGN_OR_RETURN(const std::optional<Log> log, find_log(binding));
  if (!log) return true;
  const proto::DatasetSnapshot& snapshot = log->get_snapshot();
  if (find_job_transaction(snapshot, job.job_id()) != nullptr) return true;
  const proto::Partition* const partition = find_partition(snapshot, binding.partition());
  const auto is_other = [&](const proto::DatasetOutput& output) {
    return output.job_id() == job.job_id() && output.commit_unix_ms() != known_commit_unix_ms;
  };
  return partition != nullptr && (std::ranges::any_of(partition->outputs(), is_other) ||
                                  std::ranges::any_of(partition->retired_outputs(), is_other,
                                                      &proto::RetiredOutput::output));
}

}  // namespace rangesort::dataset
