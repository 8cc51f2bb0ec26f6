// The JSON form of statuses, shared by `--json` and the HTTP API.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "proto/client.pb.h"

// The JSON library finds these by argument-dependent lookup, also for the elements of a container.
// Strings in the results may be invalid UTF-8: serialize them with serialize_json.
namespace rangesort::proto {

void to_json(nlohmann::ordered_json& json, const JobStatus& status);
void to_json(nlohmann::ordered_json& json, const JobError& error);
void to_json(nlohmann::ordered_json& json, const WorkerStatus& status);
void to_json(nlohmann::ordered_json& json, const JobEvent& event);
void to_json(nlohmann::ordered_json& json, const JobDetails& details);

}  // namespace rangesort::proto

namespace rangesort::monitoring {

// Returns the enumerator in lower case.
std::string get_job_state_name(proto::JobState state);

// Returns `value` as one line of valid UTF-8. Invalid sequences in strings become U+FFFD.
std::string serialize_json(const nlohmann::ordered_json& value);

}  // namespace rangesort::monitoring
