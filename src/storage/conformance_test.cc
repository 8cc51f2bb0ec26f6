// The contract of Storage, on every back end. S3 is included if RANGESORT_TEST_S3_URL names a
// bucket; tests/integration/test_storage_conformance.py provides one.
#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <random>

#include "base/aligned_buffer.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/sizes.h"
#include "storage/memory_storage.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using Paths = std::vector<std::string>;

constexpr size_t kBufferBytes = 11 * kMiB;

std::string make_content(size_t size_bytes) {
  std::string content(size_bytes, '\0');
  std::ranges::generate(content, std::minstd_rand(size_bytes));
  return content;
}

// Appends segments of growing sizes, in pieces that are aligned to no block or part.
Status append_content(PendingFile& file, std::string_view content) {
  for (size_t segment_bytes = 70'001; !content.empty(); segment_bytes *= 3) {
    const std::string_view segment = content.substr(0, segment_bytes);
    const auto copy_piece = [&](uint64_t offset_bytes, std::span<std::byte> space) {
      EXPECT_GE(space.size(), 64 * kKiB);
      return segment.copy(reinterpret_cast<char*>(space.data()), 65'521, offset_bytes);
    };
    RS_RETURN_IF_ERROR(file.append_segment({segment.size(), copy_piece}));
    content.remove_prefix(segment.size());
  }
  return {};
}

class StorageTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    root_url_ =
        join_url(GetParam() == "s3" ? std::getenv("RANGESORT_TEST_S3_URL") : testing::TempDir(),
                 "storage-test-" + generate_random_id());
    storage_ = GetParam() == "memory" ? &memory_storage_ : get_output_storage(root_url_).value();
    ASSERT_EQ(storage_->prepare_directory(root_url_), Status());
  }

  void TearDown() override {
    if (GetParam() == "posix") std::filesystem::remove_all(root_url_);
  }

  std::string get_url(std::string_view path) const { return join_url(root_url_, path); }

  std::unique_ptr<PendingFile> start_file(const std::string& url, uint64_t size_bytes,
                                          size_t buffer_bytes = kBufferBytes) {
    EXPECT_EQ(storage_->prepare_directory(get_parent_url(url)), Status());
    return storage_->create_pending_file(url, size_bytes, buffer_.get_span().first(buffer_bytes))
        .value();
  }

  FileInfo write_file(const std::string& url, std::string_view content,
                      size_t buffer_bytes = kBufferBytes) {
    const std::unique_ptr<PendingFile> file = start_file(url, content.size(), buffer_bytes);
    EXPECT_EQ(append_content(*file, content), Status());
    EXPECT_EQ(file->finish(), Status());
    EXPECT_EQ(file->get_version(), storage_->get_file_info(url).value().version);
    return storage_->get_file_info(url).value();
  }

  std::string read_file(const std::string& url) { return storage_->read_file(url, kGiB).value(); }

  Paths list_paths(const std::string& directory_url) {
    const std::vector<FileInfo> files = storage_->list_files(directory_url).value();
    Paths paths(files.size());
    std::ranges::transform(files, paths.begin(), [&](const FileInfo& file) {
      return file.url.substr(directory_url.size() + 1);
    });
    return paths;
  }

  // Returns list_paths(root_url_) if the staging directory of "job" holds no staged file.
  static Paths get_empty_staging_paths() {
    return GetParam() == "s3" ? Paths{"output/_data/job/.unfinished"} : Paths();
  }

  // Stages one file. It and the manifest contain `job_id`.
  PublishRequest stage_output(const std::string& job_id) {
    const std::string output_url = get_url("output");
    const std::string staging_url = storage_->get_staging_url(output_url, job_id);
    const std::string staged_url = write_file(join_url(staging_url, "staged"), job_id).url;
    return {
        .output_url = output_url,
        .staging_url = staging_url,
        .publisher_id = "1",
        .data_files = {{staged_url, storage_->get_published_path(output_url, staged_url, "part")}},
        .manifest = {"_manifest.json", job_id}};
  }

  MemoryStorage memory_storage_;
  OutputStorage* storage_ = nullptr;
  std::string root_url_;
  AlignedBuffer buffer_ = AlignedBuffer::allocate(kBufferBytes).value();
};

TEST_P(StorageTest, ListsRecursivelyInBytewiseOrder) {
  const Paths expected = {" a b+c", "%41&<x>=?#\"'", "B", "a-1", "a/b/c", "a0", "é/包裹~*"};
  for (const std::string& path : expected) write_file(get_url("in/" + path), path);
  write_file(get_url("input"), "shares the prefix");
  EXPECT_EQ(list_paths(get_url("in")), expected);
  EXPECT_EQ(list_paths(get_url("absent")), Paths());
  const std::vector<FileInfo> files = storage_->list_files(get_url("in")).value();
  for (const FileInfo& file : files) {
    std::string content(file.size_bytes, '\0');
    EXPECT_EQ(storage_->read_range(file, 0, std::as_writable_bytes(std::span(content))), Status());
    EXPECT_EQ(get_url("in/" + content), file.url);
  }
}

TEST_P(StorageTest, ListsAndReadsMoreThanOnePage) {
  Paths names(1100);
  Paths urls(names.size());
  const auto create_file = [&](size_t index, size_t) {
    names[index] = fmt::format("{:04} +", index);
    urls[index] = get_url(names[index]);
    return storage_->create_if_absent(urls[index], names[index]);
  };
  ASSERT_EQ(run_in_parallel(names.size(), kStorageConcurrency, create_file), Status());
  EXPECT_EQ(list_paths(root_url_), names);
  EXPECT_EQ(storage_->read_files(urls, 100).value(), names);
}

TEST_P(StorageTest, ReportsAbsentFiles) {
  const FileInfo file = write_file(get_url("directory/file"), "x");
  EXPECT_EQ(storage_->get_file_info(get_url("directory")).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(storage_->delete_file(file.url), Status());
  EXPECT_EQ(storage_->delete_file(file.url), Status());
  EXPECT_EQ(storage_->read_range(file, 0, {buffer_.data(), 1}).code(), StatusCode::kNotFound);
  const Status status = storage_->read_file(file.url, 1).status();
  EXPECT_EQ(status.code(), StatusCode::kNotFound);
  EXPECT_EQ(get_attached_path(status), file.url);
}

TEST_P(StorageTest, WritesFilesAroundBufferBoundaries) {
  const size_t capacity = kBufferBytes - 64 * kKiB;
  const std::pair<size_t, size_t> file_and_buffer_sizes[] = {{0, 512 * kKiB},
                                                             {1, 512 * kKiB},
                                                             {capacity, kBufferBytes},
                                                             {capacity + 1, kBufferBytes},
                                                             {2 * capacity, kBufferBytes},
                                                             {13 * kMiB, 6 * kMiB}};
  for (const auto& [size_bytes, buffer_bytes] : file_and_buffer_sizes) {
    const std::string content = make_content(size_bytes);
    const FileInfo file = write_file(get_url(std::to_string(size_bytes)), content, buffer_bytes);
    EXPECT_EQ(file.size_bytes, size_bytes);
    EXPECT_TRUE(read_file(file.url) == content) << size_bytes;
  }
}

TEST_P(StorageTest, ReadsRangesWithinBounds) {
  const std::string content = make_content(34 * kMiB);
  const FileInfo file = write_file(get_url("file"), content);
  const std::pair<size_t, size_t> offsets_and_lengths[] = {
      {0, content.size()}, {3, content.size() - 7}, {content.size() - 1, 1}, {content.size(), 0}};
  for (const auto& [offset, length] : offsets_and_lengths) {
    std::string bytes(length, '\0');
    EXPECT_EQ(storage_->read_range(file, offset, std::as_writable_bytes(std::span(bytes))),
              Status());
    EXPECT_TRUE(bytes == content.substr(offset, length)) << offset;
  }
  EXPECT_EQ(storage_->read_range(file, content.size(), {buffer_.data(), 1}).code(),
            StatusCode::kOutOfRange);
  EXPECT_EQ(storage_->read_file(file.url, content.size() - 1).status().code(),
            StatusCode::kDataLoss);
}

TEST_P(StorageTest, RefusesReadOfChangedFile) {
  const FileInfo file = write_file(get_url("file"), "content");
  for (const char* replacement : {"longer content", ""}) {
    write_file(file.url, replacement);
    EXPECT_EQ(storage_->read_range(file, 2, {buffer_.data(), 3}).code(),
              StatusCode::kFailedPrecondition);
  }
}

TEST_P(StorageTest, LeavesNothingOfCompleteFileWithoutFinish) {
  const std::string url = get_url("directory/file");
  // S3 shows a file that exceeds the buffer as soon as its last segment is sent.
  const size_t size_bytes = is_s3_url(url) ? 100 : 12 * kMiB;
  ASSERT_EQ(append_content(*start_file(url, size_bytes), make_content(size_bytes)), Status());
  EXPECT_TRUE(storage_->list_files(get_parent_url(url)).value().empty());
}

TEST_P(StorageTest, LeavesNothingOfUnfinishedOrShortFile) {
  const std::string url = join_url(storage_->get_staging_url(get_url("output"), "job"), "file");
  for (const size_t size_bytes : {size_t{100}, 12 * kMiB}) {
    for (const bool calls_finish : {false, true}) {
      std::unique_ptr<PendingFile> file = start_file(url, size_bytes + 1);
      ASSERT_EQ(append_content(*file, make_content(size_bytes)), Status());
      if (calls_finish) {
        EXPECT_EQ(file->finish().code(), StatusCode::kDataLoss);
      }
      EXPECT_EQ(storage_->get_file_info(url).status().code(), StatusCode::kNotFound);
      file.reset();
      EXPECT_EQ(list_paths(root_url_), get_empty_staging_paths());
    }
  }
}

TEST_P(StorageTest, CreateIfAbsentHasOneWinner) {
  std::atomic<int> winner_count = 0;
  const auto create_file = [&](size_t index, size_t) {
    const Status status = storage_->create_if_absent(get_url("file"), std::to_string(index));
    winner_count += status.ok() ? 1 : 0;
    EXPECT_EQ(read_file(get_url("file")) == std::to_string(index), status.ok());
    return absl::IsAlreadyExists(status) ? Status() : status;
  };
  EXPECT_EQ(run_in_parallel(8, 8, create_file), Status());
  EXPECT_EQ(winner_count, 1);
  EXPECT_EQ(list_paths(root_url_), Paths{"file"});
}

TEST_P(StorageTest, PublishesOnceAndDeletesOnlyUnlistedFiles) {
  const PublishRequest winner = stage_output("first");
  const PublishRequest loser = stage_output("second");
  const PublishRequest::DataFile& data_file = winner.data_files[0];
  write_file(join_url(winner.staging_url, "stale"), "stale");
  EXPECT_EQ(storage_->check_output_unused(winner.output_url), Status());
  EXPECT_EQ(storage_->publish(winner), Status());
  EXPECT_EQ(storage_->publish(winner).code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(storage_->publish(loser).code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(storage_->check_output_unused(winner.output_url).code(), StatusCode::kAlreadyExists);
  const auto is_retained = [&](const std::string& url) { return url == data_file.staged_url; };
  EXPECT_EQ(storage_->delete_staging(winner.staging_url, is_retained), Status());
  EXPECT_EQ(storage_->delete_staging(loser.staging_url, is_retained), Status());
  EXPECT_EQ(storage_->delete_staging(winner.output_url, is_retained).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(list_paths(winner.staging_url), Paths{"staged"});
  EXPECT_EQ(list_paths(loser.staging_url), Paths());
  EXPECT_EQ(read_file(get_url("output/_manifest.json")), "first");
  EXPECT_EQ(read_file(join_url(winner.output_url, data_file.published_path)), "first");
}

TEST_P(StorageTest, DoesNotPublishAbsentFile) {
  const PublishRequest request = stage_output("job");
  ASSERT_EQ(storage_->delete_file(request.data_files[0].staged_url), Status());
  EXPECT_EQ(storage_->publish(request).code(), StatusCode::kNotFound);
  EXPECT_EQ(list_paths(root_url_), get_empty_staging_paths());
}

TEST_P(StorageTest, DoesNotPublishReplacedFile) {
  PublishRequest request = stage_output("job");
  PublishRequest::DataFile& file = request.data_files[0];
  file.version = storage_->get_file_info(file.staged_url).value().version;
  write_file(file.staged_url, "JOB");
  EXPECT_EQ(storage_->publish(request).code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(storage_->check_output_unused(request.output_url), Status());
}

TEST_P(StorageTest, RefusesFileAsOutput) {
  EXPECT_EQ(storage_->check_output_unused(write_file(get_url("output"), "x").url).code(),
            StatusCode::kInvalidArgument);
}

std::vector<std::string> list_back_ends() {
  if (std::getenv("RANGESORT_TEST_S3_URL") == nullptr) return {"posix", "memory"};
  return {"posix", "memory", "s3"};
}

INSTANTIATE_TEST_SUITE_P(BackEnds, StorageTest, testing::ValuesIn(list_back_ends()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace rangesort::storage
