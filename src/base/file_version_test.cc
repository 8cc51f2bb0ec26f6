#include "base/file_version.h"

#include <gtest/gtest.h>

namespace rangesort {
namespace {

TEST(FileVersionTest, ComparesWholeComponentsOfThePinnedVersion) {
  for (const char* pinned : {"", "1.5", "1.5:42", "1.5:42:2.5"}) {
    EXPECT_TRUE(is_same_version(pinned, "1.5:42:2.5")) << pinned;
  }
  for (const char* pinned : {"1", "1.5:4", "1.5:43", "1.5:42:2.6", "1.5:42:2.5:0"}) {
    EXPECT_FALSE(is_same_version(pinned, "1.5:42:2.5")) << pinned;
  }
  EXPECT_FALSE(is_same_version("9e107d", "9e107d-2"));
}

TEST(FileVersionTest, IgnoresOnlyTheInode) {
  for (const char* pinned : {"", "1.5", "1.5:7", "1.5:7:2.5"}) {
    EXPECT_TRUE(is_same_version_ignoring_inode(pinned, "1.5:42:2.5")) << pinned;
  }
  for (const char* pinned : {"1", "1.6:42", "1.6:42:2.5", "1.5:42:2.6", "1.5:42:5"}) {
    EXPECT_FALSE(is_same_version_ignoring_inode(pinned, "1.5:42:2.5")) << pinned;
  }
  EXPECT_TRUE(is_same_version_ignoring_inode("9e107d-2", "9e107d-2"));
  EXPECT_FALSE(is_same_version_ignoring_inode("9e107d", "9e107d-2"));
}

TEST(FileVersionTest, ComparesOnlySecondsIfOneHostSeesNoMore) {
  const char* const coarse = "1.000000000:7:1.000000000";
  EXPECT_TRUE(is_same_version_across_hosts(coarse, "1.5:42:2.5"));
  EXPECT_TRUE(is_same_version_across_hosts("1.5:42:2.5", coarse));
  EXPECT_TRUE(is_same_version_across_hosts(remove_change_time(coarse), "1.5:42:2.5"));
  EXPECT_FALSE(is_same_version_across_hosts(coarse, "11.5:42:2.5"));
  EXPECT_FALSE(is_same_version_across_hosts("2.5:42:2.5", coarse));
  EXPECT_FALSE(is_same_version_across_hosts(coarse, "1.000000000:7:2.000000000"));
  EXPECT_FALSE(is_same_version_across_hosts("1.5:42:2.5", "1.5:42:2.6"));
}

TEST(FileVersionTest, RemovesOnlyTheChangeTime) {
  EXPECT_EQ(remove_change_time("1.5:42:2.5"), "1.5:42");
  EXPECT_EQ(remove_change_time("1.5:42"), "1.5:42");
  EXPECT_EQ(remove_change_time("9e107d-2"), "9e107d-2");
}

}  // namespace
}  // namespace rangesort
