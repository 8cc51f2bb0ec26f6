#include "dataset/adoption_builder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "base/late_output.h"
#include "base/upload_name.h"
#include "dataset/adoption_series.h"
#include "dataset/output_search.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "output/manifest_warnings.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;
using Sources = std::vector<proto::SourceFile>;

// Returns what `manifest` says that its output lacks.
std::vector<PendingFile> list_warnings(const output::Manifest& manifest) {
  std::vector<PendingFile> files;
  for (const output::LateFile& late : output::list_late_files(manifest)) {
    files.push_back(make_pending_url(late.url, PendingFile::LATE));
    files.back().mutable_file()->set_version(late.version);
  }
  for (const std::string& url : manifest.changed_files) {
    files.push_back(make_pending_url(url, PendingFile::CHANGED));
  }
  for (const output::OmittedFile& omitted : manifest.omitted_files) {
    files.push_back(make_pending_url(omitted.url, PendingFile::OMITTED, omitted.message));
  }
  for (const std::string& url : manifest.removed_sources) {
    files.push_back(make_pending_url(url, PendingFile::VANISHED));
  }
  // Its job could not look for late files, which the next listing does.
  if (!manifest.input_warning.empty() && manifest.removed_sources.empty() &&
      !manifest.input_urls.empty()) {
    files.push_back(
        make_pending_url(manifest.input_urls[0], PendingFile::LATE, manifest.input_warning));
  }
  return files;
}

// Returns a source with the records of the file, or null.
const KnownSource* find_equal_source(const FileFacts& facts) {
  if (has_previous_content(facts) && facts.previous->state != KnownSource::State::kReplaced) {
    return facts.previous;
  }
  return facts.equal_sources.empty() ? nullptr : facts.equal_sources.front();
}

proto::SourceRow make_row(const proto::SourceFile& file, const StandaloneOutput& output) {
  proto::SourceRow row;
  *row.mutable_file() = file;
  row.set_record_count(
      proto::count_file_records(file, output::make_record_format(output.manifest)));
  return row;
}

// A merge inherits the sources of its inputs, also of those that have dropped duplicates.
Status check_whole_sources(const StandaloneOutput& output, const proto::SourceTable& table) {
  uint64_t record_count = 0;
  for (const proto::SourceRow& row : table.rows()) record_count += row.record_count();
  if (!output.is_merge || record_count <= output.manifest.record_count) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "output={} has record_count={}, and its source files have record_count={}, but "
                    "a dataset holds only whole files",
                    output.url, output.manifest.record_count, record_count);
}

class AdoptionBuilder {
 public:
  AdoptionBuilder(const std::string& root_url, const proto::DatasetSnapshot& head,
                  const OutputsByPartition& outputs, const std::optional<std::string>& series)
      : root_url_(root_url), outputs_(outputs), series_(series), snapshot_(head) {
    for (const auto& [name, partition_outputs] : outputs) {
      for (const StandaloneOutput& output : partition_outputs) {
        for (const PendingFile& file : list_warnings(output.manifest)) watch_url(file.file().url());
        for (const proto::SourceFile& copy : output.copies) watch_url(copy.url());
      }
      if (const proto::Partition* const partition = find_partition(head, name)) {
        for (const PendingFile& file : partition->pending_files()) watch_url(file.file().url());
      }
    }
  }

  Result<Changes> build_changes(std::span<const std::string> expired_urls) && {
    const std::map<std::string, std::string> assigned_series = assign_series(snapshot_, outputs_);
    for (const auto& [name, outputs] : outputs_) {
      const proto::Partition* const logged = find_partition(snapshot_, name);
      if (logged == nullptr || (logged->outputs().empty() && logged->tables().empty())) {
        proto::Partition partition = make_partition(name);
        *partition.mutable_request() = make_partition_request(outputs);
        partition.set_series(series_.value_or(assigned_series.at(name)));
        RS_RETURN_IF_ERROR(add_to_partition(std::move(partition)));
      }
      for (const StandaloneOutput& output : outputs) RS_RETURN_IF_ERROR(add_output(name, output));
    }
    for (const std::string& url : expired_urls) {
      RS_ASSIGN_OR_RETURN(output::Manifest manifest, output::read_required_manifest(url));
      RS_RETURN_IF_ERROR(add_expired_output(url, std::move(manifest)));
    }
    for (const auto& [name, outputs] : outputs_) {
      for (const StandaloneOutput& output : outputs) {
        for (const std::string& url : output.options.excluded_output_urls())
          RS_RETURN_IF_ERROR(add_excluded_output(name, output, url));
      }
    }
    for (const auto& [name, outputs] : outputs_) {
      for (const StandaloneOutput& output : outputs) RS_RETURN_IF_ERROR(add_copies(name, output));
    }
    for (const auto& [name, outputs] : outputs_) RS_RETURN_IF_ERROR(add_warnings(name, outputs));
    return std::move(changes_);
  }

 private:
  // An adopted output that has a file, as a source or as a copy.
  struct Holder {
    const StandaloneOutput* output;
    std::string_view partition;
    std::string version;
  };

  void watch_url(const std::string& url) {
    holders_[url];
    holders_[std::string(remove_upload_suffix(url))];
  }

  void add_holder(const std::string& name, const StandaloneOutput& output,
                  const proto::SourceFile& file) {
    const auto entry = holders_.find(file.url());
    if (entry != holders_.end()) entry->second.push_back({&output, name, file.version()});
  }

  static proto::Partition make_partition(const std::string& name) {
    proto::Partition partition;
    partition.set_name(name);
    return partition;
  }

  Status apply_change(proto::DatasetChange change) {
    proto::DatasetEntry entry;
    entry.set_version(snapshot_.version());
    *entry.add_changes() = changes_.emplace_back(std::move(change));
    return apply_entry(entry, snapshot_);
  }

  Status add_to_partition(proto::Partition addition) {
    proto::DatasetChange change;
    *change.mutable_adopt() = std::move(addition);
    return apply_change(std::move(change));
  }

  Result<LookupResult> look_up_files(const std::string& name, const Sources& files) const {
    const PartitionView view(root_url_, snapshot_, name);
    return look_up_sources(view, view.partition.request(), files, {.are_files_sorted = true});
  }

  Status write_table(const StandaloneOutput& output, proto::SourceTable table,
                     proto::Partition& partition) const {
    if (table.rows().empty()) return {};
    table.set_transaction_id(fmt::format("{} {}", output.manifest.job_id, partition.name()));
    RS_ASSIGN_OR_RETURN(*partition.add_tables(), write_source_table(root_url_, table));
    return {};
  }

  Status add_output(const std::string& name, const StandaloneOutput& output) {
    RS_ASSIGN_OR_RETURN(const Sources files, read_output_sources(output));
    RS_ASSIGN_OR_RETURN(const LookupResult lookup, look_up_files(name, files));
    proto::Partition partition = make_partition(name);
    proto::SourceTable table;
    for (const FileFacts& facts : lookup.files) {
      add_holder(name, output, *facts.file);
      proto::SourceRow& row = *table.add_rows() = make_row(*facts.file, output);
      const KnownSource* source = find_equal_source(facts);
      if (source == nullptr && !facts.overlapping_sources.empty())
        source = facts.overlapping_sources[0];
      if (source == nullptr) continue;
      if (output.options.duplicate_files() == proto::DUPLICATES_KEEP) {
        row.set_is_kept_duplicate(true);
        continue;
      }
      PendingFile& pending = *partition.add_pending_files() =
          make_pending_url(facts.file->url(), PendingFile::DUPLICATED,
                           fmt::format("the other source is path={} of partition={}",
                                       source->row.file().url(), source->partition));
      *pending.mutable_file() = *facts.file;
      *pending.mutable_related_source() = source->id;
    }
    RS_RETURN_IF_ERROR(check_whole_sources(output, table));
    RS_RETURN_IF_ERROR(write_table(output, std::move(table), partition));
    partition.set_is_adopted(true);
    proto::DatasetOutput& entry = *partition.add_outputs();
    entry.set_path(output.url.substr(storage::join_url(root_url_, "").size()));
    entry.set_job_id(output.manifest.job_id);
    entry.set_commit_unix_ms(output.manifest.commit_unix_ms);
    entry.mutable_totals()->set_record_count(output.manifest.record_count);
    entry.mutable_totals()->set_checksum(output.manifest.checksum);
    for (proto::SourceTableInfo& info : *partition.mutable_tables()) {
      entry.add_table_ids(info.table_id());
      *info.mutable_totals() = entry.totals();  // Some rows may lack their checksums.
    }
    return add_to_partition(std::move(partition));
  }

  Status add_expired_output(const std::string& url, output::Manifest manifest) {
    if (!imported_urls_.insert(url).second) return {};
    RS_ASSIGN_OR_RETURN(const auto output,
                        read_standalone_output(url, std::move(manifest), nullptr));
    RS_ASSIGN_OR_RETURN(const Sources files, read_output_sources(output));
    const std::string base_name = storage::is_below_url(url, root_url_)
                                      ? url.substr(storage::join_url(root_url_, "").size())
                                      : storage::get_base_name(url);
    std::string name = base_name;
    for (int index = 1; find_partition(snapshot_, name) != nullptr; ++index) {
      name = fmt::format("{}-expired-{}", base_name, index);
    }
    PartitionView view(root_url_, snapshot_, name);
    // It keeps all files that another series lacks, since every series recognizes them.
    std::set<std::string> series;
    for (const proto::Partition& other : snapshot_.partitions()) {
      if (!other.outputs().empty()) series.insert(other.series());
    }
    if (series.size() == 1) view.partition.set_series(*series.begin());
    RS_ASSIGN_OR_RETURN(const LookupResult lookup,
                        look_up_sources(view, {}, files, {.are_files_sorted = true}));
    proto::SourceTable table;
    for (const FileFacts& facts : lookup.files) {
      if (find_equal_source(facts) == nullptr) *table.add_rows() = make_row(*facts.file, output);
    }
    if (table.rows().empty()) return {};
    proto::Partition partition = view.partition;
    partition.set_is_expired(true);
    RS_RETURN_IF_ERROR(write_table(output, std::move(table), partition));
    return add_to_partition(std::move(partition));
  }

  // The root may have been copied from a directory that still has `output` too.
  Result<bool> is_in_root_or_its_original(const StandaloneOutput& output, std::string url) const {
    if (storage::is_below_url(url, root_url_)) return true;
    const std::string path = output.url.substr(storage::join_url(root_url_, "").size());
    for (auto slash_count = std::ranges::count(path, '/'); slash_count >= 0; --slash_count) {
      url = storage::get_parent_url(url);
      const Result<output::Manifest> original = output::read_manifest(storage::join_url(url, path));
      RS_RETURN_IF_ERROR(keep_outage(original.status()));
      if (original.ok() && original->job_id == output.manifest.job_id) return true;
    }
    return false;
  }

  // The job of an output did not record the files that it left to the one at `url`.
  Status add_excluded_output(const std::string& name, const StandaloneOutput& output,
                             const std::string& url) {
    RS_ASSIGN_OR_RETURN(const bool is_in_root, is_in_root_or_its_original(output, url));
    if (!is_in_root) {
      Result<output::Manifest> manifest = output::read_manifest(url);
      if (!absl::IsNotFound(manifest.status())) {
        RS_RETURN_IF_ERROR(manifest.status());
        if (is_copy_of_logged_output(snapshot_, *manifest)) return {};
        return add_expired_output(url, *std::move(manifest));
      }
    }
    // The dataset may have moved, so the name decides.
    const std::string base_name = storage::get_base_name(url);
    const auto has_name = [&](const auto& path) {
      return storage::get_base_name(path) == base_name;
    };
    const auto has_output = [&](const proto::Partition& partition) {
      if (partition.name() == name && base_name == storage::get_base_name(output.url)) return false;
      return std::ranges::any_of(partition.outputs(), has_name, &proto::DatasetOutput::path) ||
             ((partition.is_expired() || !partition.retired_outputs().empty()) &&
              has_name(partition.name()));
    };
    if (!is_other_night(base_name, storage::get_base_name(name)) &&
        std::ranges::none_of(snapshot_.partitions(), has_output)) {
      missing_holder_urls_.emplace(name, url);
    }
    return {};
  }

  // The nightly scripts excluded the neighbouring nights, which have inputs of their own.
  static bool is_other_night(std::string_view output_name, std::string_view name) {
    const std::string_view other_name = get_first_output_url(output_name);
    return other_name != name && other_name.size() == name.size() &&
           remove_digits(other_name) == remove_digits(name);
  }

  Status add_copies(const std::string& name, const StandaloneOutput& output) {
    RS_ASSIGN_OR_RETURN(Sources copies, read_skipped_copies(output));
    // Only the last row for a URL counts, and the sources come before all aliases.
    std::erase_if(copies, [&](const proto::SourceFile& copy) {
      return std::ranges::any_of(holders_[copy.url()], [&](const Holder& holder) {
        return holder.partition == name &&
               (holder.version == copy.version() ||
                holder.output->manifest.commit_unix_ms >= output.manifest.commit_unix_ms);
      });
    });
    RS_ASSIGN_OR_RETURN(const LookupResult lookup, look_up_files(name, copies));
    const absl::flat_hash_set<std::string_view> own_urls(output.own_copy_urls.begin(),
                                                         output.own_copy_urls.end());
    proto::Partition partition = make_partition(name);
    proto::SourceTable table;
    for (const FileFacts& facts : lookup.files) {
      if (const KnownSource* const source = find_equal_source(facts)) {
        add_holder(name, output, *facts.file);
        *(*table.add_rows() = make_row(*facts.file, output)).mutable_original() = source->id;
      } else if (facts.previous == nullptr && !own_urls.contains(facts.file->url())) {
        PendingFile& pending = *partition.add_pending_files() =
            make_pending_url(facts.file->url(), PendingFile::ORPHANED,
                             fmt::format("output={} skipped it as a copy", output.url));
        *pending.mutable_file() = *facts.file;
      }
    }
    RS_RETURN_IF_ERROR(write_table(output, std::move(table), partition));
    if (partition.tables().empty() && partition.pending_files().empty()) return {};
    return add_to_partition(std::move(partition));
  }

  // `output` has reported `pending`, or is null for an entry of the log. An equal URL alone proves
  // nothing in another partition: a depot may use one name every day.
  bool is_resolved(const PendingFile& pending, const std::string& name,
                   const StandaloneOutput* output) const {
    const auto resolves = [&](const Holder& holder) {
      if (holder.output == output) return false;
      const bool is_earlier = output != nullptr && holder.output->manifest.commit_unix_ms <
                                                       output->manifest.commit_unix_ms;
      // That output still has the records of a source that was deleted from the input.
      if (pending.reason() == PendingFile::VANISHED && is_earlier) return true;
      if (holder.partition != name)
        return !holder.version.empty() && holder.version == pending.file().version();
      return !is_earlier;
    };
    const std::string& url = pending.file().url();
    return std::ranges::any_of(holders_.at(url), resolves) ||
           std::ranges::any_of(holders_.at(std::string(remove_upload_suffix(url))), resolves);
  }

  Status add_warnings(const std::string& name, std::span<const StandaloneOutput> outputs) {
    const PartitionView view(root_url_, snapshot_, name);
    proto::DatasetChange change;
    proto::PendingChange& pending = *change.mutable_pending();
    pending.set_partition(name);
    for (const PendingFile& file : view.partition.pending_files()) {
      if (is_ended_by_url(file) && file.reason() != PendingFile::ORPHANED &&
          is_resolved(file, name, nullptr)) {
        *pending.add_resolved() = make_pending_url(file.file().url(), file.reason());
      }
    }
    for (const StandaloneOutput& output : outputs) {
      for (PendingFile& file : list_warnings(output.manifest)) {
        if (!is_resolved(file, name, &output)) *pending.add_added() = std::move(file);
      }
    }
    if (const auto holder = missing_holder_urls_.find(name); holder != missing_holder_urls_.end()) {
      RS_ASSIGN_OR_RETURN(const auto files, list_present_files(view.partition.request()));
      RS_ASSIGN_OR_RETURN(const auto records, find_url_records<proto::InputFile>(
                                                  view, view.partition.request(), files));
      for (size_t index = 0; index < files.size(); ++index) {
        if (records[index].has_previous_row() || records[index].source_hash ||
            proto::is_empty_file(files[index]))
          continue;
        *pending.add_added() =
            make_pending_url(files[index].url(), PendingFile::ORPHANED,
                             fmt::format("output={} may have held it", holder->second));
      }
    }
    return is_empty_change(pending) ? Status() : apply_change(std::move(change));
  }

  const std::string& root_url_;
  const OutputsByPartition& outputs_;
  const std::optional<std::string>& series_;
  proto::DatasetSnapshot snapshot_;  // With `changes_`.
  Changes changes_;
  // By URL. Only for the files that a warning names, and for the skipped copies.
  absl::flat_hash_map<std::string, std::vector<Holder>> holders_;
  std::set<std::string> imported_urls_;
  std::map<std::string, std::string> missing_holder_urls_;  // By partition.
};

}  // namespace

Result<Changes> build_adoption(const std::string& root_url, const proto::DatasetSnapshot& head,
                               const OutputsByPartition& outputs,
                               const std::optional<std::string>& series,
                               std::span<const std::string> expired_urls) {
  if (outputs.empty() && expired_urls.empty()) return Changes();
  return AdoptionBuilder(root_url, head, outputs, series).build_changes(expired_urls);
}

}  // namespace rangesort::dataset
