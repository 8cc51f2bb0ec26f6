// The keys of `read --key-list`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/output_format.h"
#include "sort/key_text.h"
#include "text/key_values.h"

namespace rangesort::output {

// Selects the records that RecordSelection::exact_key would for any of its keys. Immutable.
class KeyList {
 public:
  // `text` has one key on each line, in any order. Unless the key is a whole line, a line may end
  // with CRLF, and a blank one is skipped. Returns kInvalidArgument with the line's number.
  // `format` must outlive the list.
  static Result<KeyList> parse(std::string_view text, const OutputFormat& format,
                               sort::HexPadding hex_padding);

  // Increasing and disjoint. They hold all selected keys, and between two paddings also others.
  std::span<const text::KeyInterval> get_intervals() const { return intervals_; }

  // Appends the selected ones of `records`, which are in order, to `selected`.
  Status select_records(std::span<const std::byte> records, std::string& selected) const;

 private:
  // The start of a normalized key of fixed width matches if each byte is that of one of the two.
  struct Pattern {
    std::string low;
    std::string high;
  };

  explicit KeyList(const OutputFormat& format) : format_(&format) {}

  Status add_key(std::string_view text, sort::HexPadding hex_padding);
  void merge_intervals();
  // Replaces the spaces in the padding of each field of `key` with NUL bytes.
  std::string normalize_padding(std::string_view key) const;
  bool matches_pattern(std::string_view key) const;

  const OutputFormat* format_;
  std::vector<text::KeyInterval> intervals_;
  // These are only for fixed width.
  bool has_padded_key_ = false;
  absl::flat_hash_map<std::string, std::vector<Pattern>> patterns_;  // By normalize_padding.
  std::set<size_t> pattern_sizes_;
};

}  // namespace rangesort::output
