#pragma once

#include <optional>
#include <string>

#include "dataset/log.h"
#include "model_client.h"

namespace rangesort::simulation {

// Stands for `dataset sync` and `dataset withdraw` on one partition: begins one transaction after
// another in the real log, and submits its job. Until finish_partition, it also begins corrections
// and withdrawals, and abandons transactions whose jobs still run.
class ModelSync final : public ModelClient {
 public:
  ModelSync(World& world, std::string partition, Options options);

  // Succeeds once a later transaction has left no input of the partition to do.
  void finish_partition() { is_finishing_ = true; }
  bool has_succeeded() const override { return has_succeeded_; }

 private:
  enum class Outcome { kUnknown, kEnded, kHasNoWork };

  Status run_transaction();
  Result<dataset::Changes> plan_transaction(const dataset::Log& log, bool is_final);
  Status plan_withdrawal(const proto::Partition& partition, proto::Transaction& transaction);

  std::optional<proto::JobRequest> make_submission() override;
  void handle_job_reply(const proto::ClientRequest& request,
                        const proto::ClientReply& reply) override;

  const std::string partition_;
  proto::DatasetBinding binding_;  // Of the last transaction.
  std::string output_url_;
  Outcome outcome_ = Outcome::kEnded;
  bool is_finishing_ = false;
  bool has_ended_empty_job_ = false;  // Since finish_partition.
  bool has_succeeded_ = false;
};

// Returns whether `status` is OK, and otherwise checks that a fault or a race explains it.
bool check_log_status(World& world, const Status& status);

}  // namespace rangesort::simulation
