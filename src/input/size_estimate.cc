#include "input/size_estimate.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <map>
#include <span>
#include <utility>

#include "base/parallel.h"
#include "base/sizes.h"
#include "input/bgzip_members.h"
#include "input/content_stream.h"
#include "input/frame_index.h"
#include "output/block_checksums.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

using Files = std::vector<proto::InputFile*>;

// One round of concurrent requests.
constexpr size_t kMaxSampledFileCount = kStorageConcurrency;
// Ends within the eighth zstd block, so that the decoder has not yet read the ninth.
constexpr uint64_t kSampleBytes = kMiB - 1;
// A higher ratio may be that of blank records before the real ones.
constexpr double kMaxUsualRatio = 64;
constexpr size_t kMaxSamplesPerFile = 16;
// Each half holds that much at the usual ratio of 4.
constexpr uint64_t kSampleBufferBytes = 512 * kKiB;
// A file below this fraction of the input is never the last task of even 4,000 workers.
constexpr uint64_t kMaxDividedFileCount = 4000;
// Each part of a bgzip file also reads the stored bytes before it. So only a file that would delay
// the job is divided: into parts of a sixteenth of the input, and into at most eight.
constexpr uint64_t kMaxBgzipPartCount = 8;
constexpr uint64_t kBgzipPartsPerInput = 16;
constexpr uint64_t kMinBgzipPartBytes = 2 * kMiB;
// No store holds more in one file, and sums of larger sizes could overflow.
constexpr uint64_t kMaxFileBytes = uint64_t{1} << 46;

void set_content_bytes(proto::InputFile& file, uint64_t content_bytes, uint32_t record_size) {
  content_bytes = std::min(content_bytes, kMaxFileBytes);
  const uint64_t size_bytes =
      content_bytes - std::min(content_bytes, file.header_bytes() + file.trailer_bytes());
  file.set_size_bytes(size_bytes / record_size * record_size);
}

// The decoder's window is on the heap, where only what it has decompressed becomes resident.
Result<double> measure_ratio(const proto::InputFile& file, size_t max_sample_count) {
  std::vector<std::byte> buffer(kSampleBufferBytes);
  std::vector<std::byte> content(kSampleBytes);
  Prefetcher prefetcher({{&file, 0, kSampleBufferBytes / 2}}, buffer);
  ContentStream stream(file, {}, prefetcher, 0, {});
  StreamPosition position{};
  double ratio = 0;  // Of the last sample, which stands for the rest of the file.
  double first_ratio = 0;
  for (size_t count = 0; count < max_sample_count; ++count) {
    RS_RETURN_IF_ERROR(stream.read_content(content).status());
    const StreamPosition previous = std::exchange(position, stream.get_decoded_position());
    if (position.compressed_offset == previous.compressed_offset) break;
    const double previous_ratio = std::exchange(
        ratio, static_cast<double>(position.content_offset - previous.content_offset) /
                   static_cast<double>(position.compressed_offset - previous.compressed_offset));
    if (count == 0) first_ratio = ratio;
    // The sample after a repetitive one may still be partly repetitive.
    if (std::max(ratio, previous_ratio) <= kMaxUsualRatio) break;
  }
  const double stored_bytes = std::max<double>(file.compressed_bytes(), 1);
  const double unread_bytes = stored_bytes - static_cast<double>(position.compressed_offset);
  const double content_bytes = static_cast<double>(position.content_offset) + ratio * unread_bytes;
  // Further samples only lower the estimate, since the last one may be the most repetitive.
  return std::min(first_ratio, content_bytes / stored_bytes);
}

// Each of `groups` has the files of one format.
Status extrapolate_sizes(const std::map<proto::Compression, Files>& groups, uint32_t record_size) {
  std::map<const proto::InputFile*, Result<double>> ratios;
  Files sampled_files;
  for (const auto& [compression, files] : groups) {
    const size_t count = std::min(files.size(), kMaxSampledFileCount / groups.size());
    for (size_t index = 0; index < count; ++index) {
      ratios[sampled_files.emplace_back(files[index * files.size() / count])];
    }
  }
  RS_RETURN_IF_ERROR(
      run_in_parallel(sampled_files.size(), kStorageConcurrency, [&](size_t index, size_t) {
        Result<double>& ratio = ratios.at(sampled_files[index]);
        ratio = measure_ratio(*sampled_files[index], /*max_sample_count=*/1);
        return keep_outage(ratio.status());
      }));
  // Several long samples would cost a window each at once, or their requests in turn.
  const auto largest =
      std::ranges::max_element(sampled_files, {}, [&](const proto::InputFile* file) {
        const double ratio = ratios.at(file).value_or(0);
        return ratio > kMaxUsualRatio ? ratio * static_cast<double>(file->compressed_bytes()) : 0;
      });
  if (largest != sampled_files.end() && ratios.at(*largest).value_or(0) > kMaxUsualRatio) {
    ratios.at(*largest) = measure_ratio(**largest, kMaxSamplesPerFile);
    RS_RETURN_IF_ERROR(keep_outage(ratios.at(*largest).status()));
  }
  for (const auto& [compression, files] : groups) {
    double stored_bytes = 0;
    double content_bytes = 0;
    for (const auto& [file, ratio] : ratios) {
      if (file->compression() != compression || !ratio.ok()) continue;
      stored_bytes += static_cast<double>(file->compressed_bytes());
      content_bytes += static_cast<double>(file->compressed_bytes()) * *ratio;
    }
    const double mean_ratio = stored_bytes > 0 ? content_bytes / stored_bytes : 1;
    for (proto::InputFile* const file : files) {
      const auto sampled = ratios.find(file);
      const double ratio =
          sampled == ratios.end() ? mean_ratio : sampled->second.value_or(mean_ratio);
      set_content_bytes(*file, std::llround(ratio * static_cast<double>(file->compressed_bytes())),
                        record_size);
    }
  }
  return {};
}

// Returns whether any of `files` has a seek table.
Result<bool> read_seek_tables(std::span<proto::InputFile* const> files, uint32_t record_size) {
  std::atomic<bool> has_any_table = false;
  RS_RETURN_IF_ERROR(run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    proto::InputFile& file = *files[index];
    uint32_t frame_count = 0;
    uint64_t content_bytes = 0;
    const Result<bool> has_table = visit_frame_ends(file, [&](const FrameBoundary& end) {
      ++frame_count;
      content_bytes = end.position.content_offset;
    });
    if (!has_table.value_or(false)) return keep_outage(has_table.status());
    has_any_table = true;
    file.set_frame_count(frame_count);
    set_content_bytes(file, content_bytes, record_size);
    return Status();
  }));
  return has_any_table.load();
}

Status divide_bgzip_files(const Files& gzip_files, uint64_t total_bytes) {
  const uint64_t part_bytes = std::max(total_bytes / kBgzipPartsPerInput, kMinBgzipPartBytes);
  Files files;
  std::ranges::copy_if(gzip_files, std::back_inserter(files), [&](const proto::InputFile* file) {
    return file->compressed_bytes() >= 2 * part_bytes;
  });
  return run_in_parallel(files.size(), kStorageConcurrency, [&](size_t index, size_t) {
    proto::InputFile& file = *files[index];
    const Result<bool> is_bgzip = has_bgzip_header(file);
    if (is_bgzip.value_or(false)) {
      file.set_frame_count(std::min(file.compressed_bytes() / part_bytes, kMaxBgzipPartCount));
    }
    return keep_outage(is_bgzip.status());
  });
}

}  // namespace

Status estimate_sizes(const proto::JobRequest& request, std::vector<proto::InputFile>& files) {
  const uint32_t record_size = request.record_size();
  uint64_t total_bytes = 0;
  for (const proto::InputFile& file : files) total_bytes += proto::get_stored_bytes(file);
  std::map<proto::Compression, Files> groups;
  Files large_files;
  for (proto::InputFile& file : files) {
    if (file.frame_count() > 0) continue;  // Its output's manifest has supplied its size.
    if (file.is_size_estimated()) {
      groups[file.compression()].push_back(&file);
      const bool is_large = file.compressed_bytes() > total_bytes / kMaxDividedFileCount;
      if (is_large && file.compression() == proto::COMPRESSION_ZSTD) large_files.push_back(&file);
    } else if (proto::is_compressed(file) && !file.sorted_output_url().empty()) {
      file.set_frame_count(divide_rounding_up(file.size_bytes() / record_size,
                                              output::get_block_record_count(record_size)));
    }
  }
  RS_RETURN_IF_ERROR(extrapolate_sizes(groups, record_size));
  if (!request.has_text_format()) {
    RS_RETURN_IF_ERROR(divide_bgzip_files(groups[proto::COMPRESSION_GZIP], total_bytes));
  }

  std::ranges::stable_sort(large_files, std::greater(), &proto::InputFile::compressed_bytes);
  const size_t first_count = std::min(large_files.size(), kMaxSampledFileCount);
  RS_ASSIGN_OR_RETURN(const bool has_any_table,
                      read_seek_tables(std::span(large_files).first(first_count), record_size));
  if (!has_any_table) return {};
  return read_seek_tables(std::span(large_files).subspan(first_count), record_size).status();
}

}  // namespace rangesort::input
