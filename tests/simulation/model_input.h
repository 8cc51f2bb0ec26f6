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
#include "storage/memory_storage.h"

namespace rangesort::simulation {

inline constexpr uint32_t kRecordSize = 65536;
inline constexpr const char* kKeySpecification = "0:2,2:1";
inline constexpr const char* kInputUrl = "s3://bucket/input";

// The key in the high half. The low half is a serial number, so no two records are equal.
using Record = uint64_t;
inline constexpr int kKeyShift = 32;

inline bool is_compressed_url(const std::string& url) { return url.ends_with(".zst"); }

std::string get_key(Record record);
void sort_stably(std::vector<Record>& records);
uint64_t compute_checksum(std::span<const Record> records);

// A stored file holds one Record for each record of kRecordSize bytes.
std::string encode_records(std::span<const Record> records);
std::vector<Record> decode_records(std::string_view content);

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

struct StoredRun {
  proto::StoredRun description;
  std::vector<Record> records;  // Sorted.
  int64_t time_ms;              // Of its write.
  uint64_t omitted_count = 0;   // Of the records below description.min_key.
};
using RunPointer = std::shared_ptr<const StoredRun>;

// A stored run under the ranks of one seal.
struct ModelRun {
  // Returns the number of records left of `cut`.
  size_t count_left(const ModelCut& cut) const;
  std::span<const Record> find_slice(const ModelInterval& interval) const;

  uint32_t run_id;
  std::span<const Record> records;
  uint64_t omitted_count = 0;  // They precede `records`, and no count includes them.
  std::string_view min_key;
};

// One version of a file.
struct FileContent {
  std::vector<Record> records;
  // It ends within a further record, or within its stream, whose trailer is then missing.
  bool is_truncated = false;
  // The rest is for a compressed file.
  uint32_t frame_count = 0;  // 0: it has no seek table.
  int64_t estimated_percent = 100;
  size_t padding_bytes = 0;  // Another compression level gives another stored size.
};

class ModelInput {
 public:
  using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;
  using Versions = std::map<std::string, std::string>;  // By URL.

  // Writes files with these record counts to `storage`. Draws the key distribution if `is_skewed`.
  ModelInput(EventLoop& loop, storage::MemoryStorage& storage,
             const std::vector<int64_t>& file_record_counts, bool is_skewed,
             bool has_compressed_files, bool has_sorted_files);

  // At the start.
  size_t get_record_count() const { return record_count_; }
  const Versions& get_versions() const { return history_.back(); }
  // Each state that the input has had, oldest first.
  const std::vector<Versions>& get_history() const { return history_; }
  const FileContent& get_content(const std::string& version) const { return contents_.at(version); }
  // Returns an empty string if the file is absent.
  std::string find_version(const std::string& url) const;
  bool has_other_version(const Extents& extents) const;
  // Returns the part of `extent` that this version has.
  std::span<const Record> get_records(const proto::Extent& extent,
                                      const std::string& version) const;
  // As input::estimate_sizes.
  void estimate_size(proto::InputFile& file) const;
  // As input::describe_sorted_ranges. Adjacent raw files that are in order form one output.
  void describe_sorted_files(std::span<proto::InputFile> files) const;

  std::string draw_url() const;
  std::vector<Record> draw_records(size_t record_count);
  // Draws how a compressed file stores `records`.
  FileContent draw_encoding(std::vector<Record> records) const;
  void write_file(const std::string& url, FileContent content);
  void remove_file(const std::string& url);
  // The file keeps its version, and replaces any at `new_url`.
  void rename_file(const std::string& url, const std::string& new_url);
  // Gives a random file a new version, with its records in reverse order unless `keeps_content`.
  void replace_file(bool keeps_content);

 private:
  void store_file(const std::string& url, FileContent content);

  EventLoop& loop_;
  storage::MemoryStorage& storage_;
  const size_t record_count_;
  const int64_t hot_percent_;
  const int64_t hot_value_;
  const int64_t max_value_;
  const int64_t max_time_;
  uint64_t next_serial_number_ = 0;
  std::vector<Versions> history_{1};
  std::map<std::string, FileContent> contents_;  // By version, which no two files share.
};

// Uses the estimated size of a compressed file.
uint64_t sum_bytes(const ModelInput::Extents& extents);

}  // namespace rangesort::simulation
