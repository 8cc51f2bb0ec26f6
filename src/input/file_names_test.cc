#include "input/file_names.h"

#include <gtest/gtest.h>

namespace rangesort::input {
namespace {

TEST(FileNamesTest, ExcludePatternMatchesTheLastComponents) {
  const auto matches = [](const std::string& pattern, const std::string& url) {
    proto::InputOptions options;
    options.add_exclude_patterns(normalize_name_pattern("--exclude", pattern).value());
    return is_excluded(options, url);
  };
  for (const char* pattern : {"*.dat", "a[1].dat", "b/*", "./b/*/", "in/*/a*", "/in/b/*"}) {
    EXPECT_TRUE(matches(pattern, "/in/b/a[1].dat")) << pattern;
  }
  for (const char* pattern : {"b", "in*dat", "in/*", "/b/*", "*/*/*/*/*", "*.DAT"}) {
    EXPECT_FALSE(matches(pattern, "/in/b/a[1].dat")) << pattern;
  }
  EXPECT_TRUE(matches("s3://bucket/in/*", "s3://bucket/in/a"));
  EXPECT_FALSE(normalize_name_pattern("--exclude", "**/a").ok());
}

TEST(FileNamesTest, TellsTemporaryFromDataFiles) {
  EXPECT_EQ(find_upload_suffix("b.dat.tmp.1234"), ".tmp.1234");
  EXPECT_EQ(find_upload_suffix("b.dat.Tmp-a1"), ".Tmp-a1");
  EXPECT_EQ(find_upload_suffix("b.dat._COPYING_"), "._COPYING_");
  EXPECT_EQ(find_backup_suffix("b.dat.~1~"), "~");
  EXPECT_EQ(find_compression_suffix("b.dat.GZ"), ".GZ");
  for (const char* name : {"tmp", "tmp.dat", "b.part1", "b.part.01", "b.part.1.dat", "b.temp.dat",
                           "b.baker", "b.old.dat", "b.gz.dat", "b."}) {
    EXPECT_FALSE(find_upload_suffix(name) || find_backup_suffix(name) ||
                 find_compression_suffix(name))
        << name;
  }
}

}  // namespace
}  // namespace rangesort::input
