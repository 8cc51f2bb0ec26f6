// The input serves as a segment of the state log, and as the payload of one with a valid header.
#include <google/protobuf/stubs/logging.h>
#include <xxhash.h>

#include <cstring>

#include "state_log/state_log_format.h"

using namespace rangesort;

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
  if (segment.ok())
    RS_CHECK(
        state_log::decode_log_segment(state_log::encode_log_segment(*segment), "segment").ok());

  content[checksum % content.size()] ^= 1;
  RS_CHECK(!state_log::decode_log_segment(content, "segment").ok());
  return 0;
}
