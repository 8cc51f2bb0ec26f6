#include "console/dry_run.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/units.h"
#include "sort/key_text.h"
#include "sort/record_format.h"
#include "text/text_schema.h"

namespace rangesort::console {
namespace {

constexpr size_t kMaxSampleKeyCount = 10;

struct StorageProblem {
  std::string worker_id;
  std::string message;
};

void to_json(nlohmann::ordered_json& json, const StorageProblem& problem) {
  json = {{"worker", problem.worker_id}, {"message", problem.message}};
}

// Returns evenly spaced keys of the sample, in order.
std::vector<std::string> format_sample_keys(const sort::RecordLayout& layout,
                                            std::string_view sample) {
  std::vector<std::string_view> keys;
  for (; sample.size() >= layout.get_key_size(); sample.remove_prefix(layout.get_key_size())) {
    keys.push_back(sample.substr(0, layout.get_key_size()));
  }
  std::ranges::sort(keys);
  std::vector<std::string> texts(std::min(keys.size(), kMaxSampleKeyCount));
  for (size_t index = 0; index < texts.size(); ++index) {
    texts[index] = sort::format_key(layout, keys[index * keys.size() / texts.size()]);
  }
  return texts;
}

// For text, whole records.
Result<std::vector<std::string>> format_sample(const proto::DryRunReply& reply) {
  RS_ASSIGN_OR_RETURN(const sort::RecordFormat format, sort::RecordFormat::parse(reply.format()));
  if (!format.has_rows()) return format_sample_keys(format.get_layout(), reply.sampled_keys());
  return std::vector(reply.sampled_records().begin(), reply.sampled_records().end());
}

std::vector<StorageProblem> find_storage_problems(const proto::BatchReply& probes) {
  std::vector<StorageProblem> problems;
  for (int index = 0; index < std::min(probes.results_size(), probes.worker_ids_size()); ++index) {
    const proto::TaskResult& result = probes.results(index);
    if (result.has_failure())
      problems.push_back({probes.worker_ids(index), result.failure().message()});
  }
  return problems;
}

int get_pass_count(const proto::Plan& plan) { return plan.merge_fan_in() > 1 ? 3 : 2; }

void print_plan_json(const proto::JobRequest& job, const proto::DryRunReply& reply,
                     const std::vector<std::string>& sample_keys,
                     const std::vector<StorageProblem>& problems) {
  using Json = nlohmann::ordered_json;
  const bool is_text = job.has_text_format();
  print_json({{"input_file_count", reply.input_file_count()},
              {"input_bytes", reply.input_bytes()},
              {"record_count", is_text ? Json() : Json(reply.input_bytes() / job.record_size())},
              {"is_size_estimated", reply.is_size_estimated()},
              {"output", job.output_url()},
              {"key", reply.format().key()},
              {"worker_count", reply.worker_count()},
              {"map_count", reply.map_count()},
              {"reduce_count", reply.plan().range_count()},
              {"pass_count", get_pass_count(reply.plan())},
              {"scratch_needed_bytes", reply.scratch_needed_bytes()},
              {"scratch_free_bytes", reply.scratch_free_bytes()},
              {is_text ? "sample_records" : "sample_keys", sample_keys},
              {"storage_problems", problems}});
}

void print_plan_table(const proto::JobRequest& job, const proto::DryRunReply& reply,
                      const std::vector<std::string>& sample_keys) {
  const auto schema = text::read_schema(reply.format().text_format(), reply.format().key());
  const std::string records =
      schema.ok() ? std::string(text::get_format_name(schema->options.kind))
                  : fmt::format("records {}", reply.input_bytes() / job.record_size());
  std::vector<std::vector<std::string>> rows = {
      {"input", fmt::format("{}, {}, files {}", format_size(reply.input_bytes()), records,
                            reply.input_file_count())},
      {"output", job.output_url()},
      {"workers", std::to_string(reply.worker_count())},
      {"tasks", fmt::format("maps {}, reduces {}", reply.map_count(), reply.plan().range_count())},
      {"passes", std::to_string(get_pass_count(reply.plan()))},
      {"scratch", fmt::format("{} needed before compression, {} free",
                              format_size(reply.scratch_needed_bytes()),
                              format_size(reply.scratch_free_bytes()))},
      {"key", reply.format().key()}};
  for (const std::string& key : sample_keys)
    rows.push_back({schema.ok() ? "sample record" : "sample key", key});
  print_table(rows);
}

}  // namespace

Result<ExitStatus> run_dry_run(client::CoordinatorClient& client, const proto::JobRequest& job,
                               bool json) {
  proto::ClientRequest request;
  *request.mutable_dry_run() = job;
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, client.send_request(request));
  const proto::DryRunReply& dry_run = reply.dry_run();
  RS_ASSIGN_OR_RETURN(const std::vector<std::string> sample_keys, format_sample(dry_run));
  const std::vector<StorageProblem> problems = find_storage_problems(dry_run.probes());
  if (json) {
    print_plan_json(job, dry_run, sample_keys, problems);
  } else {
    print_plan_table(job, dry_run, sample_keys);
  }
  for (const std::string& notice : reply.notices()) print_notice(notice);
  if (dry_run.scratch_needed_bytes() > dry_run.scratch_free_bytes()) {
    print_diagnostic_line("warning: the job needs more scratch space than is free, and would fail");
  }
  for (const StorageProblem& problem : problems) {
    print_diagnostic_line(fmt::format("error: worker {} cannot reach storage: {}",
                                      problem.worker_id, problem.message));
  }
  return problems.empty() ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

}  // namespace rangesort::console
