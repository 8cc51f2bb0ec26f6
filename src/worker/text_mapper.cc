#include "worker/text_mapper.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

#include "base/aligned_buffer.h"
#include "input/text_reader.h"
#include "partition/identity_hash.h"
#include "partition/text_memory.h"
#include "provenance/content_digest.h"
#include "sort/row_sorter.h"
#include "worker/range_sources.h"
#include "worker/row_run_sorter.h"

namespace rangesort::worker {
namespace {

// Odd, with evenly distributed bits: 2^64 divided by the golden ratio.
constexpr uint64_t kOrderMultiplier = 0x9e3779b97f4a7c15;

class TextMapper final : public input::TextConsumer {
 public:
  TextMapper(MapState& state, text::RecordSyntax syntax, const InputMemory& memory,
             double end_fraction)
      : state_(state),
        task_(state.task),
        decompression_(memory.decompression),
        sorter_memory_(memory.records),
        buffer_(
            take_prefix(sorter_memory_, partition::get_text_buffer_bytes(memory.records.size()))),
        max_run_bytes_(partition::kSortBytesPerTextByte * task_.run_record_count()),
        syntax_(std::move(syntax)),
        writer_(state, sorter_memory_, split_, max_run_bytes_ > sorter_memory_.size() ? 2 : 1,
                end_fraction) {
    // The records of a digest have fitted into a map.
    if (!task_.writes_no_runs()) {
      syntax_.format.limit_row_bytes(sort::get_max_row_bytes(sorter_memory_.size()) -
                                     (stores_sources_ ? sizeof(uint32_t) : 0));
    }
    split_.set_split_id(task_.split_id());
  }

  Status map_split() {
    input::TextReadOptions options = {.memory = decompression_,
                                      .checks_hashes = state_.checks_hashes,
                                      .max_bad_record_count = task_.max_bad_record_count(),
                                      .refuses_ambiguous_records = true};
    options.sample_rates = state_.task.sample_rates();
    if (task_.has_record_start_offset()) options.record_start_offset = task_.record_start_offset();
    open_sources();
    Status status = start_run();
    if (status.ok()) {
      status = attach_failure_cause(
          input::read_text_extents(state_.extents, syntax_, options, buffer_, *this),
          ErrorSource::kInput);
    }
    if (status.ok() && run_.record_count > 0) status = finish_run(/*is_last=*/true);
    sorter_.reset();
    return writer_.finish_split(status);
  }

  Status add_row(const sort::RowContent& content, uint64_t hash) override {
    sort::RowContent row = content;
    if (stores_sources_) row.source = 0;
    if (sources_) {
      RS_ASSIGN_OR_RETURN(const std::optional<uint32_t> source, sources_->read_source());
      if (!source) return {};
      if (stores_sources_) row.source = source;
    }
    const uint64_t row_bytes = row.get_row_bytes();
    if (run_.record_count > 0 &&
        run_.row_bytes + row_bytes + (run_.record_count + 1) * sort::kSortBytesPerRow >
            max_run_bytes_) [[unlikely]] {
      RS_RETURN_IF_ERROR(writer_.defer_shortage(finish_run(/*is_last=*/false)));
      RS_RETURN_IF_ERROR(start_run());
    }
    if (std::exchange(has_extent_ended_, false) && run_.record_count > 0) ++run_.source_offset;
    if (stores_sources_ && !sources_) row.source = run_.source_offset;
    ++run_.record_count;
    run_.checksum += hash;
    run_.ordered_hash =
        std::rotl(run_.ordered_hash * kOrderMultiplier, 32) + hash + row.source.value_or(0);
    run_.record_bytes += row.record.size();
    run_.row_bytes += row_bytes;
    run_.max_row_bytes = std::max(run_.max_row_bytes, row_bytes);
    run_.max_key_bytes = std::max<uint64_t>(run_.max_key_bytes, row.key.size());
    return is_sorting_ ? check_sorter(sorter_->add_row(row)) : Status();
  }

  Status end_extent(int extent_index, proto::MappedSplit::Content content, const Status& status,
                    bool lacks_memory) override {
    has_extent_ended_ = true;
    const proto::TextPart& part = content.text_part();
    if (lacks_memory ||
        (part.has_fatal_defect() && (part.first_line() == 0 || part.needs_own_map()))) {
      return make_unproved_failure(status, part, lacks_memory);
    }
    // The extents of such a split are whole files, and the coordinator keeps a digest of each.
    if (state_.extents.size() > 1 && content.has_digest()) {
      provenance::finish_digest(*content.mutable_digest());
    }
    split_.set_text_bytes(split_.text_bytes() + content.size_bytes());
    split_.set_rejected_count(split_.rejected_count() + part.rejected_records_size());
    *split_.add_contents() = std::move(content);
    RS_RETURN_IF_ERROR(writer_.end_extent(extent_index, status));
    open_sources();
    is_sorting_ = writer_.is_sorting();
    return {};
  }

  Status reserve_heap(uint64_t size_bytes) override {
    return check_sorter(sorter_->release_memory(size_bytes));
  }

  void set_decoding(bool is_decoding) override {
    state_.context.set_activity(is_decoding ? Activity::kSort : Activity::kInputRead);
    report_read_rows();
  }

  Status set_progress(double fraction) override {
    return writer_.get_progress().set_read_fraction(fraction);
  }

 private:
  struct Run {
    uint64_t record_count = 0;
    uint64_t checksum = 0;
    uint64_t ordered_hash = 0;
    uint64_t record_bytes = 0;
    uint64_t row_bytes = 0;
    uint64_t max_row_bytes = 0;
    uint64_t max_key_bytes = 0;
    uint64_t reported_bytes = 0;  // Of row_bytes.
    uint32_t source_offset = 0;   // Of the last row; see worker/source_offsets.h.
  };

  // No bad file: the coordinator knows whether the part starts with a record, and at which line.
  static Status make_unproved_failure(const Status& status, const proto::TextPart& part,
                                      bool lacks_memory) {
    proto::TaskFailure failure;
    failure.set_cause(proto::TaskFailure::INPUT_MALFORMED);
    *failure.mutable_text_part() = part;
    failure.set_required_arena_bytes(lacks_memory ? text::kMaxRecordBytes : 0);
    return attach_failure(status, failure);
  }

  // Call it before each extent.
  void open_sources() {
    sources_.reset();
    if (split_.contents_size() == state_.extents.size()) return;
    const proto::Extent& extent = state_.extents[split_.contents_size()];
    if (!extent.file().has_sources()) return;
    RS_CHECK(extent.offset_bytes() == 0);
    sources_.emplace(extent.file().sources());
  }

  Status start_run() {
    Result<std::span<std::byte>> memory = writer_.start_run();
    if (!memory.ok()) {
      RS_RETURN_IF_ERROR(writer_.defer_shortage(memory.status()));
      memory = sorter_memory_;
    }
    sorter_ = std::make_unique<RowRunSorter>(writer_.get_file_options(), *memory);
    is_sorting_ = writer_.is_sorting();
    return {};
  }

  void report_read_rows() {
    writer_.get_progress().add_read_records(run_.row_bytes -
                                            std::exchange(run_.reported_bytes, run_.row_bytes));
  }

  // `status` is that of a call that may have spilled.
  Status check_sorter(const Status& status) {
    if (status.ok()) [[likely]] {
      return {};
    }
    sorter_.reset();
    RS_RETURN_IF_ERROR(writer_.defer_shortage(status));
    return start_run();
  }

  Status finish_run(bool is_last) {
    report_read_rows();
    const Run totals = std::exchange(run_, {});
    const auto run_index = static_cast<uint64_t>(split_.runs_size());
    proto::RunSummary& run = *split_.add_runs();
    run.set_name(
        partition::IdentityHash(task_.split_id())
            .add_values({run_index, totals.record_count, totals.checksum, totals.ordered_hash})
            .get_hash());
    run.set_record_count(totals.record_count);
    run.set_checksum(totals.checksum);
    run.set_size_bytes(totals.record_bytes);
    run.set_row_bytes(totals.row_bytes);
    run.set_max_row_bytes(totals.max_row_bytes);
    run.set_max_key_bytes(std::min<uint64_t>(totals.max_key_bytes, sort::kMaxCutKeySize));
    return writer_.finish_run(std::move(sorter_), run, is_last);
  }

  MapState& state_;
  const proto::MapTask& task_;
  const input::DecompressionMemory decompression_;
  std::span<std::byte> sorter_memory_;
  const std::span<std::byte> buffer_;
  const uint64_t max_run_bytes_;  // Of its rows and their sort.
  const bool stores_sources_ = state_.run_set.get_format().stores_sources();
  text::RecordSyntax syntax_;
  proto::MappedSplit split_;
  SplitWriter writer_;
  std::optional<RowSourceReader> sources_;  // Of the extent that is being read.
  // Of the run that is being read.
  Run run_;
  std::unique_ptr<RowRunSorter> sorter_;
  bool is_sorting_ = false;
  bool has_extent_ended_ = false;  // Since the last row.
};

}  // namespace

Status map_text_split(MapState& state, const InputMemory& memory, double end_fraction) {
  RS_ASSIGN_OR_RETURN(text::RecordSyntax syntax, text::RecordSyntax::parse(state.task.format()));
  return TextMapper(state, std::move(syntax), memory, end_fraction).map_split();
}

}  // namespace rangesort::worker
