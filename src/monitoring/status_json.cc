#include "monitoring/status_json.h"

#include <absl/strings/ascii.h>
#include <nlohmann/json.hpp>

#include <map>

#include "base/units.h"
#include "monitoring/next_steps.h"
#include "proto/persistent_state.h"

namespace rangesort::monitoring {
namespace {

using Json = nlohmann::ordered_json;

Json convert_empty_to_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json convert_counters(const proto::TaskCounters& counters) {
  return {{"total", counters.total()},
          {"completed", counters.completed()},
          {"attempts", counters.attempts()},
          {"reruns", counters.reruns()}};
}

// Protobuf maps have no defined order, so the keys are sorted.
Json convert_seconds(const google::protobuf::Map<std::string, double>& seconds) {
  return std::map<std::string, double>(seconds.begin(), seconds.end());
}

Json convert_bad_files(const google::protobuf::RepeatedPtrField<proto::BadFile>& files) {
  Json elements = Json::array();
  for (const proto::BadFile& file : files) {
    elements.push_back({{"url", file.url()}, {"code", file.code()}, {"message", file.message()}});
  }
  return elements;
}

}  // namespace

std::string get_job_state_name(proto::JobState state) {
  return absl::AsciiStrToLower(proto::JobState_Name(state));
}

Json convert_to_json(const proto::JobError& error) {
  return {{"code", error.code()},
          {"message", error.message()},
          {"path", convert_empty_to_null(error.path())},
          {"worker", convert_empty_to_null(error.worker())},
          {"retryable", error.retryable()}};
}

Json convert_to_json(const proto::JobStatus& status) {
  return {
      {"job_id", status.job_id()},
      {"state", get_job_state_name(status.state())},
      {"error", status.has_error() ? convert_to_json(status.error()) : Json()},
      {"phase", proto::get_phase_name(status.phase())},
      {"elapsed_seconds", status.elapsed_seconds()},
      {"input_bytes", status.input_bytes()},
      {"is_size_estimated", status.is_size_estimated()},
      {"stored_input_bytes",
       status.has_stored_input_bytes() ? Json(status.stored_input_bytes()) : Json()},
      {"stored_output_bytes",
       status.has_stored_output_bytes() ? Json(status.stored_output_bytes()) : Json()},
      {"maps", convert_counters(status.maps())},
      {"reduces", convert_counters(status.reduces())},
      {"workers", {{"alive", status.workers().alive()}, {"lost", status.workers().lost()}}},
      {"rejected_stale_commits", status.rejected_stale_commits()},
      {"coordinator_restarts", status.coordinator_restarts()},
      {"blocked_reason", convert_empty_to_null(status.blocked_reason())},
      {"estimated_finish_time", status.has_estimated_finish_unix_ms()
                                    ? Json(format_timestamp(status.estimated_finish_unix_ms()))
                                    : Json()},
      {"deadline_at_risk", status.deadline_at_risk()},
      {"late_files",
       std::vector<std::string>(status.late_files().begin(), status.late_files().end())},
      {"changed_files",
       std::vector<std::string>(status.changed_files().begin(), status.changed_files().end())},
      {"bad_files", convert_bad_files(status.bad_files())},
      {"omitted_files", convert_bad_files(status.omitted_files())},
      {"removed_sources",
       std::vector<std::string>(status.removed_sources().begin(), status.removed_sources().end())},
      {"input_warning", convert_empty_to_null(status.input_warning())},
      {"output", status.output()},
      {"progress", status.progress()},
      {"bytes_per_second",
       status.has_bytes_per_second() ? Json(status.bytes_per_second()) : Json()},
      {"submit_time", format_timestamp(status.submit_unix_ms())},
      {"stopped_seconds", status.stopped_seconds()},
      {"deadline",
       status.has_deadline_unix_ms() ? Json(format_timestamp(status.deadline_unix_ms())) : Json()},
      {"phase_seconds", convert_seconds(status.phase_seconds())},
      {"activity_seconds", convert_seconds(status.activity_seconds())},
      {"bottleneck", convert_empty_to_null(status.bottleneck())},
      {"reexecuted_bytes", status.reexecuted_bytes()},
      {"shuffle_bytes", status.shuffle_bytes()},
      {"cleaned_up", status.cleaned_up()},
      {"next_steps", list_next_steps(status)},
  };
}

Json convert_to_json(const proto::WorkerStatus& status) {
  return {{"worker_id", status.worker_id()},
          {"address", status.address()},
          {"process_id", status.process_id()},
          {"state", status.state()},
          {"problem", convert_empty_to_null(status.problem())},
          {"memory_bytes", status.memory_bytes()},
          {"thread_count", status.thread_count()},
          {"running_task_count", status.running_task_count()},
          {"run_count", status.run_count()},
          {"scratch_free_bytes", status.scratch_free_bytes()},
          {"scratch_used_bytes", status.scratch_used_bytes()},
          {"peak_rss_bytes", status.peak_rss_bytes()},
          {"heartbeat_age_seconds", status.heartbeat_age_seconds()},
          {"version", convert_empty_to_null(status.version())},
          {"cpu_count", status.cpu_count()}};
}

Json convert_to_json(const proto::JobEvent& event) {
  return {{"time", format_timestamp(event.unix_ms())},
          {"type", event.type()},
          {"message", event.message()}};
}

Json convert_to_json(const proto::TimelineEntry& entry) {
  const std::string kind = absl::AsciiStrToLower(proto::TaskKind_Name(entry.kind()));
  const bool has_ended = entry.outcome() != proto::TimelineEntry::IN_PROGRESS;
  return {{"worker_id", entry.worker_id()},
          {"kind", kind.substr(0, kind.find("_task"))},
          {"index", entry.index()},
          {"start_unix_ms", entry.start_unix_ms()},
          {"end_unix_ms", has_ended ? Json(entry.end_unix_ms()) : Json()},
          {"outcome", absl::AsciiStrToLower(proto::TimelineEntry::Outcome_Name(entry.outcome()))},
          {"rerun", entry.rerun()},
          {"backup", entry.backup()}};
}

Json convert_to_json(const proto::JobDetails& details) {
  const auto& sizes = details.range_size_bytes();
  return {{"events", convert_to_json_array(details.events())},
          {"timeline", convert_to_json_array(details.timeline())},
          {"range_size_bytes", std::vector<uint64_t>(sizes.begin(), sizes.end())}};
}

std::string serialize_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace rangesort::monitoring
