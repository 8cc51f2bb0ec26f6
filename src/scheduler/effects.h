// What the scheduler asks its host (the coordinator server or the simulator) to do.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/background_threads.h"
#include "base/refusal_reason.h"
#include "base/runtime.h"
#include "base/status.h"
#include "input/input_listing.h"
#include "proto/client.pb.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"
#include "storage/storage.h"

namespace rangesort::scheduler {

// Chosen by the host, nonzero and never reused within an epoch.
using SessionId = uint64_t;
using RequestId = uint64_t;

// Consecutive effects may share `message`; the host then serializes it once.
struct SendMessage {
  SessionId session_id;
  std::shared_ptr<const proto::CoordinatorMessage> message;
};

// Close after sending earlier messages. The scheduler ignores later events of the session.
struct CloseSession {
  SessionId session_id;
};

struct SendReply {
  RequestId request_id;
  proto::ClientReply reply;
};

inline proto::ClientReply make_error_reply(const Status& status) {
  proto::ClientReply reply;
  reply.set_error_code(static_cast<int32_t>(status.code()));
  reply.set_error_message(get_message(status));
  reply.set_error_path(get_attached_path(status));
  reply.set_error_reason(get_attached_reason(status));
  return reply;
}

// Records are numbered from 1 in each epoch. Answer with Scheduler::handle_log_durable.
struct AppendRecord {
  uint64_t sequence;
  proto::LogRecord record;
};

// A worker has seen `highest_epoch`, which is above ours. Log an epoch above it at the next
// segment number and start a new scheduler; if that append fails, become a standby.
struct RaiseEpoch {
  uint64_t highest_epoch;
};

// A listing of the input that continues after the kCheck which started it has returned.
struct PendingListing {
  AsyncValue<Result<input::InputChanges>> changes;
  SteadyTime start_time;
};

// A storage operation on a job's output. Answer with Scheduler::handle_output_result. A job has
// at most one in flight. Each first reads the output's manifest: if that is this job's, the
// result is kPublished (after making it durable), and only kCleanUp has more to do. Once the job
// has had a commit decision, its id is not enough: the manifest must list its accepted files.
// Another commit's manifest, the files of a publication that the log lacks, and a kCheck's aborted
// transaction are reported only once the job's earlier publishers are stopped. kPublished has an OK
// status only once the job's dataset has the commit.
struct OutputOperation {
  enum class Kind {
    // Prepare the staging directory. If has_lost_decided_range, first stop the job's publishers.
    kPrepare,
    // Inspect the input as for a submission, and find its duplicates. It ignores the manifest.
    kListInput,
    kClaim,  // Claim the files in the job's dataset. It ignores the manifest.
    // Create a permit, find damaged accepted files, renew the claim, and list the input again.
    kCheck,
    kPublish,  // Publish the accepted files. If one is damaged, answer as for kCheck.
    kCleanUp,  // Delete the staged files that the commit record does not list. Abort the
               // transaction.
  };
  Kind kind;
  // kClaim, kCheck and kPublish get all of it. The others get job_id, state, phase,
  // request, staging_url, commit_decided, publication_index, retains_metadata and
  // committed_url_hashes; kPrepare, after a decision, also accepted_files; kListInput also
  // packed_inputs, splits, mapped_splits and provenance.inherited_sources.
  proto::JobRecord job;
  // The host must first move the digests of the mapped files from mapped_splits to packed_inputs.
  bool lacks_digests = false;
  std::optional<SteadyTime> listing_expiry_time;  // For kPublish: that of the preceding kCheck.
  std::optional<storage::FileInfo> permit;        // Likewise.
  std::optional<PendingListing> pending_listing;  // For kCheck: that of its previous attempt.
  // For kCleanUp: the job has failed and no later one has its output, which is thus still missing.
  bool keeps_unfinished_marker = false;
  // For kCleanUp: the job has not succeeded, and no later one has its transaction.
  bool aborts_transaction = false;
  // For kPrepare: the accepted files of an earlier plan or seal, which take space from the new
  // ones.
  std::vector<std::string> discarded_urls;
  // For the first kCleanUp after a publication: that of the last kCheck, if it is still complete.
  std::optional<std::vector<std::string>> unaccepted_urls;
};

struct OutputResult {
  enum class Manifest { kAbsent, kPublished, kForeign };  // kForeign: other data is in OUTPUT.
  Status status;  // kUnavailable: outcome unknown; the scheduler repeats the operation.
  Manifest manifest = Manifest::kAbsent;
  std::string foreign_job_id;  // With kForeign, if the other data has a manifest.
  // With kPublished, if the log lacks the commit: see output::read_published_job.
  std::optional<proto::JobRecord> published_job;
  proto::RetainedFiles retained_files;          // Set by kPrepare.
  bool has_probed_checksums = false;            // Likewise: the store has refused wrong ones.
  std::vector<uint32_t> damaged_range_indexes;  // Absent, or of another size or version.
  input::InputListing listing;                  // Set by kListInput.
  // Set by kListInput if all files are mapped: the URLs to skip, or the refusal of a duplicate.
  Result<std::vector<std::string>> duplicate_urls = std::vector<std::string>();
  // Set by kClaim: the files that the job must leave out, or that nothing is left to publish.
  std::vector<std::string> dropped_urls;
  bool has_nothing_to_publish = false;
  // Set by kCheck. For the time and the permit, see storage::PublishRequest.
  Result<input::InputChanges> input_changes = input::InputChanges();
  std::optional<SteadyTime> listing_expiry_time;
  std::optional<storage::FileInfo> permit;
  // The staged files but the accepted ranges, if they are too many for a cheap listing.
  std::optional<std::vector<std::string>> unaccepted_urls;
  std::optional<PendingListing> pending_listing;  // If so, input_changes is kUnavailable.
  bool was_repeated = false;  // Set by the scheduler: an earlier attempt had an unknown outcome.
};

// A line for the process log.
struct WriteLogLine {
  std::string line;
};

using Effect = std::variant<SendMessage, CloseSession, SendReply, AppendRecord, RaiseEpoch,
                            OutputOperation, WriteLogLine>;

}  // namespace rangesort::scheduler
