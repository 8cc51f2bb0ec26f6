#include "dataset/change_plan.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "dataset/record_totals.h"
#include "dataset/snapshot.h"
#include "dataset/source_indexes.h"

namespace rangesort::dataset {
namespace {

using SourceSet = absl::flat_hash_set<std::pair<std::string_view, uint32_t>>;

// A compaction's column also has indexes for the sources that it has dropped.
SourceSet list_retracted_sources(const proto::Partition& partition) {
  SourceSet sources;
  for (const proto::Retraction& retraction : partition.retractions()) {
    sources.emplace(retraction.source().table_id(), retraction.source().index());
  }
  return sources;
}

// Returns the live sources that a reader can omit.
SourceSet list_indexed_sources(const proto::Partition& partition) {
  SourceSet sources;
  for (const proto::DatasetOutput& output : partition.outputs()) {
    for (const proto::SourceSpan& span : output.source_column().spans()) {
      for (uint32_t offset = 0; offset < span.row_count(); ++offset) {
        sources.emplace(span.table_id(), span.first_row() + offset);
      }
    }
  }
  for (const auto& source : list_retracted_sources(partition)) sources.erase(source);
  return sources;
}

}  // namespace

std::vector<ChangedOutput> list_changed_outputs(const proto::Partition& partition,
                                                const proto::Partition& other) {
  const SourceSet retracted_sources = list_retracted_sources(partition);
  const SourceSet other_sources = list_indexed_sources(other);
  std::vector<ChangedOutput> outputs;
  for (const proto::DatasetOutput& output : partition.outputs()) {
    const proto::DatasetOutput* const namesake = find_live_output(other, output.path());
    const bool is_in_both =
        namesake != nullptr && namesake->commit_version() == output.commit_version();
    output::SourceFilter filter =
        make_source_filter(output, [&](const std::string& table_id, uint32_t row_index) {
          const SourceSet::key_type source(table_id, row_index);
          if (table_id.empty()) return is_in_both;
          return retracted_sources.contains(source) || other_sources.contains(source);
        });
    const bool is_omitted = output.source_column().spans().empty()
                                ? is_in_both || output.totals().record_count() == 0
                                : !filter.empty() && std::ranges::count(filter, false) == 0;
    if (!is_omitted) outputs.push_back({&output, std::move(filter)});
  }
  return outputs;
}

bool has_changed_sources(const proto::Partition& earlier, const proto::Partition& partition) {
  const auto count_records = [](const proto::Partition& counted) {
    uint64_t record_count = 0;
    for (const auto& table : counted.tables()) record_count += table.totals().record_count();
    return record_count;
  };
  // Tables and retractions are only ever added.
  return count_records(earlier) != count_records(partition) ||
         earlier.retractions_size() != partition.retractions_size() ||
         (!partition.is_expired() &&
          !is_same_totals(sum_live_totals(earlier), sum_live_totals(partition)));
}

}  // namespace rangesort::dataset
