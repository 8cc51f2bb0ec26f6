// The JSON form of statuses, shared by `--json` and the HTTP API.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "proto/client.pb.h"

namespace rangesort::monitoring {

// Returns the enumerator in lower case.
std::string get_job_state_name(proto::JobState state);

// Strings in the results may be invalid UTF-8: serialize them with serialize_json.
nlohmann::ordered_json convert_to_json(const proto::JobStatus& status);
nlohmann::ordered_json convert_to_json(const proto::JobError& error);
nlohmann::ordered_json convert_to_json(const proto::WorkerStatus& status);
nlohmann::ordered_json convert_to_json(const proto::JobEvent& event);  // {time, type, message}
nlohmann::ordered_json convert_to_json(const proto::TimelineEntry& entry);
nlohmann::ordered_json convert_to_json(const proto::JobDetails& details);

// Returns an array with convert_to_json of each element of `messages`.
template <typename Messages, typename Json = nlohmann::ordered_json>
Json convert_to_json_array(const Messages& messages) {
  Json array = Json::array();
  for (const auto& message : messages) array.push_back(convert_to_json(message));
  return array;
}

// Returns `value` as one line of valid UTF-8. Invalid sequences in strings become U+FFFD.
std::string serialize_json(const nlohmann::ordered_json& value);

}  // namespace rangesort::monitoring
