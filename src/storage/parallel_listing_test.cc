#include "storage/parallel_listing.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <random>

namespace rangesort::storage {
namespace {

constexpr const char* kPrefix = "s3://bucket/output/";

// Lists `urls` in their order.
class ListingStore final : public Storage {
 public:
  Status list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key) override {
    ++listing_count;
    if (!query.start_after_url.empty()) RS_RETURN_IF_ERROR(start_status);
    for (const std::string& url : urls) {
      if ((ignores_start || url > query.start_after_url) && !visit_key({.url = url})) break;
    }
    return {};
  }

  Result<std::vector<FileInfo>> list_files(const std::string&) override { return refuse_call(); }
  Result<FileInfo> get_file_info(const std::string&) override { return refuse_call(); }
  Status read_range(const FileInfo&, uint64_t, std::span<std::byte>, const FillCallback&) override {
    return refuse_call();
  }
  Result<std::string> read_file(const std::string&, uint64_t) override { return refuse_call(); }
  Result<std::unique_ptr<PendingFile>> create_pending_file(const std::string&,
                                                           std::optional<uint64_t>,
                                                           std::span<std::byte>) override {
    return refuse_call();
  }
  Status create_if_absent(const std::string&, std::string_view) override { return refuse_call(); }
  Status prepare_directory(const std::string&) override { return refuse_call(); }
  Status delete_file(const std::string&) override { return refuse_call(); }

  std::vector<std::string> urls;
  bool ignores_start = false;
  Status start_status;
  std::atomic<size_t> listing_count = 0;

 private:
  static Status refuse_call() { return absl::UnimplementedError("only list_keys"); }
};

class ParallelListingTest : public testing::Test {
 protected:
  void create_keys(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      store_.urls.push_back(fmt::format("{}part-{:05}", kPrefix, index));
    }
    page_ends_ = choose_page_ends(count, [&](size_t index) { return store_.urls[index]; });
  }

  std::optional<std::vector<std::string>> list_urls() {
    const auto keys = try_list_in_parallel(store_, kPrefix, page_ends_).value();
    if (!keys) return std::nullopt;
    std::vector<std::string> urls;
    for (const FileInfo& key : *keys) urls.push_back(key.url);
    return urls;
  }

  ListingStore store_;
  std::vector<std::string> page_ends_;
};

TEST_F(ParallelListingTest, LeavesOnePageToTheCaller) {
  create_keys(1000);
  EXPECT_EQ(list_urls(), std::nullopt);
  EXPECT_EQ(store_.listing_count, 0);
}

TEST_F(ParallelListingTest, ListsUnexpectedKeysAtEachPosition) {
  create_keys(22'000);
  for (const std::string& url : {std::string(kPrefix) + ".first", page_ends_.front() + ".next",
                                 page_ends_.back() + ".next", std::string(kPrefix) + "the-last"}) {
    store_.urls.push_back(url);
  }
  std::ranges::sort(store_.urls);
  EXPECT_EQ(list_urls(), store_.urls);
  EXPECT_EQ(store_.listing_count, 25);
}

TEST_F(ParallelListingTest, IgnoresPageEndsOfOtherPrefixes) {
  create_keys(2004);
  page_ends_.insert(page_ends_.begin(), "s3://bucket/output-late/part-00000");
  page_ends_.emplace_back("s3://bucket/output0");
  EXPECT_EQ(list_urls(), store_.urls);
}

TEST_F(ParallelListingTest, ReturnsNothingWithoutProofThatAllKeysWereListed) {
  const std::pair<std::string_view, std::function<void()>> test_cases[] = {
      {"absent page end", [&] { std::erase(store_.urls, page_ends_[1]); }},
      {"absent last keys", [&] { store_.urls.resize(1500); }},
      {"ignored start", [&] { store_.ignores_start = true; }},
      {"refused start", [&] { store_.start_status = absl::UnimplementedError("start-after"); }},
      {"unordered keys", [&] { std::ranges::shuffle(store_.urls, std::mt19937(1)); }},
      {"key after its page end", [&] { std::swap(store_.urls[100], store_.urls[1000]); }}};
  for (const auto& [name, change_store] : test_cases) {
    SCOPED_TRACE(name);
    store_.urls.clear();
    store_.ignores_start = false;
    store_.start_status = {};
    create_keys(2004);
    ASSERT_EQ(list_urls(), store_.urls);
    change_store();
    EXPECT_EQ(list_urls(), std::nullopt);
  }
}

TEST_F(ParallelListingTest, ReportsAnOutage) {
  create_keys(2004);
  store_.start_status = absl::UnavailableError("outage");
  EXPECT_EQ(try_list_in_parallel(store_, kPrefix, page_ends_).status(), store_.start_status);
}

}  // namespace
}  // namespace rangesort::storage
