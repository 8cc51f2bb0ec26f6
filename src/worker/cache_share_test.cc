#include "worker/cache_share.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random_id.h"
#include "base/sizes.h"

namespace rangesort::worker {
namespace {

namespace fs = std::filesystem;

class CacheShareTest : public testing::Test {
 protected:
  CacheShareTest() {
    write_file("proc/meminfo", "MemTotal: 10000 kB\nMemAvailable: 8000 kB\nAnonPages: 1000 kB\n");
    write_file("proc/self/status", "VmHWM:\t 200 kB\nRssAnon:\t 100 kB\n");
  }
  ~CacheShareTest() override { fs::remove_all(root_); }

  void write_file(const fs::path& path, std::string_view content) const {
    fs::create_directories(root_ / path.parent_path());
    std::ofstream(root_ / path) << content;
  }

  const fs::path root_ = fs::path(testing::TempDir()) / ("root-" + generate_random_id());
};

TEST_F(CacheShareTest, DividesAvailableMemoryByAnonymousMemory) {
  EXPECT_EQ(estimate_cache_share_bytes(root_), 800 * kKiB);
}

TEST_F(CacheShareTest, AppliesLimitOfParentCgroup) {
  write_file("proc/self/cgroup", "0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/memory.max", "max\n");
  write_file("sys/fs/cgroup/slice/memory.max", "512000\n");
  write_file("sys/fs/cgroup/slice/memory.stat", "anon_thp 1\nanon 409600\n");
  EXPECT_EQ(estimate_cache_share_bytes(root_), 25 * kKiB);
}

TEST_F(CacheShareTest, AppliesLimitOfContainerThatSeesOnlyItsOwnCgroup) {
  write_file("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/id\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "307200\n");
  write_file("sys/fs/cgroup/memory/memory.stat", "rss 1\ntotal_rss 102400\n");
  EXPECT_EQ(estimate_cache_share_bytes(root_), 200 * kKiB);
}

TEST_F(CacheShareTest, ExpectsNoCacheWithoutCounters) {
  EXPECT_EQ(estimate_cache_share_bytes(root_ / "absent"), 0);
}

}  // namespace
}  // namespace rangesort::worker
