// The input serves as a segment of the state log, and as the payload of one with a valid header.
// Its records must give the same state whether or not each is preceded by a snapshot.
#include <google/protobuf/stubs/logging.h>
#include <google/protobuf/util/message_differencer.h>
#include <xxhash.h>

#include <cstring>

#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "state_log/state_log_format.h"

using namespace rangesort;

namespace {

void apply_record(const proto::LogRecord& record, proto::PersistentState& state) {
  // Only the log's checksum protects packed inputs, which a commit decision unpacks.
  if (record.has_commit_decision() && !record.job_id().empty()) {
    proto::set_pinned_inputs(proto::find_or_add_job(state, record.job_id()), {proto::InputFile()});
  }
  proto::apply_log_record(record, state);
}

void check_replay(const proto::LogSegment& segment) {
  proto::PersistentState state = segment.state();
  proto::PersistentState restored_state = state;
  for (const proto::LogRecord& record : segment.records()) {
    apply_record(record, state);
    RS_CHECK(restored_state.ParseFromString(restored_state.SerializeAsString()));
    apply_record(record, restored_state);
  }
  google::protobuf::util::DefaultFieldComparator comparator;
  comparator.set_treat_nan_as_equal(true);
  google::protobuf::util::MessageDifferencer differencer;
  differencer.set_field_comparator(&comparator);
  RS_CHECK(differencer.Compare(state, restored_state));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  state_log::decode_log_segment(input, "segment").IgnoreError();

  std::string content = state_log::encode_log_segment({});
  const uint64_t checksum = XXH3_64bits_withSeed(data, size, state_log::kStateLogFormatVersion);
  std::memcpy(&content[content.size() - sizeof checksum], &checksum, sizeof checksum);
  content += input;
  const Result<proto::LogSegment> segment = state_log::decode_log_segment(content, "segment");
  RS_CHECK(segment.ok() == proto::LogSegment().ParseFromArray(data, size));
  if (segment.ok()) {
    RS_CHECK(
        state_log::decode_log_segment(state_log::encode_log_segment(*segment), "segment").ok());
    check_replay(*segment);
  }

  content[checksum % content.size()] ^= 1;
  RS_CHECK(!state_log::decode_log_segment(content, "segment").ok());
  return 0;
}
