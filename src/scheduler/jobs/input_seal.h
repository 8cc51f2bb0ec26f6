#pragma once

#include <optional>
#include <vector>

#include "scheduler/jobs/input_reconciliation.h"
#include "scheduler/jobs/map_stage.h"

namespace rangesort::scheduler {

// Decides what follows once the maps have read every split: a change of the input, a failure, or
// the seal. The seal needs a listing, started after the last map, that shows every pinned version.
// So the sealed files existed together, with the content that the runs hold.
class InputSeal {
 public:
  InputSeal(ExecutionContext& job, MapStage& maps) : job_(job), maps_(maps) {}

  // Requires: the job is not sealed, and no other output operation is needed.
  void advance();
  // Whether a job with --prepare has done all that it can.
  bool is_prepared() const { return is_prepared_; }
  // Whether a listing has shown the files that the maps have read.
  bool is_confirmed() const { return input_.has_value() && maps_.get_input_failures().empty(); }
  // Returns whether the input may be sealed: it is confirmed, the job's dataset has granted its
  // claim, and it has an acceptable record count. Call it only once no map has to read a file
  // again.
  bool try_accept_input();
  // Logs `seal` with the confirmed input. Requires: try_accept_input().
  void append_seal(proto::Seal seal);

 private:
  // Returns the number of input failures and, if there is none, a hash of what the maps have read.
  std::pair<size_t, uint64_t> get_map_state() const;
  std::vector<proto::BadFile> list_bad_files() const;
  void handle_listing(OutputResult result);
  void follow_listing(input::InputListing listing, const InputDifference& difference);
  // The job gets the files and the format that a new one would. Requires: it has no refusal.
  void take_listing(input::InputListing listing);
  void handle_bad_files(const std::vector<proto::BadFile>& bad_files);
  void confirm_input(const Result<std::vector<std::string>>& duplicate_urls);
  void handle_corrupt_range(uint32_t file_index, const proto::InputFile& file);
  bool check_duplicates(const Result<std::vector<std::string>>& duplicate_urls);
  bool try_claim_sources();
  bool check_record_count(uint64_t record_count);
  void skip_files(const std::vector<std::string>& urls, proto::SkippedFile::Reason reason);

  ExecutionContext& job_;
  MapStage& maps_;
  // As get_map_state, when the listing in flight was requested.
  std::optional<std::pair<size_t, uint64_t>> listed_map_state_;
  // Of a listing without a difference, whose confirm_input waits for the next step.
  std::optional<Result<std::vector<std::string>>> deferred_duplicate_urls_;
  std::optional<proto::InputSet> input_;
  bool is_accepted_ = false;  // Of input_.
  bool is_prepared_ = false;
};

}  // namespace rangesort::scheduler
