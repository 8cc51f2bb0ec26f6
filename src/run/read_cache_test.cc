#include "run/read_cache.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <thread>
#include <vector>

#include "base/file_io.h"

namespace rangesort::run {
namespace {

constexpr uint64_t kPage = ReadCache::kPageBytes;
constexpr uint64_t kFileBytes = 8 * kMiB + 100;

class ReadCacheTest : public testing::Test {
 protected:
  void SetUp() override {
    std::mt19937 random(1);
    std::ranges::generate(content_, [&] { return static_cast<std::byte>(random()); });
    ASSERT_EQ(write_fully(file_.get(), content_, 0, "file"), Status());
  }

  uint64_t load_range(FileRange range) {
    return cache_.load_range(file_id_, file_.get(), range).get_size_bytes();
  }

  // Returns whether `range` is cached, and if so compares it with the file.
  bool check_range(FileRange range) const {
    std::vector<std::byte> bytes(range.get_size_bytes());
    if (!cache_.try_read_range(file_id_, range.begin_offset, bytes)) return false;
    EXPECT_TRUE(
        std::ranges::equal(bytes, std::span(content_).subspan(range.begin_offset, bytes.size())));
    return true;
  }

  std::vector<std::byte> content_ = std::vector<std::byte>(kFileBytes);
  const FileDescriptor file_ = open_file(testing::TempDir(), O_RDWR | O_TMPFILE).value();
  std::atomic<uint64_t> limit_bytes_ = 4 * kMiB;
  std::atomic<uint64_t> borrowed_bytes_ = 0;
  ReadCache cache_{
      {[this] { return limit_bytes_.load(); }, [this] { return borrowed_bytes_.load(); }}};
  const uint64_t file_id_ = cache_.add_file();
};

TEST_F(ReadCacheTest, ReadsFromTheFirstToTheLastAbsentPage) {
  for (const uint64_t index : {0, 2, 5}) load_range({index * kPage, (index + 1) * kPage});
  EXPECT_EQ(load_range({0, 6 * kPage}), 4 * kPage);
  EXPECT_EQ(load_range({0, 6 * kPage}), 0U);
  EXPECT_TRUE(check_range({1, 6 * kPage}));
  EXPECT_FALSE(cache_.contains_range(file_id_, {1, 6 * kPage + 1}));
  EXPECT_FALSE(cache_.contains_range(cache_.add_file(), {0, 1}));
}

TEST_F(ReadCacheTest, EvictsServedPagesAndThenTheOldest) {
  load_range({0, 4 * kMiB});
  cache_.release_range(file_id_, {2 * kMiB, 2 * kMiB + 100});
  cache_.release_range(file_id_, {2 * kMiB + 100, 3 * kMiB + 100});
  load_range({4 * kMiB, 5 * kMiB + kPage});
  EXPECT_FALSE(check_range({0, 1}));
  EXPECT_TRUE(check_range({kPage, 2 * kMiB}));
  EXPECT_TRUE(check_range({3 * kMiB, 5 * kMiB + kPage}));
}

TEST_F(ReadCacheTest, KeepsTheLastPageOfAFileUnlessItIsTruncated) {
  ASSERT_EQ(::ftruncate(file_.get(), kFileBytes - 1), 0);
  load_range({7 * kMiB, kFileBytes});
  EXPECT_TRUE(check_range({7 * kMiB, 8 * kMiB}));
  EXPECT_FALSE(check_range({8 * kMiB, 8 * kMiB + 1}));
  ASSERT_EQ(write_fully(file_.get(), content_, 0, "file"), Status());
  load_range({7 * kMiB, kFileBytes});
  EXPECT_TRUE(check_range({7 * kMiB, kFileBytes}));
}

TEST_F(ReadCacheTest, ShrinksToItsLimitAndGrowsOnlyAfterTheLastFile) {
  load_range({0, 4 * kMiB});
  limit_bytes_ = 2 * kMiB;
  EXPECT_EQ(load_range({4 * kMiB, 8 * kMiB}), 2 * kMiB);
  EXPECT_FALSE(check_range({4 * kMiB - 1, 4 * kMiB}));
  limit_bytes_ = 6 * kMiB;
  EXPECT_EQ(cache_.get_capacity_bytes(), 2 * kMiB);
  cache_.remove_file();
  EXPECT_FALSE(check_range({4 * kMiB, 4 * kMiB + 1}));
  EXPECT_EQ(cache_.get_capacity_bytes(), 6 * kMiB);
}

TEST_F(ReadCacheTest, UsesBorrowedMemoryUntilItIsReclaimed) {
  for (int count = 0; count < 2; ++count) {
    borrowed_bytes_ = 4 * kMiB;
    load_range({0, 8 * kMiB});
    EXPECT_TRUE(check_range({0, 8 * kMiB}));
    borrowed_bytes_ = 0;
    cache_.apply_limits();
    EXPECT_TRUE(check_range({0, 4 * kMiB}));
    EXPECT_FALSE(check_range({4 * kMiB, 4 * kMiB + 1}));
  }
}

TEST_F(ReadCacheTest, ReturnsOnlyTheFilesBytesDuringConcurrentLoadsAndShrinking) {
  std::atomic<size_t> hit_count = 0;
  std::vector<std::jthread> threads;
  for (uint32_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&, seed] {
      std::mt19937 random(seed);
      for (int count = 0; count < 400; ++count) {
        if (count == 200) limit_bytes_ = 2 * kMiB;
        borrowed_bytes_ = random() % 2 * 2 * kMiB;
        const uint64_t offset = random() % 400 * kPage;
        const FileRange range = {offset, offset + (1 + random() % 32) * kPage};
        load_range(range);
        hit_count += check_range({offset + random() % kPage, range.end_offset}) ? 1 : 0;
        if (random() % 2 == 0) cache_.release_range(file_id_, range);
      }
    });
  }
  threads.clear();
  EXPECT_GT(hit_count, 0U);
}

}  // namespace
}  // namespace rangesort::run
