// Which of a partition's input directories are known to have different files under equal names.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "dataset/known_files.h"

namespace rangesort::dataset {

// Two directories are separate if one command has named both when this partition or an earlier one
// got its first files, or if a declaration has. Any other may be a copy of the first.
// Not thread-safe.
class InputDirectories {
 public:
  // Covers the partition's recorded inputs, and those of `request`. Both outlive the object.
  InputDirectories(const PartitionView& view, const proto::JobRequest& request);

  // Returns the nearest input directory above `url`, or else its parent, as a prefix of `url`.
  std::string_view get_directory(std::string_view url) const;

  // Returns the position of `directory_url` among the inputs, in the order of their first use,
  // but those that have moved come first.
  size_t get_position(std::string_view directory_url) const;

  // Whether the partition has started with all of its inputs, so that any two are separate.
  bool has_only_original_inputs() const { return has_only_original_inputs_; }

  // Takes two results of get_directory, which must outlive the object.
  bool may_be_copies(std::string_view left_url, std::string_view right_url);

 private:
  // The index of a set of separate inputs, and that of the directory's input in it.
  using Membership = std::pair<size_t, size_t>;
  const std::vector<Membership>& get_memberships(std::string_view directory_url);

  const PartitionView& view_;
  absl::flat_hash_map<std::string_view, size_t> positions_;
  bool has_only_original_inputs_ = true;
  // For each partition up to the view's, the positions of its original inputs.
  std::vector<absl::flat_hash_map<std::string_view, size_t>> original_positions_;
  absl::node_hash_map<std::string_view, std::vector<Membership>> memberships_;
};

// Returns the commands that declare `new_url` to be the moved `old_url`, and to be separate from
// it. Both are directories of the view's partition; the commands cover the other partitions too.
std::string describe_declarations(const PartitionView& view, std::string_view old_url,
                                  std::string_view new_url);

// Returns where `move` takes `url`, if it does.
std::optional<std::string> find_moved_url(const proto::InputMove& move, std::string_view url);

// Returns whether a declared move has taken `url` to one for which `is_input` holds.
bool is_former_input(const proto::DatasetSettings& settings, std::string_view url,
                     absl::FunctionRef<bool(const std::string&)> is_input);

// Replaces each of `urls` that `move` takes, and leaves them distinct and in bytewise order.
void move_urls(const proto::InputMove& move, google::protobuf::RepeatedPtrField<std::string>& urls);

}  // namespace rangesort::dataset
