// A small input that has keys but no payloads. Its records are nominally large, so that the real
// planner makes many splits and windows from few of them.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "event_loop.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

inline constexpr uint32_t kRecordSize = 65536;
inline constexpr const char* kKeySpecification = "0:2,2:1";

struct ModelRun {
  // Returns the number of records left of `cut`.
  size_t count_left(const proto::Cut& cut) const;
  // Returns the first ordinal in `interval`, and the one after the last.
  std::pair<size_t, size_t> find_slice(const proto::Interval& interval) const;

  proto::RunSummary summary;
  // Sorted. The second member identifies the record's content: its index in the input.
  std::vector<std::pair<std::string, uint32_t>> records;
};
using RunPointer = std::shared_ptr<const ModelRun>;

uint64_t hash_record(uint32_t record_index);

class ModelInput {
 public:
  using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

  // Draws the record count, the file sizes and the key distribution.
  explicit ModelInput(EventLoop& loop);

  const std::vector<proto::InputFile>& get_files() const { return files_; }
  size_t get_record_count() const { return keys_.size(); }
  const std::string& get_key(uint32_t record_index) const { return keys_[record_index]; }
  std::vector<uint32_t> read_records(const Extents& extents) const;
  // With `is_modified`, one record has content that the input never had.
  RunPointer create_run(uint32_t run_id, const Extents& extents, bool is_modified) const;
  // Returns the record indexes in the order of std::stable_sort.
  std::vector<uint32_t> compute_expected_output() const;

 private:
  std::vector<std::string> keys_;
  std::vector<proto::InputFile> files_;  // `version` is the index of the file's first record.
};

}  // namespace rangesort::simulation
