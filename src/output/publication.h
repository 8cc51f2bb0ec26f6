// Conversion between the coordinator's record of a job and its published output.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "proto/state.pb.h"
#include "storage/output_storage.h"

namespace rangesort::output {

// Returns the request that publishes `job`: its range files, checksum files, input list and
// manifest. Uses job_id, request, inputs, staging_url, submit_unix_ms and accepted_files (in index
// order). Returns kDataLoss if the files would not form a valid manifest.
Result<storage::PublishRequest> make_publish_request(storage::OutputStorage& storage,
                                                     const proto::JobRecord& job,
                                                     const std::string& publisher_id,
                                                     int64_t commit_unix_ms);

// On S3 a manifest may have been moved, and a log that was restored from a backup lacks its commit.
// The input list, which is staged before every manifest and named with job.publication_index, is
// then the only trace. If there is such a list besides `known_list_url`, returns all staged files,
// since any of them may be published. `listed_urls`, if not null, replace the listing of such
// lists.
Result<proto::RetainedFiles> find_unlogged_publications(
    storage::Storage& storage, const proto::JobRecord& job, const std::string& known_list_url = {},
    const std::vector<std::string>* listed_urls = nullptr);

// Returns nullopt if `output_url` holds no manifest. Otherwise sets job_id, request, inputs,
// input_bytes, the lists of files that the output lacks, input_warning, state, submit_unix_ms,
// end_unix_ms and accepted_files (with published URLs). Of request.dataset, it sets only the two
// ids.
Result<std::optional<proto::JobRecord>> read_published_job(storage::Storage& storage,
                                                           const std::string& output_url);

}  // namespace rangesort::output
