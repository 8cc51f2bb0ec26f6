#include "run/block_encoder.h"

#include <algorithm>

namespace rangesort::run {
namespace {

// At most one in 64 full blocks is then encoded with every codec.
constexpr uint64_t kMaxProbeIntervalBytes = 4 * kMiB;

// Nanoseconds to encode and decode one byte of records with LZ4.
constexpr double kStrongCodecCost = 1.4;

// Learning from a byte takes as long as encoding 50. These keep that below a tenth of the time.
constexpr uint64_t kBytesPerSampleByte = 512;
constexpr uint64_t kMinSampleBytes = 8 * kKiB;
// A plan is outdated if the stored fraction has grown by this factor. A smaller fraction, as with a
// hot key, would give a plan that suits few blocks.
constexpr double kMaxFractionGrowth = 1.5;
constexpr double kMaxUsefulFraction = 0.75;

}  // namespace

double BlockEncoder::probe_plan(std::span<const std::byte> records, std::span<std::byte> output) {
  const auto measure_fraction = [&] {
    const BlockHeader header = encode_block(records, record_size_, {}, BlockCodec::kFast, output,
                                            workspace_, /*part_index=*/0, plan_.fields);
    return static_cast<double>(header.block_bytes) / static_cast<double>(records.size());
  };
  const double fraction = plan_sample_bytes_ == 0 ? 1 : measure_fraction();
  // Such a fraction does not show a change of the records, but a small sample does.
  const bool is_useless = fraction > kMaxUsefulFraction;
  const size_t sample_bytes =
      std::min(records.size(), std::max({is_useless ? 0 : total_bytes_ / kBytesPerSampleByte,
                                         kMinSampleBytes, uint64_t{record_size_}}));
  const bool is_outdated = is_useless ? record_bytes_ > kMaxProbeIntervalBytes
                                      : fraction > kMaxFractionGrowth * plan_stored_fraction_;
  if (!is_outdated && sample_bytes < 2 * plan_sample_bytes_) return fraction;
  plan_ = columnar::learn_plan({records.data(), record_size_, sample_bytes / record_size_},
                               stored_byte_cost_);
  plan_sample_bytes_ = sample_bytes;
  plan_stored_fraction_ = measure_fraction();
  return plan_stored_fraction_;
}

BlockHeader BlockEncoder::encode_records(std::span<const std::byte> records,
                                         const BlockAddress& address, std::span<std::byte> output,
                                         uint16_t part_index,
                                         std::span<const std::byte> source_offsets) {
  const auto encode_with = [&](BlockCodec codec) {
    return encode_block(records, record_size_, address, codec, output, workspace_, part_index,
                        plan_.fields, source_offsets);
  };
  // Probing at byte offsets weights blocks by size, so small blocks seldom decide for large ones.
  record_bytes_ += records.size();
  if (record_bytes_ < next_probe_offset_) return encode_with(codec_);
  next_probe_offset_ = record_bytes_ + std::min(record_bytes_, kMaxProbeIntervalBytes);

  // Costs are for one byte of records.
  codec_ = BlockCodec::kNone;
  double lowest_cost = stored_byte_cost_;
  if (max_codec_ >= BlockCodec::kFast && record_size_ >= columnar::kMinRecordSize) {
    const double stored_cost = stored_byte_cost_ * probe_plan(records, output);
    if (plan_.cpu_cost + stored_cost < lowest_cost) codec_ = BlockCodec::kFast;
    lowest_cost = std::min(lowest_cost, plan_.cpu_cost + stored_cost);
  }
  if (max_codec_ >= BlockCodec::kStrong && kStrongCodecCost < lowest_cost) {
    const double stored_cost = stored_byte_cost_ * encode_with(BlockCodec::kStrong).block_bytes /
                               static_cast<double>(records.size());
    if (kStrongCodecCost + stored_cost < lowest_cost) codec_ = BlockCodec::kStrong;
  }
  return encode_with(codec_);
}

double estimate_stored_fraction(std::span<const std::byte> records, uint32_t record_size,
                                std::span<std::byte> memory) {
  records =
      records.first(std::min(records.size(), kMaxBlockRecordBytes / record_size * record_size));
  if (records.empty()) return 1;
  BlockEncoder encoder(record_size, BlockCodec::kStrong, memory.first(kCodecWorkspaceBytes));
  const BlockHeader block =
      encoder.encode_records(records, {}, memory.subspan(kCodecWorkspaceBytes));
  return static_cast<double>(block.block_bytes) / static_cast<double>(records.size());
}

}  // namespace rangesort::run
