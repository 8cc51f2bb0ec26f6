// What --unique, --keep and --duplicate-records mean for one key.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/output_format.h"
#include "proto/job.pb.h"
#include "sort/key_groups.h"

namespace rangesort::output {

// Which records of each group remain.
struct DuplicateRule {
  enum class Keep {
    kFirst,
    kLast,
    kDistinct,  // The first of each set of byte-identical records.
  };

  // Return kInvalidArgument unless `options` names leading fields of the key, or skips identical
  // records.
  static Result<DuplicateRule> parse(const proto::Deduplication& options,
                                     const OutputFormat& format);
  static Result<DuplicateRule> parse(const proto::Deduplication& options,
                                     const proto::RecordFormat& format);

  // Returns whether two normalized keys, which may be truncated, may be of one group.
  bool is_same_group(std::string_view left_key, std::string_view right_key) const {
    return groups.get_group(left_key) == groups.get_group(right_key);
  }

  // Takes the normalized keys of two consecutive records. Returns kInvalidArgument if these or two
  // earlier ones first differ in the padding of a text. `read --key` takes them for one value, but
  // they may be two binary ids. So a field is exempt while over 1/16 of its samples are binary: a
  // random byte is a control byte in 1/8 of cases.
  Status check_padding(std::string_view previous_key, std::string_view key);

  // Samples the padded fields of two keys that need not be consecutive, as check_padding does. A
  // sample is binary if a value has a control byte after the start that it shares with the previous
  // one. Texts with the same control byte, such as a leading tab, sort together and so count once.
  void sample_keys(std::string_view previous_key, std::string_view key);

  // A field of fixed width that may hold a padded text, and lacks the suffix `:exact`.
  struct PaddedField {
    std::string name;
    size_t key_offset = 0;
    size_t length = 0;
    bool is_descending = false;
    size_t sample_count = 0;
    size_t binary_count = 0;
    bool has_two_paddings = false;
  };

  std::vector<PaddedField> padded_fields;
  size_t group_count = 0;        // That check_padding has seen, less one.
  proto::Deduplication options;  // Canonical: equal for all spellings.
  sort::KeyGroups groups;
  Keep keep = Keep::kFirst;
};

// Returns kInvalidArgument, which says that a dataset drops no duplicates, and what does.
Status make_dataset_deduplication_error();

// Makes the deduplication of `request`, if it has one, canonical. Fails as DuplicateRule::parse
// does, and for a job of a dataset. Requires: its format is resolved.
Status normalize_deduplication(proto::JobRequest& request);

}  // namespace rangesort::output
