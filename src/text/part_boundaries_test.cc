#include "text/part_boundaries.h"

#include <gmock/gmock.h>

#include "text/test_decoding.h"

namespace rangesort::text {
namespace {

using enum FormatKind;
using Attempts = std::vector<std::vector<PartSummary>>;

constexpr size_t kEvidenceBytes = 100;

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

// Expects the records of the undivided file.
DecodingCost decode_in_parts(const std::string& records, size_t part_bytes,
                             size_t evidence_bytes = kEvidenceBytes) {
  const TextFormat format = make_format({kCsv, "k"});
  const std::string content = "k,v\n" + records;
  Division division = {.evidence_bytes = evidence_bytes};
  for (uint64_t offset = 0; offset < content.size(); offset += part_bytes) {
    division.part_offsets.push_back(offset);
  }
  DecodingCost cost;
  EXPECT_EQ(decode_file(format, content, false, division, &cost).value(),
            decode_file(format, content, false).value());
  return cost;
}

TEST(GuessRecordStartTest, UsualFilesNeedNoRetryAtAnyOffset) {
  const std::string records[] = {
      "1,plain\n",
      "1,\"\"\n",
      "\"1\",\"quoted\"\r\n",
      "1,12\" box\n2,size 12\"\n",
      "1,\"two\nlines\"\n",
      "1,\"x\n0,y\n0,z\"\n",
      "1,\"0,w\n0,x\n0,y\n0,z\n\"\n",
      "1,\"ends with a line feed\n\"\n" + repeat_text("2,plain\n", 30),
      "1,\"" + repeat_text("a long note with \"\"quotes\"\"\n", 30) + "\"\n",
      "1," + std::string(5 * kEvidenceBytes, 'x') + "\n",
  };
  for (const std::string& record : records) {
    EXPECT_EQ(decode_in_parts(repeat_text(record, 1 + 2000 / record.size()), 1).retry_count, 0)
        << record;
  }
}

TEST(GuessRecordStartTest, WrongGuessesAreRepairedInOneRound) {
  const std::string record = "1,\"" + repeat_text("0,y\n", 200) + "0,z\"\n";
  const DecodingCost cost = decode_in_parts(repeat_text(record, 100), 3 * record.size() + 10);
  EXPECT_GT(cost.retry_count, 20);
  EXPECT_EQ(cost.round_count, 2);
}

// The closing quote starts a line, so the wrong reading never meets the right one.
TEST(GuessRecordStartTest, ReadingsThatNeverMeetNeedMoreRoundsOrMoreEvidence) {
  const std::string record = "1,\"" + repeat_text("0,y\n", 200) + "\"\n";
  const std::string records = repeat_text(record, 100);
  const size_t part_bytes = 3 * record.size() + 10;
  const DecodingCost cost = decode_in_parts(records, part_bytes);
  EXPECT_GT(cost.round_count, 2);
  EXPECT_LE(cost.retry_count, 2 * records.size() / part_bytes);
  EXPECT_EQ(decode_in_parts(records, part_bytes, 2 * record.size()).retry_count, 0);
}

// tests/known_bugs/test_known_text.py runs this as an expected failure.
TEST(GuessRecordStartTest, DISABLED_RoundsDoNotGrowWithTheNumberOfParts) {
  const std::string record = "1,\"" + repeat_text("0,y\n", 200) + "\"\n";
  const DecodingCost cost = decode_in_parts(repeat_text(record, 100), 3 * record.size() + 10);
  EXPECT_LE(cost.round_count, 8) << "known bug";
}

TEST(GuessRecordStartTest, ResultDoesNotDependOnTheWindowSize) {
  TextFormat format = make_format({kCsv, "k"});
  format.max_record_bytes = 20;
  const std::string content =
      "k,v\n1,\"a\nb\nc\"\n2,b\n3,c\n4,d\nx\nx\nx\n" + std::string(50, 'x') + "\n\"\n5,e";
  const FileLayout layout = read_layout(format, content).value();
  for (uint64_t offset = 0; offset <= content.size(); ++offset) {
    const std::string_view rest = std::string_view(content).substr(offset);
    const auto expected = guess_record_start(format, layout, {offset, rest, true}, 8);
    ASSERT_TRUE(expected.has_value());
    for (size_t size = 0; size <= rest.size(); ++size) {
      const auto guess = guess_record_start(format, layout, {offset, rest.substr(0, size)}, 8);
      if (guess || size >= 2 * format.get_max_terminated_bytes()) {
        EXPECT_EQ(guess, expected) << "offset=" << offset << " size=" << size;
      }
    }
  }
}

}  // namespace
}  // namespace rangesort::text
