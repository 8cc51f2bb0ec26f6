#include "tools/verifier.h"

#include "output/test_output.h"

namespace rangesort::tools {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class VerifierTest : public output::DatasetTest {
 protected:
  void SetUp() override { write_output({output::make_records(0, 6), output::make_records(6, 8)}); }

  VerifyReport run_verifier(const TaskRunner& run_tasks = make_local_task_runner()) const {
    return verify_output({.output_url = get_url("output")}, run_tasks).value();
  }
};

TEST_F(VerifierTest, AcceptsCorrectAndEmptyOutputs) {
  const VerifyReport report = run_verifier();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.record_count, 8);
  EXPECT_EQ(report.input_record_count, 8);
  EXPECT_EQ(report.max_range_to_mean_ratio, 1.5);
  write_output({});
  EXPECT_THAT(run_verifier().problems, IsEmpty());
}

TEST_F(VerifierTest, DetectsEachWrongFile) {
  struct TestCase {
    std::string path;
    std::string content;
    std::string expected_problem;
  };
  const std::string range_path = "output/part-00001.dat";
  const TestCase test_cases[] = {
      {range_path, output::make_record(6), "size_bytes=10 differs"},
      {range_path, output::make_records(6, 9), "size_bytes=30 differs"},
      {range_path, output::make_record(6) + output::make_record(7, 0, 1),
       "the manifest's checksum"},
      {range_path, output::make_record(7) + output::make_record(6),
       "offset_bytes=10 is out of order"},
      {"output/part-00002.dat", output::make_record(9), "is not in the manifest"},
      {"output/_manifest.json", "{", "_manifest.json: not valid JSON"},
      {"output/_inputs.json", "", "_inputs.json: not valid JSON"},
      {"input.dat", output::make_records(0, 9), "changed: size_bytes=90"},
      {"input.dat", output::make_records(0, 7) + output::make_record(6),
       "but the input has record_count=8"},
  };
  for (const TestCase& test_case : test_cases) {
    SetUp();
    write_file(test_case.path, test_case.content);
    EXPECT_THAT(run_verifier().problems, Contains(HasSubstr(test_case.expected_problem)));
  }
}

TEST_F(VerifierTest, DetectsEachMissingFile) {
  for (const std::string path : {"output/part-00000.dat", "output/_inputs.json", "input.dat"}) {
    SetUp();
    std::filesystem::remove(get_url(path));
    EXPECT_THAT(run_verifier().problems, Contains(HasSubstr(get_url(path))));
  }
}

TEST_F(VerifierTest, DetectsOverlappingRangesWhoseManifestKeysAreOrdered) {
  const std::vector<std::string> contents = {output::make_records(0, 6),
                                             output::make_records(3, 8)};
  write_output(contents);
  output::Manifest manifest = output::make_manifest(contents);
  manifest.ranges[1].first_key = manifest.ranges[1].last_key;
  write_file("output/_manifest.json", output::serialize_manifest(manifest));
  EXPECT_THAT(run_verifier().problems, ElementsAre(HasSubstr("first or last key differs")));
}

TEST_F(VerifierTest, DetectsInversionBetweenTasks) {
  std::string content;
  content.resize(20'000'000, '5');
  write_output({content});
  uint64_t boundary_bytes = 0;
  const auto record_boundary = [&](const std::vector<proto::Task>& tasks) {
    boundary_bytes = tasks.at(1).scan().extents(0).offset_bytes();
    return make_local_task_runner()(tasks);
  };
  EXPECT_THAT(run_verifier(record_boundary).problems, IsEmpty());
  ASSERT_GT(boundary_bytes, 0);
  content[boundary_bytes] = '4';
  write_output({content});
  EXPECT_THAT(
      run_verifier().problems,
      ElementsAre(HasSubstr(fmt::format("offset_bytes={} is out of order", boundary_bytes))));
}

}  // namespace
}  // namespace rangesort::tools
