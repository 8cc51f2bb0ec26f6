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
  for (const char* name : {"b.dat.tmp.1234", "b.dat.Tmp-a1", "b.dat._COPYING_", "b.tmp.kXqzPa",
                           "b.dat.part.7", "b.dat.part.gz", "scans.pending"}) {
    EXPECT_EQ(classify_name(name), NameKind::kUpload) << name;
  }
  EXPECT_EQ(classify_name("b.dat.~1~"), NameKind::kBackup);
  EXPECT_EQ(classify_name("depot.BR"), NameKind::kOtherFormat);
  for (const char* name :
       {"tmp", "tmp.dat", "b.part1", "b.part.01", "b.part.1.dat", "b.temp.dat", "b.baker",
        "b.old.dat", "b.gz.dat", "b.", "b.tmpl", "20270301.TMP.dat", "a.tmp/b"}) {
    EXPECT_EQ(classify_name(name), NameKind::kData) << name;
  }
}

}  // namespace
}  // namespace rangesort::input
