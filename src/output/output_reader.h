// Reads one sorted output, or the merge of several, by key interval, key prefix or shard.
#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "output/record_selection.h"
#include "output/stream_merger.h"
#include "sort/record_layout.h"

namespace rangesort::output {

// A missing, wrongly sized or corrupt file is kDataLoss. Thread-safe.
class OutputReader {
 public:
  struct Output {
    std::string url;
    Manifest manifest;
  };

  // Returns kInvalidArgument if a URL holds no manifest, or if the outputs differ in key or record
  // size or hold a source file twice against `duplicate_files`. Requires: at least one URL.
  // `linked_late_urls` are late outputs whatever their names.
  static Result<OutputReader> open(
      const std::vector<std::string>& output_urls,
      proto::DuplicatePolicy duplicate_files = proto::DUPLICATES_REFUSE,
      const std::set<std::string>& linked_late_urls = {});

  const std::vector<Output>& get_outputs() const { return outputs_; }
  const sort::RecordLayout& get_layout() const { return layout_; }
  // Why the records may be incomplete or not fully checked. The user must see these.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

  // Returns the columns of the outputs that have any, or kInvalidArgument if those differ.
  Result<std::string> get_columns() const;

  // Checks that every range file and checksum file exists and has its size.
  Status check_files() const;

  // Returns the errors of locate_selection. Checks the existence and size of all files that it
  // needs before the first call of `consume`, and each block before it searches or returns a
  // record of it. For an output without block checksums, see RecordStream: all shards of the whole
  // output together check every file. Equal keys are in the order of the outputs.
  Status read_records(const RecordSelection& selection, const RecordConsumer& consume) const;

 private:
  OutputReader(std::vector<Output> outputs, sort::RecordLayout layout,
               std::vector<std::string> warnings)
      : outputs_(std::move(outputs)), layout_(std::move(layout)), warnings_(std::move(warnings)) {}

  std::vector<Output> outputs_;
  sort::RecordLayout layout_;
  std::vector<std::string> warnings_;
  std::vector<bool> is_late_;  // For each of outputs_.
};

}  // namespace rangesort::output
