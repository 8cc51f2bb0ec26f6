// Reads a sorted output by key interval, key prefix or shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "output/manifest.h"
#include "sort/record_layout.h"

namespace rangesort::output {

struct Shard {
  uint32_t index = 0;  // From 0.
  uint32_t count = 1;
};

// The records that meet every given condition. Keys are as typed: comma-separated field values,
// of which trailing ones may be omitted.
struct RecordSelection {
  std::optional<std::string> from_key;    // Inclusive.
  std::optional<std::string> to_key;      // Exclusive.
  std::optional<std::string> prefix_key;  // The last value, if of type bytes, may be partial.
  // One of `count` consecutive parts, of about equal size, of the records that the keys select.
  // No value of the first key field is in two shards.
  std::optional<Shard> shard;
};

// Gets consecutive whole records in order, on the calling thread. An error stops the read.
using RecordConsumer = std::function<Status(std::span<const std::byte> records)>;

// A missing or wrongly sized file is kDataLoss. Thread-safe.
class OutputReader {
 public:
  // Returns kInvalidArgument if `output_url` holds no manifest.
  static Result<std::unique_ptr<OutputReader>> open(const std::string& output_url);
  virtual ~OutputReader() = default;

  virtual const Manifest& get_manifest() const = 0;
  virtual const sort::RecordLayout& get_layout() const = 0;
  virtual std::string get_range_url(size_t range_index) const = 0;

  // Checks that every range file exists and has its size.
  virtual Status check_files() const = 0;

  // Returns kInvalidArgument for an invalid key or shard. Checks the existence and size of all
  // files that it needs before the first call of `consume`. A file that is read in full is checked
  // against its checksum before its last records are passed on. A shard of the whole output also
  // reads and checks the rest of a file that starts in it, so all shards together check every file.
  virtual Status read_records(const RecordSelection& selection,
                              const RecordConsumer& consume) const = 0;
};

}  // namespace rangesort::output
