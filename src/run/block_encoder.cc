#include "run/block_encoder.h"

#include <algorithm>
#include <cmath>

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
// The records resemble those of another run's plan if its stored fraction changes by at most this.
constexpr double kMaxCachedFractionChange = 0.1;

}  // namespace

double BlockEncoder::probe_plan(std::span<const std::byte> records, std::span<std::byte> output) {
  const auto measure_fraction = [&](const columnar::Plan& plan) {
    const BlockHeader header = encode_block(records, record_size_, {}, BlockCodec::kFast, output,
                                            workspace_, /*part_index=*/0, plan.fields);
    return static_cast<double>(header.block_bytes) / static_cast<double>(records.size());
  };
  const double fraction = learned_->sample_bytes == 0 ? 1 : measure_fraction(learned_->plan);
  // Such a fraction does not show a change of the records, but a small sample does.
  const bool is_useless = fraction > kMaxUsefulFraction;
  const size_t sample_bytes =
      std::min(records.size(), std::max({is_useless ? 0 : total_bytes_ / kBytesPerSampleByte,
                                         kMinSampleBytes, uint64_t{record_size_}}));
  const bool is_outdated = is_useless ? record_bytes_ > kMaxProbeIntervalBytes
                                      : fraction > kMaxFractionGrowth * learned_->stored_fraction;
  if (!is_outdated && sample_bytes < 2 * learned_->sample_bytes) return fraction;
  if (const auto cached = plan_cache_ == nullptr ? nullptr : plan_cache_->get_plan();
      cached != nullptr && cached->stored_byte_cost == stored_byte_cost_ &&
      sample_bytes < 2 * cached->sample_bytes && cached->stored_fraction <= kMaxUsefulFraction) {
    const double cached_fraction = measure_fraction(cached->plan);
    if (std::abs(cached_fraction / cached->stored_fraction - 1) <= kMaxCachedFractionChange) {
      learned_ = cached;
      return cached_fraction;
    }
  }
  LearnedPlan learned = {
      columnar::learn_plan({records.data(), record_size_, sample_bytes / record_size_},
                           stored_byte_cost_),
      stored_byte_cost_, sample_bytes};
  learned.stored_fraction = measure_fraction(learned.plan);
  learned_ = std::make_shared<LearnedPlan>(std::move(learned));
  if (plan_cache_ != nullptr) plan_cache_->add_plan(learned_);
  return learned_->stored_fraction;
}

BlockHeader BlockEncoder::encode_records(std::span<const std::byte> records,
                                         const BlockAddress& address, std::span<std::byte> output,
                                         uint16_t part_index,
                                         std::span<const std::byte> source_offsets) {
  const auto encode_with = [&](BlockCodec codec) {
    return encode_block(records, record_size_, address, codec, output, workspace_, part_index,
                        learned_->plan.fields, source_offsets);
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
    if (learned_->plan.cpu_cost + stored_cost < lowest_cost) codec_ = BlockCodec::kFast;
    lowest_cost = std::min(lowest_cost, learned_->plan.cpu_cost + stored_cost);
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
