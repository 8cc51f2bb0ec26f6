#include "scheduler/jobs/map_messages.h"

#include "partition/identity_hash.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "scheduler/jobs/plan_stage.h"

namespace rangesort::scheduler {
namespace {

constexpr uint32_t kTypicalLineBytes = 100;

}  // namespace

std::shared_ptr<const proto::CoordinatorMessage> create_context_message(const proto::JobRecord& job,
                                                                        bool requests_inventory) {
  auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::JobContext& context = *message->mutable_job_context();
  context.set_run_set_id(job.run_set_id());
  *context.mutable_format() = proto::make_run_format(job.request());
  context.set_requests_inventory(requests_inventory);
  if (job.has_partitioning()) *context.mutable_partitioning() = job.partitioning();
  return message;
}

proto::MapTask create_map_task(const proto::JobRecord& job, const proto::Split& split,
                               partition::Extents extents) {
  proto::MapTask task;
  *task.mutable_extents() = std::move(extents);
  task.set_record_terminator(job.request().input_options().record_terminator());
  task.set_split_id(split.id());
  task.set_run_record_count(split.run_record_count());
  if (job.request().has_text_format()) {
    *task.mutable_format() = proto::make_record_format(job.request());
    task.set_max_bad_record_count(job.request().input_options().max_bad_record_count());
    if (split.has_record_start_offset()) task.set_record_start_offset(split.record_start_offset());
  }
  const proto::JobRequest& request = job.request();
  const uint32_t record_bytes =
      request.has_text_format() ? kTypicalLineBytes : request.record_size();
  *task.mutable_sample_rates() = provenance::compute_sample_rates(job.input_bytes(), record_bytes,
                                                                  job.packed_inputs().file_count());
  return task;
}

uint64_t compute_map_hash(const proto::JobRequest& request, uint64_t split_id,
                          uint64_t version_hash) {
  partition::IdentityHash hash(split_id);
  // A continued job may change these two, on which a map's failure depends.
  if (request.has_text_format()) {
    hash.add_values(
        {request.input_options().max_bad_record_count(), request.text_format().column_count()});
  }
  return hash.add_values({version_hash}).get_hash();
}

float compute_scratch_load(const Context& context, const Cluster& cluster,
                           const proto::JobRecord& job) {
  return static_cast<float>(job.input_bytes()) /
         static_cast<float>(sum_scratch_bytes(context, cluster, job) + 1);
}

}  // namespace rangesort::scheduler
