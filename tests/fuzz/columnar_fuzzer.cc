// The input selects records and a plan, and then damages their payload.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/sizes.h"
#include "base/test_records.h"
#include "columnar/test_plans.h"

using namespace rangesort;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using Bytes = std::vector<std::byte>;
  constexpr size_t kMaxRecordsBytes = 64 * kKiB;
  static Bytes workspace(columnar::get_workspace_bytes(kMaxRecordsBytes));
  FuzzedDataProvider input(data, size);
  std::mt19937_64 random(input.ConsumeIntegral<uint16_t>());
  const auto record_size = input.ConsumeIntegralInRange<size_t>(columnar::kMinRecordSize, 263);
  const auto record_count = input.ConsumeIntegralInRange<size_t>(
      1, (kMaxRecordsBytes >> input.ConsumeIntegralInRange(0, 6)) / record_size);
  Bytes records = make_structured_records(random(), record_size, record_count);
  const auto overwrite_bytes = [&](Bytes& bytes) {
    while (input.ConsumeBool()) {
      const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
      input.ConsumeData(&bytes[offset],
                        std::min<size_t>(input.ConsumeIntegral<uint8_t>(), bytes.size() - offset));
    }
  };
  overwrite_bytes(records);

  const columnar::Table table = {records.data(), record_size, record_count};
  const columnar::TablePlan plan =
      input.ConsumeBool() ? columnar::learn_plan(table, input.ConsumeIntegral<uint8_t>()).fields
                          : columnar::make_random_plan(record_size, random);
  Bytes payload(2 * records.size() + 100);
  payload.resize(columnar::encode_records(table, plan, payload, workspace));
  payload.shrink_to_fit();
  if (payload.empty()) return 0;
  const columnar::Payload columns = {payload, record_size, record_count};
  RS_CHECK(columnar::decode_in_every_way(columns, random, workspace) == records);
  overwrite_bytes(payload);
  columnar::decode_in_every_way(columns, random, workspace);
  return 0;
}
