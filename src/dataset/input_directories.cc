#include "dataset/input_directories.h"

#include <algorithm>
#include <set>

#include "base/shell_quoting.h"
#include "dataset/partition_order.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using Positions = absl::flat_hash_map<std::string_view, size_t>;

std::string_view remove_last_component(std::string_view url) {
  return url.substr(0, url.rfind('/'));
}

// An input URL may be a file, whose directory is then its parent.
void add_positions(const google::protobuf::RepeatedPtrField<std::string>& input_urls,
                   Positions& positions) {
  for (const std::string& url : input_urls) {
    positions.emplace(input::get_root_url(url), positions.size());
    positions.emplace(remove_last_component(input::get_root_url(url)), positions.size());
  }
}

}  // namespace

InputDirectories::InputDirectories(const PartitionView& view, const proto::JobRequest& request)
    : view_(view) {
  for (const proto::JobRequest* const source : {&view.partition.request(), &request}) {
    for (const std::string& url : source->input_urls()) {
      positions_.emplace(input::get_root_url(url), positions_.size());
    }
  }
  const size_t input_count = positions_.size();
  for (auto& [url, position] : positions_) {
    const auto is_input = [&](const std::string& new_url) { return positions_.contains(new_url); };
    if (!is_former_input(view.snapshot.settings(), url, is_input)) position += input_count;
  }
  Positions original_positions;
  add_positions(view.partition.original_input_urls(), original_positions);
  has_only_original_inputs_ =
      positions_.size() <= 1 || std::ranges::all_of(positions_, [&](const auto& entry) {
        return original_positions.contains(entry.first);
      });
}

std::string_view InputDirectories::get_directory(std::string_view url) const {
  for (size_t slash = url.rfind('/'); slash != 0 && slash != std::string_view::npos;
       slash = url.rfind('/', slash - 1)) {
    if (positions_.contains(url.substr(0, slash))) return url.substr(0, slash);
  }
  return remove_last_component(url);
}

size_t InputDirectories::get_position(std::string_view directory_url) const {
  const auto entry = positions_.find(directory_url);
  return entry == positions_.end() ? SIZE_MAX : entry->second;
}

bool InputDirectories::may_be_copies(std::string_view left_url, std::string_view right_url) {
  if (left_url == right_url || has_only_original_inputs_) return false;
  const std::vector<Membership>& right = get_memberships(right_url);
  return std::ranges::none_of(get_memberships(left_url), [&](const Membership& membership) {
    const auto other = std::ranges::lower_bound(right, membership.first, {}, &Membership::first);
    return other != right.end() && other->first == membership.first &&
           other->second != membership.second;
  });
}

const std::vector<InputDirectories::Membership>& InputDirectories::get_memberships(
    std::string_view directory_url) {
  const auto [entry, is_new] = memberships_.try_emplace(directory_url);
  if (!is_new) return entry->second;
  size_t set_index = 0;
  const std::string own_name = storage::get_base_name(view_.partition.name());
  for (const proto::Partition& partition : view_.snapshot.partitions()) {
    if (std::is_gt(compare_partitions(partition, view_.partition))) {
      if (set_index++ == original_positions_.size()) original_positions_.emplace_back();
      continue;
    }
    if (set_index == original_positions_.size()) {
      add_positions(partition.original_input_urls(), original_positions_.emplace_back());
    }
    const Positions& positions = original_positions_[set_index];
    const auto member = positions.find(absl::StrReplaceAll(
        std::string(directory_url), {{own_name, storage::get_base_name(partition.name())}}));
    if (member != positions.end()) entry->second.emplace_back(set_index, member->second);
    ++set_index;
  }
  for (const proto::SeparateInputs& inputs : view_.snapshot.settings().separate_inputs()) {
    // The URLs are in bytewise order, so the last that matches is the nearest.
    for (int index = inputs.urls_size() - 1; index >= 0; --index) {
      const std::string& url = inputs.urls(index);
      if (url != directory_url && !storage::is_below_url(directory_url, url)) continue;
      entry->second.emplace_back(set_index, index);
      break;
    }
    ++set_index;
  }
  return entry->second;
}

std::string describe_declarations(const PartitionView& view, std::string_view old_url,
                                  std::string_view new_url) {
  // Removes the common last components, from the first that follows the partition's name on.
  const std::string name = storage::get_base_name(view.partition.name());
  std::string old_parent(old_url);
  std::string new_parent(new_url);
  for (std::string component = storage::get_base_name(old_parent);
       component == storage::get_base_name(new_parent) &&
       old_parent != storage::get_parent_url(old_parent) &&
       new_parent != storage::get_parent_url(new_parent);
       component = storage::get_base_name(old_parent)) {
    old_parent = storage::get_parent_url(old_parent);
    new_parent = storage::get_parent_url(new_parent);
    if (!name.starts_with(component) && component.find(name) == std::string::npos) continue;
    old_url = old_url.substr(0, old_parent.size());
    new_url = new_url.substr(0, new_parent.size());
  }
  return fmt::format(
      "if the input has moved, run `rangesort dataset move-input {0} --from {1} --to {2}`; if the "
      "two have different files, run `rangesort dataset separate-inputs {0} --input {1} --input "
      "{2}`",
      quote_argument(view.root_url), quote_argument(old_url), quote_argument(new_url));
}

std::optional<std::string> find_moved_url(const proto::InputMove& move, std::string_view url) {
  const auto is_at_or_below = [&](const std::string& directory_url) {
    return url == directory_url || storage::is_below_url(url, directory_url);
  };
  if (!is_at_or_below(move.old_url()) ||
      (is_at_or_below(move.new_url()) && move.new_url().size() > move.old_url().size())) {
    return std::nullopt;
  }
  if (url == move.old_url()) return move.new_url();
  return storage::join_url(move.new_url(),
                           url.substr(url.find('/', move.old_url().size() - 1) + 1));
}

bool is_former_input(const proto::DatasetSettings& settings, std::string_view url,
                     absl::FunctionRef<bool(const std::string&)> is_input) {
  return std::ranges::any_of(settings.moved_inputs(), [&](const proto::InputMove& move) {
    const std::optional<std::string> new_url = find_moved_url(move, url);
    return new_url && is_input(*new_url);
  });
}

void move_urls(const proto::InputMove& move,
               google::protobuf::RepeatedPtrField<std::string>& urls) {
  std::set<std::string> moved_urls;
  for (const std::string& url : urls) moved_urls.insert(find_moved_url(move, url).value_or(url));
  urls.Assign(moved_urls.begin(), moved_urls.end());
}

}  // namespace rangesort::dataset
