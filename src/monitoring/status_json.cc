#include "monitoring/status_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include <map>

#include "base/units.h"
#include "monitoring/next_steps.h"
#include "proto/persistent_state.h"

namespace rangesort::proto {
namespace {

using Json = nlohmann::ordered_json;

Json convert_empty_to_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

// Protobuf maps have no defined order, so the keys are sorted.
Json convert_seconds(const google::protobuf::Map<std::string, double>& seconds) {
  return std::map<std::string, double>(seconds.begin(), seconds.end());
}

}  // namespace

void to_json(Json& json, const TaskCounters& counters) {
  json = {{"total", counters.total()},
          {"completed", counters.completed()},
          {"attempts", counters.attempts()},
          {"reruns", counters.reruns()}};
}

void to_json(Json& json, const BadFile& file) {
  json = {{"url", file.url()}, {"code", file.code()}, {"message", file.message()}};
  if (!file.output_url().empty()) json["output"] = file.output_url();
  if (!file.job_id().empty()) json["job_id"] = file.job_id();
  if (!file.readable_head().empty()) {
    json["readable_head"] = absl::Base64Escape(file.readable_head());
  }
}

void to_json(Json& json, const JobError& error) {
  json = {{"code", error.code()},
          {"message", error.message()},
          {"path", convert_empty_to_null(error.path())},
          {"worker", convert_empty_to_null(error.worker())},
          {"retryable", error.retryable()}};
  if (!error.reason().empty()) json["reason"] = error.reason();
}

void to_json(Json& json, const JobStatus& status) {
  json = {
      {"job_id", status.job_id()},
      {"state", monitoring::get_job_state_name(status.state())},
      {"error", status.has_error() ? Json(status.error()) : Json()},
      {"phase", get_phase_name(status.phase())},
      {"elapsed_seconds", status.elapsed_seconds()},
      {"input_bytes", status.input_bytes()},
      {"is_size_estimated", status.is_size_estimated()},
      {"stored_input_bytes",
       status.has_stored_input_bytes() ? Json(status.stored_input_bytes()) : Json()},
      {"stored_output_bytes",
       status.has_stored_output_bytes() ? Json(status.stored_output_bytes()) : Json()},
      {"maps", status.maps()},
      {"reduces", status.reduces()},
      {"workers", {{"alive", status.workers().alive()}, {"lost", status.workers().lost()}}},
      {"rejected_stale_commits", status.rejected_stale_commits()},
      {"coordinator_restarts", status.coordinator_restarts()},
      {"blocked_reason", convert_empty_to_null(status.blocked_reason())},
      {"estimated_finish_time", status.has_estimated_finish_unix_ms()
                                    ? Json(format_timestamp(status.estimated_finish_unix_ms()))
                                    : Json()},
      {"deadline_at_risk", status.deadline_at_risk()},
      {"late_files", status.late_files()},
      {"changed_files", status.changed_files()},
      {"bad_files", status.bad_files()},
      {"omitted_files", status.omitted_files()},
      {"removed_sources", status.removed_sources()},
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
      {"next_steps", monitoring::list_next_steps(status)},
  };
  if (status.has_record_count()) {
    json["record_count"] = status.record_count();
    json["rejected_record_count"] = status.rejected_record_count();
  }
  if (status.has_dropped_record_count()) {
    json["dropped_record_count"] = status.dropped_record_count();
  }
}

void to_json(Json& json, const WorkerStatus& status) {
  json = {{"worker_id", status.worker_id()},
          {"name", convert_empty_to_null(status.name())},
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

void to_json(Json& json, const JobEvent& event) {
  json = {{"time", format_timestamp(event.unix_ms())},
          {"type", event.type()},
          {"message", event.message()}};
}

void to_json(Json& json, const TimelineEntry& entry) {
  const std::string kind = absl::AsciiStrToLower(TaskKind_Name(entry.kind()));
  const bool has_ended = entry.outcome() != TimelineEntry::IN_PROGRESS;
  json = {{"worker_id", entry.worker_id()},
          {"kind", kind.substr(0, kind.find("_task"))},
          {"index", entry.index()},
          {"start_unix_ms", entry.start_unix_ms()},
          {"end_unix_ms", has_ended ? Json(entry.end_unix_ms()) : Json()},
          {"outcome", absl::AsciiStrToLower(TimelineEntry::Outcome_Name(entry.outcome()))},
          {"rerun", entry.rerun()},
          {"backup", entry.backup()}};
}

void to_json(Json& json, const JobDetails& details) {
  json = {{"events", details.events()},
          {"timeline", details.timeline()},
          {"range_size_bytes", details.range_size_bytes()}};
}

}  // namespace rangesort::proto

namespace rangesort::monitoring {

using Json = nlohmann::ordered_json;

std::string get_job_state_name(proto::JobState state) {
  return absl::AsciiStrToLower(proto::JobState_Name(state));
}

std::string serialize_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace rangesort::monitoring
