// Checks what jobs say about their input against all the states that the input has had.
#pragma once

#include <map>
#include <string>

#include "model_input.h"
#include "output/input_list.h"

namespace rangesort::simulation {

struct World;

class InputChecker {
 public:
  explicit InputChecker(World& world) : world_(world) {}

  // The manifest must report all input that has arrived by now.
  void handle_commit_started(const std::string& job_id);
  void check_manifest(const output::Manifest& manifest, const output::InputList& inputs);
  // Checks a record that a scheduler emits when its state is `state`.
  void check_record(const proto::LogRecord& record, const proto::PersistentState& state);

  // Whether the input has given a documented reason for this.
  bool explains_error(const proto::JobError& error, const proto::InputOptions& options) const;
  bool explains_refusal(const std::string& message) const;

 private:
  bool has_had_state(absl::FunctionRef<bool(const ModelInput::Versions&)> predicate,
                     size_t first_index = 0) const;
  bool has_been_absent(const std::string& url) const;
  bool has_been_bad(const std::string& url, const std::string& message) const;
  bool has_lost_content(const std::string& url, const proto::InputOptions& options) const;
  void check_duplicates(const output::InputList& inputs);
  void check_input_change(const proto::InputChange& change, const proto::JobRecord& job);
  void check_dropped_runs(const proto::JobRecord& job);

  World& world_;
  std::map<std::string, size_t> commit_indexes_;  // By job id, in ModelInput::get_history.
};

}  // namespace rangesort::simulation
