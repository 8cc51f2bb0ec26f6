// Decodes a file in memory by the protocol of part_boundaries.h. For tests.
#pragma once

#include <algorithm>
#include <ostream>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "text/part_boundaries.h"
#include "text/part_decoder.h"

namespace rangesort::text {

struct DecodedRecord {
  uint64_t offset = 0;
  std::string bytes;
  std::string key;
  std::optional<RecordDefect> defect;  // Its line_index counts from the start of the file.

  bool operator==(const DecodedRecord&) const = default;
};
using DecodedRecords = std::vector<DecodedRecord>;

inline void PrintTo(const DecodedRecord& record, std::ostream* stream) {
  *stream << record.offset << ' ' << quote_value(record.bytes) << ' '
          << (record.defect ? describe_defect(*record.defect, 1) : quote_value(record.key));
}

struct Division {
  std::vector<uint64_t> chunk_offsets;  // Ascending.
  std::vector<uint64_t> part_offsets;   // Ascending.
  // If absent, parts start at `part_offsets` themselves, however wrong that is.
  std::optional<size_t> evidence_bytes = kBoundaryEvidenceBytes;
};

struct DecodingCost {
  size_t retry_count = 0;
  size_t round_count = 0;
};

class RecordCollector final : public RecordSink {
 public:
  Status add_row(const sort::RowContent& row, uint64_t offset) override {
    records.push_back({offset, std::string(row.record), std::string(row.key)});
    return {};
  }
  Status add_bad_record(std::string_view bytes, uint64_t offset,
                        const RecordDefect& defect) override {
    records.push_back({offset, std::string(bytes), "", defect});
    return {};
  }

  DecodedRecords records;
};

inline TextFormat make_format(const TextOptions& options) {
  return TextFormat::parse(options).value();
}

inline Result<FileLayout> read_layout(const TextFormat& format, std::string_view content) {
  for (size_t size = kFileHeadBytes;; size *= 2) {
    RS_ASSIGN_OR_RETURN(std::optional<FileLayout> layout,
                        parse_file_layout(format, content.substr(0, size), size >= content.size()));
    if (layout) return *std::move(layout);
  }
}

inline uint64_t find_boundary(const TextFormat& format, const FileLayout& layout,
                              std::string_view content, uint64_t offset, size_t evidence_bytes) {
  for (size_t size = 2 * evidence_bytes;; size *= 2) {
    const FileWindow window = {offset, content.substr(offset, size),
                               offset + size >= content.size()};
    if (const auto boundary = guess_record_start(format, layout, window, evidence_bytes)) {
      return *boundary;
    }
  }
}

inline PartSummary decode_part(const TextFormat& format, const FileLayout& layout,
                               std::string_view content, const PartOptions& options,
                               const std::vector<uint64_t>& chunk_offsets, RecordSink& sink) {
  PartDecoder decoder(format, layout, options, sink);
  uint64_t offset = options.start_offset;
  while (!decoder.is_finished() && offset < content.size()) {
    const auto next = std::ranges::upper_bound(chunk_offsets, offset);
    const std::string_view bytes =
        content.substr(offset, next == chunk_offsets.end() ? content.size() : *next - offset);
    // An allocation of the exact size lets AddressSanitizer find any access outside the chunk.
    const std::vector<char> chunk(bytes.begin(), bytes.end());
    RS_CHECK(decoder.add_chunk({chunk.data(), chunk.size()}).ok());
    offset += chunk.size();
  }
  RS_CHECK(decoder.end_file().ok());
  return decoder.get_summary();
}

struct ConfirmedPart {
  size_t attempt_index = 0;
  uint64_t first_line = 0;  // For describe_defect.
};

struct PartRetry {
  size_t part_index = 0;
  uint64_t start_offset = 0;
};

struct Confirmation {
  // The file's first parts. If it has all, their records are exactly the file's.
  std::vector<ConfirmedPart> confirmed_parts;
  // Parts whose attempts all started elsewhere than their predecessor ended. That may be
  // unconfirmed itself, so that retries can run at the same time.
  std::vector<PartRetry> retries;
};

// `attempts` has, for each part of the file in order, the summaries of all its finished attempts,
// oldest first; none for a part that is still being decoded. Returns kDataLoss, with the line and
// column but without the file's name, if a confirmed part has a fatal defect.
inline Result<Confirmation> confirm_parts(const FileLayout& layout,
                                          std::span<const std::vector<PartSummary>> attempts) {
  Confirmation confirmation;
  constexpr uint64_t kUnknownOffset = UINT64_MAX;
  uint64_t predecessor_end = layout.data_offset;
  uint64_t line = layout.first_data_line;
  for (size_t index = 0; index < attempts.size(); ++index) {
    const std::vector<PartSummary>& summaries = attempts[index];
    if (summaries.empty()) {
      predecessor_end = kUnknownOffset;
      continue;
    }
    auto summary = std::ranges::find(summaries, predecessor_end, &PartSummary::start_offset);
    if (summary == summaries.end()) {
      if (predecessor_end != kUnknownOffset) {
        confirmation.retries.push_back({index, predecessor_end});
      }
      // From a wrong start, a decoder usually finds the right records before its part ends.
      --summary;
    } else if (confirmation.confirmed_parts.size() == index) {
      if (const std::optional<RecordDefect>& defect = summary->fatal_defect) {
        return Status(StatusCode::kDataLoss, describe_defect(*defect, line));
      }
      if (index + 1 == attempts.size() && !summary->has_reached_file_end) {
        return make_error(StatusCode::kInternal,
                          "the last part has end_offset={}, but has not reached the file's end",
                          summary->end_offset);
      }
      confirmation.confirmed_parts.push_back(
          {static_cast<size_t>(summary - summaries.begin()), line});
      line += summary->line_count;
    }
    predecessor_end = summary->fatal_defect ? kUnknownOffset : summary->end_offset;
  }
  return confirmation;
}

// Returns the records of the confirmed parts.
inline Result<DecodedRecords> decode_file(const TextFormat& format, std::string_view content,
                                          bool keeps_bad_records, const Division& division = {},
                                          DecodingCost* cost = nullptr) {
  RS_ASSIGN_OR_RETURN(const FileLayout layout, read_layout(format, content));
  std::vector<uint64_t> boundaries = {layout.data_offset};
  for (const uint64_t offset : division.part_offsets) {
    boundaries.push_back(division.evidence_bytes ? find_boundary(format, layout, content, offset,
                                                                 *division.evidence_bytes)
                                                 : offset);
  }
  Confirmation confirmation;
  for (size_t index = 0; index < boundaries.size(); ++index) {
    confirmation.retries.push_back({index, boundaries[index]});
  }
  std::vector<std::vector<PartSummary>> summaries(boundaries.size());
  std::vector<std::vector<RecordCollector>> collectors(boundaries.size());
  boundaries.push_back(UINT64_MAX);

  while (!confirmation.retries.empty()) {
    for (const auto& [index, start_offset] : confirmation.retries) {
      RecordCollector& collector = collectors[index].emplace_back();
      PartSummary& summary = summaries[index].emplace_back(
          decode_part(format, layout, content, {start_offset, boundaries[index + 1]},
                      division.chunk_offsets, collector));
      const auto bad_record = std::ranges::find_if(
          collector.records, [](const DecodedRecord& record) { return record.defect.has_value(); });
      if (!keeps_bad_records && bad_record != collector.records.end()) {
        summary.fatal_defect = bad_record->defect;
      }
    }
    RS_ASSIGN_OR_RETURN(confirmation, confirm_parts(layout, summaries));
    if (cost != nullptr) {
      cost->retry_count += confirmation.retries.size();
      ++cost->round_count;
    }
  }
  RS_CHECK(confirmation.confirmed_parts.size() == summaries.size());

  DecodedRecords records;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const auto [attempt_index, first_line] = confirmation.confirmed_parts[index];
    const PartSummary& summary = summaries[index][attempt_index];
    DecodedRecords& part_records = collectors[index][attempt_index].records;
    RS_CHECK(summary.row_count + summary.bad_record_count == part_records.size());
    for (DecodedRecord& record : part_records) {
      if (record.defect) record.defect->line_index += first_line - 1;
      records.push_back(std::move(record));
    }
  }
  return records;
}

inline Division make_random_division(size_t file_bytes, std::mt19937_64& random) {
  const auto draw_offsets = [&](size_t max_count) {
    std::vector<uint64_t> offsets(random() % (max_count + 1));
    for (uint64_t& offset : offsets) offset = random() % (file_bytes + 1);
    std::ranges::sort(offsets);
    return offsets;
  };
  return {draw_offsets(random() % 4 == 0 ? 2 * file_bytes : 8), draw_offsets(8),
          random() % 3 == 0 ? std::nullopt : std::optional(size_t{1} << random() % 10)};
}

}  // namespace rangesort::text
