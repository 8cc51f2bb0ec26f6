#include "sync/partition_gaps.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>
#include <span>

#include "dataset/partition_order.h"
#include "dataset/partition_status.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "input/file_names.h"
#include "storage/url.h"
#include "sync/series.h"

namespace rangesort::sync {
namespace {

constexpr int64_t kDayMs = std::chrono::milliseconds(std::chrono::days(1)).count();

absl::CivilDay parse_day(const std::string& key) {
  absl::CivilDay day;
  absl::ParseCivilTime(key, &day);
  return day;
}

Status add_gap(std::span<const std::string> input_texts, const proto::DatasetSnapshot& snapshot,
               const Series& series, const std::string& key, dataset::Changes& changes) {
  RS_ASSIGN_OR_RETURN(const std::string name, series.name_template.format_path(key));
  if (dataset::find_partition(snapshot, name) != nullptr) return {};
  proto::PartitionOptions& partition = *changes.emplace_back().mutable_options();
  partition.set_partition(name);
  partition.set_key(key);
  partition.set_name_template(series.name_template.get_text());
  partition.set_series(series.id);
  RS_ASSIGN_OR_RETURN(const std::string text, format_expected_input(input_texts, key));
  RS_ASSIGN_OR_RETURN(const std::string url, client::resolve_url_option("--input", text));
  proto::PendingChange& pending = *changes.emplace_back().mutable_pending();
  pending.set_partition(name);
  (*pending.add_added() = dataset::make_pending_url(url, proto::PendingFile::MISSED,
                                                    "nothing was delivered for this date"))
      .set_is_absent(true);
  return {};
}

// Leaves out the members without a key, which no command has seen since the upgrade or adoption.
Result<Series> find_recorded_series(const proto::DatasetSnapshot& snapshot,
                                    const PartitionTarget& target) {
  RS_ASSIGN_OR_RETURN(auto name_template, PathTemplate::parse("--output", target.name_template));
  Series series{target.series, std::move(name_template), {}};
  for (const proto::Partition* const partition : dataset::list_ordered_partitions(snapshot)) {
    if (partition->series() == target.series ||
        partition->name_template() == target.name_template) {
      series.members.push_back(
          {.partition = partition, .key = partition->key(), .is_adopted = partition->is_adopted()});
    }
  }
  return series;
}

Result<dataset::Changes> make_gap_changes(std::span<const std::string> input_texts,
                                          const proto::DatasetSnapshot& snapshot,
                                          const Series& series) {
  const int64_t interval_ms =
      std::max(dataset::find_expected_interval_ms(snapshot.settings(), series.id), kDayMs);
  // A command that has found no files may have had the wrong date.
  std::span<const SeriesMember> members = list_started_members(snapshot, series);
  while (!members.empty() && members.back().partition->outputs().empty() &&
         dataset::find_open_transaction(snapshot, members.back().partition->name()) == nullptr) {
    members = members.first(members.size() - 1);
  }
  dataset::Changes changes;
  const SeriesMember* previous = nullptr;
  for (const SeriesMember& member : members) {
    if (!dataset::is_date_key(member.key) || member.partition->precedes_start()) continue;
    const SeriesMember* const first = std::exchange(previous, &member);
    if (first == nullptr || member.partition->is_expired()) continue;
    const int64_t day_count = count_days_between(first->key, member.key);
    if (day_count > kMaxGapDayCount) continue;
    for (int64_t offset = 0; (day_count - offset) * kDayMs > interval_ms;) {
      offset += interval_ms / kDayMs;
      RS_RETURN_IF_ERROR(add_gap(input_texts, snapshot, series,
                                 absl::FormatCivilTime(parse_day(first->key) + offset), changes));
    }
  }
  return changes;
}

}  // namespace

void record_series_interval(const std::string& series, int64_t interval_ms,
                            proto::DatasetSettings& settings) {
  auto& intervals = *settings.mutable_series_intervals();
  if (intervals.empty()) settings.set_default_interval_ms(settings.expected_interval_ms());
  const auto own = std::ranges::find(intervals, series, &proto::SeriesInterval::series);
  proto::SeriesInterval& interval = own != intervals.end() ? *own : *intervals.Add();
  interval.set_series(series);
  interval.set_interval_ms(interval_ms);
  settings.set_expected_interval_ms(interval_ms);
}

int64_t count_days_between(const std::string& first_key, const std::string& last_key) {
  return parse_day(last_key) - parse_day(first_key);
}

Result<std::string> format_expected_input(std::span<const std::string> texts,
                                          const std::string& key) {
  for (const std::string& text : texts) {
    const Result<PathTemplate> input = PathTemplate::parse("--input", text);
    if (input.ok() && input->has_placeholders() && input->format_path(key).ok())
      return input->format_path(key);
  }
  // The files of an input without a placeholder are another partition's, so this one is beside it.
  RS_ASSIGN_OR_RETURN(const std::string url, client::resolve_url_option("--input", texts[0]));
  const std::string root_url(input::get_root_url(url));
  const bool is_bucket =
      is_s3_url(root_url) && root_url.find('/', kS3Scheme.size()) == std::string::npos;
  return root_url + (is_bucket ? '/' : '-') + key;
}

Status record_gaps(dataset::Log& log, const PartitionTarget& target) {
  if (!dataset::is_date_key(target.key)) return {};
  const auto make_changes = [&](const proto::DatasetSnapshot& head) -> Result<dataset::Changes> {
    RS_ASSIGN_OR_RETURN(const Series series, find_recorded_series(head, target));
    return make_gap_changes(target.input_texts, head, series);
  };
  return log.append_if_needed(make_changes);
}

}  // namespace rangesort::sync
