// Checks invariants D1 and D3 and the commit protocol (docs/architecture.md) at each write of a
// dataset's log or manifests. It follows the records themselves, and uses none of the log's rules.
#pragma once

#include <map>
#include <set>
#include <string>

#include "model_input.h"
#include "output/manifest.h"
#include "proto/dataset.pb.h"

namespace rangesort::simulation {

struct World;

inline constexpr const char* kDatasetUrl = "s3://bucket/dataset";

class DatasetChecker {
 public:
  explicit DatasetChecker(World& world) : world_(world) {}

  // Call once for each file that is created below kDatasetUrl/_dataset.
  void handle_metadata_file(const std::string& url, const std::string& content);
  void handle_manifest(const output::Manifest& manifest, std::vector<Record> records);
  void check_success(const std::string& job_id);
  // D4: each input file's records are live, unless they were retracted or its URL had others.
  void check_completeness();

  bool is_committed(const std::string& transaction_id) const {
    return committed_ids_.contains(transaction_id);
  }

 private:
  using SourceKey = std::pair<std::string, uint32_t>;  // A table id and an index.

  void commit_transaction(const proto::Commit& commit);
  void add_sources(const std::string& table_id);
  void retract_source(const proto::Transaction& transaction, const proto::Retraction& retraction);
  bool has_had_other_records(const proto::SourceFile& file, bool counts_order) const;
  const std::vector<Record>& get_records(const proto::SourceFile& file) const;
  std::vector<Record> list_live_records() const;  // Sorted.

  World& world_;
  std::map<std::string, proto::SourceTable> tables_;        // By id.
  std::map<std::string, proto::Transaction> transactions_;  // The open ones, by id.
  std::set<std::string> committed_ids_;
  std::set<std::string> committed_job_ids_;
  std::map<std::string, std::vector<Record>> published_records_;  // By transaction id.
  std::map<std::string, std::vector<Record>> live_outputs_;       // By path.
  std::map<SourceKey, proto::SourceFile> live_sources_;
  std::set<Record> retracted_records_;
};

}  // namespace rangesort::simulation
