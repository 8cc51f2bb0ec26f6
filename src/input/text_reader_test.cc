#include "input/text_reader.h"

#include <gmock/gmock.h>

#include <random>

#include "input/test_files.h"
#include "input/text_layout.h"
#include "provenance/content_digest.h"

namespace rangesort::input {
namespace {

using namespace std::string_literals;
using text::FormatKind;

struct Collector final : TextConsumer {
  Status add_row(const sort::RowContent& row, uint64_t) override {
    rows.emplace_back(row.key, row.record);
    return {};
  }
  Status end_extent(int, proto::MappedSplit::Content extent_content, const Status& extent_status,
                    bool) override {
    content = std::move(extent_content);
    return extent_status;
  }

  std::vector<std::pair<std::string, std::string>> rows;
  proto::MappedSplit::Content content;
  Status status;  // A part that starts wrongly may fail.
};

class DividedFile {
 public:
  DividedFile(const text::TextOptions& options, const std::string& content)
      : file_(files_.write_file("a", content)) {
    const text::FileLayout layout =
        read_text_layout(text::TextFormat::parse(options).value(), file_).value();
    syntax_ =
        text::RecordSyntax::parse(
            text::TextSchema{options, layout.header, static_cast<uint32_t>(layout.column_count)})
            .value();
    whole_ = read_part(0, content.size(), std::nullopt, content.size());
  }

  const Collector& get_whole() const { return whole_; }

  // Reads the parts that end at `ends`, as a job does. Returns the number of wrong guesses.
  size_t compare_parts(const std::vector<uint64_t>& ends, size_t buffer_bytes) const {
    Collector total = read_part(0, ends[0], std::nullopt, buffer_bytes);
    proto::TextPart previous = total.content.text_part();
    uint64_t line_count = previous.line_count();
    int rejected_count = previous.rejected_records_size();
    size_t retry_count = 0;
    for (size_t index = 1; index < ends.size(); ++index) {
      Collector next = read_part(ends[index - 1], ends[index], std::nullopt, buffer_bytes);
      if (next.content.text_part().start_offset() != previous.end_offset()) {
        next = read_part(ends[index - 1], ends[index], previous.end_offset(), buffer_bytes);
        ++retry_count;
      }
      EXPECT_EQ(next.status, Status());
      previous = next.content.text_part();
      line_count += previous.line_count();
      rejected_count += previous.rejected_records_size();
      total.rows.insert(total.rows.end(), next.rows.begin(), next.rows.end());
      provenance::append_digest(*total.content.mutable_digest(), next.content.digest());
    }
    EXPECT_EQ(total.status, Status());
    EXPECT_TRUE(total.rows == whole_.rows);
    EXPECT_TRUE(previous.has_reached_file_end());
    EXPECT_EQ(line_count, whole_.content.text_part().line_count());
    EXPECT_EQ(rejected_count, whole_.content.text_part().rejected_records_size());
    proto::ContentDigest digest = total.content.digest();
    // The first part may lack some of the file's first records, whose segments go by their index.
    if (ends[0] < kKiB) *digest.mutable_segment_hashes() = whole_.content.digest().segment_hashes();
    EXPECT_EQ(digest.DebugString(), whole_.content.digest().DebugString());
    return retry_count;
  }

 private:
  Collector read_part(uint64_t begin, uint64_t end, std::optional<uint64_t> start_offset,
                      size_t buffer_bytes) const {
    storage::ExtentList extents;
    *extents.Add() = storage::make_extent(file_, begin, end - begin);
    std::vector<std::byte> buffer(buffer_bytes);
    Collector collector;
    collector.status = read_text_extents(
        extents, syntax_, {.max_bad_record_count = UINT64_MAX, .record_start_offset = start_offset},
        buffer, collector);
    return collector;
  }

  const TestFiles files_;
  const proto::InputFile file_;
  text::RecordSyntax syntax_;
  Collector whole_;
};

TEST(TextReaderTest, BoundariesAtAllOffsetsGiveTheRecordsOfTheWholeFile) {
  const std::tuple<text::TextOptions, std::string, size_t> test_cases[] = {
      {{FormatKind::kCsv, "k"}, "k,v\n2,\"x\n0,y\"\n1,z\n", 2},
      {{FormatKind::kCsv, "k"}, "k,v\n2,12\" box\n1,\"a\nb\"\n3,c\n", 3},
      {{FormatKind::kCsv, "k"}, "k,v\r\r\n2,b\r\r\n1,a\r\r\n", 2},
      {{FormatKind::kCsv, "k:int"}, "\xef\xbb\xbfv,k\r\n1,1\r\n\r\nbad\r\n2,x\r\n3,1", 2},
      {{.kind = FormatKind::kTsv, .key = "1", .no_header = true},
       "\xef\xbb\xbf"
       "1\ty\n2\t\"\n\"",
       2},
      {{FormatKind::kLines}, "a\0z\n\xff\n\na\tb\na\na\0b"s, 6},
      {{FormatKind::kJsonLines, "k"}, "\xef\xbb\xbf{\"k\":2}\n\n{\"k\n{\"k\":1}", 2}};
  for (const auto& [options, content, row_count] : test_cases) {
    const DividedFile file(options, content);
    ASSERT_EQ(file.get_whole().rows.size(), row_count) << content;
    for (uint64_t first = 1; first < content.size(); ++first) {
      for (uint64_t second = first + 1; second < content.size(); ++second) {
        SCOPED_TRACE(fmt::format("content={} ends={},{}", content, first, second));
        file.compare_parts({first, second, content.size()}, /*buffer_bytes=*/first);
      }
    }
  }
}

TEST(TextReaderTest, RetriesRepairWrongGuessesInFieldsThatHoldCsv) {
  std::mt19937 random(1);
  std::string content = "k,v\n";
  for (int index = 0; index < 60; ++index) {
    content += fmt::format("{},\"", index);
    for (uint32_t count = index < 30 ? 0 : random() % 40'000; count > 0; --count) {
      content += "0,inner\n";
    }
    content += random() % 2 == 0 ? "\"\n" : "0,last\"\n";
  }
  std::vector<uint64_t> ends;
  for (uint64_t index = 1; index <= 20; ++index) ends.push_back(content.size() * index / 20);
  const DividedFile file({FormatKind::kCsv, "k"}, content);
  ASSERT_EQ(file.get_whole().rows.size(), 60U);
  EXPECT_GT(file.compare_parts(ends, 100'000), 0U);
}

}  // namespace
}  // namespace rangesort::input
