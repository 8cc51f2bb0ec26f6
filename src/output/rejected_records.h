// The file of the records that --max-bad-records leaves out. See docs/formats.md.
#pragma once

#include <string_view>

#include "output/manifest.h"
#include "proto/state.pb.h"
#include "storage/output_storage.h"

namespace rangesort::output {

inline constexpr std::string_view kRejectedRecordsName = "_rejected.jsonl";

// Adds that file to `manifest` and `publication`, if the maps of `job` have rejected any record.
void add_rejected_records(storage::OutputStorage& storage, const proto::JobRecord& job,
                          Manifest& manifest, storage::PublishRequest& publication);

// Returns kDataLoss unless the output's file of rejected records, if any, is as `rejected` states.
Status check_rejected_file(const std::string& output_url, const RejectedRecords& rejected);

}  // namespace rangesort::output
