#include "dataset/adoption_series.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <regex>
#include <set>

#include "output/output_format.h"
#include "proto/record_sizes.h"

namespace rangesort::dataset {
namespace {

// The outputs whose names differ only in their date.
struct NameGroup {
  proto::JobRequest request;                            // Of its last partition.
  std::set<std::pair<std::string, uint64_t>> contents;  // The date and checksum of each output.
};

// Returns `name` without its dates and numeric directories, and the last of its dates.
std::pair<std::string, std::string> split_name(const std::string& name) {
  static const std::regex kDatePattern(R"(\d{4}-\d\d-\d\d|\d{6,})");
  static const std::regex kNumberPattern(R"((^|[/=])[-_.\d]+(?=/|$))");
  std::string date;
  for (std::sregex_iterator match(name.begin(), name.end(), kDatePattern), end; match != end;
       ++match) {
    date = match->str();
  }
  return {std::regex_replace(std::regex_replace(name, kDatePattern, "0"), kNumberPattern, "$010"),
          date};
}

bool has_common_content(const NameGroup& left, const NameGroup& right) {
  return std::ranges::any_of(left.contents,
                             [&](const auto& content) { return right.contents.contains(content); });
}

}  // namespace

std::string remove_digits(std::string_view name) {
  std::string letters(name);
  std::erase_if(letters, absl::ascii_isdigit);
  return letters;
}

bool has_same_sort_key(const proto::JobRequest& left, const proto::JobRequest& right) {
  if (left.has_text_format() || right.has_text_format()) {
    return left.has_text_format() == right.has_text_format() && left.key() == right.key();
  }
  const auto left_format = output::OutputFormat::parse(proto::make_record_format(left));
  const auto right_format = output::OutputFormat::parse(proto::make_record_format(right));
  return left_format.ok() && right_format.ok() && left_format->can_merge_with(*right_format);
}

std::map<std::string, std::string> assign_series(const proto::DatasetSnapshot& head,
                                                 const OutputsByPartition& outputs) {
  std::map<std::string, NameGroup> groups;  // By pattern.
  std::map<std::string, std::string> series_by_pattern;
  for (const proto::Partition& partition : head.partitions()) {
    if (partition.outputs().empty()) continue;
    const std::string pattern = split_name(partition.name()).first;
    groups[pattern].request = partition.request();
    series_by_pattern[pattern] = partition.series();
  }
  for (const auto& [name, partition_outputs] : outputs) {
    const auto [pattern, date] = split_name(name);
    groups[pattern].request = make_partition_request(partition_outputs);
    const output::Manifest& manifest = partition_outputs[0].manifest;
    if (!date.empty() && manifest.record_count > 0) {
      groups[pattern].contents.emplace(date, manifest.checksum);
    }
  }
  std::map<std::string, std::string> series_by_name;
  for (const auto& [name, partition_outputs] : outputs) {
    const std::string pattern = split_name(name).first;
    const NameGroup& group = groups.at(pattern);
    if (!series_by_pattern.contains(pattern)) {
      std::set<std::string> excluded_series;
      for (const auto& [other_pattern, series] : series_by_pattern) {
        if (has_common_content(group, groups.at(other_pattern))) excluded_series.insert(series);
      }
      const auto joined = std::ranges::find_if(series_by_pattern, [&](const auto& entry) {
        return !excluded_series.contains(entry.second) &&
               has_same_sort_key(group.request, groups.at(entry.first).request);
      });
      const std::string series =
          joined == series_by_pattern.end() ? "adopted " + name : joined->second;
      series_by_pattern[pattern] = series;
    }
    series_by_name[name] = series_by_pattern.at(pattern);
  }
  return series_by_name;
}

}  // namespace rangesort::dataset
