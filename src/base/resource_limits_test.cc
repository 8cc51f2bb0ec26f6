#include "base/resource_limits.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random_id.h"

namespace rangesort {
namespace {

namespace fs = std::filesystem;

class ResourceLimitsTest : public testing::Test {
 protected:
  ResourceLimitsTest() { write_file("proc/meminfo", "MemTotal: 10000 kB\n"); }
  ~ResourceLimitsTest() override { fs::remove_all(root_); }

  void write_file(const fs::path& path, std::string_view content) const {
    fs::create_directories(root_ / path.parent_path());
    std::ofstream(root_ / path) << content;
  }

  const fs::path root_ = fs::path(testing::TempDir()) / ("root-" + generate_random_id());
};

TEST_F(ResourceLimitsTest, FindsNoLimitInUnlimitedCgroups) {
  write_file("proc/self/cgroup", "4:memory:/\n3:cpu,cpuacct:/\n0::/\n");
  write_file("sys/fs/cgroup/memory.max", "max\n");
  write_file("sys/fs/cgroup/cpu.max", "max 100000\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_), std::nullopt);
  EXPECT_EQ(find_cgroup_cpu_limit(root_), std::nullopt);
}

TEST_F(ResourceLimitsTest, TakesLowestLimitOfNestedVersion2Cgroups) {
  write_file("proc/self/cgroup", "0::/slice/pod:1\n");
  write_file("sys/fs/cgroup/slice/memory.max", "4096\n");
  write_file("sys/fs/cgroup/slice/cpu.max", "800000 100000\n");
  write_file("sys/fs/cgroup/slice/pod:1/memory.max", "8192\n");
  write_file("sys/fs/cgroup/slice/pod:1/cpu.max", "125000 50000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_), 4096);
  EXPECT_EQ(find_cgroup_cpu_limit(root_), 3);
}

TEST_F(ResourceLimitsTest, TakesThrottlingThresholdAsLimit) {
  write_file("proc/self/cgroup", "0::/service\n");
  write_file("sys/fs/cgroup/service/memory.max", "8192\n");
  write_file("sys/fs/cgroup/service/memory.high", "4096\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_), 4096);
}

TEST_F(ResourceLimitsTest, FindsVersion1ControllerAmongOthers) {
  write_file("proc/self/cgroup", "5:cpuset:/other\n4:memory:/job\n3:cpuacct,cpu:/service\n");
  write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "8192\n");
  write_file("sys/fs/cgroup/cpu/service/cpu.cfs_quota_us", "10000\n");
  write_file("sys/fs/cgroup/cpu/service/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_), 8192);
  EXPECT_EQ(find_cgroup_cpu_limit(root_), 1);
}

}  // namespace
}  // namespace rangesort
