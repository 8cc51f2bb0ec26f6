// Input: options, then the content of a compressed file. A size that a file states must never give
// other bytes than decompressing it to its end.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "compression/seek_table.h"
#include "input/file_measurement.h"
#include "input/file_names.h"
#include "input/input_reader.h"
#include "partition/compressed_splits.h"
#include "proto/input_file.h"
#include "storage/extents.h"

using namespace rangesort;

namespace {

constexpr uint64_t kMaxContentBytes = 2 * kMiB;
constexpr uint64_t kTaskBytes = 6 * kMiB;
constexpr uint64_t kExtentCount = 3;
// Only a larger file is asked for its size, so this skippable frame can be inserted anywhere.
constexpr std::string_view kPaddingHeader = {"\x50\x2a\x4d\x18\0\0\4\0", 8};
constexpr size_t kPaddingBytes = 256 * kKiB;

// Returns nothing if the measurement or any extent fails.
std::optional<std::string> read_in_extents(proto::InputFile file, bool uses_stated_sizes) {
  static const AlignedBuffer arena = AlignedBuffer::allocate(kTaskBytes).value();
  proto::MeasureTask task;
  *task.add_extents()->mutable_file() = file;
  task.set_record_size(1);
  task.set_uses_stated_sizes(uses_stated_sizes);
  const auto measurements =
      input::measure_files(task, arena.get_span(), [](input::StreamPosition position) {
        return position.content_offset <= kMaxContentBytes ? Status() : absl::CancelledError();
      });
  if (!measurements.ok()) return std::nullopt;
  proto::apply_measurement(measurements->files(0), file);
  if (file.header_bytes() + file.size_bytes() > kMaxContentBytes ||
      !proto::has_room_for_decoder(kTaskBytes, file.decoder_bytes())) {
    return std::nullopt;
  }
  storage::ExtentList extents;
  for (uint64_t index = 0, offset = 0; index < kExtentCount; ++index) {
    const uint64_t size_bytes = (file.size_bytes() + index) / kExtentCount;
    if (size_bytes == 0) continue;
    proto::Extent& extent = *extents.Add() = storage::make_extent(file, offset, size_bytes);
    partition::add_entry_points(measurements->files(0).entry_points(), extent);
    offset += size_bytes;
  }
  std::string content(file.size_bytes(), '\0');
  std::span<std::byte> memory = arena.get_span();
  const Status status =
      input::InputReader(extents, memory).read_next(std::as_writable_bytes(std::span(content)));
  RS_CHECK(status.ok() || file.size_state() == proto::SIZE_STATED);
  return status.ok() ? std::optional(content) : std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3) return 0;
  std::string content(reinterpret_cast<const char*>(data) + 3, size - 3);
  if (const auto frames = compression::parse_seek_table(as_bytes(std::span(content)));
      frames.ok()) {
    RS_CHECK(compression::get_seek_table_bytes(frames->size()) <= content.size());
  }
  const size_t padding_offset = data[1] | data[2] << 8;
  if (padding_offset > 0 && padding_offset <= content.size()) {
    content.insert(padding_offset, std::string(kPaddingHeader).append(kPaddingBytes, '\0'));
  }
  const std::string path = std::filesystem::temp_directory_path() /
                           fmt::format("fuzz-{}.{}", getpid(), data[0] % 2 == 0 ? "gz" : "zst");
  std::ofstream(path) << content;
  proto::InputFile file = storage::pin_file(path).value();
  input::mark_compression(file);
  if (!content.empty()) file.set_header_bytes(data[0] / 2);
  const std::optional<std::string> exact_content = read_in_extents(file, false);
  if (const auto stated_content = read_in_extents(file, true)) {
    RS_CHECK(stated_content == exact_content);
  }
  std::filesystem::remove(path);
  return 0;
}
