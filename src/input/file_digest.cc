#include "input/file_digest.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "base/sizes.h"
#include "input/content_stream.h"
#include "proto/input_file.h"
#include "sort/extent_digester.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

// Amortizes the latency of a request, and keeps kStorageConcurrency reads within 32 MiB.
constexpr uint64_t kBufferBytes = kMiB;
// Holds a zstd block, and so usually the head of a compressed file.
constexpr uint64_t kMinRequestBytes = 132 * kKiB;
// About 8 MiB of results.
constexpr size_t kMaxCachedCount = 16384;

Result<proto::SourceFile> read_digest(const proto::InputFile& file, uint32_t record_size,
                                      uint64_t max_bytes, const std::stop_token& stop_token) {
  std::vector<std::byte> buffer(std::min(max_bytes, kBufferBytes / record_size * record_size));
  std::vector<std::byte> stored_buffer(
      std::min(file.compressed_bytes(), std::max(buffer.size(), kMinRequestBytes)));
  Prefetcher prefetcher({{&file, 0, file.compressed_bytes()}}, stored_buffer);
  std::optional<ContentStream> stream;
  if (proto::is_compressed(file)) {
    stream.emplace(file, StreamPosition(), prefetcher, 0, std::span<std::byte>());
  }
  for (uint64_t offset = 0; stream && offset < file.header_bytes(); offset += buffer.size()) {
    const auto header =
        std::span(buffer).first(std::min(buffer.size(), file.header_bytes() - offset));
    RS_ASSIGN_OR_RETURN(const size_t read_bytes, stream->read_content(header));
    if (read_bytes < header.size()) break;
  }
  proto::SourceFile source = proto::make_source_file(file, proto::ContentDigest());
  uint64_t offset = 0;
  for (size_t read_bytes = buffer.size(); offset < max_bytes && read_bytes == buffer.size();
       offset += read_bytes) {
    if (stop_token.stop_requested()) return absl::CancelledError("the client has left");
    const auto bytes = std::span(buffer).first(std::min(buffer.size(), max_bytes - offset));
    if (stream) {
      RS_ASSIGN_OR_RETURN(read_bytes, stream->read_content(bytes));
    } else {
      read_bytes = std::min(bytes.size(), file.size_bytes() - offset);
      if (read_bytes == 0) break;
      RS_RETURN_IF_ERROR(storage::read_file_range(file, offset, bytes.first(read_bytes)));
    }
    sort::add_to_digest(*source.mutable_digest(),
                        bytes.first(read_bytes - read_bytes % record_size), record_size,
                        offset / record_size);
  }
  source.set_size_bytes(offset);
  return source;
}

}  // namespace

Result<proto::SourceFile> digest_file(const proto::InputFile& file, uint32_t record_size,
                                      uint64_t max_bytes, const std::stop_token& stop_token) {
  if (max_bytes <= kBufferBytes) return read_digest(file, record_size, max_bytes, stop_token);
  // A job lists its input several times, and a long read would make each listing time out.
  static std::mutex cache_mutex;
  static absl::flat_hash_map<std::string, proto::SourceFile> cache;
  const std::string key = fmt::format("{} {} {}", record_size, max_bytes, file.SerializeAsString());
  {
    const std::lock_guard lock(cache_mutex);
    if (const auto entry = cache.find(key); entry != cache.end()) return entry->second;
  }
  // A long read fills the zstd window, which has 128 MiB after `zstd --long`.
  static std::mutex window_mutex;
  std::unique_lock window_lock(window_mutex, std::defer_lock);
  if (file.compression() == proto::COMPRESSION_ZSTD) window_lock.lock();
  RS_ASSIGN_OR_RETURN(proto::SourceFile source,
                      read_digest(file, record_size, max_bytes, stop_token));
  const std::lock_guard lock(cache_mutex);
  if (cache.size() == kMaxCachedCount) cache.clear();
  return cache[key] = std::move(source);
}

}  // namespace rangesort::input
