#include "input/other_framing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <set>
#include <vector>

#include "base/avx2.h"

namespace rangesort::input {
namespace {

// Their product, 16 million comparisons, takes about 0.4 ms.
constexpr size_t kMaxComparedBytes = 16384;
constexpr size_t kMaxPeriodBytes = 1024;
constexpr size_t kLaneCount = 32;
constexpr size_t kMinRecordCount = 16;
constexpr size_t kMinLineCount = 32;
constexpr size_t kMinLineBytes = 16;  // Shorter ones may be integers or a run of line feeds.
// No offset of a record may have more than one in this many line feeds.
constexpr size_t kMinLineEndOffsetCount = 4;
// A peak counts from this many standard deviations of independent bytes, and from this rate, which
// one constant byte in 140 gives.
constexpr double kMinDeviationCount = 8;
constexpr double kMinPeakRate = 0.007;
// True records have a peak of at most their column rate, and those of 1.5 times the size thrice it.
constexpr double kMinPeakRatio = 2;
// Well-matching columns require a high peak, most of which this many bytes already show. They take
// a sixteenth of the time, which matters for many small files.
constexpr size_t kScreenedBytes = 1024;
constexpr double kMinScreenedHeight = 0.25;
constexpr double kScreenedHeightFraction = 0.75;
// Shorter parts that are alike are the elements of an array.
constexpr size_t kMinDivisorBytes = 10;
// Parts are alike if no column matches worse between them by the first, and differ from the second.
constexpr double kMaxAlikeLoss = 0.25;
constexpr double kMinDifferentLoss = 0.5;

// Both count the equal bytes among the first `count`, a multiple of kLaneCount.
RS_AVX2 size_t count_matches_with_avx2(const char* left, const char* right, size_t count) {
  size_t match_count = 0;
  for (size_t offset = 0; offset < count; offset += kLaneCount) {
    match_count += _mm_popcnt_u32(_mm256_movemask_epi8(
        _mm256_cmpeq_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(left + offset)),
                          _mm256_loadu_si256(reinterpret_cast<const __m256i*>(right + offset)))));
  }
  return match_count;
}

// Counts in lanes of one byte, which the compiler vectorizes. ThreadSanitizer would take over a
// second for each file, so the loop is exempt, and calls no instrumented function.
__attribute__((no_sanitize("thread"))) size_t count_matches(const char* left, const char* right,
                                                            size_t count) {
  size_t match_count = 0;
  for (size_t offset = 0; offset < count;) {
    std::array<uint8_t, kLaneCount> lane_counts{};
    uint8_t* const counts = lane_counts.data();
    const size_t end = std::min(count, offset + UINT8_MAX * kLaneCount);
    for (; offset < end; offset += kLaneCount) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        counts[lane] += left[offset + lane] == right[offset + lane] ? 1 : 0;
      }
    }
    match_count = std::accumulate(lane_counts.begin(), lane_counts.end(), match_count);
  }
  return match_count;
}

// Returns the fraction of the first `count` bytes that equal the byte `distance` after them.
double compute_match_rate(std::string_view head, size_t distance, size_t count) {
  count -= count % kLaneCount;
  const auto count_equal_bytes = has_avx2() ? count_matches_with_avx2 : count_matches;
  return static_cast<double>(count_equal_bytes(head.data(), head.data() + distance, count)) /
         static_cast<double>(count);
}

// Returns the match rate at each of `distance_count` distances from `record_size` on. Bytes within
// one record may repeat for any reason, so only those of different records count.
std::vector<double> compute_match_rates(std::string_view sample, size_t record_size,
                                        size_t distance_count, size_t count) {
  std::vector<double> rates(distance_count);
  for (size_t index = 0; index < rates.size(); ++index) {
    rates[index] = compute_match_rate(sample, record_size + index, count);
  }
  return rates;
}

double compute_mean_rate(const std::vector<double>& rates) {
  return std::reduce(rates.begin(), rates.end()) / static_cast<double>(rates.size());
}

// Returns the probability that a byte of `rows` equals the one at its offset in another row.
double compute_column_rate(std::vector<std::string_view> rows) {
  std::ranges::sort(rows, std::greater(), &std::string_view::size);
  double match_count = 0;
  size_t byte_count = 0;
  for (size_t column = 0;; ++column) {
    while (!rows.empty() && rows.back().size() <= column) rows.pop_back();
    if (rows.size() < 2) break;
    std::array<uint32_t, 256> counts{};
    size_t pair_count = 0;
    for (const std::string_view row : rows)
      pair_count += counts[static_cast<uint8_t>(row[column])]++;
    match_count += 2.0 * static_cast<double>(pair_count) / static_cast<double>(rows.size() - 1);
    byte_count += rows.size();
  }
  return match_count / static_cast<double>(std::max<size_t>(byte_count, 1));
}

// Returns the probability that two bytes of `sample` are equal.
double compute_base_rate(std::string_view sample) {
  std::array<uint32_t, 256> counts{};
  size_t pair_count = 0;
  for (const char byte : sample) pair_count += counts[static_cast<uint8_t>(byte)]++;
  return 2.0 * static_cast<double>(pair_count) /
         static_cast<double>(sample.size() * (sample.size() - 1));
}

// Returns the distinct lines, since repeated records repeat theirs. Returns nothing if there are
// few, or a field of the records may give their line feeds.
std::vector<std::string_view> split_lines(std::string_view sample, size_t record_size) {
  std::set<std::string_view> lines;
  std::vector<size_t> counts(record_size);  // Of line feeds, by offset in a record.
  for (size_t start = 0, end = 0; (end = sample.find('\n', start)) < sample.size();
       start = end + 1) {
    const std::string_view line = sample.substr(start, end + 1 - start);
    if (line.size() >= kMinLineBytes && lines.insert(line).second) ++counts[end % record_size];
  }
  if (lines.size() < kMinLineCount ||
      kMinLineEndOffsetCount * std::ranges::max(counts) > lines.size())
    return {};
  return {lines.begin(), lines.end()};
}

// Returns the distance of the highest peak of `rates`, which start at `record_size`, with its
// height above the mean and above the lowest earlier rate. Runs of one byte give a slope, no peak.
// A peak must exceed the nearest multiple of `record_size`, at which a cycle of record types has
// its own.
std::pair<size_t, double> find_peak(const std::vector<double>& rates, size_t record_size) {
  const double mean_rate = compute_mean_rate(rates);
  std::pair<size_t, double> peak;
  double lowest_rate = 1;
  for (size_t index = 1; index < rates.size(); ++index) {
    lowest_rate = std::min(lowest_rate, rates[index]);
    const double height = rates[index] - std::max(mean_rate, lowest_rate);
    const size_t multiple_index = (index + record_size / 2) / record_size * record_size;
    if (height > peak.second &&
        (multiple_index >= rates.size() || rates[index] > rates[multiple_index])) {
      peak = {record_size + index, height};
    }
  }
  return peak;
}

// Returns the smallest divisor of `distance`, a peak of `height`, that matches nearly as well.
size_t find_period(std::string_view sample, size_t distance, double height, size_t count,
                   size_t record_size) {
  const double min_rate = compute_match_rate(sample, distance, count) - height / 4;
  for (size_t period = 2; period < distance; ++period) {
    if (distance % period == 0 && record_size % period != 0 &&
        compute_match_rate(sample, period, count) >= min_rate)
      return period;
  }
  return distance;
}

// Returns the most by which a column matches worse with the one `part_bytes` later than with
// itself, each in other records. Stops at `max_loss`.
double compute_column_loss(std::string_view sample, size_t record_size, size_t part_bytes,
                           double max_loss) {
  const double record_count = static_cast<double>(sample.size()) / static_cast<double>(record_size);
  double loss = 0;
  for (size_t column = 0; column < record_size && loss < max_loss; ++column) {
    const size_t other_column = (column + part_bytes) % record_size;
    std::array<int32_t, 256> counts{};
    std::array<int32_t, 256> other_counts{};
    int64_t pair_difference = 0;
    for (size_t start = 0; start < sample.size(); start += record_size) {
      const auto byte = static_cast<uint8_t>(sample[start + column]);
      const auto other_byte = static_cast<uint8_t>(sample[start + other_column]);
      pair_difference += 2 * counts[byte] - other_counts[byte] - counts[other_byte];
      ++counts[byte];
      ++other_counts[other_byte];
    }
    loss = std::max(loss, static_cast<double>(pair_difference) / record_count / (record_count - 1));
  }
  return loss;
}

// Returns whether most records have equal parts, as those that repeat one value do.
bool has_repeated_parts(std::string_view sample, size_t record_size, size_t part_bytes) {
  size_t count = 0;
  for (size_t start = 0; start < sample.size(); start += record_size) {
    count += sample.substr(start, part_bytes) == sample.substr(start + part_bytes, part_bytes);
  }
  return 2 * count * record_size > sample.size();
}

// Returns the smallest divisor of `record_size` that cuts the records into parts of one layout, if
// all smaller ones clearly do not. Random bytes and arrays of numbers have alike parts of a few
// bytes.
std::optional<size_t> find_shorter_records(std::string_view sample, size_t record_size) {
  for (size_t part_bytes = 1; 2 * part_bytes <= record_size; ++part_bytes) {
    if (record_size % part_bytes != 0) continue;
    const double loss = compute_column_loss(sample, record_size, part_bytes, kMinDifferentLoss);
    if (loss >= kMinDifferentLoss) continue;
    if (loss > kMaxAlikeLoss || part_bytes < kMinDivisorBytes ||
        has_repeated_parts(sample, record_size, part_bytes)) {
      break;
    }
    return part_bytes;
  }
  return std::nullopt;
}

}  // namespace

std::optional<OtherFraming> find_other_framing(std::string_view head, uint32_t record_size) {
  const size_t record_count = std::min(head.size() / record_size,
                                       std::max(kMinRecordCount, kMaxComparedBytes / record_size));
  const std::string_view sample = head.substr(0, record_count * record_size);
  if (record_count < kMinRecordCount || sample.size() < kMaxPeriodBytes) return std::nullopt;
  std::vector<std::string_view> records(record_count);
  for (size_t index = 0; index < record_count; ++index)
    records[index] = sample.substr(index * record_size, record_size);
  const double base_rate = compute_base_rate(sample);
  const double record_rate = compute_column_rate(std::move(records));

  const size_t distance_count = std::min(kMaxPeriodBytes, sample.size() / 4) + 1;
  const size_t count = std::min(kMaxComparedBytes, sample.size() - record_size - distance_count);
  const double deviation = std::sqrt(base_rate * (1 - base_rate) / static_cast<double>(count));
  // A count of few matches has a longer tail than a normal distribution (Cornish and Fisher).
  const double skew_rate =
      (kMinDeviationCount * kMinDeviationCount - 1) / 6 / static_cast<double>(count);
  const double min_gain = std::max(kMinPeakRate, kMinDeviationCount * deviation + skew_rate);
  const double min_height = std::max(min_gain, kMinPeakRatio * (record_rate - base_rate));
  const auto may_have_peak = [&] {
    if (min_height < kMinScreenedHeight || count <= kScreenedBytes) return true;
    // The start may be a header.
    const auto rates = compute_match_rates(sample.substr((count - kScreenedBytes) / 2), record_size,
                                           distance_count, kScreenedBytes);
    return std::ranges::max(rates) - compute_mean_rate(rates) >=
           kScreenedHeightFraction * min_height;
  };
  const auto [distance, height] =
      may_have_peak()
          ? find_peak(compute_match_rates(sample, record_size, distance_count, count), record_size)
          : std::pair<size_t, double>();
  const bool has_period = height >= min_height;

  const std::vector<std::string_view> lines = split_lines(sample, record_size);
  const bool has_lines = compute_column_rate(lines) >= std::max(record_rate, base_rate) + min_gain;
  if (!has_period && !has_lines) {
    const std::optional<size_t> part_bytes = find_shorter_records(sample, record_size);
    return part_bytes ? std::optional(OtherFraming{*part_bytes}) : std::nullopt;
  }
  return OtherFraming{has_period ? find_period(sample, distance, height, count, record_size) : 0,
                      has_lines};
}

}  // namespace rangesort::input
