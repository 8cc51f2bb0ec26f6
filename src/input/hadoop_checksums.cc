#include "input/hadoop_checksums.h"

#include <absl/container/flat_hash_set.h>
#include <libdeflate.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "base/hash_algorithms.h"
#include "base/parallel.h"
#include "base/sizes.h"
#include "input/file_names.h"
#include "input/input_selection.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

constexpr std::string_view kExtension = ".crc";
constexpr std::string_view kMagic("crc\0", 4);
constexpr size_t kHeaderBytes = 8;
constexpr uint64_t kBufferBytes = 256 * kKiB;

uint32_t parse_chunk_bytes(std::string_view text) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(text.data()));
}

std::string format_hash(uint32_t chunk_bytes, uint64_t crc_hash) {
  std::string hash(kHadoopHash.size_bytes, '\0');
  auto* const bytes = reinterpret_cast<unsigned char*>(hash.data());
  boost::endian::store_big_u32(bytes, chunk_bytes);
  boost::endian::store_big_u64(bytes + sizeof chunk_bytes, crc_hash);
  return hash;
}

// Returns nothing for another program's file.
Result<std::optional<std::string>> read_expected_hash(const std::string& url,
                                                      const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  RS_ASSIGN_OR_RETURN(const storage::FileInfo file, storage->get_file_info(url));
  if (file.size_bytes < kHeaderBytes) return std::nullopt;
  uint32_t chunk_bytes = 0;
  sort::ByteHasher hasher;
  std::string buffer;
  for (uint64_t offset = 0; offset < file.size_bytes; offset += buffer.size()) {
    if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
    buffer.resize(std::min(kBufferBytes, file.size_bytes - offset));
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(buffer));
    RS_RETURN_IF_ERROR(storage->read_range(file, offset, bytes));
    if (offset == 0) {
      chunk_bytes = parse_chunk_bytes(std::string_view(buffer).substr(kMagic.size()));
      if (!buffer.starts_with(kMagic) || chunk_bytes == 0) return std::nullopt;
    }
    hasher.add_bytes(bytes.subspan(offset == 0 ? kHeaderBytes : 0));
  }
  return format_hash(chunk_bytes, hasher.get_hash());
}

std::string get_checksum_url(const std::string& url) {
  return storage::join_url(storage::get_parent_url(url),
                           fmt::format(".{}{}", storage::get_base_name(url), kExtension));
}

}  // namespace

bool is_hadoop_checksum_name(std::string_view name) {
  return name.starts_with('.') && name.ends_with(kExtension);
}

Status apply_hadoop_checksums(const proto::InputOptions& options, std::vector<std::string> urls,
                              InputSelection& selection, const std::stop_token& stop_token) {
  for (const proto::SkippedFile& file : selection.skipped_files) {
    if (file.url().ends_with(kExtension)) urls.push_back(file.url());
  }
  std::erase_if(urls, [&](const auto& url) { return is_excluded(options, url, /*is_file=*/true); });
  if (urls.empty()) return {};
  const absl::flat_hash_set<std::string_view> checksum_urls(urls.begin(), urls.end());
  std::vector<proto::InputFile*> files;
  for (proto::InputFile& file : selection.files) {
    if (!file.is_absent() && checksum_urls.contains(get_checksum_url(file.url()))) {
      files.push_back(&file);
    }
  }
  std::vector<Result<std::optional<std::string>>> hashes(files.size());
  RS_RETURN_IF_ERROR(run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    hashes[index] = read_expected_hash(get_checksum_url(files[index]->url()), stop_token);
    const Status& status = hashes[index].status();
    return absl::IsCancelled(status) ? status : keep_outage(status);
  }));
  for (size_t index = 0; index < files.size(); ++index) {
    if (!hashes[index].ok()) {
      selection.bad_files.try_emplace(files[index]->url(), hashes[index].status());
    } else if (hashes[index]->has_value()) {
      files[index]->add_expected_hashes(**hashes[index]);
      std::ranges::sort(*files[index]->mutable_expected_hashes());
    }
  }
  return {};
}

HadoopHasher::HadoopHasher(std::string_view expected_hash)
    : chunk_bytes_(std::max<uint32_t>(parse_chunk_bytes(expected_hash), 1)) {}

void HadoopHasher::add_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const size_t size_bytes = std::min<size_t>(bytes.size(), chunk_bytes_ - added_bytes_);
    crc_ = libdeflate_crc32(crc_, bytes.data(), size_bytes);
    bytes = bytes.subspan(size_bytes);
    added_bytes_ += size_bytes;
    if (added_bytes_ == chunk_bytes_) finish_chunk();
  }
}

std::string HadoopHasher::finish_hash() {
  if (added_bytes_ > 0) finish_chunk();
  return format_hash(chunk_bytes_, hasher_.get_hash());
}

void HadoopHasher::finish_chunk() {
  const uint32_t stored_crc = boost::endian::native_to_big(std::exchange(crc_, 0));
  hasher_.add_bytes(std::as_bytes(std::span(&stored_crc, 1)));
  added_bytes_ = 0;
}

}  // namespace rangesort::input
