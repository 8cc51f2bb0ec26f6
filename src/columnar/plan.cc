#include "columnar/plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cctype>
#include <cmath>
#include <optional>
#include <utility>

namespace rangesort::columnar {
namespace {

constexpr size_t kMaxDictionaryBytes = 32;
constexpr size_t kMaxSampleRowCount = 4096;
constexpr int kMaxDepth = 5;
// Smaller and wider tables get an empty plan.
constexpr size_t kMinLearnedRowCount = 16;
constexpr size_t kMaxLearnedWidth = 1024;

// Nanoseconds to encode and decode a row of a field, and a field.
constexpr double kConstantTime = 1.5;
constexpr double kBitsTime = 3;
constexpr double kDeltasTime = 7;
constexpr double kRunsTime = 3.5;
constexpr double kDictionaryTime = 6;
constexpr double kTextTime = 6;
constexpr double kTokenTime = 3.5;
constexpr double kByteTime = 0.06;  // For each byte of a field.
constexpr double kFieldTime = 40;

// The cost of a whole table.
struct Cost {
  double time = 0;
  double bits = 0;

  Cost operator+(const Cost& other) const { return {time + other.time, bits + other.bits}; }
};

struct LearnedTable {
  TablePlan fields;
  Cost cost;
};

bool is_padding(std::byte value) { return value == std::byte{' '} || value == std::byte{0}; }

// Finds the cheapest division of a table into fields, as a shortest path through its offsets. The
// tables inside a field are only estimated for that, and then learned in turn.
class TableLearner {
 public:
  TableLearner(Table table, double stored_byte_cost, int depth)
      : table_(table),
        stored_byte_cost_(stored_byte_cost),
        depth_(depth),
        row_count_(static_cast<double>(table.row_count)),
        word_count_((table.row_count + 63) / 64),
        bit_sums_(table.width + 1),
        change_bits_(table.width * word_count_),
        is_determined_(table.width),
        steps_(table.width + 1),
        words_(table.row_count) {}

  LearnedTable learn_table() {
    measure_columns();
    steps_[0].total_cost = 0;
    for (size_t begin = 0; begin < table_.width; ++begin) {
      add_words(begin);
      add_runs(begin);
      if (depth_ == kMaxDepth) continue;
      add_dictionaries(begin);
      add_text(begin);
    }
    LearnedTable result;
    for (size_t end = table_.width; end > 0; end -= result.fields.back().size) {
      Step& step = steps_[end];
      learn_values(end - step.field.size, step);
      result.cost = result.cost + step.cost + step.value_cost;
      result.fields.push_back(std::move(step.field));
    }
    std::ranges::reverse(result.fields);
    return result;
  }

 private:
  // The last field of the best path to an offset.
  struct Step {
    FieldPlan field;
    Cost cost;
    Cost value_cost;  // Of the table of kRuns or kDictionary.
    double total_cost = INFINITY;
  };

  double get_total(Cost cost) const { return cost.time + stored_byte_cost_ * cost.bits / 8; }
  bool varies(size_t offset) const { return count_bits(offset, offset + 1) > 0; }
  double count_bits(size_t begin, size_t end) const { return bit_sums_[end] - bit_sums_[begin]; }
  Table select_field(size_t begin, size_t end) const {
    return table_.select_columns(begin, end - begin);
  }

  Cost estimate_field(size_t size, double row_time, double bits) const {
    return {kFieldTime + row_count_ * (row_time + kByteTime * size), 32 + bits};
  }

  // Estimates the field as kBits in a table of `row_count` rows.
  Cost estimate_values(size_t begin, size_t end, double row_count) const {
    const double size = end - begin;
    return {std::ceil(size / kWordBytes) * (kFieldTime + row_count * kBitsTime),
            16 * size + row_count * count_bits(begin, end)};
  }

  void add_step(size_t begin, FieldPlan field, Cost cost, Cost value_cost = {}) {
    const double total_cost = steps_[begin].total_cost + get_total(cost + value_cost);
    Step& step = steps_[begin + field.size];
    if (total_cost < step.total_cost) step = {std::move(field), cost, value_cost, total_cost};
  }

  void measure_columns() {
    for (size_t offset = 0; offset < table_.width; ++offset) {
      const Table column = select_field(offset, offset + 1);
      std::byte mask{};
      for (size_t row = 1; row < table_.row_count; ++row) {
        const std::byte difference = *column.get_row(row) ^ *column.get_row(row - 1);
        mask |= difference;
        change_bits_[offset * word_count_ + row / 64] |= uint64_t{difference != std::byte{}}
                                                         << row % 64;
      }
      bit_sums_[offset + 1] = bit_sums_[offset] + std::popcount(static_cast<uint8_t>(mask));
    }
  }

  void add_words(size_t begin) {
    const size_t max_end = std::min(begin + kWordBytes, table_.width);
    for (size_t end = begin + 1; end <= max_end; ++end) {
      const size_t size = end - begin;
      add_step(begin, {FieldKind::kBits, size},
               estimate_field(size, kBitsTime, 16 * size + row_count_ * count_bits(begin, end)));
      if (count_bits(begin, end) < 8) continue;
      for (const NumberFormat format :
           {NumberFormat::kBigEndian, NumberFormat::kLittleEndian, NumberFormat::kDecimal}) {
        if (!is_mostly_ascending(select_field(begin, end), format)) continue;
        const auto [bit_count, exception_count] =
            compute_deltas(select_field(begin, end), format, words_.data());
        add_step(begin, {FieldKind::kDeltas, size, format},
                 estimate_field(size, kDeltasTime,
                                row_count_ * bit_count + 8.0 * (size + 2) * exception_count));
      }
    }
  }

  // A quick test on the first rows.
  static bool is_mostly_ascending(Table values, NumberFormat format) {
    constexpr size_t kTestedCount = 32;
    std::array<uint64_t, kTestedCount> words;
    if (values.row_count < kTestedCount) return false;
    dispatch_word_width(values.width, [&](auto access) {
      for (size_t row = 0; row < kTestedCount; ++row)
        words[row] = access.load_word(values.get_row(row));
    });
    return dispatch_format(format, [&](auto format) {
      size_t ascending_count = 0;
      size_t descending_count = 0;
      for (size_t row = 1; row < kTestedCount; ++row) {
        if (!is_number<decltype(format)::value>(words[row], values.width)) return false;
        const uint64_t number = parse_number<decltype(format)::value>(words[row], values.width);
        const uint64_t previous =
            parse_number<decltype(format)::value>(words[row - 1], values.width);
        ascending_count += number > previous ? 1 : 0;
        descending_count += number < previous ? 1 : 0;
      }
      return ascending_count > kTestedCount / 3 + 3 * descending_count;
    });
  }

  // Adds the rows in which the column at `offset` changes to `changes`, and counts the runs.
  double count_runs(size_t offset, std::vector<uint64_t>& changes) const {
    size_t run_count = 1;
    for (size_t index = 0; index < word_count_; ++index) {
      run_count += std::popcount(changes[index] |= change_bits_[offset * word_count_ + index]);
    }
    return static_cast<double>(run_count);
  }

  Cost estimate_runs(size_t size, double run_count) const {
    return estimate_field(size, kRunsTime, run_count * (std::log2(row_count_ / run_count) + 3));
  }

  void add_runs(size_t begin) {
    std::vector<uint64_t> changes(word_count_);
    double run_count = 1;
    const size_t max_end = std::min(begin + kMaxFieldBytes, table_.width);
    for (size_t end = begin + 1; end <= max_end; ++end) {
      const size_t size = end - begin;
      if (varies(end - 1)) run_count = count_runs(end - 1, changes);
      if (run_count > std::max(1.0, row_count_ / 2)) break;
      // The next field takes at most a word of constant bytes.
      if (end < max_end && count_bits(end, std::min(end + kWordBytes, max_end)) == 0) continue;
      if (run_count == 1) {
        add_step(begin, {FieldKind::kConstant, size},
                 estimate_field(size, kConstantTime, 8 * size));
        continue;
      }
      if (depth_ == kMaxDepth) break;
      add_step(begin, {FieldKind::kRuns, size}, estimate_runs(size, run_count),
               estimate_values(begin, end, run_count));
    }
  }

  // Extends the hash of each row by a column, and counts the distinct ones.
  double count_values(size_t offset) {
    constexpr int kHashBits = 15;
    std::array<uint64_t, (1 << kHashBits) / 64> seen_bits{};
    const Table column = select_field(offset, offset + 1);
    size_t count = 0;
    for (size_t row = 0; row < column.row_count; ++row) {
      words_[row] =
          (words_[row] + static_cast<uint64_t>(*column.get_row(row))) * 0x9e3779b97f4a7c15;
      const size_t hash = words_[row] >> (64 - kHashBits);
      count += ~seen_bits[hash / 64] >> hash % 64 & 1;
      seen_bits[hash / 64] |= uint64_t{1} << hash % 64;
    }
    return static_cast<double>(count);
  }

  // A dictionary also takes the constant columns before it.
  void add_dictionaries(size_t first) {
    if (!varies(first) || is_determined_[first]) return;
    size_t min_begin = first;
    while (min_begin > 0 && !varies(min_begin - 1)) --min_begin;
    std::ranges::fill(words_, 0);
    std::vector<uint64_t> changes(word_count_);
    double value_count = 0;
    double run_count = 0;
    for (size_t end = first + 1; end <= std::min(first + kMaxDictionaryBytes, table_.width);
         ++end) {
      if (varies(end - 1)) {
        const double earlier_count = std::exchange(value_count, count_values(end - 1));
        run_count = count_runs(end - 1, changes);
        if (value_count > 0.6 * run_count) break;
        // No field starts with a column that follows from a few earlier ones.
        if (value_count <= 1.1 * earlier_count && value_count <= run_count / 2.5)
          is_determined_[end - 1] = true;
      }
      const double index_bits = std::ceil(std::log2(value_count));
      for (size_t begin = std::max(min_begin, end - std::min(end, kMaxDictionaryBytes));
           begin <= first; ++begin) {
        const size_t size = end - begin;
        Cost value_cost = estimate_values(begin, end, value_count);
        // Wide values are usually text, which their own plan makes smaller.
        if (count_bits(begin, end) > 64) value_cost.bits *= 0.6;
        const Cost cost = estimate_field(size, kDictionaryTime, row_count_ * index_bits);
        add_step(begin, {FieldKind::kDictionary, size}, cost, value_cost);
        if (const double share = run_count / row_count_; share <= 0.5) {
          add_step(begin, {FieldKind::kRuns, size}, estimate_runs(size, run_count),
                   value_cost + Cost{cost.time * share, cost.bits * share});
        }
      }
    }
  }

  bool is_text_column(size_t offset) const {
    const Table column = select_field(offset, offset + 1);
    for (size_t row = 0; row < column.row_count; ++row) {
      const auto value = static_cast<uint8_t>(*column.get_row(row));
      if ((value < ' ' || value > '~') && value != '\t' && value != 0) return false;
    }
    return true;
  }

  // Returns the punctuation that most often is not at the previous row's offset. Only short text is
  // divided at spaces.
  static std::optional<std::byte> choose_delimiter(Table text) {
    const size_t row_count = std::min<size_t>(text.row_count, 128);
    std::array<size_t, 256> counts{};
    for (size_t row = 1; row < row_count; ++row) {
      const std::byte* const bytes = text.get_row(row);
      const std::byte* const previous = text.get_row(row - 1);
      for (size_t offset = 0; offset + 1 < text.width; ++offset) {
        if (bytes[offset] != previous[offset] && !is_padding(bytes[offset + 1])) {
          ++counts[static_cast<size_t>(bytes[offset])];
        }
      }
    }
    const size_t space_count = counts[' '];
    for (int value = 0; value < std::ssize(counts); ++value) {
      if (value != '\t' && (value > '~' || std::ispunct(value) == 0)) counts[value] = 0;
    }
    if (text.width <= kMaxDictionaryBytes) counts[' '] = space_count;
    const auto most_frequent = std::ranges::max_element(counts);
    if (*most_frequent < row_count / 4 + 1) return std::nullopt;
    return static_cast<std::byte>(most_frequent - counts.begin());
  }

  // Text is all adjacent columns of printable bytes.
  void add_text(size_t begin) {
    if (begin < text_end_) return;
    text_end_ = begin;
    while (text_end_ < std::min(begin + kMaxFieldBytes, table_.width) &&
           is_text_column(text_end_)) {
      ++text_end_;
    }
    if (count_bits(begin, text_end_) < 32) return;
    const Table text = select_field(begin, text_end_);
    const std::optional<std::byte> delimiter = choose_delimiter(text);
    if (!delimiter) return;
    const std::byte last_byte = text.data[text.width - 1];
    FieldPlan field = {.kind = FieldKind::kText,
                       .size = text.width,
                       .delimiter = *delimiter,
                       .padding = is_padding(last_byte) ? last_byte : std::byte{' '}};
    std::vector<std::byte> memory(TextBuffer::get_memory_bytes(text.width, text.row_count));
    TextBuffer buffer(text.width, text.row_count, field.delimiter, field.padding, memory.data());
    buffer.assign_text(text);
    Cost cost = estimate_field(text.width, kTextTime, 0);
    const double max_cost = get_total(estimate_values(begin, text_end_, row_count_));
    for (bool has_more = true; has_more;) {
      if (field.tables.size() == TextBuffer::kMaxTokenCount || get_total(cost) > max_cost) return;
      has_more = buffer.split_tokens();
      LearnedTable tokens = learn_nested_table(buffer.get_tokens());
      cost = cost + tokens.cost + Cost{row_count_ * kTokenTime};
      field.tables.push_back(std::move(tokens.fields));
    }
    add_step(begin, std::move(field), cost);
  }

  LearnedTable learn_nested_table(Table table) const {
    return TableLearner(table, stored_byte_cost_, depth_ + 1).learn_table();
  }

  // Replaces the estimate for the values of kRuns or kDictionary by their plan.
  void learn_values(size_t begin, Step& step) const {
    FieldPlan& field = step.field;
    if (field.kind != FieldKind::kRuns && field.kind != FieldKind::kDictionary) return;
    const Table values = select_field(begin, begin + field.size);
    const size_t row_count = values.row_count;
    std::vector<RowIndex> rows(3 * row_count + kHashTableSize);
    const size_t value_count =
        field.kind == FieldKind::kRuns
            ? find_runs(values, rows.data())
            : find_distinct_rows(values, &rows[3 * row_count], &rows[row_count], rows.data(),
                                 &rows[2 * row_count]);
    field.value_bits = count_bits(begin, begin + field.size);
    if (value_count < kMinLearnedRowCount) return;
    std::vector<std::byte> bytes(value_count * field.size);
    const MutableTable distinct_values = {bytes.data(), field.size, value_count};
    gather_rows(values, rows.data(), distinct_values);
    LearnedTable learned = learn_nested_table(distinct_values);
    step.value_cost = learned.cost;
    field.value_bits = learned.cost.bits / static_cast<double>(value_count);
    field.tables.push_back(std::move(learned.fields));
  }

  const Table table_;
  const double stored_byte_cost_;
  const int depth_;
  const double row_count_;
  const size_t word_count_;
  std::vector<uint32_t> bit_sums_;     // The number of varying bits before each offset.
  std::vector<uint64_t> change_bits_;  // For each column, the rows that differ from the previous.
  std::vector<bool> is_determined_;
  std::vector<Step> steps_;
  std::vector<uint64_t> words_;  // Temporary, for each row.
  size_t text_end_ = 0;
};

}  // namespace

Plan learn_plan(Table sample, double stored_byte_cost) {
  if (sample.row_count < kMinLearnedRowCount || sample.width > kMaxLearnedWidth) {
    return {{}, kBitsTime / kWordBytes};
  }
  sample.row_count = std::min(sample.row_count, kMaxSampleRowCount);
  LearnedTable table = TableLearner(sample, stored_byte_cost, 0).learn_table();
  return {std::move(table.fields),
          table.cost.time / static_cast<double>(sample.row_count * sample.width)};
}

}  // namespace rangesort::columnar
