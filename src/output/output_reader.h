// Reads one sorted output, or the merge of several, by key interval, key prefix or shard.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "output/output_format.h"
#include "output/record_selection.h"
#include "output/stream_merger.h"

namespace rangesort::output {

// A missing, wrongly sized or corrupt file is kDataLoss. Thread-safe.
class OutputReader {
 public:
  struct Output {
    std::string url;
    Manifest manifest;
    bool is_late = false;          // It has no effect on the boundaries of shards.
    SourceFilter omitted_sources;  // They have none either.
  };

  // Returns kInvalidArgument if the outputs differ in key, format or columns, or if their merge
  // needs more than `memory_bytes`. Requires: at least one output.
  static Result<OutputReader> create(std::vector<Output> outputs,
                                     uint64_t memory_bytes = UINT64_MAX);

  // Returns kInvalidArgument if `output_url` holds no manifest.
  static Result<OutputReader> open(const std::string& output_url);

  const std::vector<Output>& get_outputs() const { return outputs_; }
  // For CSV and TSV, it has the header of the first output that has columns.
  const OutputFormat& get_format() const { return format_; }

  // Returns the columns of the outputs that have any, or kInvalidArgument if those differ.
  Result<std::string> get_columns() const;

  // Checks that every range file and checksum file exists and has its size.
  Status check_files() const;

  // Returns the errors of locate_selection. Checks the existence and size of all files that it
  // needs before the first call of `consume`, and each block before it searches or returns a
  // record of it. For an output without block checksums, see RecordStream: all shards of the whole
  // output together check every file. Equal keys are in the order of the outputs. `consume`
  // gets no header.
  Status read_records(const RecordSelection& selection, const RecordConsumer& consume) const;

  // Returns the keys of the selection's shard, for a RecordSelection of other outputs.
  Result<text::KeyInterval> find_shard_keys(const RecordSelection& selection) const;

 private:
  OutputReader(std::vector<Output> outputs, OutputFormat format, uint64_t read_ahead_bytes)
      : outputs_(std::move(outputs)),
        format_(std::move(format)),
        max_read_ahead_bytes_(read_ahead_bytes) {}

  std::vector<Output> outputs_;
  OutputFormat format_;
  uint64_t max_read_ahead_bytes_;  // Of all streams, beyond their first blocks.
};

}  // namespace rangesort::output
