#include "tools/generator.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>
#include <set>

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
      {"counter-ids", kScanKeySize, 0.01, 0.03},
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

TEST(DistributionTest, DepotPayloadsDifferOnlyAfterTheKey) {
  for (const std::string_view name : {"telemetry-files", "message-files"}) {
    SCOPED_TRACE(name);
    EXPECT_TRUE(generate_prefixes(name, kScanKeySize) ==
                generate_prefixes("depot-files", kScanKeySize));
  }
  for (const std::string& record : generate_prefixes("telemetry-files", kScanEventSize)) {
    ASSERT_EQ(record.substr(84, 3), "GBP");
    ASSERT_EQ(record.substr(89), std::string(11, '\0'));
  }
  for (const std::string& record : generate_prefixes("message-files", kScanEventSize)) {
    ASSERT_EQ(std::ranges::count(record.substr(kScanKeySize), '|'), 5) << record;
  }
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

TEST_F(GeneratorTest, PlansUnevenDepotFilesAndBalancedShards) {
  constexpr uint32_t kShardCount = 128;
  GenerateOptions options{get_url("scans"), 500'000'000'000, "depot-files"};
  const std::vector<proto::Task> tasks = plan_generate_tasks(options).value();
  EXPECT_EQ(tasks.size(), 2000);
  EXPECT_NEAR(tasks.front().generate().record_count(), 12'000'000, 400'000);
  EXPECT_NEAR(tasks.back().generate().record_count(), 50'000, 2000);
  std::set<std::string> urls;
  uint64_t total_record_count = 0;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    options.shard = {index, kShardCount};
    const std::vector<proto::Task> shard_tasks = plan_generate_tasks(options).value();
    uint64_t record_count = 0;
    for (const proto::Task& task : shard_tasks) {
      EXPECT_TRUE(urls.insert(task.generate().url()).second);
      record_count += task.generate().record_count();
    }
    EXPECT_LT(record_count, 1.05 * 5e9 / kShardCount);
    total_record_count += record_count;
  }
  EXPECT_EQ(total_record_count, 5'000'000'000);
}

TEST_F(GeneratorTest, DepotFilesCoverTheirIntervalInTimeOrderWithIncreasingIds) {
  constexpr int64_t kDayStartUnixMs = 1'767'225'600'000;
  constexpr double kHourMs = 3'600'000;
  constexpr uint64_t kTotalRecordCount = 320'000;
  for (const std::string name : {"depot-files", "hourly-depot-files"}) {
    SCOPED_TRACE(name);
    const GenerateOptions options{get_url(name), kTotalRecordCount * kScanEventSize, name};
    ASSERT_TRUE(generate_dataset(options, make_local_task_runner()).ok());
    storage::Storage& storage = *storage::get_storage(options.output_url).value();
    const std::vector<storage::FileInfo> files = storage.list_files(options.output_url).value();
    std::set<std::string> first_records;
    std::set<std::string> parcel_ids;
    std::map<int, std::set<std::string>> serial_numbers_by_hour;
    for (const storage::FileInfo& file : files) {
      const std::string records = storage.read_file(file.url, file.size_bytes).value();
      EXPECT_TRUE(first_records.insert(records.substr(0, kScanEventSize)).second);
      const size_t hour_offset = file.url.rfind("/hour-");
      ASSERT_EQ(hour_offset != std::string::npos, name == "hourly-depot-files");
      const bool is_hourly = hour_offset != std::string::npos;
      const int start_hour = is_hourly ? std::stoi(file.url.substr(hour_offset + 6)) : 0;
      for (size_t offset = 0; offset < records.size(); offset += kScanEventSize) {
        const auto* time = reinterpret_cast<const unsigned char*>(&records[offset + kParcelIdSize]);
        const double hour = (boost::endian::load_big_s64(time) - kDayStartUnixMs) / kHourMs;
        ASSERT_NEAR(hour, start_hour + (is_hourly ? 1.0 : 24.0) * offset / records.size(), 0.05);
        parcel_ids.insert(records.substr(offset, kParcelIdSize));
        serial_numbers_by_hour[static_cast<int>(hour)].insert(records.substr(offset + 10, 10));
      }
    }
    EXPECT_NEAR(1.0 * kTotalRecordCount / parcel_ids.size(), 12, 1.5);
    // The four hot parcels have the smallest serial numbers, all day.
    EXPECT_LT(*serial_numbers_by_hour[6].rbegin(),
              *std::next(serial_numbers_by_hour[18].begin(), 4));
  }
}

TEST_F(GeneratorTest, CounterIdsCompressFiftyFoldInLargeFiles) {
  const std::vector<proto::Task> tasks =
      plan_generate_tasks({.output_url = get_url("scans"),
                           .size_bytes = 40'000'000'000'000,
                           .distribution = "counter-ids",
                           .compression = proto::COMPRESSION_ZSTD})
          .value();
  EXPECT_EQ(tasks.size(), 16'000);
  proto::Task task = tasks.back();
  task.mutable_generate()->set_record_count(100'000);
  storage::Storage& storage = *storage::get_storage(task.generate().url()).value();
  ASSERT_TRUE(storage.prepare_directory(get_url("scans")).ok());
  ASSERT_TRUE(make_local_task_runner()({task}).ok());
  EXPECT_NEAR(1e7 / storage.get_file_info(task.generate().url()).value().size_bytes, 50, 10);
}

TEST_F(GeneratorTest, RefusesInvalidOptions) {
  const std::pair<GenerateOptions, std::string> test_cases[] = {
      {{.size_bytes = 99}, "size_bytes=99"},
      {{.size_bytes = 1000, .distribution = "normal"}, "is not one of: scan-events"},
      {{.size_bytes = 1000, .record_size = 27}, "record_size=27"},
      {{.size_bytes = 1000, .shard = {0, 2}}, "shard_count=2 exceeds file_count=1"},
  };
  for (const auto& [options, expected_text] : test_cases) {
    output::expect_error(plan_generate_tasks(options).status(), StatusCode::kInvalidArgument,
                         expected_text);
  }
}

}  // namespace
}  // namespace rangesort::tools
