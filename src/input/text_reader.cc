#include "input/text_reader.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/s3_url.h"
#include "base/shell_quoting.h"
#include "input/content_stream.h"
#include "input/input_reader.h"
#include "input/text_layout.h"
#include "proto/input_file.h"
#include "provenance/content_digest.h"
#include "sort/byte_hash.h"
#include "storage/url.h"
#include "text/part_decoder.h"

namespace rangesort::input {
namespace {

// A large record, its growing copy, a decoded field, and a key in which each byte is escaped.
constexpr uint64_t kHeapBytesPerRecordByte = 5;
// The memory of a BadRecord beside its strings.
constexpr uint64_t kBadRecordOverheadBytes = 128;

proto::BadRecord make_bad_record(const text::RecordDefect& defect, uint64_t offset) {
  proto::BadRecord record;
  record.set_offset_bytes(offset);
  record.set_line_index(defect.line_index);
  record.set_column(defect.column);
  record.set_message(defect.message);
  return record;
}

// Decodes one extent at a time.
class TextReader final : public text::RecordSink {
 public:
  TextReader(const storage::ExtentList& extents, const text::RecordSyntax& syntax,
             const TextReadOptions& options, TextConsumer& consumer)
      : extents_(extents), syntax_(syntax), options_(options), consumer_(consumer) {}

  Status read_files(std::span<std::byte> buffer) {
    return read_bytes(extents_, buffer, [&](int index, const auto& file, Status status) {
      if (status.ok() && !decoder_) status = try_start_file(file, /*is_whole_file=*/true);
      if (status.ok()) status = check_decoder(file, decoder_->end_file());
      return end_extent(index, file, file.size_bytes(), status);
    });
  }

  Status read_part(std::span<std::byte> buffer) {
    Status status = decode_part(buffer);
    RS_RETURN_IF_ERROR(keep_outage(status));
    if (absl::IsCancelled(status)) return status;
    return end_extent(0, extents_[0].file(), extents_[0].size_bytes(), status);
  }

  Status add_row(const sort::RowContent& row, uint64_t offset) override {
    const uint64_t hash = digester_->add_record(row.record, offset - layout_.data_offset);
    return keep_error(consumer_.add_row(row, hash));
  }

  Status add_bad_record(std::string_view bytes, uint64_t offset,
                        const text::RecordDefect& defect) override {
    if (options_.skips_bad_records) return {};
    proto::BadRecord record = make_bad_record(defect, offset);
    bool is_rejected = limits_.try_add_record(record, bytes.size());
    if (is_rejected && defect.may_join_records) {
      *record.mutable_message() +=
          "; --max-bad-records cannot leave it out, since its later lines may be valid records";
      is_rejected = false;
    } else if (is_rejected &&
               earlier_rejected_bytes_ + limits_.get_size_bytes() > kMaxRejectedBytesPerFile) {
      part_.set_needs_own_map(true);
      is_rejected = false;
    }
    if (!is_rejected) {
      *part_.mutable_fatal_defect() = std::move(record);
      return absl::DataLossError("");
    }
    digester_->add_rejected_record(bytes, offset - layout_.data_offset);
    record.mutable_content()->assign(bytes);
    *part_.add_rejected_records() = std::move(record);
    return {};
  }

 private:
  Status keep_error(Status status) {
    if (!status.ok()) [[unlikely]] {
      consumer_error_ = status;
    }
    return status;
  }

  Status read_bytes(const storage::ExtentList& extents, std::span<std::byte> buffer,
                    decltype(ReadCallbacks::end_extent) on_extent_end) {
    const ReadOptions options = {
        .format = kTextBytes, .memory = options_.memory, .checks_hashes = options_.checks_hashes};
    return InputReader(extents, options,
                       {std::bind_front(&TextReader::add_block, this), std::move(on_extent_end),
                        std::bind_front(&TextConsumer::set_progress, &consumer_)})
        .read_all_records(buffer);
  }

  Status add_block(const RecordBlock& block) {
    const std::string_view bytes(reinterpret_cast<const char*>(block.records.data()),
                                 block.records.size());
    if (!checker_) checker_.emplace(block.file, block.offset_bytes, kTextBytes);
    RS_RETURN_IF_ERROR(checker_->check_records(bytes));
    RS_RETURN_IF_ERROR(decoder_ ? decode_chunk(block.file, bytes) : extend_head(block.file, bytes));
    if (!hashes_bytes(block.file)) return {};
    const uint64_t end_offset =
        decoder_ && decoder_->is_finished() ? decoder_->get_summary().end_offset : UINT64_MAX;
    byte_hasher_.add_bytes(
        block.records.first(std::min(bytes.size(), end_offset - block.offset_bytes)));
    return {};
  }

  // A compressed file has its own stored_checksum, and an object's version shows every change.
  static bool hashes_bytes(const proto::InputFile& file) {
    return !proto::is_compressed(file) && !is_s3_url(file.url());
  }

  Status extend_head(const proto::InputFile& file, std::string_view bytes) {
    RS_RETURN_IF_ERROR(reserve_heap(head_.size() + bytes.size()));
    head_ += bytes;
    if (head_.size() < min_head_bytes_) return {};
    min_head_bytes_ = 2 * head_.size();
    return try_start_file(file, /*is_whole_file=*/false);
  }

  Status reserve_heap(size_t record_bytes) {
    if (record_bytes <= text::kMaxSmallRecordBytes) return {};
    return keep_error(consumer_.reserve_heap(kHeapBytesPerRecordByte * record_bytes));
  }

  // Starts the decoder, unless `head_` is too short.
  Status try_start_file(const proto::InputFile& file, bool is_whole_file) {
    std::optional<text::FileLayout> layout = find_range_layout(syntax_, file);
    if (!layout) {
      RS_ASSIGN_OR_RETURN(layout, parse_text_layout(syntax_.format, file, head_, is_whole_file));
      if (!layout) return {};
      RS_RETURN_IF_ERROR(check_columns(syntax_, file, *layout));
    }
    layout_ = *std::move(layout);
    start_decoder(file, layout_.data_offset, UINT64_MAX, /*starts_file=*/true);
    const std::string head = std::exchange(head_, {});
    return decode_chunk(file, std::string_view(head).substr(layout_.data_offset));
  }

  void start_decoder(const proto::InputFile& file, uint64_t start_offset, uint64_t limit_offset,
                     bool starts_file) {
    part_.set_start_offset(start_offset);
    if (starts_file) part_.set_first_line(layout_.first_data_line);
    digester_.emplace(starts_file, options_.sample_rates, syntax_.format.has_quoted_fields());
    const text::PartOptions options = {
        start_offset, limit_offset,
        options_.refuses_ambiguous_records && needs_plausibility_checks(file)};
    decoder_.emplace(syntax_.format, layout_, options, *this);
  }

  Status decode_chunk(const proto::InputFile& file, std::string_view chunk) {
    if (decoder_->get_carried_bytes() > 0) {
      RS_RETURN_IF_ERROR(reserve_heap(decoder_->get_carried_bytes() + chunk.size()));
    }
    consumer_.set_decoding(true);
    const Status status = decoder_->add_chunk(chunk);
    consumer_.set_decoding(false);
    return check_decoder(file, status);
  }

  // `status` is that of the decoder's last call.
  Status check_decoder(const proto::InputFile& file, const Status& status) {
    if (status.ok() && decoder_->is_finished() && decoder_->get_summary().fatal_defect) {
      const text::PartSummary& summary = decoder_->get_summary();
      *part_.mutable_fatal_defect() = make_bad_record(*summary.fatal_defect, summary.end_offset);
      lacks_memory_ = summary.lacks_memory;
      if (summary.is_ambiguous)
        *part_.mutable_fatal_defect()->mutable_message() += advise_inclusion(file);
    }
    if (!part_.has_fatal_defect()) return status;
    if (part_.first_line() > 0) {
      return make_malformed_error(file,
                                  describe_bad_record(part_.fatal_defect(), part_.first_line()));
    }
    return make_malformed_error(
        file, fmt::format("offset_bytes={}: if a record starts at offset_bytes={}, then {}",
                          part_.fatal_defect().offset_bytes(), part_.start_offset(),
                          part_.fatal_defect().message()));
  }

  Status decode_part(std::span<std::byte> buffer) {
    const proto::Extent& extent = extents_[0];
    const proto::InputFile& file = extent.file();
    RS_ASSIGN_OR_RETURN(layout_, read_checked_layout(syntax_, file));
    const auto guess_start = [&](uint64_t offset) {
      return guess_part_start(syntax_.format, layout_, file, offset);
    };
    uint64_t start_offset = options_.record_start_offset.value_or(layout_.data_offset);
    if (extent.offset_bytes() > 0 && !options_.record_start_offset) {
      RS_ASSIGN_OR_RETURN(start_offset, guess_start(extent.offset_bytes()));
    }
    uint64_t limit_offset = UINT64_MAX;
    if (const uint64_t end = extent.offset_bytes() + extent.size_bytes(); end < file.size_bytes()) {
      RS_ASSIGN_OR_RETURN(limit_offset, guess_start(end));
    }
    start_decoder(file, start_offset, limit_offset, /*starts_file=*/extent.offset_bytes() == 0);
    if (extent.offset_bytes() == 0 && hashes_bytes(file)) {
      RS_ASSIGN_OR_RETURN(const std::string head, read_content(file, 0, start_offset));
      byte_hasher_.add_bytes(std::as_bytes(std::span(head)));
    }

    uint64_t offset = std::max(start_offset, std::min(limit_offset, file.size_bytes()));
    storage::ExtentList extents;
    *extents.Add() = storage::make_extent(file, start_offset, offset - start_offset);
    RS_RETURN_IF_ERROR(
        read_bytes(extents, buffer, [](int, const auto&, const Status& status) { return status; }));
    // The last record continues if the limit was guessed wrongly.
    while (!decoder_->is_finished() && offset < file.size_bytes()) {
      const std::span<std::byte> bytes = buffer.first(
          std::min({buffer.size(), text::kMaxSmallRecordBytes, file.size_bytes() - offset}));
      RS_RETURN_IF_ERROR(storage::read_file_range(file, offset, bytes));
      RS_RETURN_IF_ERROR(add_block({0, file, offset, bytes}));
      RS_RETURN_IF_ERROR(consumer_.set_progress(1));
      offset += bytes.size();
    }
    return check_decoder(file, decoder_->end_file());
  }

  Status end_extent(int extent_index, const proto::InputFile& file, uint64_t size_bytes,
                    const Status& status) {
    RS_RETURN_IF_ERROR(consumer_error_);
    proto::MappedSplit::Content content;
    if (status.ok()) {
      earlier_rejected_bytes_ += limits_.get_size_bytes();
      const text::PartSummary& summary = decoder_->get_summary();
      part_.set_end_offset(summary.end_offset);
      part_.set_line_count(summary.line_count);
      // --include confirms that a field is empty on purpose, but not that the key is right.
      part_.set_present_field_mask(summary.present_field_mask |
                                   (file.is_included() ? summary.empty_field_mask : 0));
      part_.set_has_reached_file_end(summary.has_reached_file_end);
      content.set_size_bytes(size_bytes);
      content.set_header_bytes(file.header_bytes());
      content.set_trailer_bytes(file.trailer_bytes());
      if (file.has_stored_checksum()) content.set_stored_checksum(file.stored_checksum());
      if (hashes_bytes(file)) content.set_stored_checksum(byte_hasher_.get_hash());
      if (size_bytes > 0) *content.mutable_digest() = digester_->take_digest();
    } else {
      part_.clear_rejected_records();
      // A read fails first if the file has changed, which can make it seem malformed.
      if (!is_malformed_input(status)) part_.clear_fatal_defect();
    }
    *content.mutable_text_part() = std::exchange(part_, {});
    const bool lacks_memory = std::exchange(lacks_memory_, false);
    limits_ = RejectionLimits(options_.max_bad_record_count);
    checker_.reset();
    byte_hasher_ = {};
    decoder_.reset();
    head_ = std::string();
    min_head_bytes_ = text::kFileHeadBytes;
    return consumer_.end_extent(extent_index, std::move(content), status,
                                lacks_memory && is_malformed_input(status));
  }

  const storage::ExtentList& extents_;
  const text::RecordSyntax& syntax_;
  const TextReadOptions& options_;
  TextConsumer& consumer_;
  Status consumer_error_;
  uint64_t earlier_rejected_bytes_ = 0;

  // Of the current extent.
  RejectionLimits limits_{options_.max_bad_record_count};
  std::optional<FramingChecker> checker_;
  sort::ByteHasher byte_hasher_;
  std::string head_;  // Until the decoder starts.
  size_t min_head_bytes_ = text::kFileHeadBytes;
  text::FileLayout layout_;
  std::optional<text::PartDecoder> decoder_;
  std::optional<provenance::TextDigester> digester_;
  proto::TextPart part_;
  bool lacks_memory_ = false;
};

}  // namespace

bool RejectionLimits::try_add_record(proto::BadRecord& record, uint64_t content_bytes) {
  size_bytes_ += content_bytes + record.message().size() + kBadRecordOverheadBytes;
  if (++count_ > max_count_) {
    if (max_count_ > 0) {
      *record.mutable_message() += fmt::format("; --max-bad-records={} is used up", max_count_);
    }
    return false;
  }
  if (size_bytes_ <= kMaxRejectedBytesPerFile) return true;
  *record.mutable_message() +=
      fmt::format("; the bad records of this file exceed max_bytes={} with their messages",
                  kMaxRejectedBytesPerFile);
  return false;
}

Status read_text_extents(const storage::ExtentList& extents, const text::RecordSyntax& syntax,
                         const TextReadOptions& options, std::span<std::byte> buffer,
                         TextConsumer& consumer) {
  TextReader reader(extents, syntax, options, consumer);
  const bool is_part = extents.size() == 1 && !proto::is_compressed(extents[0].file()) &&
                       !storage::is_whole_file(extents[0]);
  return is_part ? reader.read_part(buffer) : reader.read_files(buffer);
}

bool needs_plausibility_checks(const proto::InputFile& file) {
  return !file.is_included() && file.sorted_output_url().empty();
}

std::string advise_inclusion(const proto::InputFile& file) {
  return "; to sort the file as it is, pass --include " +
         quote_argument(escape_glob(storage::get_base_name(file.url())));
}

bool is_included_by_name(const proto::InputOptions& options, const proto::InputFile& file) {
  return file.is_included() &&
         std::ranges::count(options.include_patterns(),
                            escape_glob(storage::get_base_name(file.url()))) > 0;
}

std::string describe_bad_record(const proto::BadRecord& record, uint64_t first_line) {
  return text::describe_defect({record.line_index(), record.column(), record.message()},
                               first_line);
}

}  // namespace rangesort::input
