// The input selects fields, and edits structured records. libzstd must decode every frame to them.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "base/test_records.h"
#include "compression/frame_codec.h"
#include "compression/record_frame_encoder.h"
#include "compression/record_matcher.h"

using namespace rangesort;
using compression::RecordFields;

namespace {

using Bytes = std::vector<std::byte>;

Bytes workspace(compression::RecordMatcher::kWorkspaceBytes);

Bytes make_content(FuzzedDataProvider& input, uint32_t record_size) {
  const size_t max_count =
      (compression::kMaxFrameContentBytes >> input.ConsumeIntegralInRange(0, 6)) / record_size;
  const auto record_count = input.ConsumeIntegralInRange<size_t>(1, max_count);
  Bytes content =
      make_structured_records(input.ConsumeIntegral<uint16_t>(), record_size, record_count);
  while (input.ConsumeBool()) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, content.size() - 1);
    const auto size = input.ConsumeIntegralInRange<size_t>(1, content.size() - offset);
    const Bytes pattern = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<uint8_t>());
    for (size_t index = 0; index < size && !pattern.empty(); ++index) {
      content[offset + index] = pattern[index % pattern.size()];
    }
  }
  return content;
}

RecordFields make_fields(FuzzedDataProvider& input, uint32_t record_size) {
  RecordFields fields;
  const auto make_field = [&](uint32_t min_offset, uint32_t max_size) {
    const auto offset = input.ConsumeIntegralInRange(min_offset, record_size - 1);
    return RecordFields::Field{
        offset, input.ConsumeIntegralInRange(1U, std::min(max_size, record_size - offset))};
  };
  uint32_t offset = 0;
  while (offset < record_size && fields.fixed_fields.size() < RecordFields::kMaxFixedCount &&
         input.ConsumeBool()) {
    offset =
        fields.fixed_fields.emplace_back(make_field(offset, compression::kMaxValueBytes)).offset +
        1;
  }
  if (offset < record_size && input.ConsumeBool()) {
    fields.text_field = make_field(offset, RecordFields::kMaxTextBytes);
    fields.delimiter = std::byte{input.ConsumeIntegral<uint8_t>()};
  }
  return fields;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (!has_avx2()) return 0;
  FuzzedDataProvider input(data, size);
  const auto record_size = input.ConsumeIntegralInRange<uint32_t>(16, 1024);
  Bytes content = make_content(input, record_size);
  compression::RecordFrameEncoder encoder(
      record_size, input.ConsumeBool() ? make_fields(input, record_size)
                                       : compression::choose_fields(content, record_size));
  // The second frame has the tables of the first.
  for (int index = 0; index < 2; ++index) {
    if (index > 0) content = make_content(input, record_size);
    Bytes frame(compression::get_max_frame_bytes(content.size()));
    frame.resize(encoder.encode_frame(content, frame, workspace));
    if (frame.empty()) continue;
    Bytes decoded(content.size());
    RS_CHECK(compression::FrameDecoder().decode_frame(frame, decoded).ok() && decoded == content);
  }
  return 0;
}
