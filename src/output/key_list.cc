#include "output/key_list.h"

#include <algorithm>
#include <utility>

#include "output/record_visitor.h"

namespace rangesort::output {
namespace {

// Removes the first key and one of `terminators` from `text`. A quoted value may have those.
std::string_view take_key(std::string_view& text, std::string_view terminators, bool has_quotes) {
  size_t end = 0;
  bool is_quoted = false;
  bool may_open_quote = true;  // At a value's start, and in a doubled quote.
  for (; end < text.size() && (is_quoted || terminators.find(text[end]) == terminators.npos);
       ++end) {
    const bool is_quote = has_quotes && text[end] == '"' && (is_quoted || may_open_quote);
    is_quoted ^= is_quote;
    may_open_quote = is_quote || text[end] == ',';
  }
  const std::string_view key = text.substr(0, end);
  text.remove_prefix(std::min(end + 1, text.size()));
  return key;
}

// A field of fixed width takes them literally, but an export has more likely added them.
Status check_no_decoration(std::string_view key) {
  if (!key.starts_with('"') && !key.starts_with('\t') && !key.ends_with('\t')) return {};
  return absl::InvalidArgumentError(
      "the key starts with a quote, or starts or ends with a tab: remove it, or write a value that "
      "has it in 0x hex");
}

}  // namespace

Result<KeyList> KeyList::parse(std::string_view text, const OutputFormat& format,
                               sort::HexPadding hex_padding) {
  KeyList list(format);
  const bool has_line_key = format.is_text() && format.get_syntax().format.has_line_key();
  for (std::string_view remainder = text; !remainder.empty();) {
    const std::string_view key =
        take_key(remainder, has_line_key ? "\n" : "\r\n", format.is_text() && !has_line_key);
    if (!has_line_key && key.empty()) continue;
    Status status = format.is_text() ? Status() : check_no_decoration(key);
    if (status.ok()) status = list.add_key(key, hex_padding);
    if (!status.ok()) {
      return make_error(StatusCode::kInvalidArgument, "--key-list line={}: {}",
                        1 + std::count(text.data(), key.data(), '\n'), get_message(status));
    }
  }
  list.merge_intervals();
  return list;
}

Status KeyList::add_key(std::string_view text, sort::HexPadding hex_padding) {
  if (format_->is_text()) {
    RS_ASSIGN_OR_RETURN(intervals_.emplace_back(),
                        text::parse_key_values(format_->get_syntax().format, text));
    return {};
  }
  RS_ASSIGN_OR_RETURN(
      const sort::KeyPattern parts,
      sort::parse_key_pattern(format_->get_layout(), text, sort::LastValue::kPadded, hex_padding));
  Pattern pattern;
  for (const std::vector<std::string>& alternatives : parts) {
    pattern.low += *std::ranges::min_element(alternatives);
    pattern.high += *std::ranges::max_element(alternatives);
  }
  intervals_.push_back({pattern.low, text::find_prefix_end(pattern.high)});
  has_padded_key_ |= pattern.low != pattern.high;
  pattern_sizes_.insert(pattern.low.size());
  patterns_[normalize_padding(pattern.low)].push_back(std::move(pattern));
  return {};
}

void KeyList::merge_intervals() {
  std::ranges::sort(intervals_, {}, &text::KeyInterval::begin);
  std::vector<text::KeyInterval> merged;
  for (text::KeyInterval& interval : intervals_) {
    if (merged.empty() || (merged.back().end && merged.back().end < interval.begin)) {
      merged.push_back(std::move(interval));
    } else if (merged.back().end && (!interval.end || merged.back().end < interval.end)) {
      merged.back().end = std::move(interval.end);
    }
  }
  intervals_ = std::move(merged);
}

std::string KeyList::normalize_padding(std::string_view key) const {
  std::string normalized(key);
  size_t end = 0;
  for (const sort::KeyField& field : format_->get_layout().get_fields()) {
    const size_t begin = std::exchange(end, end + field.length);
    if (field.is_number() || end > key.size()) continue;
    const char nul = field.descending ? '\xff' : '\0';
    for (size_t offset = end; offset > begin && ((key[offset - 1] ^ nul) & ~' ') == 0; --offset) {
      normalized[offset - 1] = nul;
    }
  }
  return normalized;
}

bool KeyList::matches_pattern(std::string_view key) const {
  const auto is_match = [&](const Pattern& pattern) {
    for (size_t offset = 0; offset < pattern.low.size(); ++offset) {
      if (key[offset] != pattern.low[offset] && key[offset] != pattern.high[offset]) return false;
    }
    return true;
  };
  return std::ranges::any_of(pattern_sizes_, [&](size_t size) {
    const auto candidates = patterns_.find(normalize_padding(key.substr(0, size)));
    return candidates != patterns_.end() && std::ranges::any_of(candidates->second, is_match);
  });
}

Status KeyList::select_records(std::span<const std::byte> records, std::string& selected) const {
  auto interval = intervals_.begin();
  const auto is_in_interval = [&](std::string_view key) {
    const auto precedes_key = [&](const text::KeyInterval& other) {
      return other.end && *other.end <= key;
    };
    if (interval != intervals_.end() && precedes_key(*interval)) {
      interval = std::partition_point(interval, intervals_.end(), precedes_key);
    }
    return interval != intervals_.end() && interval->begin <= key;
  };
  return visit_records(*format_, records, [&](const sort::RowContent& row) {
    if (is_in_interval(row.key) && (!has_padded_key_ || matches_pattern(row.key))) {
      selected += row.record;
    }
  });
}

}  // namespace rangesort::output
