#include "output/json_document.h"

#include "output/test_output.h"

namespace rangesort::output {
namespace {

std::string repeat_text(std::string_view text, size_t count) {
  std::string repeated;
  for (size_t index = 0; index < count; ++index) repeated += text;
  return repeated;
}

TEST(ObjectWriterTest, MatchesTheLibraryForEveryByte) {
  for (int value = 0; value < 256; ++value) {
    const std::string bytes = std::string("a/b") + static_cast<char>(value);
    ObjectWriter writer;
    writer.add_bytes("url", bytes);
    writer.add_number("size_bytes", UINT64_MAX - value);
    const OutputJson expected = {{"url", encode_bytes(bytes)}, {"size_bytes", UINT64_MAX - value}};
    EXPECT_EQ(std::move(writer).finish_object(), expected.dump());
  }
}

TEST(JsonDocumentTest, StreamsElementsAndKeepsOtherMembers) {
  DocumentWriter writer;
  writer.add_array("items", 3, [](size_t index) { return OutputJson{{"items", {index}}}; });
  writer.add_member("other", {1, 2});
  std::vector<uint64_t> values;
  const StreamedArray array = {
      "items", 3, [&](const JsonField& element) {
        values.push_back(element["items"].get_elements()[0].get_unsigned());
      }};
  Status error;
  InputJson document =
      parse_document(std::move(writer).finish_with_checksum("checksum"), {&array, 1}, error)
          .value();
  EXPECT_EQ(document.erase("checksum"), 1);
  EXPECT_EQ(document.dump(), R"({"items":[],"other":[1,2]})");
  EXPECT_TRUE(error.ok());
  EXPECT_THAT(values, testing::ElementsAre(0, 1, 2));
}

TEST(JsonDocumentTest, AgreesWithTheLibraryOnLongStrings) {
  const std::string text(600, 'a');
  const std::string document =
      fmt::format(R"({{"{0}":"{0}b","c":["","\"{0}\\","{0}\n",7,"é{0}","{0}d"],"e":"{0}"}})", text);
  // Truncations, and replacements of one byte.
  for (size_t offset = 0; offset <= document.size(); ++offset) {
    if (offset % 100 != 0 && document.compare(offset - 1, 3, "aaa") == 0) continue;
    for (const std::string_view byte : {"", "\"", "\\", "\n", "\xff", "x"}) {
      std::string content = document.substr(0, offset).append(byte);
      if (!byte.empty() && offset < document.size()) content += document.substr(offset + 1);
      Status element_error;
      const Result<InputJson> parsed = parse_document(content, {}, element_error);
      const InputJson expected = InputJson::parse(content, nullptr, /*allow_exceptions=*/false);
      ASSERT_EQ(parsed.ok(), !expected.is_discarded()) << content;
      ASSERT_TRUE(!parsed.ok() || *parsed == expected) << content;
    }
  }
}

TEST(JsonDocumentTest, RefusesDocumentsThatWouldExhaustMemory) {
  const StreamedArray array = {"items", 1000, [](const JsonField&) {}};
  const std::pair<std::string, std::string> test_cases[] = {
      {repeat_text("[", 1000), "max_depth="},
      {repeat_text(R"({"a":)", 1000), "max_depth="},
      {repeat_text(" ", 7 * kMiB), "max_token_bytes="},
      {'"' + repeat_text(R"(\")", 4 * kMiB), "max_token_bytes="},
      {R"(["\\",")" + repeat_text(R"(\\\")", 2 * kMiB), "max_token_bytes="},
      {'[' + repeat_text(R"("",)", kMiB), "max_memory_bytes="},
      {R"({"items":[[)" + repeat_text(R"("",)", kMiB), "max_memory_bytes="},
      {R"({"items":[)" + repeat_text("0,", 1001), "max_element_count=1000"}};
  for (const auto& [content, expected_text] : test_cases) {
    Status error;
    expect_error(parse_document(content, {&array, 1}, error).status(), StatusCode::kDataLoss,
                 expected_text);
  }
}

TEST(JsonDocumentTest, ChecksumCoversEveryByte) {
  DocumentWriter writer;
  writer.add_member("name", "value");
  const std::string content = std::move(writer).finish_with_checksum("checksum");
  EXPECT_TRUE(check_document_checksum(content, "checksum").ok());
  EXPECT_TRUE(InputJson::accept(content));
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string changed = content;
    changed[offset] ^= 1;
    EXPECT_FALSE(check_document_checksum(changed, "checksum").ok()) << offset;
    EXPECT_FALSE(check_document_checksum(content.substr(0, offset), "checksum").ok()) << offset;
  }
}

}  // namespace
}  // namespace rangesort::output
