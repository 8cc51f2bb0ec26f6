#include "tools/generator.h"

#include <algorithm>
#include <map>

#include "output/test_output.h"
#include "tools/scan_event.h"

namespace rangesort::tools {
namespace {

constexpr uint64_t kRecordCount = 20'000;

std::string generate_records(const Distribution& distribution, uint64_t record_count,
                             uint64_t first_index = 0, uint64_t seed = 0) {
  std::string records((record_count - first_index) * distribution.record_size, '\0');
  distribution.fill_records({seed, distribution.record_size, record_count}, first_index,
                            std::as_writable_bytes(std::span(records)));
  return records;
}

// Returns the first `prefix_size` bytes of each record.
std::vector<std::string> generate_prefixes(std::string_view name, size_t prefix_size) {
  const std::string records = generate_records(*find_distribution(name).value(), kRecordCount);
  std::vector<std::string> prefixes;
  for (size_t offset = 0; offset < records.size(); offset += kScanEventSize) {
    prefixes.push_back(records.substr(offset, prefix_size));
  }
  return prefixes;
}

TEST(DistributionTest, RecordsDependOnlyOnSeedAndIndex) {
  for (const Distribution& distribution : get_distributions()) {
    SCOPED_TRACE(distribution.name);
    EXPECT_TRUE(sort::RecordLayout::parse(distribution.key, distribution.record_size).ok());
    const std::string records = generate_records(distribution, 1000);
    EXPECT_TRUE(records.ends_with(generate_records(distribution, 1000, /*first_index=*/333)));
    EXPECT_TRUE(records != generate_records(distribution, 1000, /*first_index=*/0, /*seed=*/1));
  }
}

TEST(DistributionTest, MostFrequentPrefixHasDocumentedShare) {
  struct TestCase {
    std::string_view name;
    size_t prefix_size;
    double min_share;
    double max_share;
  };
  const TestCase test_cases[] = {
      {"scan-events", kParcelIdSize, 0.005, 0.02},
      {"uniform", kParcelIdSize, 0, 0.0001},
      {"zipf", kParcelIdSize, 0.07, 0.14},
      {"hot-parcel", kParcelIdSize, 0.48, 0.52},
      {"hot-parcel", kScanKeySize, 0, 0.001},
      {"hot-key", kScanKeySize, 0.48, 0.52},
      {"single-key", kScanKeySize, 1, 1},
      {"single-key", kScanEventSize, 0, 0.1},
      {"long-prefix", 40, 1, 1},
      {"long-prefix", 60, 0, 0.02},
      {"clustered", 8, 1, 1},
      {"duplicates", kScanEventSize, 0.005, 0.01},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(fmt::format("name={} prefix_size={}", test_case.name, test_case.prefix_size));
    std::map<std::string, double> counts;
    double max_count = 0;
    for (const std::string& prefix : generate_prefixes(test_case.name, test_case.prefix_size)) {
      max_count = std::max(max_count, ++counts[prefix]);
    }
    EXPECT_GE(max_count / kRecordCount, test_case.min_share);
    EXPECT_LE(max_count / kRecordCount, test_case.max_share);
  }
}

TEST(DistributionTest, SortedAndReversedAreInKeyOrder) {
  EXPECT_TRUE(std::ranges::is_sorted(generate_prefixes("sorted", kScanKeySize)));
  EXPECT_TRUE(std::ranges::is_sorted(generate_prefixes("reversed", kScanKeySize), std::greater()));
  EXPECT_FALSE(std::ranges::is_sorted(generate_prefixes("scan-events", kScanKeySize)));
}

using GeneratorTest = output::DatasetTest;

TEST_F(GeneratorTest, RewritesAFileThatTheStoreLosesAndFailsIfItKeepsLosingIt) {
  for (const int loss_count : {2, 3}) {
    const GenerateOptions options{.output_url = get_url(fmt::format("scans-{}", loss_count)),
                                  .size_bytes = 20'000'000};
    storage::Storage& storage = *storage::get_storage(options.output_url).value();
    std::vector<size_t> task_counts;
    const Result<GenerateSummary> summary =
        generate_dataset(options, [&](const std::vector<proto::Task>& tasks) {
          auto results = make_local_task_runner()(tasks);
          task_counts.push_back(tasks.size());
          if (std::ssize(task_counts) <= loss_count) {
            EXPECT_TRUE(storage.delete_file(tasks.back().generate().url()).ok());
          }
          return results;
        });
    EXPECT_EQ(task_counts, (std::vector<size_t>{task_counts[0], 1, 1}));
    EXPECT_EQ(summary.ok(), loss_count == 2);
    EXPECT_EQ(storage.list_files(options.output_url).value().size(),
              task_counts[0] - (summary.ok() ? 0 : 1));
  }
}

TEST_F(GeneratorTest, WritesWholeRecordsAndNeverOverwrites) {
  const GenerateOptions options{.output_url = get_url("scans"), .size_bytes = 20'000'099};
  EXPECT_GT(generate_dataset(options, make_local_task_runner()).value().file_count, 1);
  storage::Storage& storage = *storage::get_storage(options.output_url).value();
  const std::vector<storage::FileInfo> files = storage.list_files(options.output_url).value();
  std::string records;
  for (const storage::FileInfo& file : files)
    records += storage.read_file(file.url, file.size_bytes).value();
  EXPECT_TRUE(records ==
              generate_records(*find_distribution(kDefaultDistribution).value(), 200'000));
  output::expect_error(generate_dataset(options, make_local_task_runner()).status(),
                       StatusCode::kInvalidArgument, "is not empty");
}

TEST_F(GeneratorTest, PlansSmallFilesBesideOneLargeFile) {
  const std::vector<proto::Task> tasks =
      plan_generate_tasks({get_url("scans"), 10'000'000'000, "small-files"}).value();
  EXPECT_EQ(tasks.size(), 100'001);
  EXPECT_EQ(tasks.front().generate().record_count(), 50'000'000);
}

TEST_F(GeneratorTest, RefusesInvalidOptions) {
  const std::pair<GenerateOptions, std::string> test_cases[] = {
      {{.size_bytes = 99}, "size_bytes=99"},
      {{.size_bytes = 1000, .distribution = "normal"}, "is not one of: scan-events"},
      {{.size_bytes = 1000, .record_size = 27}, "record_size=27"},
  };
  for (const auto& [options, expected_text] : test_cases) {
    output::expect_error(plan_generate_tasks(options).status(), StatusCode::kInvalidArgument,
                         expected_text);
  }
}

}  // namespace
}  // namespace rangesort::tools
