#include "input/glob_matching.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

namespace rangesort::input {
namespace {

TEST(GlobMatchingTest, WildcardsMatchCodePoints) {
  for (const char* glob : {"K?L", "K[OÖ]L", "K[Ä-Ü]L", "K[!O]L", "*?L", "K[[:upper:]]L", "K\\ÖL"}) {
    EXPECT_TRUE(matches_glob(glob, "KÖL")) << glob;
  }
  for (const char* glob : {"K??L", "K[Ä]*", "K[!Ö]*", "*????", "K[[:lower:]]L", "K[[:none:]]L"}) {
    EXPECT_FALSE(matches_glob(glob, "KÖL")) << glob;
  }
  EXPECT_TRUE(matches_glob("??", "東📦"));
}

TEST(GlobMatchingTest, InvalidByteIsOneCharacter) {
  EXPECT_TRUE(matches_glob("K?L", "K\xd6L"));
  EXPECT_TRUE(matches_glob("K[\xd6]L", "K\xd6L"));
  EXPECT_FALSE(matches_glob("KÖL", "K\xd6L"));
}

TEST(GlobMatchingTest, EqualsFnmatchForAscii) {
  constexpr auto kElements = std::to_array<std::string_view>(
      {"a",    "b",    "-",     "]",    "*",    "*",    "?",   "\\*", "\\[",   "[ab]",
       "[!a]", "[^b]", "[a-c]", "[]a]", "[!]]", "[a-]", "[*]", "[[]", "[\\]]", "[[:digit:]b]",
       "[c-a]"});
  constexpr std::string_view kCharacters = "aabbc1-[]*.";
  std::mt19937 random(1);
  for (int index = 0; index < 200'000; ++index) {
    std::string glob;
    std::string name;
    while (random() % 4 != 0) glob += kElements[random() % kElements.size()];
    if (random() % 16 == 0) glob += "[a";
    while (random() % 4 != 0) name += kCharacters[random() % kCharacters.size()];
    ASSERT_EQ(matches_glob(glob, name), fnmatch(glob.c_str(), name.c_str(), 0) == 0)
        << "glob=" << glob << " name=" << name;
  }
}

}  // namespace
}  // namespace rangesort::input
