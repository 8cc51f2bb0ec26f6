#include "run/block_encoder.h"

#include <algorithm>
#include <cmath>

namespace rangesort::run {
namespace {

// At most one in 64 full blocks is then encoded with every codec.
constexpr uint64_t kMaxProbeIntervalBytes = 4 * kMiB;

// Nanoseconds to encode and decode one byte of records with LZ4.
constexpr double kStrongCodecCost = 1.4;

// Nanoseconds to pad and restore a row, each of its slots, and each field of its key.
constexpr double kRowTime = 30;
constexpr double kSlotTime = 3;
constexpr double kKeyFieldTime = 25;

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

std::optional<BlockHeader> BlockEncoder::encode_fields(const LearnedPlan& learned,
                                                       std::span<const std::byte> records,
                                                       const BlockAddress& address,
                                                       std::span<std::byte> output,
                                                       std::span<const std::byte> source_offsets) {
  if (!has_rows_) {
    return encode_block(records, record_size_, address, BlockCodec::kFast, output, workspace_,
                        /*part_index=*/0, learned.plan.fields, source_offsets);
  }
  if (!padded_rows_.try_assign_rows(records, learned.row_layout)) return std::nullopt;
  return encode_row_block(padded_rows_, records.size(), address, learned.plan.fields, output,
                          workspace_);
}

LearnedPlan BlockEncoder::learn_plan(std::span<const std::byte> records, size_t sample_bytes) {
  LearnedPlan learned = {.stored_byte_cost = stored_byte_cost_, .sample_bytes = sample_bytes};
  if (!has_rows_) {
    learned.plan = columnar::learn_plan({records.data(), record_size_, sample_bytes / record_size_},
                                        stored_byte_cost_);
    return learned;
  }
  learned.row_layout = learn_row_layout(records);
  if (!padded_rows_.try_assign_rows(records, learned.row_layout)) return learned;
  const columnar::Table table = padded_rows_.get_table();
  learned.plan = columnar::learn_plan(
      table.select_rows(0, divide_rounding_up(table.row_count * sample_bytes, records.size())),
      stored_byte_cost_);
  const double row_time = learned.plan.cpu_cost * static_cast<double>(table.width) + kRowTime +
                          kSlotTime * static_cast<double>(learned.row_layout.slot_widths.size()) +
                          kKeyFieldTime * static_cast<double>(learned.row_layout.key_rules.size());
  learned.plan.cpu_cost =
      row_time * static_cast<double>(table.row_count) / static_cast<double>(records.size());
  return learned;
}

double BlockEncoder::probe_plan(std::span<const std::byte> records, std::span<std::byte> output) {
  const auto measure_fraction = [&](const LearnedPlan& learned) {
    const std::optional<BlockHeader> header = encode_fields(learned, records, {}, output);
    return header ? static_cast<double>(header->block_bytes) / static_cast<double>(records.size())
                  : 1;
  };
  const double fraction = learned_->sample_bytes == 0 ? 1 : measure_fraction(*learned_);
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
    const double cached_fraction = measure_fraction(*cached);
    if (std::abs(cached_fraction / cached->stored_fraction - 1) <= kMaxCachedFractionChange) {
      learned_ = cached;
      return cached_fraction;
    }
  }
  LearnedPlan learned = learn_plan(records, sample_bytes);
  learned.stored_fraction = measure_fraction(learned);
  learned_ = std::make_shared<LearnedPlan>(std::move(learned));
  if (plan_cache_ != nullptr) plan_cache_->add_plan(learned_);
  return learned_->stored_fraction;
}

BlockHeader BlockEncoder::encode_records(std::span<const std::byte> records,
                                         const BlockAddress& address, std::span<std::byte> output,
                                         uint16_t part_index,
                                         std::span<const std::byte> source_offsets) {
  const auto encode_with = [&](BlockCodec codec) {
    if (codec == BlockCodec::kFast) {
      const std::optional<BlockHeader> header =
          part_index > 0 ? std::nullopt
                         : encode_fields(*learned_, records, address, output, source_offsets);
      if (header) return *header;
      codec = max_codec_;  // Rows have no fields for BlockCodec::kFast.
    }
    return encode_block(records, record_size_, address, codec, output, workspace_, part_index,
                        /*plan=*/{}, source_offsets);
  };
  // Probing at byte offsets weights blocks by size, so small blocks seldom decide for large ones.
  record_bytes_ += records.size();
  if (record_bytes_ < next_probe_offset_) return encode_with(codec_);
  next_probe_offset_ = record_bytes_ + std::min(record_bytes_, kMaxProbeIntervalBytes);

  // Costs are for one byte of records.
  codec_ = BlockCodec::kNone;
  double lowest_cost = stored_byte_cost_;
  // Padding rows takes longer than keeping them in memory.
  const bool has_fields = has_rows_ ? stored_byte_cost_ > kInMemoryStoredByteCost
                                    : record_size_ >= columnar::kMinRecordSize;
  if (max_codec_ >= BlockCodec::kFast && has_fields) {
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
