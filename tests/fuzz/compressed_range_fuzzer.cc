// Input: the records and the block size of a compressed range file, and changes to its bytes. The
// intact file must give its records. The changed one may fail only with kDataLoss.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/random_id.h"
#include "compression/frame_codec.h"
#include "compression/seek_table.h"
#include "output/frame_reader.h"
#include "storage/extents.h"

using namespace rangesort;

namespace {

constexpr size_t kMaxBlockBytes = 300;
constexpr size_t kMaxContentBytes = 2000;

std::string encode_file(FuzzedDataProvider& input, std::span<const std::byte> content,
                        size_t block_bytes) {
  std::vector<std::byte> workspace(256 * 1024);
  std::vector<std::byte> output(compression::get_max_frame_bytes(block_bytes));
  compression::LibraryFrameEncoder encoder(workspace, block_bytes);
  compression::RawFrameEncoder raw_encoder(/*record_size=*/1);
  std::vector<compression::FrameSize> frame_sizes;
  std::string file;
  while (!content.empty()) {
    const auto block = content.first(std::min(content.size(), block_bytes));
    content = content.subspan(block.size());
    const size_t frame_offset = file.size();
    const auto append_bytes = [&](std::span<const std::byte> bytes) {
      file.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    };
    if (input.ConsumeBool()) {
      std::span<const std::byte> unread = block;
      const auto produce_content = [&](std::span<std::byte> space) {
        std::ranges::copy(unread.first(space.size()), space.begin());
        unread = unread.subspan(space.size());
        return space.size();
      };
      raw_encoder.start_frame(block.size());
      while (const size_t size_bytes = raw_encoder.produce_bytes(output, produce_content).value()) {
        append_bytes(std::span(output).first(size_bytes));
      }
    } else {
      append_bytes(encoder.encode_frame(block, output).value());
    }
    frame_sizes.push_back(
        {static_cast<uint32_t>(file.size() - frame_offset), static_cast<uint32_t>(block.size())});
  }
  return file + compression::encode_seek_table(frame_sizes);
}

Result<std::string> decode_file(const std::string& file, size_t content_bytes, size_t block_bytes,
                                size_t workspace_bytes) {
  const std::string path = std::filesystem::temp_directory_path() / generate_random_id();
  std::ofstream(path, std::ios::binary) << file;
  proto::InputFile pinned = storage::pin_file(path).value();
  pinned.set_compressed_bytes(file.size());
  pinned.set_size_bytes(content_bytes);
  std::string content(content_bytes, '\0');
  std::vector<std::byte> workspace(workspace_bytes);
  const Status status = output::FrameReader(pinned, block_bytes)
                            .read_blocks(0, std::as_writable_bytes(std::span(content)), workspace);
  std::filesystem::remove(path);
  RS_RETURN_IF_ERROR(status);
  return content;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto block_bytes = input.ConsumeIntegralInRange<size_t>(1, kMaxBlockBytes);
  const size_t workspace_bytes =
      input.ConsumeIntegralInRange<size_t>(0, 2) * compression::get_max_frame_bytes(block_bytes);
  const std::string content = "." + input.ConsumeRandomLengthString(kMaxContentBytes);
  std::string file = encode_file(input, std::as_bytes(std::span(content)), block_bytes);
  RS_CHECK(decode_file(file, content.size(), block_bytes, workspace_bytes).value() == content);

  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, file.size() - 1);
    file[offset] = input.ConsumeIntegral<char>();
  }
  const Status status = decode_file(file, content.size(), block_bytes, workspace_bytes).status();
  RS_CHECK(status.ok() || absl::IsDataLoss(status));
  return 0;
}
