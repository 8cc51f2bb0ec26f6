#include "sync/input_conflicts.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "input/file_names.h"

namespace rangesort::sync {
namespace {

// Returns a text that every URL has which `glob` matches. Most comparisons need no more.
std::string_view find_required_text(std::string_view glob) {
  const size_t start = glob.find_first_of(input::kGlobCharacters);
  if (start == std::string_view::npos) return {};
  std::string_view longest;
  for (const absl::string_view text : absl::StrSplit(
           absl::string_view(glob.data() + start,
                             std::min(glob.find_first_of("[\\", start), glob.size()) - start),
           absl::ByAnyChar("*?"))) {
    if (text.size() > longest.size()) longest = {text.data(), text.size()};
  }
  return longest;
}

}  // namespace

std::vector<InputConflict> find_input_conflicts(std::span<const PartitionInputs> partitions) {
  std::multimap<std::string, size_t, std::less<>> indexes_by_url;
  for (size_t index = 0; index < partitions.size(); ++index) {
    for (const std::string& url : partitions[index].dated_urls) indexes_by_url.emplace(url, index);
  }
  std::vector<InputConflict> conflicts;
  const auto add_conflicts = [&](size_t index, const std::string& url, bool is_dated) {
    const std::string_view prefix =
        std::string_view(url).substr(0, url.find_first_of(input::kGlobCharacters));
    const std::string_view required_text = find_required_text(url);
    for (auto other = indexes_by_url.lower_bound(prefix);
         other != indexes_by_url.end() && other->first.starts_with(prefix); ++other) {
      if (other->second != index && other->first.find(required_text) != std::string::npos &&
          input::is_matched_by_glob(url, other->first)) {
        conflicts.push_back({index, url, is_dated, other->second, other->first});
      }
    }
  };
  for (size_t index = 0; index < partitions.size(); ++index) {
    const PartitionInputs& inputs = partitions[index];
    for (const std::string& url : inputs.dated_urls) add_conflicts(index, url, /*is_dated=*/true);
    for (const std::string& url : inputs.recorded_urls) {
      if (std::ranges::count(inputs.dated_urls, url) == 0) {
        add_conflicts(index, url, /*is_dated=*/false);
      }
    }
  }
  return conflicts;
}

}  // namespace rangesort::sync
