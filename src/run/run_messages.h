#pragma once

#include "proto/job.pb.h"
#include "run/run_plan.h"

namespace rangesort::run {

// A map annotates its run with a proto::RunSummary that holds the digests of its input.
inline proto::RunSummary make_run_message(const RunSummary& summary) {
  proto::RunSummary message;
  if (!message.ParseFromString(summary.annotation)) message.Clear();
  message.set_run_id(summary.run_id);
  message.set_record_count(summary.record_count);
  message.set_checksum(summary.checksum);
  message.set_stored_bytes(summary.stored_bytes);
  return message;
}

}  // namespace rangesort::run
