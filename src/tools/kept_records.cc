#include "tools/kept_records.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/random_number.h"
#include "input/input_reader.h"
#include "input/text_reader.h"
#include "output/duplicate_rule.h"
#include "output/output_reader.h"
#include "output/record_visitor.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::tools {
namespace {

using Keep = output::DuplicateRule::Keep;
using RowVisitor = std::function<Status(const sort::RowContent&)>;

constexpr uint64_t kBytesPerEntry = 128;  // Besides its key.
constexpr uint64_t kReadBufferBytes = 16 * kMiB;

// Ends a read at a limit of KeptRecordOptions.
Status make_limit_error() { return absl::CancelledError("the limit is reached"); }

Status visit_chunk(const output::OutputFormat& format, std::span<const std::byte> records,
                   const RowVisitor& visit_row) {
  Status status;
  RS_RETURN_IF_ERROR(output::visit_records(format, records, [&](const sort::RowContent& row) {
    if (status.ok()) status = visit_row(row);
  }));
  return status;
}

class RowForwarder final : public input::TextConsumer {
 public:
  explicit RowForwarder(const RowVisitor& visit_row) : visit_row_(visit_row) {}

  Status add_row(const sort::RowContent& row, uint64_t) override { return visit_row_(row); }
  Status end_extent(int, proto::MappedSplit::Content, const Status& status, bool) override {
    return status;
  }

 private:
  const RowVisitor& visit_row_;
};

Status visit_file(const proto::InputFile& file, const output::OutputFormat& format,
                  std::span<std::byte> buffer, const RowVisitor& visit_row) {
  if (file.size_bytes() == 0 && !proto::is_compressed(file)) return {};
  storage::ExtentList extents;
  *extents.Add() =
      storage::make_extent(file, 0, proto::is_compressed(file) ? 0 : file.size_bytes());
  if (format.is_text()) {
    RowForwarder forwarder(visit_row);
    return input::read_text_extents(extents, format.get_syntax(), {.skips_bad_records = true},
                                    buffer.first(input::get_stream_buffer_bytes(buffer.size(), 1)),
                                    forwarder);
  }
  const auto add_records = [&](const input::RecordBlock& block) {
    return visit_chunk(format, block.records, visit_row);
  };
  const auto end_extent = [](int, const proto::InputFile&, const Status& status) { return status; };
  const input::ReadOptions options = {
      .format = {static_cast<uint32_t>(format.get_layout().get_record_size()),
                 proto::TERMINATOR_NONE}};
  return input::InputReader(extents, options, {add_records, end_extent}).read_all_records(buffer);
}

// Consecutive records of an output, by what makes records duplicates of each other.
class KeptRecordTable {
 public:
  KeptRecordTable(output::DuplicateRule rule, const output::OutputFormat& format, bool checks_ties)
      : rule_(std::move(rule)), format_(format), checks_ties_(checks_ties) {}

  uint64_t get_size_bytes() const { return size_bytes_; }

  Status add_output_record(const sort::RowContent& row) {
    if (entries_.empty()) first_group_ = rule_.groups.get_group(row.key);
    last_group_ = rule_.groups.get_group(row.key);
    size_bytes_ += kBytesPerEntry + row.key.size();
    const bool is_new =
        entries_.try_emplace(identify(row), Entry{std::string(row.key), hash_record(row)}).second;
    return is_new ? Status() : make_key_error("has a duplicate", row.key);
  }

  // Unless `has_whole_output`, the first and the last group may have further records.
  Status add_input_record(const sort::RowContent& row, bool has_whole_output) {
    const std::string_view group = rule_.groups.get_group(row.key);
    if (!has_whole_output && (group <= first_group_ || group >= last_group_)) return {};
    const auto match = entries_.find(identify(row));
    if (match == entries_.end()) return make_key_error("lacks the input's record", row.key);
    Entry& entry = match->second;
    if (rule_.keep == Keep::kLast ? row.key > entry.key : row.key < entry.key) {
      return make_key_error("has kept another record than the input's", row.key);
    }
    if (row.key != entry.key) return {};
    const bool is_kept_record = hash_record(row) == entry.record_hash;
    if (!checks_ties_) {
      entry.is_right |= is_kept_record;
    } else if (rule_.keep == Keep::kLast || !entry.has_input) {
      entry.is_right = is_kept_record;
    }
    entry.has_input = true;
    return {};
  }

  // Requires: the whole output and the whole input were added.
  Status check_ties() const {
    for (const auto& [identity, entry] : entries_) {
      if (!entry.is_right) return make_key_error("has kept the wrong record", entry.key);
    }
    return {};
  }

 private:
  struct Entry {
    std::string key;
    uint64_t record_hash = 0;
    bool has_input = false;  // An input record had its key.
    bool is_right = false;   // It is the one that the rule keeps of those.
  };

  static uint64_t hash_record(const sort::RowContent& row) {
    return XXH3_64bits(row.record.data(), row.record.size());
  }

  std::pair<uint64_t, uint64_t> identify(const sort::RowContent& row) const {
    const std::string_view bytes =
        rule_.keep == Keep::kDistinct ? row.record : rule_.groups.get_group(row.key);
    const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
    return {hash.low64, hash.high64};
  }

  Status make_key_error(std::string_view problem, std::string_view key) const {
    return make_error(StatusCode::kDataLoss, "it {} with key={}", problem, format_.format_key(key));
  }

  const output::DuplicateRule rule_;
  const output::OutputFormat& format_;
  const bool checks_ties_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Entry> entries_;
  std::string first_group_;
  std::string last_group_;
  uint64_t size_bytes_ = 0;
};

// Adds the records of a random shard, up to `max_bytes`. Returns whether they are all.
Result<bool> fill_table(const output::OutputReader& reader, uint64_t max_bytes,
                        KeptRecordTable& table) {
  const uint64_t record_count = reader.get_outputs()[0].manifest.record_count;
  const auto shard_count = static_cast<uint32_t>(
      std::min<uint64_t>(1 + record_count * kBytesPerEntry / max_bytes, 1 << 20));
  output::RecordSelection selection;
  if (shard_count > 1) {
    selection.shard = {static_cast<uint32_t>(generate_random_number() % shard_count), shard_count};
  }
  const RowVisitor add_row = [&](const sort::RowContent& row) {
    return table.get_size_bytes() < max_bytes ? table.add_output_record(row) : make_limit_error();
  };
  const Status status = reader.read_records(selection, [&](const output::RecordChunk& chunk) {
    return visit_chunk(reader.get_format(), chunk.records, add_row);
  });
  if (!absl::IsCancelled(status)) RS_RETURN_IF_ERROR(status);
  return status.ok() && shard_count == 1;
}

}  // namespace

Result<bool> check_kept_records(const std::string& output_url, const output::Manifest& manifest,
                                std::span<const OptionalFile> input_files,
                                const KeptRecordOptions& options) {
  RS_ASSIGN_OR_RETURN(const auto reader, output::OutputReader::create({{output_url, manifest}}));
  const output::OutputFormat& format = reader.get_format();
  RS_ASSIGN_OR_RETURN(auto rule,
                      output::DuplicateRule::parse(manifest.dropped->get_options(), format));
  KeptRecordTable table(std::move(rule), format, options.has_input_order);
  RS_ASSIGN_OR_RETURN(const bool has_whole_output,
                      fill_table(reader, options.max_output_bytes, table));
  RS_ASSIGN_OR_RETURN(AlignedBuffer buffer, AlignedBuffer::allocate(kReadBufferBytes));
  uint64_t input_bytes = 0;
  const RowVisitor add_row = [&](const sort::RowContent& row) {
    input_bytes += row.record.size();
    if (input_bytes > options.max_input_bytes) return make_limit_error();
    return table.add_input_record(row, has_whole_output);
  };
  for (const OptionalFile& file : input_files) {
    const Status status = file ? visit_file(*file, format, buffer.get_span(), add_row) : Status();
    if (input_bytes > options.max_input_bytes) return false;
    RS_RETURN_IF_ERROR(status);
  }
  if (has_whole_output) RS_RETURN_IF_ERROR(table.check_ties());
  return has_whole_output;
}

}  // namespace rangesort::tools
