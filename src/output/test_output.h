// A test fixture with a temporary directory, in which tests write inputs and sorted outputs.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/random_id.h"
#include "output/input_list.h"
#include "output/manifest.h"
#include "sort/checksum.h"
#include "storage/extents.h"

namespace rangesort::output {

// A test record is text: an id (6 digits), a time (2 digits) and a payload (2 digits).
inline constexpr uint32_t kTestRecordSize = 10;
inline constexpr uint32_t kTestIdSize = 6;
inline constexpr uint32_t kTestKeySize = 8;

inline std::string make_record(uint32_t id, uint32_t time = 0, uint32_t payload = 0) {
  return fmt::format("{:06}{:02}{:02}", id, time, payload);
}

// Returns one record for each id from `begin_id` to `end_id`, exclusive.
inline std::string make_records(uint32_t begin_id, uint32_t end_id) {
  std::string records;
  for (uint32_t id = begin_id; id < end_id; ++id) records += make_record(id);
  return records;
}

// Returns the manifest that describes range files with these contents, sorted or not.
inline Manifest make_manifest(const std::vector<std::string>& contents) {
  Manifest manifest{.job_id = "job",
                    .record_size = kTestRecordSize,
                    .key = "id=0:6,time=6:2",
                    .input_list_path = "_inputs.json"};
  for (const std::string& content : contents) {
    ManifestRange range{.path = format_range_name(manifest.ranges.size(), contents.size()),
                        .record_count = content.size() / kTestRecordSize,
                        .size_bytes = content.size(),
                        .checksum = sort::compute_record_checksum(std::as_bytes(std::span(content)),
                                                                  kTestRecordSize),
                        .first_key = content.substr(0, kTestKeySize),
                        .last_key = content.substr(content.size() - kTestRecordSize, kTestKeySize)};
    range.continues_previous =
        !manifest.ranges.empty() &&
        manifest.ranges.back().last_key.starts_with(content.substr(0, kTestIdSize));
    manifest.record_count += range.record_count;
    manifest.checksum += range.checksum;
    manifest.ranges.push_back(range);
  }
  return manifest;
}

inline void expect_error(const Status& status, StatusCode expected_code,
                         const std::string& expected_text) {
  EXPECT_EQ(status.code(), expected_code) << status;
  EXPECT_THAT(get_message(status), testing::HasSubstr(expected_text));
}

class DatasetTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string get_url(const std::string& path) const { return directory_ / path; }

  void write_file(const std::string& path, const std::string& content) const {
    std::filesystem::create_directories((directory_ / path).parent_path());
    std::ofstream(get_url(path), std::ios::binary) << content;
  }

  // Writes the directory `output` and its input, the file `input.dat`.
  void write_output(const std::vector<std::string>& contents) const {
    const Manifest manifest = make_manifest(contents);
    std::filesystem::remove_all(get_url("output"));
    std::string input;
    for (size_t index = 0; index < contents.size(); ++index) {
      write_file("output/" + manifest.ranges[index].path, contents[index]);
      input.insert(0, contents[index]);
    }
    write_file("input.dat", input);
    write_file("output/_inputs.json",
               serialize_input_list({.files = {storage::pin_file(get_url("input.dat")).value()}}));
    write_file("output/_manifest.json", serialize_manifest(manifest));
  }

 private:
  std::filesystem::path directory_ =
      std::filesystem::canonical(testing::TempDir()) / ("dataset-test-" + generate_random_id());
};

}  // namespace rangesort::output
