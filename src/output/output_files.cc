#include "output/output_files.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "base/parallel.h"
#include "output/block_checksums.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

constexpr uint64_t kHashedChunkBytes = 4 * kMiB;

// The manifest's block digest proves the result, which the range alone determines.
Result<std::string> compute_block_checksums(const proto::InputFile& file,
                                            const RangeBlocks& unchecked_blocks) {
  const RangeReader reader(file, unchecked_blocks);
  BlockHasher hasher(uint64_t{unchecked_blocks.block_unit_count} * unchecked_blocks.unit_size);
  std::vector<std::byte> records;
  for (RecordInterval blocks; blocks.end < reader.get_unit_count();) {
    blocks = reader.find_blocks({blocks.end, reader.get_unit_count()}, kHashedChunkBytes);
    records.resize(blocks.get_count() * unchecked_blocks.unit_size);
    RS_RETURN_IF_ERROR(reader.read_blocks(blocks, records));
    hasher.add_bytes(records);
  }
  if (hasher.compute_digest() == unchecked_blocks.block_digest) return hasher.serialize_checksums();
  return make_path_error(StatusCode::kDataLoss, file.url(),
                         "file={}: block_digest={:016x} differs from the manifest's "
                         "block_digest={:016x}",
                         file.url(), hasher.compute_digest(), unchecked_blocks.block_digest);
}

}  // namespace

OutputFiles::OutputFiles(std::string output_url, const Manifest& manifest,
                         SourceFilter omitted_sources)
    : output_url_(std::move(output_url)),
      manifest_(manifest),
      omitted_sources_(std::move(omitted_sources)),
      source_columns_(omitted_sources_.empty() ? 0 : manifest.ranges.size()),
      range_starts_{0},
      unit_starts_{0},
      checksum_locations_(locate_block_checksums(manifest)),
      checksum_readers_(manifest.checksum_files.size()),
      computed_checksums_(manifest.ranges.size()),
      readers_(manifest.ranges.size()) {
  RS_CHECK(omitted_sources_.empty() || omitted_sources_.size() == manifest.source_count);
  for (const ManifestRange& range : manifest.ranges) {
    range_starts_.push_back(range_starts_.back() + range.record_count);
    unit_starts_.push_back(unit_starts_.back() + manifest.count_units(range));
  }
}

size_t OutputFiles::find_range_index(uint64_t position) const {
  return std::ranges::upper_bound(range_starts_, position) - range_starts_.begin() - 1;
}

size_t OutputFiles::find_unit_range_index(uint64_t unit_position) const {
  return std::ranges::upper_bound(unit_starts_, unit_position) - unit_starts_.begin() - 1;
}

Status OutputFiles::open_ranges(RecordInterval positions) {
  if (positions.begin >= positions.end) return absl::OkStatus();
  const size_t first_index = find_range_index(positions.begin);
  const size_t range_count = find_range_index(positions.end - 1) + 1 - first_index;
  if (manifest_.text && !omitted_sources_.empty() && !syntax_) {
    RS_ASSIGN_OR_RETURN(syntax_, text::RecordSyntax::parse(*manifest_.text));
  }
  if (manifest_.has_block_checksums()) {
    const size_t first_file_index = checksum_locations_[first_index].file_index;
    const size_t file_count =
        checksum_locations_[first_index + range_count - 1].file_index + 1 - first_file_index;
    RS_RETURN_IF_ERROR(run_in_parallel(file_count, kStorageConcurrency, [&](size_t item, size_t) {
      const size_t index = first_file_index + item;
      if (checksum_readers_[index]) return Status();
      const ChecksumFile& listed_file = manifest_.checksum_files[index];
      const Result<proto::InputFile> file =
          pin_listed_file(output_url_, listed_file.path, listed_file.size_bytes);
      if (file.ok()) checksum_readers_[index] = std::make_unique<ChecksumFileReader>(*file);
      // The cleanup of release 1.0 deletes these files. Those of text also have the block index.
      if (!absl::IsDataLoss(file.status()) || manifest_.text ||
          !absl::IsNotFound(
              storage::pin_file(storage::join_url(output_url_, listed_file.path)).status())) {
        return file.status();
      }
      log_warning("{}; each range is read twice", get_message(file.status()));
      return Status();
    }));
  }
  return run_in_parallel(range_count, kStorageConcurrency, [&](size_t item, size_t) -> Status {
    const size_t index = first_index + item;
    if (readers_[index]) return absl::OkStatus();
    const ManifestRange& range = manifest_.ranges[index];
    RS_ASSIGN_OR_RETURN(proto::InputFile file, pin_range_file(output_url_, range));
    if (!omitted_sources_.empty()) {
      RS_ASSIGN_OR_RETURN(source_columns_[index], pin_source_column(output_url_, manifest_, range));
    }
    RangeBlocks blocks = {.unit_size = manifest_.record_size,
                          .block_unit_count = get_block_record_count(manifest_.record_size),
                          .block_digest = range.block_digest,
                          .has_block_index = manifest_.text.has_value()};
    describe_range_content(manifest_, range, file);
    if (manifest_.has_block_checksums()) {
      const ChecksumLocation& location = checksum_locations_[index];
      blocks.block_unit_count = manifest_.block_record_count;
      if (checksum_readers_[location.file_index]) {
        blocks.checksums = checksum_readers_[location.file_index].get();
        blocks.checksum_offset_bytes = location.offset_bytes;
      } else {
        const std::string& path = manifest_.checksum_files[location.file_index].path;
        computed_checksums_[index] = std::make_unique<ChecksumFileReader>(
            storage::make_input_file({storage::join_url(output_url_, path), location.size_bytes}),
            [file, blocks] { return compute_block_checksums(file, blocks); });
        blocks.checksums = computed_checksums_[index].get();
      }
    }
    readers_[index] = std::make_unique<RangeReader>(std::move(file), blocks);
    return absl::OkStatus();
  });
}

}  // namespace rangesort::output
