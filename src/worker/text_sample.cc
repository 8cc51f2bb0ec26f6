#include "worker/text_sample.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "partition/text_memory.h"
#include "text/part_boundaries.h"
#include "text/part_decoder.h"
#include "text/text_schema.h"

namespace rangesort::worker {
namespace {

// Rows are about this much larger than their records.
constexpr uint64_t kRowBytesPerKey = partition::kSampledTextRecordSize * 3 / 2;
// Twice what the coordinator expects at most. Very short records have much larger rows.
constexpr size_t kMaxSampleBytes = 4 * kMiB;
constexpr size_t kMaxEvidenceBytes = kKiB;

class KeyCollector final : public text::RecordSink {
 public:
  Status add_row(const sort::RowContent& row, uint64_t) override {
    for (unsampled_bytes_ += row.get_row_bytes();
         unsampled_bytes_ >= kRowBytesPerKey && keys_.size() < kMaxSampleBytes;
         unsampled_bytes_ -= kRowBytesPerKey) {
      keys_.append(partition::kSampledTextKeySize, '\0');
      row.key.copy(&keys_[keys_.size() - partition::kSampledTextKeySize],
                   partition::kSampledTextKeySize);
    }
    return {};
  }
  Status add_bad_record(std::string_view, uint64_t, const text::RecordDefect&) override {
    return {};
  }

  std::string take_keys() { return std::move(keys_); }

 private:
  std::string keys_;
  uint64_t unsampled_bytes_ = 0;
};

}  // namespace

Result<std::string> sample_text_keys(const proto::SampleTask& task,
                                     const input::ReadOptions& options, std::span<std::byte> buffer,
                                     std::function<Status(double)> set_progress) {
  RS_ASSIGN_OR_RETURN(text::RecordSyntax syntax, text::RecordSyntax::parse(task.format()));
  syntax.format.max_record_bytes = text::kMaxSmallRecordBytes;
  KeyCollector collector;
  std::optional<text::PartDecoder> decoder;
  const auto add_block = [&](const input::RecordBlock& block) {
    std::string_view bytes(reinterpret_cast<const char*>(block.records.data()),
                           block.records.size());
    if (!decoder) {
      // At a file's start too, this skips a line, which may be the header.
      const uint64_t offset = syntax.layout.data_offset;
      const uint64_t start =
          text::guess_record_start(syntax.format, syntax.layout, {offset, bytes, true},
                                   std::min(bytes.size() / 4, kMaxEvidenceBytes))
              .value();
      if (start - offset >= bytes.size()) return Status();
      bytes.remove_prefix(start - offset);
      decoder.emplace(syntax.format, syntax.layout, text::PartOptions(), collector);
    }
    return decoder->add_chunk(bytes);
  };
  const auto end_extent = [&](int, const proto::InputFile&, const Status&) {
    decoder.reset();
    return Status();
  };
  RS_RETURN_IF_ERROR(
      input::InputReader(task.extents(), options, {add_block, end_extent, std::move(set_progress)})
          .read_all_records(buffer));
  return collector.take_keys();
}

}  // namespace rangesort::worker
