#include "run/run_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <boost/range/irange.hpp>
#include <cerrno>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/fault_injection.h"
#include "base/file_io.h"
#include "sort/row.h"

namespace rangesort::run {
namespace {

std::atomic<uint64_t> next_cache_id = 0;

template <typename T>
std::span<std::byte> get_object_bytes(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

RunIndexCache::Key make_cut_key(uint64_t cache_id, const sort::Cut& cut) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(cut.key.data(), cut.key.size(), cut.ordinal);
  return {RunIndexCache::Kind::kCutPosition, cache_id, hash.low64, hash.high64 + cut.run_id};
}

RunPosition make_position(const BlockBoundary& boundary) {
  return {boundary.ordinal, boundary, boundary};
}

uint32_t find_key_end(const sort::RecordLayout& layout) {
  uint32_t end = 0;
  for (const sort::KeyField& field : layout.get_fields()) {
    end = std::max(end, field.offset + field.length);
  }
  return end;
}

}  // namespace

// A block, or all blocks of a row that exceeds one. `reader` then has the first.
struct RunReader::OpenBlock {
  BlockBoundary begin;
  BlockBoundary end;
  BlockReader reader;
  std::vector<uint16_t> row_offsets;  // From index_rows on. Empty for records of fixed width.

  size_t get_record_count() const {
    return row_offsets.empty() ? end.ordinal - begin.ordinal : row_offsets.size();
  }
  uint64_t get_ordinal(size_t index) const {
    return begin.ordinal + (row_offsets.empty() ? index : row_offsets[index]);
  }

  // Returns the truncated key of the row that holds `ordinal`.
  std::string_view find_row_key(uint64_t ordinal) {
    const uint16_t offset = std::ranges::upper_bound(row_offsets, ordinal - begin.ordinal)[-1];
    return sort::truncate_key(reader.read_row_key(begin.ordinal + offset));
  }

  bool is_left_of_cut(const sort::RecordFormat& format, uint32_t run_id, size_t index,
                      const sort::Cut& cut) {
    const uint64_t ordinal = get_ordinal(index);
    return format.has_rows()
               ? sort::is_left_of_cut(reader.read_row_key(ordinal), run_id, ordinal, cut)
               : sort::is_left_of_cut(format.get_layout(),
                                      read_key_fields(format.get_layout(), ordinal), run_id,
                                      ordinal, cut);
  }

  // Returns the indexes of the records within an index's `stride` around `ordinal`, which are then
  // fast to compare.
  boost::integer_range<size_t> decode_keys_near(const sort::RecordFormat& format, uint64_t ordinal,
                                                uint64_t stride) {
    if (format.has_rows()) return boost::irange(get_record_count());
    const uint64_t first =
        std::clamp(ordinal - std::min(ordinal, stride / 2), begin.ordinal, end.ordinal - 1);
    const uint64_t last = std::clamp(ordinal + stride / 2 + 1, first, end.ordinal - 1);
    reader.decode_prefixes(first, last + 1, find_key_end(format.get_layout()));
    return boost::irange<size_t>(first - begin.ordinal, last + 1 - begin.ordinal);
  }

  // Returns a record in which only the key's fields are valid.
  const std::byte* read_key_fields(const sort::RecordLayout& layout, uint64_t ordinal) {
    return reader.read_record(ordinal, find_key_end(layout));
  }
};

struct RunReader::CutSearch {
  const sort::Cut* cut;
  size_t partition_index;
  RunPosition* position;
  uint64_t estimated_ordinal = 0;  // Only for records of fixed width.
};

RunSlice get_run_slice(const RunPosition& lower, const RunPosition& upper) {
  RunSlice slice{.first_ordinal = lower.ordinal};
  if (upper.ordinal <= lower.ordinal) return slice;
  slice.record_count = upper.ordinal - lower.ordinal;
  if (lower.ordinal < lower.block_end.ordinal) {
    slice.head = {lower.block_begin, lower.block_end, lower.ordinal,
                  std::min(upper.ordinal, lower.block_end.ordinal)};
  }
  if (upper.ordinal <= lower.block_end.ordinal) return slice;
  slice.file_offset = lower.block_end.file_offset;
  slice.size_bytes = upper.block_begin.file_offset - slice.file_offset;
  if (upper.block_begin.ordinal < upper.ordinal) {
    slice.tail = {upper.block_begin, upper.block_end, upper.block_begin.ordinal, upper.ordinal};
  }
  return slice;
}

RunReader::RunReader(std::string path, FileDescriptor file, uint64_t file_bytes,
                     std::shared_ptr<const RunPlan> plan, RunIdentity identity,
                     RunIndexCache& cache, ReadCache* read_cache)
    : path_(std::move(path)),
      file_(std::move(file)),
      plan_(std::move(plan)),
      cache_(cache),
      cache_id_(next_cache_id++),
      run_id_(identity.run_id),
      cached_file_(path_, file_.get(), file_bytes, read_cache),
      summary_{.name = identity.name, .stored_bytes = file_bytes} {}

RunReader::RunReader(const RemoteFile& file, std::shared_ptr<const RunPlan> plan,
                     RunIdentity identity, RunIndexCache& cache, ReadCache& read_cache)
    : path_(file.url),
      plan_(std::move(plan)),
      cache_(cache),
      cache_id_(next_cache_id++),
      run_id_(identity.run_id),
      cached_file_(file, read_cache),
      summary_{.name = identity.name, .stored_bytes = file.size_bytes} {}

Result<std::unique_ptr<RunReader>> RunReader::open(const RemoteFile& file,
                                                   std::shared_ptr<const RunPlan> plan,
                                                   RunIdentity identity, RunIndexCache& cache,
                                                   ReadCache& read_cache) {
  std::unique_ptr<RunReader> reader(
      new RunReader(file, std::move(plan), identity, cache, read_cache));
  // One request then returns the footer and most annotations, and the indexes of a small run.
  reader->cached_file_.load_range(
      {file.size_bytes - std::min(file.size_bytes, 3 * ReadCache::kPageBytes), file.size_bytes});
  RS_RETURN_IF_ERROR(reader->read_footer());
  return reader;
}

Result<std::unique_ptr<RunReader>> RunReader::open(const std::string& path,
                                                   std::shared_ptr<const RunPlan> plan,
                                                   RunIdentity identity, RunIndexCache& cache,
                                                   ReadCache* read_cache) {
  RS_RETURN_IF_ERROR(inject_fault("scratch.open", path));
  RS_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDONLY));
  struct stat attributes {};
  if (::fstat(file.get(), &attributes) != 0) return make_errno_error(errno, "fstat", path);
  std::unique_ptr<RunReader> reader(new RunReader(path, std::move(file), attributes.st_size,
                                                  std::move(plan), identity, cache, read_cache));
  RS_RETURN_IF_ERROR(reader->read_footer());
  return reader;
}

Status RunReader::annotate_error(const Status& status) const {
  return make_path_error(status.code(), path_, "path={}: {}", path_, get_message(status));
}

Status RunReader::read_footer() {
  const uint64_t file_bytes = summary_.stored_bytes;
  const auto make_footer_error = [&](const std::string& reason) {
    return annotate_error(
        make_error(StatusCode::kDataLoss, "size_bytes={}: {}", file_bytes, reason));
  };
  if (file_bytes < sizeof footer_) return make_footer_error("run file has no footer");
  RS_RETURN_IF_ERROR(
      cached_file_.read_range(file_bytes - sizeof footer_, get_object_bytes(footer_)));
  if (footer_.magic != kRunMagic && footer_.magic != kPartialRunMagic)
    return make_footer_error("run file has no footer");
  if (footer_.format_version != kRunFormatVersion) {
    return make_footer_error(fmt::format("format_version={} differs from supported version {}",
                                         footer_.format_version, kRunFormatVersion));
  }
  if (footer_.checksum != compute_footer_checksum(footer_)) {
    return make_footer_error("footer checksum mismatch");
  }
  const uint32_t record_size = get_stored_record_size(plan_->format);
  if (footer_.name != summary_.name || footer_.record_size != record_size) {
    return make_footer_error(
        fmt::format("file has run_name={:016x} record_size={}, expected {:016x} {}", footer_.name,
                    footer_.record_size, summary_.name, record_size));
  }
  if (footer_.cuts_hash == plan_->cuts_hash && footer_.cut_count == plan_->partition_cuts.size()) {
    partition_cuts_ = plan_->partition_cuts;
  }
  const uint64_t trailer_bytes =
      get_index_bytes(footer_.cut_count + footer_.block_count) + sizeof footer_;
  if (footer_.index_offset > file_bytes || footer_.block_count > footer_.index_offset ||
      footer_.cut_count > file_bytes || file_bytes - footer_.index_offset < trailer_bytes ||
      file_bytes - footer_.index_offset - trailer_bytes < footer_.key_index.size_bytes ||
      !std::has_single_bit(footer_.key_index.ordinals.stride)) {
    return make_footer_error(fmt::format("size does not match index_offset={} and block_count={}",
                                         footer_.index_offset, footer_.block_count));
  }
  (plan_->format.has_rows() ? summary_.row_bytes : summary_.record_count) = footer_.unit_count;
  summary_.checksum = footer_.record_checksum;
  end_ = {footer_.unit_count, footer_.index_offset};
  RS_RETURN_IF_ERROR(read_annotation(file_bytes - footer_.index_offset - trailer_bytes -
                                     footer_.key_index.size_bytes));
  if (footer_.magic == kRunMagic || try_read_omitted_records()) return {};
  return make_footer_error("a partial copy has no valid header");
}

// Removes them from the annotation.
bool RunReader::try_read_omitted_records() {
  std::string& annotation = summary_.annotation;
  PartialCopyHeader header;
  if (annotation.size() < sizeof header) return false;
  std::memcpy(&header, annotation.data(), sizeof header);
  if (header.omitted_count == 0 || header.min_key_size > annotation.size() - sizeof header) {
    return false;
  }
  summary_.omitted = {header.omitted_count, annotation.substr(sizeof header, header.min_key_size)};
  annotation.erase(0, sizeof header + header.min_key_size);
  return true;
}

Status RunReader::check_coverage(const std::optional<sort::Cut>& cut) const {
  if (summary_.omitted.record_count == 0 || (cut && cut->key >= summary_.omitted.min_key))
    return {};
  return annotate_error(make_error(StatusCode::kUnavailable,
                                   "a cut precedes the partial copy, which omits record_count={}",
                                   summary_.omitted.record_count));
}

sort::Cut RunReader::convert_to_copy_ordinals(sort::Cut cut) const {
  if (cut.run_id == run_id_) cut.ordinal -= std::min(cut.ordinal, summary_.omitted.record_count);
  return cut;
}

// `size_bytes` precede the footer: none, or the annotation and its checksum.
Status RunReader::read_annotation(uint64_t size_bytes) {
  if (size_bytes == 0) return absl::OkStatus();
  if (uint64_t checksum = 0; size_bytes > sizeof checksum) {
    const uint64_t end_offset = summary_.stored_bytes - sizeof footer_;
    summary_.annotation.resize(size_bytes - sizeof checksum);
    const auto annotation = std::as_writable_bytes(std::span(summary_.annotation));
    RS_RETURN_IF_ERROR(cached_file_.read_range(end_offset - size_bytes, annotation));
    RS_RETURN_IF_ERROR(
        cached_file_.read_range(end_offset - sizeof checksum, get_object_bytes(checksum)));
    if (checksum == compute_annotation_checksum(annotation, footer_)) return absl::OkStatus();
  }
  return annotate_error(make_error(StatusCode::kDataLoss, "annotation checksum mismatch"));
}

Status RunReader::load_cut_index() const {
  const uint64_t size_bytes = get_index_bytes(partition_cuts_.size());
  cached_file_.load_index_range({footer_.index_offset, footer_.index_offset + size_bytes},
                                footer_.index_offset);
  for (size_t index = 0; index < partition_cuts_.size(); index += kEntriesPerIndexPage) {
    RS_RETURN_IF_ERROR(read_index_entry(index).status());
  }
  return {};
}

Status RunReader::read_bytes(uint64_t file_offset, std::span<std::byte> output) const {
  const FileRange range = {file_offset, file_offset + output.size()};
  if (file_offset < footer_.index_offset) {
    if (cached_file_.try_read_page_cache(file_offset, output)) return {};
    cached_file_.load_aligned_range(range);
  } else {
    cached_file_.load_index_range(range, footer_.index_offset);
  }
  return cached_file_.read_range(file_offset, output);
}

Result<BlockBoundary> RunReader::read_index_entry(uint64_t entry_index) const {
  const uint64_t page_index = entry_index / kEntriesPerIndexPage;
  const size_t index_in_page = entry_index % kEntriesPerIndexPage;
  const RunIndexCache::Key key = {RunIndexCache::Kind::kIndexPage, cache_id_, page_index, 0};
  BlockBoundary entry;
  if (cache_.read_value(key, index_in_page * sizeof entry, get_object_bytes(entry))) return entry;

  IndexPage page;
  RS_RETURN_IF_ERROR(
      read_bytes(footer_.index_offset + page_index * sizeof page, get_object_bytes(page)));
  const auto is_beyond_end = [&](const BlockBoundary& boundary) {
    return boundary.file_offset == BlockBoundary::kUnknownOffset
               ? boundary.ordinal >= end_.ordinal
               : boundary.ordinal > end_.ordinal || boundary.file_offset > end_.file_offset;
  };
  if (page.checksum != compute_page_checksum(page, page_index, footer_) ||
      std::ranges::any_of(page.entries, is_beyond_end)) {
    return annotate_error(
        make_error(StatusCode::kDataLoss, "the index is corrupt: page_index={}", page_index));
  }
  cache_.insert_value(key, get_object_bytes(page.entries));
  return page.entries[index_in_page];
}

// Returns the boundaries of the block that holds record `ordinal`.
Result<RunPosition> RunReader::find_block(uint64_t ordinal) const {
  RunPosition position = {ordinal, {}, end_};
  for (uint64_t low = 0, high = footer_.block_count; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    RS_ASSIGN_OR_RETURN(const BlockBoundary boundary, read_index_entry(footer_.cut_count + middle));
    if (boundary.ordinal <= ordinal) {
      position.block_begin = boundary;
      low = middle + 1;
    } else {
      position.block_end = boundary;
      high = middle;
    }
  }
  return position;
}

Result<RunPosition> RunReader::resolve_position(const RunPosition& position) const {
  if (position.block_begin.file_offset != BlockBoundary::kUnknownOffset) return position;
  RS_ASSIGN_OR_RETURN(const RunPosition block, find_block(position.ordinal));
  return block.block_begin.ordinal == position.ordinal ? make_position(block.block_begin) : block;
}

// Reads no byte after `end_offset`. The block uses `workspace` for as long as it is read.
Result<RunReader::OpenBlock> RunReader::read_block(const BlockBoundary& begin, uint64_t end_offset,
                                                   std::span<std::byte> workspace) const {
  const std::span<std::byte> reader_workspace =
      take_prefix(workspace, kCodecWorkspaceBytes + kMaxBlockRecordBytes);
  const std::span<std::byte> bytes =
      workspace.first(std::min<uint64_t>(end_offset - begin.file_offset, kMaxBlockBytes));
  RS_RETURN_IF_ERROR(read_bytes(begin.file_offset, bytes));
  Result<BlockReader> reader = BlockReader::open(bytes, plan_->format.get_unit_size(),
                                                 {footer_.name, begin.ordinal}, reader_workspace);
  if (!reader.ok()) return annotate_error(reader.status());
  const BlockHeader header = reader->get_header();
  return OpenBlock{begin,
                   {begin.ordinal + header.record_count, begin.file_offset + header.block_bytes},
                   *std::move(reader)};
}

Result<RunReader::OpenBlock> RunReader::read_indexed_block(uint64_t ordinal,
                                                           std::span<std::byte> workspace) const {
  RS_ASSIGN_OR_RETURN(const RunPosition position, find_block(ordinal));
  RS_ASSIGN_OR_RETURN(OpenBlock block,
                      read_block(position.block_begin, position.block_end.file_offset, workspace));
  if (block.end != position.block_end || ordinal >= block.end.ordinal) {
    return annotate_error(
        make_error(StatusCode::kDataLoss, "index does not match the block of ordinal={}", ordinal));
  }
  return block;
}

Result<RunReader::OpenBlock> RunReader::read_block_with_record(
    uint64_t ordinal, std::span<std::byte> workspace) const {
  RS_ASSIGN_OR_RETURN(OpenBlock block, read_indexed_block(ordinal, workspace));
  if (!plan_->format.has_rows()) return block;
  if (const uint64_t offset = block.reader.get_header().part_index * kMaxBlockRecordBytes;
      0 < offset && offset <= block.begin.ordinal) {
    RS_ASSIGN_OR_RETURN(block, read_indexed_block(block.begin.ordinal - offset, workspace));
  }
  RS_RETURN_IF_ERROR(index_rows(block));
  if (block.row_offsets.empty() || ordinal >= block.end.ordinal) {
    return annotate_error(
        make_error(StatusCode::kDataLoss, "the block of ordinal={} has no valid rows", ordinal));
  }
  return block;
}

// Extends `block` to the end of a row that exceeds it. Sets no offset if its rows are invalid.
Status RunReader::index_rows(OpenBlock& block) const {
  if (block.reader.get_header().part_index > 0) return {};
  if (const size_t row_bytes = block.reader.measure_long_row()) {
    const uint64_t end_ordinal = block.begin.ordinal + row_bytes;
    RS_ASSIGN_OR_RETURN(const RunPosition last, find_block(end_ordinal - 1));
    block.end = last.block_end;
    if (block.end.ordinal == end_ordinal) block.row_offsets = {0};
  } else {
    block.row_offsets = block.reader.list_row_offsets();
  }
  return {};
}

size_t RunReader::find_partition(const sort::Cut& cut) const {
  return std::ranges::lower_bound(partition_cuts_, cut) - partition_cuts_.begin();
}

// Returns nothing if the position needs a search.
Result<std::optional<RunPosition>> RunReader::find_known_position(const sort::Cut& cut) const {
  const size_t index = find_partition(cut);
  if (index < partition_cuts_.size() && partition_cuts_[index] == cut) {
    RS_ASSIGN_OR_RETURN(const BlockBoundary boundary, read_index_entry(index));
    return make_position(boundary);
  }
  RunPosition position;
  if (cache_.read_value(make_cut_key(cache_id_, cut), 0, get_object_bytes(position)))
    return position;
  return std::nullopt;
}

Result<FileRange> RunReader::find_cut_blocks(const sort::Cut& run_cut,
                                             std::span<std::byte> workspace) const {
  std::optional<sort::Cut> converted;
  const sort::Cut& cut = summary_.omitted.record_count == 0
                             ? run_cut
                             : converted.emplace(convert_to_copy_ordinals(run_cut));
  RS_ASSIGN_OR_RETURN(const std::optional<RunPosition> position, find_known_position(cut));
  if (!position) return estimate_cut_blocks(cut, workspace);
  return find_position_blocks(*position);
}

Result<FileRange> RunReader::find_position_blocks(const RunPosition& position) const {
  RS_ASSIGN_OR_RETURN(const RunPosition resolved, resolve_position(position));
  return FileRange{resolved.block_begin.file_offset, resolved.block_end.file_offset};
}

Result<FileRange> RunReader::estimate_cut_blocks(const sort::Cut& cut,
                                                 std::span<std::byte> workspace) const {
  RS_ASSIGN_OR_RETURN(const auto bounds, read_partition_bounds(find_partition(cut)));
  const auto& [begin, end] = bounds;
  if (begin.ordinal >= end.ordinal) return find_position_blocks(make_position(begin));
  RS_ASSIGN_OR_RETURN(const uint64_t ordinal, estimate_ordinal(cut, begin, end, workspace));
  const uint64_t stride = get_indexed_ordinals().stride;
  RS_ASSIGN_OR_RETURN(const RunPosition first,
                      find_block(ordinal - std::min(stride, ordinal - begin.ordinal)));
  RS_ASSIGN_OR_RETURN(const RunPosition last,
                      find_block(ordinal + std::min(stride, end.ordinal - 1 - ordinal)));
  return FileRange{first.block_begin.file_offset, last.block_end.file_offset};
}

Result<RunPosition> RunReader::locate_cut(const sort::Cut& cut,
                                          std::span<std::byte> workspace) const {
  RS_ASSIGN_OR_RETURN(const auto positions, locate_cuts({&cut, 1}, workspace, CutDensity::kSparse));
  return resolve_position(positions.front());
}

Result<std::vector<RunPosition>> RunReader::locate_cuts(std::span<const sort::Cut> cuts,
                                                        std::span<std::byte> workspace,
                                                        CutDensity density) const {
  if (!std::ranges::is_sorted(cuts)) {
    return make_error(StatusCode::kInvalidArgument, "cuts are not increasing: cut_count={}",
                      cuts.size());
  }
  std::vector<sort::Cut> converted;
  if (summary_.omitted.record_count > 0) {
    for (const sort::Cut& cut : cuts) converted.push_back(convert_to_copy_ordinals(cut));
    cuts = converted;
  }
  std::vector<RunPosition> positions(cuts.size());
  std::vector<CutSearch> searches;
  for (size_t index = 0; index < cuts.size(); ++index) {
    const sort::Cut& cut = cuts[index];
    RS_ASSIGN_OR_RETURN(const std::optional<RunPosition> position, find_known_position(cut));
    if (position) {
      positions[index] = *position;
      continue;
    }
    searches.push_back({&cut, find_partition(cut), &positions[index]});
    if (density == CutDensity::kSparse && cached_file_.get_read_cache() != nullptr) {
      RS_ASSIGN_OR_RETURN(const FileRange blocks, estimate_cut_blocks(cut, workspace));
      cached_file_.load_range(blocks);
    }
  }
  for (auto begin = searches.begin(); begin != searches.end();) {
    const auto end = std::ranges::upper_bound(begin, searches.end(), begin->partition_index, {},
                                              &CutSearch::partition_index);
    RS_ASSIGN_OR_RETURN(const auto bounds, read_partition_bounds(begin->partition_index));
    for (CutSearch& search : std::span(begin, end)) {
      if (plan_->format.has_rows() || bounds.first.ordinal >= bounds.second.ordinal) break;
      RS_ASSIGN_OR_RETURN(search.estimated_ordinal,
                          estimate_ordinal(*search.cut, bounds.first, bounds.second, workspace));
    }
    RS_RETURN_IF_ERROR(search_blocks(bounds.first, bounds.second, {begin, end}, workspace));
    begin = end;
  }
  for (const CutSearch& search : searches) {
    cache_.insert_value(make_cut_key(cache_id_, *search.cut), get_object_bytes(*search.position));
  }
  return positions;
}

Result<std::pair<BlockBoundary, BlockBoundary>> RunReader::read_partition_bounds(
    size_t index) const {
  std::pair<BlockBoundary, BlockBoundary> bounds = {{}, end_};
  if (index > 0) {
    RS_ASSIGN_OR_RETURN(bounds.first, read_index_entry(index - 1));
  }
  if (index < partition_cuts_.size()) {
    RS_ASSIGN_OR_RETURN(bounds.second, read_index_entry(index));
  }
  return bounds;
}

KeyIndexReader RunReader::open_key_index(bool loads_range) const {
  const uint64_t start =
      footer_.index_offset + get_index_bytes(footer_.cut_count + footer_.block_count);
  return {footer_.key_index, end_.ordinal, plan_->format.get_key_size(),
          [this, start, loads_range](uint64_t offset, std::span<std::byte> output) {
            return loads_range ? read_bytes(start + offset, output)
                               : cached_file_.read_range(start + offset, output);
          }};
}

Result<uint64_t> RunReader::estimate_ordinal(const sort::Cut& cut, const BlockBoundary& begin,
                                             const BlockBoundary& end,
                                             std::span<std::byte> workspace) const {
  const KeyIndexReader index = open_key_index(/*loads_range=*/true);
  const Result<uint64_t> ordinal = index.estimate_ordinal(cut, run_id_, begin.ordinal, end.ordinal,
                                                          cache_, cache_id_, workspace);
  if (!ordinal.ok()) return annotate_error(ordinal.status());
  return *ordinal;
}

// Divides the searches at the block where the key index expects the middle one, so that no block is
// read twice.
Status RunReader::search_blocks(const BlockBoundary& begin, const BlockBoundary& end,
                                std::span<const CutSearch> searches,
                                std::span<std::byte> workspace) const {
  if (searches.empty() || begin.ordinal >= end.ordinal) {
    for (const CutSearch& search : searches) *search.position = make_position(begin);
    return absl::OkStatus();
  }
  RS_ASSIGN_OR_RETURN(const uint64_t estimated_ordinal,
                      estimate_ordinal(*searches[searches.size() / 2].cut, begin, end, workspace));
  RS_ASSIGN_OR_RETURN(OpenBlock block, read_block_with_record(estimated_ordinal, workspace));
  const auto is_left = [&](size_t index, const CutSearch& search) {
    return block.is_left_of_cut(plan_->format, run_id_, index, *search.cut);
  };
  const auto indexes = boost::irange(block.get_record_count());
  const auto inner_begin = std::ranges::partition_point(
      searches, [&](const CutSearch& search) { return !is_left(0, search); });
  const auto inner_end = std::ranges::partition_point(
      inner_begin, searches.end(),
      [&](const CutSearch& search) { return !is_left(indexes.back(), search); });
  for (const CutSearch& search : std::span(inner_begin, inner_end)) {
    auto candidates = block.decode_keys_near(plan_->format, search.estimated_ordinal,
                                             get_indexed_ordinals().stride);
    if (!is_left(candidates.front(), search) || is_left(candidates.back(), search))
      candidates = indexes;
    const size_t left_count = *std::partition_point(
        candidates.begin(), candidates.end(), [&](size_t index) { return is_left(index, search); });
    *search.position = {block.get_ordinal(left_count), block.begin, block.end};
  }
  RS_RETURN_IF_ERROR(search_blocks(begin, block.begin, {searches.begin(), inner_begin}, workspace));
  return search_blocks(block.end, end, {inner_end, searches.end()}, workspace);
}

Result<size_t> RunReader::read_edge_block(const EdgeBlock& edge, std::span<std::byte> output,
                                          std::span<std::byte> workspace) const {
  RS_ASSIGN_OR_RETURN(OpenBlock block,
                      read_block(edge.block_begin, edge.block_end.file_offset, workspace));
  return block.reader.write_slice(edge.begin_ordinal, edge.end_ordinal, output).block_bytes;
}

Status RunReader::sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                                 std::vector<sort::Cut>& samples,
                                 std::span<std::byte> workspace) const {
  RS_CHECK(stride >= 1 && end_ordinal <= end_.ordinal);
  OpenBlock block{};
  for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
    if (ordinal >= block.end.ordinal) {
      RS_ASSIGN_OR_RETURN(block, read_block_with_record(ordinal, workspace));
    }
    std::string key = plan_->format.has_rows()
                          ? std::string(block.find_row_key(ordinal))
                          : plan_->format.get_layout().get_normalized_key(
                                block.read_key_fields(plan_->format.get_layout(), ordinal));
    samples.push_back({std::move(key), run_id_, ordinal});
    if (stride >= end_ordinal - ordinal) break;  // The sum could overflow.
  }
  return {};
}

Status RunReader::verify_blocks(const RunPosition& lower, const RunPosition& upper,
                                std::span<std::byte> workspace) const {
  if (upper.ordinal <= lower.ordinal) return absl::OkStatus();
  for (BlockBoundary cursor = lower.block_begin; cursor.ordinal < upper.ordinal;) {
    RS_ASSIGN_OR_RETURN(const OpenBlock block,
                        read_block(cursor, upper.block_end.file_offset, workspace));
    cursor = block.end;
  }
  return absl::OkStatus();
}

// Returns the size of the block's records.
Result<size_t> RunReader::decode_next_block(BlockBoundary& cursor, std::span<std::byte> output,
                                            std::span<std::byte> workspace,
                                            std::vector<uint32_t>* source_offsets) const {
  const uint32_t unit_size = plan_->format.get_unit_size();
  const std::span<std::byte> codec_workspace = take_prefix(workspace, kCodecWorkspaceBytes);
  const auto bytes =
      workspace.first(std::min(end_.file_offset - cursor.file_offset, kMaxBlockBytes));
  RS_RETURN_IF_ERROR(read_bytes(cursor.file_offset, bytes));
  const Result<BlockHeader> header =
      decode_block(bytes, unit_size, {footer_.name, cursor.ordinal}, output, codec_workspace);
  if (!header.ok()) return annotate_error(header.status());
  if (source_offsets != nullptr) {
    source_offsets->resize(source_offsets->size() + header->record_count);
    decode_source_offsets(bytes, *header, 0, std::span(*source_offsets).last(header->record_count));
  }
  cursor = {cursor.ordinal + header->record_count, cursor.file_offset + header->block_bytes};
  return size_t{header->record_count} * unit_size;
}

Result<std::span<const std::byte>> RunReader::read_next_block(
    BlockBoundary& cursor, std::span<std::byte> output, std::span<std::byte> workspace,
    std::vector<uint32_t>* source_offsets) const {
  RS_CHECK(output.size() >= kMaxBlockRecordBytes);
  if (cursor == end_) return std::span<const std::byte>();
  RS_ASSIGN_OR_RETURN(size_t size_bytes,
                      decode_next_block(cursor, output, workspace, source_offsets));
  if (!plan_->format.has_rows()) return output.first(size_bytes);
  for (const size_t row_bytes = measure_long_row(output.first(size_bytes));
       size_bytes < row_bytes;) {
    RS_ASSIGN_OR_RETURN(const size_t part_bytes,
                        decode_next_block(cursor, output.subspan(size_bytes), workspace));
    size_bytes += part_bytes;
  }
  if (sort::has_whole_rows(output.first(size_bytes))) return output.first(size_bytes);
  return annotate_error(make_error(
      StatusCode::kDataLoss, "the block before ordinal={} has no valid rows", cursor.ordinal));
}

}  // namespace rangesort::run
