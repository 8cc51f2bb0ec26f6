#include "base/record_content.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/control_characters.h"

namespace rangesort {
namespace {

TEST(RecordContentTest, NoContentSurvivesInAnyPrefixOfAMessage) {
  for (const std::string& content :
       {std::string("Z"), std::string("Z\"Z"), std::string("Z\\"), std::string("Z\\\"Z"),
        std::string("\", \"Z"), std::string("Z\nvalue=\"Z"), std::string(99, 'Z') + "\\\"Z"}) {
    SCOPED_TRACE(content);
    const std::string quoted = quote_content(content);
    const std::string message = escape_control_characters(
        fmt::format("line=1: record={0} is bad; it has values={0}, {0}; end", quoted));
    EXPECT_EQ(redact_content(message),
              "line=1: record=(redacted) is bad; it has values=(redacted); end");
    for (size_t size = 0; size < message.size(); ++size) {
      EXPECT_EQ(redact_content(message.substr(0, size)).find('Z'), std::string::npos);
    }
  }
}

TEST(RecordContentTest, KeepsAllButContent) {
  EXPECT_EQ(redact_content("key_field=\"a\" has value=0x12ff, but needs value=7"),
            "key_field=\"a\" has value=(redacted), but needs value=7");
  EXPECT_EQ(redact_content("value=(redacted) ="), "value=(redacted) =");
}

}  // namespace
}  // namespace rangesort
