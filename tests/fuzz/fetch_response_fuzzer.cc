// The input describes runs, their windows, damage to the response that carries them, and its
// division into reads. A batch that the decoder delivers must hold exactly the records of those
// runs.
#include <fuzzer/FuzzedDataProvider.h>

#include <numeric>

#include "fetch/fetch_decoder.h"
#include "fetch/fetch_protocol.h"

using namespace rangesort;

namespace {

using Bytes = std::vector<std::byte>;

constexpr uint64_t kSealHash = 7;

Bytes workspace(run::kCodecWorkspaceBytes + run::kMaxBlockRecordBytes);

void append_slice(FuzzedDataProvider& input, uint32_t run_id, std::span<const std::byte> records,
                  std::span<const uint64_t> window_ends, uint32_t record_size, Bytes& response) {
  const fetch::SliceHeader header{run_id, fetch::SliceState::kPresent, 0,
                                  input.ConsumeIntegral<uint8_t>(), records.size() / record_size};
  const auto header_bytes = std::as_bytes(std::span(&header, 1));
  response.insert(response.end(), header_bytes.begin(), header_bytes.end());
  const auto end_bytes = std::as_bytes(window_ends.first(window_ends.size() - 1));
  response.insert(response.end(), end_bytes.begin(), end_bytes.end());
  run::BlockAddress address{/*run_name=*/run_id, header.first_ordinal};
  while (!records.empty()) {
    const auto record_count = input.ConsumeIntegralInRange<size_t>(1, records.size() / record_size);
    const run::BlockCodec codec = input.PickValueInArray(
        {run::BlockCodec::kNone, run::BlockCodec::kFast, run::BlockCodec::kStrong});
    Bytes block(run::kBlockHeaderBytes + record_count * record_size);
    block.resize(run::encode_block(records.first(record_count * record_size), record_size, address,
                                   codec, block, workspace)
                     .block_bytes);
    response.insert(response.end(), block.begin(), block.end());
    records = records.subspan(record_count * record_size);
    address.first_ordinal += record_count;
  }
}

void damage_response(FuzzedDataProvider& input, Bytes& response) {
  do {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, response.size());
    const Bytes inserted = input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange(0, 64));
    const size_t erased_bytes =
        input.ConsumeBool() ? inserted.size() : input.ConsumeIntegral<uint8_t>();
    const auto start = response.begin() + offset;
    response.insert(response.erase(start, start + std::min(erased_bytes, response.size() - offset)),
                    inserted.begin(), inserted.end());
  } while (input.ConsumeBool());
}

Status decode_response(FuzzedDataProvider& input, std::span<const std::byte> response,
                       fetch::ResponseDecoder& decoder) {
  for (size_t pending_bytes = 0; pending_bytes < response.size();) {
    const size_t size_bytes = response.size() - input.ConsumeIntegralInRange<size_t>(
                                                    0, response.size() - pending_bytes - 1);
    // A copy of the exact size, so that AddressSanitizer reports a read past its end.
    const Bytes received(response.data(), response.data() + size_bytes);
    RS_ASSIGN_OR_RETURN(const auto remainder, decoder.decode_bytes(received, workspace));
    RS_CHECK(remainder.size() < run::kMaxBlockBytes);
    pending_bytes = remainder.size();
    response = response.subspan(size_bytes - pending_bytes);
  }
  return {};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto record_size = input.ConsumeIntegralInRange<uint32_t>(1, 32);
  std::vector<Bytes> runs(input.ConsumeIntegralInRange(1, 4));
  std::vector<uint64_t> record_counts(input.ConsumeIntegralInRange(1, 4));
  std::vector<std::vector<uint64_t>> window_ends;
  for (Bytes& records : runs) {
    records = input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange(0, 32));
    std::vector<uint64_t>& ends = window_ends.emplace_back();
    for (uint64_t& record_count : record_counts) {
      const auto count = input.ConsumeIntegralInRange<uint64_t>(0, 100);
      record_count += count;
      ends.push_back((ends.empty() ? 0 : ends.back()) + count);
    }
    records.resize(record_size * ends.back());
  }
  // Of the exact size, so that AddressSanitizer reports a write past its end.
  Bytes memory(std::ranges::max(record_counts) * record_size +
               (record_counts.size() == 1 ? 0 : UINT16_MAX - input.ConsumeIntegral<uint16_t>()));
  std::vector<uint64_t> run_names(runs.size());
  std::iota(run_names.begin(), run_names.end(), 0);
  const std::unique_ptr<fetch::Batch> batch =
      fetch::Batch::create({kSealHash, run_names, record_size, record_counts}, memory);

  // The second request is a reducer's retry of the runs that the first did not deliver.
  const bool has_damage = input.ConsumeBool();
  for (const bool is_damaged : {has_damage, false}) {
    std::vector<uint32_t> run_ids;
    Bytes response;
    for (uint32_t run_id = 0; run_id < runs.size(); ++run_id) {
      if (batch->get_delivered_runs().has_slice(run_id)) continue;
      run_ids.push_back(run_id);
      append_slice(input, run_id, runs[run_id], window_ends[run_id], record_size, response);
    }
    if (is_damaged) damage_response(input, response);
    fetch::ResponseDecoder decoder(run_ids, *batch);
    const Status status = decode_response(input, response, decoder);
    if (batch->get_overflow_fraction()) return 0;
    RS_CHECK(status.ok() ||
             (has_damage && (absl::IsDataLoss(status) || absl::IsOutOfRange(status))));
  }
  const bool is_delivered =
      batch->get_delivered_runs().is_complete() && batch->check_record_counts().ok();
  RS_CHECK(is_delivered || has_damage);
  if (!is_delivered) return 0;
  std::vector<Bytes> delivered_runs(runs.size());
  for (size_t index = 0; index < record_counts.size(); ++index) {
    RS_CHECK(batch->read_window(input.ConsumeIntegralInRange<size_t>(0, index), workspace).ok());
    const fetch::SliceList slices = batch->read_window(index, workspace).value();
    for (size_t run_id = 0; run_id < runs.size(); ++run_id) {
      Bytes& records = delivered_runs[run_id];
      records.insert(records.end(), slices[run_id].begin(), slices[run_id].end());
    }
  }
  RS_CHECK(delivered_runs == runs);
  return 0;
}
