#include "client/change_feed.h"

#include <algorithm>
#include <deque>

#include "base/parallel.h"
#include "dataset/change_plan.h"
#include "dataset/snapshot.h"
#include "storage/url.h"

namespace rangesort::client {
namespace {

using dataset::OutputSelection;
using output::ChangeKind;
using output::OutputReader;

// The outputs that one side of a feed reads.
class OutputList {
 public:
  // `selection` has `partition`, and must outlive this object.
  void add_changed_outputs(const OutputSelection& selection, const proto::Partition& partition,
                           const proto::Partition& other) {
    for (auto& [entry, omitted_sources] : dataset::list_changed_outputs(partition, other)) {
      const std::string url = storage::join_url(selection.get_log().get_root_url(), entry->path());
      members_.push_back({&selection, {url, &partition, entry}});
      outputs_.push_back({.url = url, .omitted_sources = std::move(omitted_sources)});
    }
  }

  Result<std::vector<OutputReader::Output>> read_manifests() && {
    RS_RETURN_IF_ERROR(run_in_parallel(
        members_.size(), output::kOutputConcurrency, [&](size_t index, size_t) -> Status {
          const auto& [selection, member] = members_[index];
          Result<output::Manifest> manifest = selection->read_manifest(member);
          RS_RETURN_IF_ERROR(selection->explain_error(manifest.status()));
          outputs_[index].manifest = *std::move(manifest);
          return {};
        }));
    return std::move(outputs_);
  }

 private:
  std::vector<std::pair<const OutputSelection*, dataset::SelectedOutput>> members_;
  std::vector<OutputReader::Output> outputs_;
};

const proto::Partition& get_partition(const OutputSelection& selection, const std::string& name) {
  const proto::Partition* const partition = dataset::find_partition(selection.get_snapshot(), name);
  return partition == nullptr ? proto::Partition::default_instance() : *partition;
}

Status select_changed_outputs(OutputSelection& earlier, const proto::Partition& partition) {
  const proto::Partition& former = get_partition(earlier, partition.name());
  for (const dataset::ChangedOutput& changed : dataset::list_changed_outputs(former, partition)) {
    RS_RETURN_IF_ERROR(earlier.select_path(changed.entry->path()).status());
    if (dataset::find_live_output(partition, changed.entry->path()) != nullptr) continue;
    // The log knows of a deletion only if the rebuild has reused the output's path.
    const Status status = earlier
                              .read_manifest({storage::join_url(earlier.get_log().get_root_url(),
                                                                changed.entry->path()),
                                              &former, changed.entry})
                              .status();
    RS_RETURN_IF_ERROR(earlier.explain_error(status));
  }
  return {};
}

// Returns a version that has the records of `earlier` in `partition`, and whose changed outputs
// exist. If one was deleted, that is the version of its rebuild, which is added to `versions`.
Result<const OutputSelection*> find_baseline(OutputSelection& earlier,
                                             const proto::Partition& partition,
                                             std::deque<OutputSelection>& versions) {
  const Status status = select_changed_outputs(earlier, partition);
  if (status.ok()) return &earlier;
  RS_RETURN_IF_ERROR(keep_outage(status));
  const proto::Partition& former = get_partition(earlier, partition.name());
  uint64_t version = earlier.get_snapshot().version();
  for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
    if (retired.retire_version() <= version) continue;
    version = retired.retire_version();
    RS_ASSIGN_OR_RETURN(auto rebuilt, OutputSelection::open(earlier.get_log(), version));
    if (dataset::has_changed_sources(former, get_partition(rebuilt, partition.name()))) break;
    if (select_changed_outputs(rebuilt, partition).ok())
      return &versions.emplace_back(std::move(rebuilt));
  }
  return status;
}

Status check_whole_partitions(const OutputUrls& urls) {
  const OutputSelection* const selection = urls.get_only_dataset();
  size_t output_count = 0;
  for (const proto::Partition* partition : selection->list_partitions()) {
    output_count += partition->outputs_size();
  }
  if (output_count == urls.get_outputs().size()) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "--since needs all outputs of a partition: read dataset={} with --partition",
                    selection->get_log().get_root_url());
}

// The other selections warn of every expired partition.
std::vector<std::string> list_expiry_warnings(const OutputSelection& earlier,
                                              const OutputSelection& later) {
  std::vector<std::string> warnings;
  for (const proto::Partition& partition : later.get_snapshot().partitions()) {
    const proto::Partition& former = get_partition(earlier, partition.name());
    if (partition.is_expired() && !former.is_expired() &&
        dataset::has_changed_sources(former, partition)) {
      warnings.push_back(fmt::format(
          "dataset={} partition={}: it has expired, and its changes since version={} are left out",
          later.get_log().get_root_url(), partition.name(), earlier.get_snapshot().version()));
    }
  }
  return warnings;
}

// An empty text output may lack the header.
Result<OutputReader::Output> read_first_output(const OutputUrls& urls) {
  const auto with_records = std::ranges::find_if(urls.get_outputs(), [](const auto& output) {
    return output.member.entry->totals().record_count() > 0;
  });
  const ResolvedOutput& first =
      with_records == urls.get_outputs().end() ? urls.get_outputs()[0] : *with_records;
  RS_ASSIGN_OR_RETURN(output::Manifest manifest, first.dataset->read_manifest(first.member));
  return OutputReader::Output{first.url, std::move(manifest)};
}

}  // namespace

Result<ChangeFeed> ChangeFeed::open(const OutputUrls& urls, uint64_t since, uint64_t memory_bytes) {
  RS_RETURN_IF_ERROR(check_whole_partitions(urls));
  const OutputSelection& later = *urls.get_only_dataset();
  RS_ASSIGN_OR_RETURN(OutputSelection earlier, OutputSelection::open(later.get_log(), since));
  if (earlier.get_snapshot().version() > later.get_snapshot().version()) {
    return make_error(StatusCode::kInvalidArgument,
                      "--since is version={}, which is after version={} of --as-of",
                      earlier.get_snapshot().version(), later.get_snapshot().version());
  }
  // A feed from a vacuumed version fails at once, and not only at the first correction. No vacuum
  // releases an output of a tagged version, but a rebuild replaces one that was deleted.
  const bool is_tagged =
      std::ranges::count(later.get_log().get_snapshot().tags(), since, &proto::Tag::version) > 0;
  std::deque<OutputSelection> rebuilt_versions;
  OutputList earlier_list;
  OutputList later_list;
  for (const proto::Partition* partition : later.list_partitions()) {
    if (partition->is_expired()) continue;
    const proto::Partition& former = get_partition(earlier, partition->name());
    if (!is_tagged) RS_RETURN_IF_ERROR(earlier.select_partition(partition->name()).status());
    if (!dataset::has_changed_sources(former, *partition)) continue;
    RS_ASSIGN_OR_RETURN(const OutputSelection* const baseline,
                        find_baseline(earlier, *partition, rebuilt_versions));
    const proto::Partition& base = get_partition(*baseline, partition->name());
    earlier_list.add_changed_outputs(*baseline, base, *partition);
    later_list.add_changed_outputs(later, *partition, base);
  }
  RS_ASSIGN_OR_RETURN(auto earlier_outputs, std::move(earlier_list).read_manifests());
  RS_ASSIGN_OR_RETURN(auto later_outputs, std::move(later_list).read_manifests());
  std::vector<OutputReader::Output> all_outputs(1);
  RS_ASSIGN_OR_RETURN(all_outputs[0], read_first_output(urls));
  all_outputs.insert(all_outputs.end(), later_outputs.begin(), later_outputs.end());
  all_outputs.insert(all_outputs.end(), earlier_outputs.begin(), earlier_outputs.end());
  RS_ASSIGN_OR_RETURN(OutputReader description, OutputReader::create(std::move(all_outputs)));

  ChangeFeed feed(std::move(earlier), std::move(description));
  if (urls.has_selected_root()) feed.warnings_ = list_expiry_warnings(feed.earlier_version_, later);
  if (!earlier_outputs.empty() && !later_outputs.empty()) memory_bytes /= 2;
  if (!earlier_outputs.empty()) {
    RS_ASSIGN_OR_RETURN(feed.earlier_,
                        OutputReader::create(std::move(earlier_outputs), memory_bytes));
  }
  if (!later_outputs.empty()) {
    RS_ASSIGN_OR_RETURN(feed.later_, OutputReader::create(std::move(later_outputs), memory_bytes));
  }
  return feed;
}

Status ChangeFeed::visit_changes(const output::RecordSelection& selection,
                                 std::optional<ChangeKind> kind,
                                 const output::ChangeVisitor& visit_change) const {
  const bool has_changes =
      (earlier_ && kind != ChangeKind::kInsert) || (later_ && kind != ChangeKind::kDelete);
  if (!has_changes) return output::check_selection(selection, description_.get_format());
  return earlier_version_.explain_error(output::visit_difference(
      earlier_ ? &*earlier_ : nullptr, later_ ? &*later_ : nullptr, selection,
      [&](ChangeKind change_kind, std::string_view record) {
        return kind.value_or(change_kind) == change_kind ? visit_change(change_kind, record)
                                                         : Status();
      }));
}

Status ChangeFeed::read_changes(const output::RecordSelection& selection,
                                std::optional<ChangeKind> kind, output::ChangeEncoding encoding,
                                const output::RecordConsumer& consume) const {
  // New nights are most of a feed, and need no comparison.
  if (encoding == output::ChangeEncoding::kRecord && kind == ChangeKind::kInsert && later_ &&
      !earlier_) {
    return later_->read_records(selection, consume);
  }
  output::ChangeEncoder encoder(description_.get_format(), encoding, consume);
  RS_RETURN_IF_ERROR(
      visit_changes(selection, kind, [&](ChangeKind change_kind, std::string_view record) {
        return encoder.add_change(change_kind, record);
      }));
  return encoder.flush_changes();
}

}  // namespace rangesort::client
