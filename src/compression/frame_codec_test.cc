#include "compression/frame_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/sizes.h"

namespace rangesort::compression {
namespace {

TEST(RawFrameEncoderTest, LibraryDecodesFramesOfThePredictedSize) {
  std::minstd_rand random(1);
  for (const uint32_t record_size : {1U, 100U, 43'691U, 65'536U}) {
    for (const size_t space_bytes : {64 * kKiB, kMiB}) {
      std::vector<std::byte> content(256 * kKiB / record_size * record_size);
      std::ranges::generate(content, [&] { return static_cast<std::byte>(random()); });
      std::span<const std::byte> unread = content;
      const auto produce_content = [&](std::span<std::byte> space) {
        EXPECT_EQ(space.size() % record_size, 0);
        const size_t size_bytes = (random() % (space.size() / record_size) + 1) * record_size;
        std::ranges::copy(unread.first(size_bytes), space.begin());
        unread = unread.subspan(size_bytes);
        return size_bytes;
      };
      RawFrameEncoder encoder(record_size);
      encoder.start_frame(content.size());
      std::vector<std::byte> space(space_bytes);
      std::vector<std::byte> frame;
      while (const size_t size_bytes = encoder.produce_bytes(space, produce_content).value()) {
        std::copy_n(space.begin(), size_bytes, std::back_inserter(frame));
      }
      EXPECT_EQ(frame.size(), encoder.get_frame_bytes(content.size()));
      std::vector<std::byte> decoded(content.size());
      EXPECT_EQ(FrameDecoder().decode_frame(frame, decoded), Status());
      EXPECT_EQ(decoded, content) << "record_size=" << record_size;
    }
  }
}

}  // namespace
}  // namespace rangesort::compression
