#include "output/manifest.h"

#include <nlohmann/json.hpp>

#include "output/json_document.h"
#include "output/test_output.h"

namespace rangesort::output {
namespace {

Manifest make_valid_manifest() { return make_manifest({make_records(0, 5), make_records(4, 9)}); }

TEST(ManifestTest, RoundTripsWithPathsThatAreNotUtf8) {
  Manifest manifest = make_valid_manifest();
  manifest.stable = true;
  manifest.commit_unix_ms = 1'767'225'600'123;
  manifest.input_urls = {"/dépôt \"1\"", "/latin-\xe9"};
  EXPECT_EQ(parse_manifest(serialize_manifest(manifest)).value(), manifest);

  const proto::InputFile file = storage::make_input_file({"/latin-\xe9", 20, "etag"});
  EXPECT_EQ(
      parse_input_list(serialize_input_list({{file}})).value().files.at(0).SerializeAsString(),
      file.SerializeAsString());
}

Manifest make_text_manifest() {
  const std::string key = "d\xe9p\xf4t:text,time:int";
  return {.job_id = "job",
          .record_size = 1,
          .key = key,
          .record_count = 3,
          .input_list_path = "_inputs.json",
          .ranges = {{"part-00000.csv", 2, 19, 0, std::string("\1a\0\2", 4),
                      std::string("\1b\0\1\1", 5), false, 1, 19},
                     {"part-00001.csv", 1, 14, 0, std::string("\1b\0\2", 4),
                      std::string("\1b\0\2", 4), true, 2, 14}},
          .block_record_count = 256 * kKiB,
          .checksum_files = {{"_checksums-00000.bin", 32, 2}},
          .text =
              text::TextSchema{
                  {text::FormatKind::kCsv, key, ";", false, "NA"}, "d\xe9p\xf4t;time\n", 2},
          .rejected = {"_rejected.jsonl", 90, 5, 1, 6}};
}

TEST(ManifestTest, TextOutputRoundTripsInItsOwnVersion) {
  const std::string content = serialize_manifest(make_text_manifest());
  EXPECT_EQ(parse_manifest(content).value(), make_text_manifest());
  const nlohmann::json document = nlohmann::json::parse(content);
  EXPECT_EQ(document["format_version"], 4);
  EXPECT_FALSE(document.contains("record_size"));
}

TEST(ManifestTest, RejectsContradictionsInATextOutput) {
  const std::pair<std::function<void(Manifest&)>, std::string> test_cases[] = {
      {[](Manifest& manifest) { manifest.ranges[1].continues_previous = false; }, "contradicts"},
      {[](Manifest& manifest) { manifest.ranges[0].content_bytes = 20; }, "content_bytes=20"},
      {[](Manifest& manifest) { manifest.ranges[1].last_key.resize(1025); }, "at most key_size"},
      {[](Manifest& manifest) { manifest.text->header = "a;time\n"; }, "the header lacks"},
      {[](Manifest& manifest) { manifest.text->column_count = 3; }, "column_count=3"},
      {[](Manifest& manifest) { manifest.checksum_files[0].size_bytes = 16; }, "checksum_files"},
      {[](Manifest& manifest) { manifest.rejected.path = "../other"; }, "must be relative"}};
  for (const auto& [change, expected_text] : test_cases) {
    Manifest manifest = make_text_manifest();
    change(manifest);
    expect_error(parse_manifest(serialize_manifest(manifest)).status(), StatusCode::kDataLoss,
                 expected_text);
  }
}

TEST(ManifestTest, LateFileDetailsFitIntoTheMemoryLimitOfEarlierReleases) {
  Manifest manifest = make_valid_manifest();
  for (int index = 0; index < 40'000; ++index) {
    manifest.late_files.push_back(fmt::format("/scans/2027-03-01/depot-{:06}.dat", index));
    manifest.late_file_details.push_back({manifest.late_files.back(), 100, "1", "/night"});
  }
  manifest.late_file_details.push_back({manifest.late_files.front(), 100, "2", "/night"});
  const std::string content = serialize_manifest(manifest);
  const StreamedArray known_arrays[] = {{"late_files", UINT32_MAX, [](const JsonField&) {}}};
  Status error;
  EXPECT_TRUE(parse_document(content, known_arrays, error).ok());
  const Manifest parsed = parse_manifest(content).value();
  EXPECT_TRUE(parsed.late_files == manifest.late_files);
  // The first URL has lost its second entry, so it must not keep its first.
  EXPECT_EQ(parsed.late_file_details.at(0).url, manifest.late_files[1]);
}

TEST(ManifestTest, IgnoresBlockDigestWithoutBlockChecksums) {
  Manifest manifest = make_valid_manifest();
  manifest.program_version = "1.0.0";
  ASSERT_FALSE(manifest.has_block_checksums());
  nlohmann::json document = nlohmann::json::parse(serialize_manifest(manifest));
  document.erase("manifest_checksum");
  document["ranges"][0]["block_digest"] = "0000000000000001";
  EXPECT_EQ(parse_manifest(document.dump()).value(), manifest);
}

TEST(ManifestTest, RejectsEachInvalidMember) {
  struct TestCase {
    std::string pointer;
    nlohmann::json value;
    std::string expected_text;
  };
  const TestCase test_cases[] = {
      {"/record_count", 11, "differ from the sums"},
      {"/record_count", -1, "record_count must be an integer"},
      {"/checksum", "0000000000000000", "differ from the sums"},
      {"/checksum", "00", "16 hex digits"},
      {"/record_size", 0, "record_size=0"},
      {"/key", "0:11", "exceeds record_size"},
      {"/input_list", "/absolute", "must be relative"},
      {"/ranges", nullptr, "must be an array"},
      {"/ranges/0/path", "../other", "must be relative"},
      {"/ranges/1/path", "part-00000.dat", "listed twice"},
      {"/ranges/0/size_bytes", 40, "size_bytes=40"},
      {"/ranges/0/first_key", "30", "key_size=8"},
      {"/ranges/1/first_key", "3030303030303030", "previous range's last_key"},
      {"/ranges/1/continues_previous", false, "contradicts"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.pointer);
    nlohmann::json document = nlohmann::json::parse(serialize_manifest(make_valid_manifest()));
    document[nlohmann::json::json_pointer(test_case.pointer)] = test_case.value;
    expect_error(parse_manifest(document.dump()).status(), StatusCode::kDataLoss,
                 test_case.expected_text);
  }
}

TEST(ManifestTest, RejectsEveryTruncation) {
  const std::string content = serialize_manifest(make_valid_manifest());
  for (size_t size = 0; size <= content.rfind('}'); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(parse_manifest(content.substr(0, size)).status())) << size;
  }
}

TEST(ManifestTest, DistinguishesNewerAndForeignDocuments) {
  expect_error(parse_manifest(R"({"format_version": 7, "job_id": "a"})").status(),
               StatusCode::kInvalidArgument, "upgrade");
  EXPECT_TRUE(absl::IsNotFound(parse_manifest(R"({"entries": []})").status()));
  DocumentWriter writer;
  writer.add_member("new", 1);
  OutputJson members = OutputJson::parse(serialize_manifest(make_valid_manifest()));
  members.erase("manifest_checksum");
  for (const auto& member : members.items()) writer.add_member(member.key(), member.value());
  EXPECT_EQ(parse_manifest(std::move(writer).finish_with_checksum("manifest_checksum")).value(),
            make_valid_manifest());
}

TEST(ManifestTest, RangeNamesSortInRangeOrder) {
  EXPECT_EQ(format_range_name(7, 100'000), "part-00007.dat");
  EXPECT_LT(format_range_name(99'999, 100'001), format_range_name(100'000, 100'001));
}

}  // namespace
}  // namespace rangesort::output
