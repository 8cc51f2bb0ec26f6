#pragma once

#include <string>
#include <vector>

#include "input/record_scanner.h"
#include "model_input.h"
#include "worker/run_start_recorder.h"

namespace rangesort::simulation {

// Reads the extents of a map one run at a time. The real RecordScanner digests them, and names the
// runs, and the real RunStartRecorder finds their starts.
class ModelSplitReader {
 public:
  // `task` must outlive this object.
  ModelSplitReader(const ModelInput& input, const proto::MapTask& task);

  uint64_t get_record_count() const { return record_count_; }
  uint64_t count_next_records() const;
  // Returns the number of extents that the next run reads.
  int count_next_extents() const;

  bool has_ended() const { return extent_index_ == task_.extents_size(); }
  // Returns the next run in input order. Sets the failure if a file is bad or has changed by now.
  std::vector<Record> read_run();
  const std::optional<proto::TaskFailure>& get_failure() const { return failure_; }
  // Whether it reads other records than the pinned versions have.
  bool has_other_content() const;
  // Has an entry for each run so far.
  proto::MappedSplit& get_split() { return scanner_.get_split(); }
  void move_run_starts(proto::TaskResult& result) { run_starts_.move_starts(result); }
  // Makes the last record of the split one that the input never had.
  void modify_last_record() { modifies_last_record_ = true; }

 private:
  struct Source {
    std::string version;  // Empty if the file is absent.
    std::span<const Record> records;
  };

  void scan_records(std::span<const Record> records);
  void record_run_start(std::span<const Record> records);
  void check_run_names();
  void check_file(bool is_at_end);
  void add_bad_file(proto::TaskFailure::Cause cause, std::string_view message);

  const ModelInput& input_;
  const proto::MapTask& task_;
  input::RecordScanner scanner_;
  worker::RunStartRecorder run_starts_;
  std::vector<Source> sources_;  // By extent.
  uint64_t record_count_ = 0;
  uint64_t read_count_ = 0;
  int extent_index_ = 0;
  size_t extent_read_count_ = 0;
  bool modifies_last_record_ = false;
  std::optional<proto::TaskFailure> failure_;
};

}  // namespace rangesort::simulation
