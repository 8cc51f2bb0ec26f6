#include "monitoring/status_api.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/record_content.h"
#include "base/units.h"
#include "base/version.h"
#include "monitoring/http_token.h"
#include "monitoring/metrics.h"
#include "monitoring/status_json.h"

namespace rangesort::monitoring {
namespace {

using Json = nlohmann::ordered_json;

struct PageAsset {
  std::string_view path;
  const char* content_type;
  const char* content;
};

// CMakeLists.txt generates an element for each file in page/.
constexpr PageAsset kPageAssets[] = {
#include "page_assets.inc"
};

// What a path needs from the scheduler, and how to format it.
struct Route {
  SnapshotQuery query;
  std::function<HttpResponse(const ClusterSnapshot&)> make_response;
};

void redact_strings(Json& value) {
  if (value.is_string()) value = redact_content(value.get_ref<const std::string&>());
  if (!value.is_structured()) return;
  for (Json& element : value) redact_strings(element);
}

HttpResponse make_json_response(Json body, int status_code = 200) {
  redact_strings(body);
  return {status_code, "application/json", serialize_json(body) + "\n"};
}

HttpResponse make_error_response(int status_code, const std::string& message) {
  return make_json_response({{"error", message}}, status_code);
}

const char* get_role_name(const ClusterSnapshot& snapshot) {
  return snapshot.epoch == 0 ? "standby" : "leader";
}

HttpResponse make_health_response(const ClusterSnapshot& snapshot) {
  if (!snapshot.log_error.ok()) return make_error_response(503, "the state log cannot be written");
  return make_json_response({{"role", get_role_name(snapshot)}});
}

HttpResponse make_metrics_response(const ClusterSnapshot& snapshot) {
  return {200, "text/plain; version=0.0.4; charset=utf-8", format_metrics(snapshot)};
}

Json convert_time(int64_t unix_ms) {
  return unix_ms == 0 ? Json() : Json(format_timestamp(unix_ms));
}

Json convert_dataset(const DatasetSummary& dataset) {
  Json partitions = Json::array();
  for (const PartitionSummary& partition : dataset.partitions) {
    partitions.push_back({{"name", partition.name},
                          {"state", partition.state},
                          {"record_count", partition.record_count},
                          {"pending_file_count", partition.pending_file_count},
                          {"problems", partition.problems},
                          {"causes", partition.causes}});
  }
  return {{"url", dataset.url},
          {"error", dataset.error.empty() ? Json() : Json(dataset.error)},
          {"read_time", convert_time(dataset.read_unix_ms)},
          {"version", dataset.version},
          {"version_time", convert_time(dataset.version_unix_ms)},
          {"last_partition_time", convert_time(dataset.last_partition_unix_ms)},
          {"expected_interval_seconds", dataset.expected_interval_ms / 1000.0},
          {"partition_count", dataset.partition_count},
          {"pending_file_count", dataset.pending_file_count},
          {"incomplete_partition_count", dataset.incomplete_partition_count},
          {"partitions", partitions}};
}

HttpResponse make_status_response(const ClusterSnapshot& snapshot) {
  Json refusals = Json::array();
  for (const Refusal& refusal : snapshot.refusals) {
    refusals.push_back({{"output", refusal.output_url}, {"message", refusal.message}});
  }
  Json datasets = Json::array();
  for (const DatasetSummary& dataset : snapshot.datasets)
    datasets.push_back(convert_dataset(dataset));
  return make_json_response(
      {{"role", get_role_name(snapshot)},
       {"epoch", snapshot.epoch},
       {"version", get_program_version()},
       {"time", format_timestamp(snapshot.unix_ms)},
       {"state_log_error",
        snapshot.log_error.ok() ? Json() : Json(get_message(snapshot.log_error))},
       {"refusals", refusals},
       {"datasets", datasets},
       {"jobs", snapshot.jobs},
       {"workers", snapshot.workers}});
}

// `snapshot` has either the details of `job_id` or the statuses of all jobs.
HttpResponse make_job_response(const std::string& job_id, const ClusterSnapshot& snapshot) {
  if (snapshot.epoch == 0) return make_error_response(503, "this coordinator is a standby");
  if (snapshot.details) return make_json_response(*snapshot.details);
  for (const proto::JobStatus& job : snapshot.jobs) {
    if (job.job_id() == job_id) return make_json_response(job);
  }
  return make_error_response(404, fmt::format("job_id={} is unknown to this coordinator", job_id));
}

std::optional<Route> find_route(const std::string& path) {
  const SnapshotQuery cluster_query{.includes_jobs = true, .includes_workers = true};
  if (path == "/healthz") return Route{SnapshotQuery(), make_health_response};
  if (path == "/metrics") return Route{cluster_query, make_metrics_response};
  if (path == "/api/status") return Route{cluster_query, make_status_response};

  constexpr std::string_view kJobPrefix = "/api/jobs/";
  if (!path.starts_with(kJobPrefix)) return std::nullopt;
  const std::vector<std::string> components = absl::StrSplit(path.substr(kJobPrefix.size()), '/');
  SnapshotQuery job_query;
  if (components.size() == 1) {
    job_query.includes_jobs = true;
  } else if (components.size() == 2 && components[1] == "details") {
    job_query.details_job_id = components[0];
  } else {
    return std::nullopt;
  }
  return Route{job_query, std::bind_front(make_job_response, components[0])};
}

HttpResponse route_request(const HttpRequest& request, std::string_view token,
                           const SnapshotSource& get_snapshot) {
  if (request.path != "/healthz" && !is_authorized(request.authorization, token)) {
    HttpResponse response = make_error_response(
        401, "send the content of --http-token-file as a bearer token, or as the password");
    // A browser answers a Basic challenge with a dialog, and the page would never see the status.
    const bool is_refresh_rejected = request.is_from_script && !request.authorization.empty();
    response.headers.emplace_back(
        "WWW-Authenticate",
        fmt::format(R"({} realm="rangesort")", is_refresh_rejected ? "Bearer" : "Basic"));
    return response;
  }
  if (request.method != "GET") {
    HttpResponse response = make_error_response(405, "the method must be GET or HEAD");
    response.headers.emplace_back("Allow", "GET, HEAD");
    return response;
  }
  for (const PageAsset& asset : kPageAssets) {
    if (request.path == asset.path) return {200, asset.content_type, asset.content};
  }
  const std::optional<Route> route = find_route(request.path);
  if (!route) return make_error_response(404, fmt::format("path={} is unknown", request.path));
  const std::optional<ClusterSnapshot> snapshot = get_snapshot(route->query);
  if (!snapshot) return make_error_response(503, "the scheduler does not respond");
  return route->make_response(*snapshot);
}

}  // namespace

HttpResponse handle_status_request(const HttpRequest& request, std::string_view token,
                                   const SnapshotSource& get_snapshot) {
  HttpResponse response = route_request(request, token, get_snapshot);
  response.headers.emplace_back("Cache-Control", "no-store");
  response.headers.emplace_back("X-Content-Type-Options", "nosniff");
  response.headers.emplace_back("Content-Security-Policy",
                                "default-src 'self'; img-src data:; frame-ancestors 'none'");
  return response;
}

}  // namespace rangesort::monitoring
