// An input that has keys but no payloads. Its records are nominally large, so that the real
// planner makes many splits and windows from few of them.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "event_loop.h"
#include "proto/worker.pb.h"
#include "sort/extent_digester.h"
#include "storage/memory_storage.h"

namespace rangesort::simulation {

inline constexpr uint32_t kRecordSize = 65536;
inline constexpr const char* kKeySpecification = "0:2,2:1";
inline constexpr const char* kInputUrl = "s3://bucket/input";

// The key in the high half. The low half identifies the content: the record's index in the input.
// Numeric order is therefore the stable order.
using Record = uint64_t;

std::string get_key(Record record);
uint64_t hash_record(Record record);

// A stored file holds one Record for each record of kRecordSize bytes.
std::string encode_records(std::span<const Record> records);

// A proto::Cut in a form that is quick to compare.
struct ModelCut {
  explicit ModelCut(const proto::Cut& cut);

  Record first_record;  // The smallest with the cut's key.
  uint32_t run_id;
  uint64_t ordinal;
};

struct ModelInterval {
  explicit ModelInterval(const proto::Interval& interval);

  std::optional<ModelCut> lower;
  std::optional<ModelCut> upper;
};

struct ModelRun {
  // Returns the number of records left of `cut`.
  size_t count_left(const ModelCut& cut) const;
  std::span<const Record> find_slice(const ModelInterval& interval) const;

  proto::RunSummary summary;
  std::vector<Record> records;  // Sorted.
};
using RunPointer = std::shared_ptr<const ModelRun>;

class ModelInput {
 public:
  using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;

  // Writes files with these record counts to `storage`. Draws the key distribution if `is_skewed`.
  ModelInput(EventLoop& loop, storage::MemoryStorage& storage,
             const std::vector<int64_t>& file_record_counts, bool is_skewed,
             bool has_compressed_files);

  size_t get_record_count() const { return record_count_; }
  // Gives a random file a new version, with its keys in reverse order unless `keeps_content`.
  void replace_file(EventLoop& loop, bool keeps_content);
  // Returns the files of `extents` that have another version now.
  std::vector<proto::InputFile> find_modified_files(const Extents& extents) const;

  // These use the versions that `extents` name.
  proto::Measurements measure_files(const proto::MeasureTask& task) const;
  // Returns the URL of a file that does not end where it is said to, if `extents` reach that end.
  std::optional<std::string> find_misstated_file(const Extents& extents) const;
  std::vector<Record> read_records(const Extents& extents) const;
  sort::ContentDigests compute_digests(const Extents& extents) const;
  // With `is_modified`, one record has content that the input never had.
  RunPointer create_run(uint32_t run_id, const Extents& extents, bool is_modified) const;
  // Returns the records of these versions in the order of std::stable_sort.
  std::vector<Record> compute_expected_output(const std::vector<proto::InputFile>& files) const;

 private:
  struct CompressedFile {
    bool states_size;
    int64_t size_error;  // Stated minus true records.
    uint64_t frame_record_count;
  };

  void write_file(const std::string& url, std::vector<Record> records);
  std::span<const Record> get_records(const proto::Extent& extent) const;

  storage::MemoryStorage& storage_;
  size_t record_count_ = 0;
  std::map<std::string, std::string> current_versions_;     // By URL.
  std::map<std::string, CompressedFile> compressed_files_;  // By URL.
  std::map<std::string, std::vector<Record>> contents_;     // By version, which no two files share.
};

uint64_t sum_bytes(const ModelInput::Extents& extents);

}  // namespace rangesort::simulation
