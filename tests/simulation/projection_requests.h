// The time that a job waits for the requests of its coordinator and client. The sequences are those
// of src/coordinator/output_operation.cc and of request traces: journal/projection.md.
#pragma once

#include <cstdint>

#include "projection_scenarios.h"
#include "scheduler/scheduler.h"

namespace rangesort::simulation {

// Returns the time of one write of the state log.
double get_append_seconds(const CostModel& costs);

// Returns the time from the client's start until the scheduler has the job.
double compute_submission_seconds(const Scenario& scenario);

// `range_count` is that of the job's output. Only a check uses it.
double compute_operation_seconds(const Scenario& scenario, scheduler::OutputOperation::Kind kind,
                                 uint32_t range_count);

}  // namespace rangesort::simulation
