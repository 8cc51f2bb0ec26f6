// Input: options, then the content of a compressed file. Its parts, which rely on any seek table,
// must never give other bytes than decompressing it from its start.
#include <optional>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "compression/seek_table.h"
#include "input/input_reader.h"
#include "input/size_estimate.h"
#include "input/test_files.h"

using namespace rangesort;

namespace {

constexpr uint64_t kMaxContentBytes = 2 * kMiB;
constexpr uint64_t kPartCount = 3;

// Returns nothing after any error.
std::optional<std::string> read_extent(const proto::Extent& extent) {
  static const AlignedBuffer arena = AlignedBuffer::allocate(4 * kMiB).value();
  std::span<std::byte> memory = arena.get_span();
  const std::span<std::byte> buffer = take_prefix(memory, 4 * kKiB);
  const std::span<std::byte> stored_buffer = take_prefix(memory, 4 * kKiB);
  storage::ExtentList extents;
  *extents.Add() = extent;
  std::string content;
  const auto add_records = [&](const input::RecordBlock& block) {
    content.append(reinterpret_cast<const char*>(block.records.data()), block.records.size());
    return content.size() <= kMaxContentBytes ? Status() : absl::CancelledError();
  };
  const auto end_extent = [](int, const proto::InputFile&, const Status& status) { return status; };
  input::InputReader reader(extents, {{1}, {stored_buffer, memory}}, {add_records, end_extent});
  return reader.read_all_records(buffer).ok() ? std::optional(content) : std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3) return 0;
  const std::string bytes(reinterpret_cast<const char*>(data) + 3, size - 3);
  if (const auto frames = compression::parse_seek_table(as_bytes(std::span(bytes))); frames.ok()) {
    RS_CHECK(compression::get_seek_table_bytes(frames->size()) <= bytes.size());
  }
  static const input::TestFiles directory;
  std::vector files = {
      directory.write_file(data[0] % 2 == 0 ? "a.gz" : "a.zst", bytes, data[0] / 2)};
  proto::JobRequest request;
  request.set_record_size(1);
  RS_CHECK(input::estimate_sizes(request, files).ok());

  const uint64_t part_bytes = 1 + (data[1] | data[2] << 8);
  std::string content;
  for (uint64_t index = 0; index < kPartCount; ++index) {
    const std::optional<std::string> part = read_extent(storage::make_extent(
        files[0], index * part_bytes, index + 1 == kPartCount ? 0 : part_bytes));
    if (!part) return 0;
    content += *part;
  }
  RS_CHECK(content.size() > kMaxContentBytes ||
           read_extent(storage::make_extent(files[0], 0, 0)) == content);
  return 0;
}
