// Usage: overlap_benchmark [windows | blocks | FILE_COUNT [RECORD_COUNT]]
// Without arguments, prints how often the overlap rule refuses random pairs of each kind, with
// sketches of 64 entries, with extra entries, and with the digests of release 1.3. With `windows`,
// prints how often the window samples alone do, by the windows that the smaller file fills.
// With `blocks`, prints it for files of 0.3 to 1.3 MB that share a minority of their records.
// Otherwise prints the time of the index for that many distinct files, with and without a common
// header and filler.
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <random>

#include "provenance/source_matching.h"
#include "provenance/test_sources.h"

namespace rangesort::provenance {
namespace {

constexpr int kPairCount = 20'000;
// The sketch fraction is this count, divided by that of the original's records.
constexpr double kOriginalEntryCount = 32;

class PairGenerator {
 public:
  using Pair = std::pair<Records, Records>;
  using Kind = std::pair<std::string, std::function<Pair(const Records& original)>>;

  // From 512 to 2,048 records.
  Records draw_original() { return draw_records(std::exp2(9 + 2 * draw_fraction())); }

  std::vector<Kind> list_kinds() {
    std::vector<Kind> kinds;
    const auto add_kinds = [&](std::string_view name, const std::vector<double>& values,
                               const std::function<Pair(const Records&, double)>& make_pair) {
      for (const double value : values) {
        kinds.emplace_back(fmt::format("{}={}", name, value),
                           [=](const Records& original) { return make_pair(original, value); });
      }
    };
    add_kinds("copy: appended_ratio", {1.01, 2, 10, 100}, [&](const Records& file, double ratio) {
      return Pair(file, join_records({file, draw_part(file, ratio - 1)}));
    });
    add_kinds("copy: prepended_ratio", {2, 10}, [&](const Records& file, double ratio) {
      return Pair(file, join_records({draw_part(file, ratio - 1), file}));
    });
    add_kinds("copy: embedded_ratio", {2, 3, 4, 8, 30, 100},
              [&](const Records& file, double ratio) {
                return Pair(file, join_records({draw_part(file, (ratio - 1) / 2), file,
                                                draw_part(file, (ratio - 1) / 2)}));
              });
    add_kinds("copy: reordered, corrected_fraction", {0.1, 0.25},
              [&](const Records& file, double fraction) {
                return Pair(file, shuffle_records(correct_records(file, fraction)));
              });
    add_kinds(
        "copy: grown 10 times, corrected_fraction", {0.01, 0.1, 0.25},
        [&](const Records& file, double fraction) {
          return Pair(file, join_records({correct_records(file, fraction), draw_part(file, 9)}));
        });
    add_kinds("copy: grown 10 times, prepended_count", {1, 7},
              [&](const Records& file, double count) {
                return Pair(file, join_records({draw_records(count), file, draw_part(file, 9)}));
              });
    add_kinds("copy: cut_count", {2, 15, 23, 40}, [&](const Records& file, double count) {
      return Pair(file, Records(file.begin(), file.begin() + std::lround(count)));
    });
    add_kinds("copy: cut to 30, skipped_count", {2, 7}, [&](const Records& file, double count) {
      const auto begin = file.begin() + std::lround(count);
      return Pair(file, Records(begin, begin + 30));
    });
    add_kinds("copy: doubled, filler_count", {100, 5000}, [&](const Records& file, double count) {
      const Records filler(std::lround(count), random_());
      return Pair(join_records({filler, file}), join_records({filler, file, draw_part(file, 1)}));
    });
    add_kinds(
        "distinct: header of 15, own_count", {5, 15, 30}, [&](const Records& file, double count) {
          const Records header = draw_records(15);
          return Pair(join_records({header, draw_records(count)}), join_records({header, file}));
        });
    add_kinds("distinct: filler_count", {5000}, [&](const Records& file, double count) {
      const Records filler(std::lround(count), random_());
      return Pair(join_records({filler, file}), join_records({filler, draw_original()}));
    });
    add_kinds(
        "distinct: first_block_fraction", {0.1, 0.25, 0.4},
        [&](const Records& file, double fraction) {
          const Records block(file.begin(), file.begin() + std::lround(fraction * file.size()));
          return Pair(file,
                      join_records({block, draw_part(file, 1 + 3 * draw_fraction() - fraction)}));
        });
    add_kinds(
        "distinct: last_block_fraction", {0.1, 0.25}, [&](const Records& file, double fraction) {
          const Records block(file.end() - std::lround(fraction * file.size()), file.end());
          return Pair(file,
                      join_records({draw_part(file, 1 + 3 * draw_fraction() - fraction), block}));
        });
    add_kinds("distinct: in 10 times, block_fraction", {0.25, 0.4},
              [&](const Records& file, double fraction) {
                return Pair(file,
                            join_records({draw_part(file, 4), correct_records(file, 1 - fraction),
                                          draw_part(file, 5)}));
              });
    add_kinds("distinct: shared_fraction", {0.1, 0.25}, [&](const Records& file, double fraction) {
      return Pair(file, shuffle_records(correct_records(file, 1 - fraction)));
    });
    add_kinds("distinct: values_per_record", {0.01, 0.3, 1, 3, 10},
              [&](const Records& file, double ratio) {
                const auto value_count = static_cast<uint64_t>(ratio * file.size());
                Pair pair(draw_part(file, 1), draw_part(file, 1));
                const uint64_t first_value = random_();
                for (Records* records : {&pair.first, &pair.second}) {
                  for (uint64_t& record : *records) record = first_value + record % value_count;
                }
                return pair;
              });
    return kinds;
  }

 private:
  double draw_fraction() { return std::uniform_real_distribution<>()(random_); }

  Records draw_records(double count) {
    Records records(std::lround(count));
    std::ranges::generate(records, std::ref(random_));
    return records;
  }

  Records draw_part(const Records& file, double ratio) { return draw_records(ratio * file.size()); }

  Records correct_records(Records records, double fraction) {
    for (uint64_t& record : records) record = draw_fraction() < fraction ? random_() : record;
    return records;
  }

  Records shuffle_records(Records records) {
    std::ranges::shuffle(records, random_);
    return records;
  }

  std::mt19937_64 random_;
};

int count_refusal(const proto::SourceFile& left, const proto::SourceFile& right) {
  return static_cast<int>(compare_sources(left, right) != Relation::kDifferent);
}

void print_refusal_rates() {
  PairGenerator generator;
  for (const auto& [name, make_pair] : generator.list_kinds()) {
    int refused_count = 0;
    int extra_count = 0;
    int legacy_count = 0;
    for (int index = 0; index < kPairCount; ++index) {
      const Records original = generator.draw_original();
      const auto [left_records, right_records] = make_pair(original);
      const proto::SourceFile left = make_source(left_records, 0);
      const proto::SourceFile right = make_source(right_records, 1);
      const proto::SampleRates rates = make_sketch_rates(kOriginalEntryCount / original.size());
      refused_count += count_refusal(left, right);
      extra_count +=
          count_refusal(make_source(left_records, 0, rates), make_source(right_records, 1, rates));
      legacy_count +=
          count_refusal(convert_to_legacy_source(left), convert_to_legacy_source(right));
    }
    fmt::print("{:48} refused_percent={:7.3f} extra_percent={:7.3f} legacy_percent={:7.3f}\n", name,
               100.0 * refused_count / kPairCount, 100.0 * extra_count / kPairCount,
               100.0 * legacy_count / kPairCount);
  }
}

// The smaller file is a part of the larger one, in which `is_shared(position, index)` selects the
// records that stay. `position` is from 0 to 1.
void print_window_rate(std::string_view name, double min_window_count,
                       const std::function<bool(double position, uint64_t index)>& is_shared) {
  constexpr size_t kWindowRecordCount = 8192;
  constexpr size_t kWindowCount = 64;
  constexpr int kPairCountPerLargeFile = 20;
  proto::SampleRates rates;
  rates.set_base_window_count(kWindowCount);
  std::mt19937_64 random;
  Records large_records;
  proto::SourceFile large;
  int found_count = 0;
  for (int index = 0; index < kPairCount / 2; ++index) {
    if (index % kPairCountPerLargeFile == 0) {
      large_records = make_records(random() / 2, kWindowCount * kWindowRecordCount);
      large = make_source(large_records, 0, rates);
    }
    const size_t count = min_window_count * kWindowRecordCount + random() % kWindowRecordCount;
    Records records = make_records(large_records[random() % (large_records.size() - count)], count);
    for (size_t position = 0; position < count; ++position) {
      uint64_t& record = records[position];
      if (!is_shared(static_cast<double>(position) / count, record)) record = ~record;
    }
    found_count += static_cast<int>(has_embedded_copy(large, make_source(records, 1)));
  }
  fmt::print("{:40} window_count={:2} found_percent={:7.3f}\n", name, min_window_count,
             200.0 * found_count / kPairCount);
  std::fflush(stdout);
}

void print_window_rates() {
  const auto share_bursts = [](double fraction, uint64_t burst_count) {
    const auto max_hash = static_cast<uint64_t>(std::ldexp(fraction, 64));
    return [=](double, uint64_t record) {
      const uint64_t burst = record / burst_count;
      return XXH3_64bits(&burst, sizeof burst) < max_hash;
    };
  };
  for (const double count : {4, 6, 8}) {
    print_window_rate("copy", count, [](double, uint64_t) { return true; });
    print_window_rate("copy: 10% corrected", count, share_bursts(0.9, 1));
    print_window_rate("distinct: block of 49%", count,
                      [](double position, uint64_t) { return std::abs(position - 0.5) < 0.245; });
    print_window_rate("distinct: 25% shared", count, share_bursts(0.25, 1));
    print_window_rate("distinct: 10% shared in bursts", count, share_bursts(0.1, 50));
    print_window_rate("distinct: 25% shared in bursts", count, share_bursts(0.25, 50));
  }
}

// The files have their shared records at `position` and `other_position`, from 0 to 1, as one block
// or in bursts of `burst_count` at equal indexes.
void print_block_rate(double fraction, double position, double other_position,
                      size_t burst_count = 0) {
  constexpr int kBlockPairCount = 2000;
  std::mt19937_64 random;
  int refused_count = 0;
  for (int pair_index = 0; pair_index < kBlockPairCount; ++pair_index) {
    const size_t count = 40'000 + random() % 40'000;
    const Records records = make_records(random() / 2, count);
    Records other = make_records(random() / 2, count + random() % count);
    const auto shared_count = static_cast<size_t>(fraction * count);
    if (burst_count == 0) {
      std::copy_n(records.begin() + std::lround(position * (count - shared_count)), shared_count,
                  other.begin() + std::lround(other_position * (other.size() - shared_count)));
    }
    for (size_t index = 0; burst_count > 0 && index + burst_count <= count; index += burst_count) {
      if (std::uniform_real_distribution<>()(random) >= fraction) continue;
      std::copy_n(&records[index], burst_count, &other[index]);
    }
    refused_count += count_refusal(make_source(records, 0), make_source(other, 1));
  }
  fmt::print("shared_fraction={:4} positions={:3},{:3} burst_count={:2} refused_percent={:7.3f}\n",
             fraction, position, other_position, burst_count,
             100.0 * refused_count / kBlockPairCount);
}

void print_block_rates() {
  for (const double fraction : {0.05, 0.1, 0.25, 0.4}) {
    for (const auto& [position, other_position] :
         {std::pair(1.0, 0.0), {0.5, 0.3}, {0, 0}, {1, 1}}) {
      print_block_rate(fraction, position, other_position);
    }
    for (const size_t burst_count : {1, 50}) print_block_rate(fraction, 0, 0, burst_count);
  }
}

void print_index_time(size_t file_count, size_t record_count, const Records& start) {
  std::vector<proto::SourceFile> files(file_count);
  std::vector<Source> sources;
  for (uint32_t index = 0; index < file_count; ++index) {
    files[index] = make_source(
        join_records({start, make_records((index + 1) * record_count, record_count)}), index);
    sources.push_back({&files[index], index});
  }
  const auto start_time = std::chrono::steady_clock::now();
  const std::vector<SourceMatch> matches = match_sources(sources);
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  fmt::print(
      "common_record_count={} seconds={:.2f} refused_count={}\n", start.size(), duration.count(),
      file_count - std::ranges::count(matches, Relation::kDifferent, &SourceMatch::relation));
}

}  // namespace
}  // namespace rangesort::provenance

int main(int argument_count, char** arguments) {
  using namespace rangesort::provenance;
  if (argument_count == 1) {
    print_refusal_rates();
    return 0;
  }
  if (std::string_view(arguments[1]) == "windows") {
    print_window_rates();
    return 0;
  }
  if (std::string_view(arguments[1]) == "blocks") {
    print_block_rates();
    return 0;
  }
  for (const Records& start : {Records(), join_records({make_records(0, 15), Records(20, 15)})}) {
    print_index_time(std::stoul(arguments[1]), argument_count > 2 ? std::stoul(arguments[2]) : 1000,
                     start);
  }
}
