#include "scheduler/jobs/input_reconciliation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/file_version.h"
#include "input/file_names.h"
#include "partition/mapped_input.h"
#include "partition/splits.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "scheduler/jobs/job_identity.h"

namespace rangesort::scheduler {
namespace {

// The names that a listing has seen and left out, which may be directories.
class OmittedNames {
 public:
  explicit OmittedNames(const proto::Provenance& provenance) {
    for (const proto::SkippedFile& file : provenance.skipped_files()) urls_.insert(file.url());
    for (const proto::BadFile& file : provenance.bad_files()) urls_.insert(file.url());
  }

  bool contains_file(std::string_view url) const {
    for (size_t size = url.size(); size > 0 && size != std::string_view::npos;
         size = url.rfind('/', size - 1)) {
      if (urls_.contains(url.substr(0, size))) return true;
    }
    return false;
  }

 private:
  absl::flat_hash_set<std::string_view> urls_;
};

void log_input_change(Context& context, const proto::JobRecord& job,
                      std::vector<proto::InputFile> files, proto::Provenance provenance,
                      const std::vector<proto::Split>& splits, uint32_t change_count) {
  proto::LogRecord record;
  proto::InputChange& change = *record.mutable_input_change();
  change.mutable_splits()->Add(splits.begin(), splits.end());
  *change.mutable_input() = proto::pack_input_set(std::move(files));
  *change.mutable_input()->mutable_provenance() = std::move(provenance);
  change.set_input_change_count(change_count);
  context.update_job(job, std::move(record));
}

// The samples depend on the job's other outputs, and on no record.
bool has_same_order(const proto::SortedRange& left, const proto::SortedRange& right) {
  return left.block_digest() == right.block_digest() &&
         left.first_ordinal() == right.first_ordinal();
}

// Returns InputFile.checksum, which a published input list has only in the range's digest.
uint64_t get_range_checksum(const proto::InputFile& file) {
  return file.checksum() != 0 || file.sorted_output_url().empty() ? file.checksum()
                                                                  : file.digest().checksum();
}

void append_input_change(Context& context, const proto::JobRecord& job,
                         std::vector<proto::InputFile> files, proto::Provenance provenance,
                         const std::vector<proto::Split>& splits, uint32_t change_count) {
  const std::string message =
      fmt::format("input_files={} retained_maps={} dropped_maps={}", files.size(), splits.size(),
                  job.splits_size() - splits.size());
  log_input_change(context, job, std::move(files), std::move(provenance), splits, change_count);
  context.record_event(job, "input_reconciled", message);
}

// Returns the splits that `files` retain, and records the mapped files of the others. Such a file
// may vanish before its next map, and is then a removed source all the same.
std::vector<proto::Split> retain_splits(const proto::JobRecord& job,
                                        std::span<const proto::InputFile> files,
                                        proto::Provenance& provenance) {
  std::vector<proto::Split> splits = partition::find_retained_splits(job, files);
  absl::flat_hash_set<uint64_t> retained_ids;
  for (const proto::Split& split : splits) retained_ids.insert(split.id());
  std::vector<bool> is_dropped(job.packed_inputs().file_count());
  for (const proto::Split& split : job.splits()) {
    if (retained_ids.contains(split.id())) continue;
    std::fill_n(is_dropped.begin() + split.first_file_index(), split.file_count(), true);
  }
  absl::flat_hash_set<std::string_view> urls;
  provenance.clear_dropped_sources();
  absl::flat_hash_set<uint64_t> checksums;
  const auto record_files = [&](const auto& is_selected) {
    const auto record_file = [&](uint32_t index, const proto::InputFile& file) {
      if (!file.has_digest() || file.size_bytes() == 0 || !is_selected(index, file)) return;
      urls.insert((*provenance.add_dropped_sources() = proto::make_source_file(file)).url());
      checksums.insert(file.digest().checksum());
    };
    partition::visit_mapped_files(job, record_file, partition::MapResults::kAnyVersion);
  };
  record_files([&](uint32_t index, const proto::InputFile&) { return is_dropped[index]; });
  // The seal must not take a copy that the job already had for the new name of a dropped file.
  if (!checksums.empty() &&
      job.request().input_options().duplicate_files() == proto::DUPLICATES_KEEP) {
    record_files([&](uint32_t index, const proto::InputFile& file) {
      return !is_dropped[index] && checksums.contains(file.digest().checksum());
    });
  }
  for (const proto::SourceFile& source : job.provenance().dropped_sources()) {
    if (!urls.contains(source.url())) *provenance.add_dropped_sources() = source;
  }
  return splits;
}

void reconcile_input(Context& context, const proto::JobRecord& job,
                     std::vector<proto::InputFile> files, proto::Provenance provenance,
                     uint32_t change_count) {
  const std::vector<proto::Split> splits = retain_splits(job, files, provenance);
  append_input_change(context, job, std::move(files), std::move(provenance), splits, change_count);
}

// The listing may also have the sources of an output that is late.
bool has_same_inheritance(const proto::Provenance& known, const proto::Provenance& listed) {
  const auto hash_source = [](const proto::SourceFile& source) {
    return absl::HashOf(source.url(), source.version(), source.digest().checksum());
  };
  absl::flat_hash_set<size_t> source_hashes;
  for (const auto& source : listed.inherited_sources()) source_hashes.insert(hash_source(source));
  return known.inherited_lists().SerializeAsString() ==
             listed.inherited_lists().SerializeAsString() &&
         includes_values(listed.unknown_source_urls(), known.unknown_source_urls()) &&
         std::ranges::all_of(known.inherited_sources(), [&](const proto::SourceFile& source) {
           return source_hashes.contains(hash_source(source));
         });
}

// The seal drops those whose content turns out to be in another file.
void add_removed_sources(const proto::JobRecord& job, std::span<const proto::InputFile> files,
                         std::span<const std::string> sorted_urls, proto::Provenance& provenance) {
  const OmittedNames omitted_names(provenance);
  const input::InputMatcher input_matcher(job.request());
  absl::flat_hash_set<std::string> known_urls(sorted_urls.begin(), sorted_urls.end());
  for (const proto::InputFile& file : files) known_urls.insert(file.url());
  for (const proto::SourceFile& source : provenance.removed_sources()) {
    known_urls.insert(source.url());
  }
  for (const proto::SourceFile& source : provenance.dropped_sources()) {
    if (!known_urls.contains(source.url()) && !omitted_names.contains_file(source.url()) &&
        input_matcher.is_selected(source.url())) {
      *provenance.add_removed_sources() = source;
    }
  }
  auto& sources = *provenance.mutable_removed_sources();
  std::sort(sources.pointer_begin(), sources.pointer_end(),
            [](const auto* left, const auto* right) { return left->url() < right->url(); });
}

}  // namespace

InputDifference::InputDifference(const proto::JobRecord& job,
                                 std::span<const proto::InputFile> listed_files, Inodes inodes) {
  absl::flat_hash_map<std::string_view, const proto::InputFile*> files_by_url;
  // An unchanged listing needs no map, which would block the event loop for 1 s per million files.
  const auto find_file = [&](uint32_t index, const std::string& url) {
    if (index < listed_files.size() && listed_files[index].url() == url)
      return &listed_files[index];
    if (files_by_url.empty()) {
      files_by_url.reserve(listed_files.size());
      for (const proto::InputFile& file : listed_files) files_by_url[file.url()] = &file;
    }
    const auto entry = files_by_url.find(url);
    return entry == files_by_url.end() ? nullptr : entry->second;
  };
  const auto is_pinned_version =
      inodes == Inodes::kIgnored ? is_same_version_ignoring_inode : is_same_version;
  const proto::PinnedInputs inputs(job);
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    const proto::InputFile& pinned = inputs.get_file(index);
    const proto::InputFile* const listed = find_file(index, pinned.url());
    if (listed == nullptr) {
      missing_indexes.push_back(index);
      continue;
    }
    const proto::InputFile& file = *listed;
    const bool has_same_size = proto::get_stored_bytes(file) == proto::get_stored_bytes(pinned);
    // A finished job reads nothing again for a later checksum file.
    const bool has_same_hashes =
        job.state() == proto::SUCCEEDED ||
        std::ranges::equal(file.expected_hashes(), pinned.expected_hashes());
    // A published input list has neither of these two fields.
    const bool may_be_published =
        job.state() == proto::SUCCEEDED && !pinned.has_sorted_range() && !pinned.has_sources();
    const bool has_same_range =
        (!pinned.has_sorted_range() ||
         has_same_order(pinned.sorted_range(), file.sorted_range())) &&
        (may_be_published || partition::hash_sources(pinned) == partition::hash_sources(file));
    if (has_same_size && has_same_hashes && has_same_range &&
        is_pinned_version(pinned.version(), file.version()))
      continue;
    if (!has_same_size || !has_same_hashes || file.header_bytes() != pinned.header_bytes() ||
        file.checksum() != get_range_checksum(pinned) || !has_same_range) {
      resized_indexes.push_back(index);
    } else {
      other_versions.emplace_back(index, file.version());
    }
  }
}

Status InputDifference::describe_first(const proto::JobRecord& job,
                                       const proto::Provenance& listed_provenance) const {
  const auto describe_file = [&](uint32_t index, std::string_view change) {
    const std::string url = proto::PinnedInputs(job).get_file(index).url();
    return make_path_error(StatusCode::kAborted, url, "path={} {}", url, change);
  };
  if (!missing_indexes.empty()) {
    const bool is_omitted =
        OmittedNames(listed_provenance)
            .contains_file(proto::PinnedInputs(job).get_file(missing_indexes[0]).url());
    return describe_file(missing_indexes[0],
                         is_omitted ? "is now skipped or a bad file" : "no longer exists");
  }
  if (!resized_indexes.empty())
    return describe_file(resized_indexes[0], "has a different size, header or checksum");
  return describe_file(other_versions[0].first, "has a different version");
}

bool has_skipped_duplicates(const proto::JobRecord& job) {
  return std::ranges::count(job.provenance().skipped_files(), proto::SkippedFile::DUPLICATE,
                            &proto::SkippedFile::reason) > 0;
}

bool can_keep_files(const proto::JobRecord& job, const InputDifference& difference,
                    const proto::Provenance& listed_provenance) {
  return (difference.is_empty() || (difference.has_same_files() && !has_skipped_duplicates(job))) &&
         has_same_inheritance(job.provenance(), listed_provenance);
}

void replace_request(Context& context, const proto::JobRecord& job, proto::JobRequest request,
                     int64_t deadline_unix_ms, bool discards_plan) {
  request.set_stores_sources(job.request().stores_sources());
  proto::LogRecord record;
  proto::RequestChange& change = *record.mutable_request_change();
  change.set_request_tag(compute_request_tag(job, request));
  change.set_deadline_unix_ms(deadline_unix_ms);
  change.set_discards_plan(discards_plan ||
                           request.text_format().header() != job.request().text_format().header());
  *change.mutable_request() = std::move(request);
  context.update_job(job, std::move(record));
}

void replace_input(Context& context, const proto::JobRecord& job,
                   std::vector<proto::InputFile> files, proto::Provenance provenance,
                   std::span<const std::string> sorted_urls, uint32_t change_count) {
  const std::vector<proto::Split> splits = retain_splits(job, files, provenance);
  add_removed_sources(job, files, sorted_urls, provenance);
  append_input_change(context, job, std::move(files), std::move(provenance), splits, change_count);
}

void update_versions(Context& context, const proto::JobRecord& job,
                     const InputDifference& difference, uint32_t change_count) {
  std::vector<proto::InputFile> files = proto::PinnedInputs(job).copy_files();
  for (const auto& [index, version] : difference.other_versions) files[index].set_version(version);
  reconcile_input(context, job, std::move(files), job.provenance(), change_count);
}

void omit_files(Context& context, const proto::JobRecord& job,
                const std::function<bool(const proto::InputFile&, proto::Provenance&)>& omit_file) {
  std::vector<proto::InputFile> files = proto::PinnedInputs(job).copy_files();
  proto::Provenance provenance = job.provenance();
  std::erase_if(files, [&](const proto::InputFile& file) { return omit_file(file, provenance); });
  reconcile_input(context, job, std::move(files), std::move(provenance), job.input_change_count());
}

void reread_files(Context& context, const proto::JobRecord& job,
                  const std::set<uint32_t>& file_indexes) {
  std::vector<proto::Split> splits(job.splits().begin(), job.splits().end());
  for (proto::Split& split : splits) {
    const auto index = file_indexes.lower_bound(split.first_file_index());
    if (index != file_indexes.end() && *index < split.first_file_index() + split.file_count()) {
      split.set_reread_count(split.reread_count() + 1);
    }
  }
  append_input_change(context, job, proto::PinnedInputs(job).copy_files(), job.provenance(), splits,
                      job.input_change_count() + 1);
}

void restart_text_parts(Context& context, const proto::JobRecord& job,
                        const std::map<uint64_t, uint64_t>& start_offsets) {
  const proto::PinnedInputs inputs(job);
  std::vector<proto::Split> splits(job.splits().begin(), job.splits().end());
  for (proto::Split& split : splits) {
    const auto start = start_offsets.find(split.id());
    if (start == start_offsets.end()) continue;
    split.set_record_start_offset(start->second);
    partition::set_split_id(job, inputs, split);
  }
  log_input_change(context, job, inputs.copy_files(), job.provenance(), splits,
                   job.input_change_count());
  context.record_event(job, "parts_restarted",
                       fmt::format("map_count={}: they did not start where the previous part ended",
                                   start_offsets.size()));
}

void halve_splits(Context& context, const proto::JobRecord& job,
                  const std::set<uint64_t>& split_ids, std::string_view reason) {
  const proto::PinnedInputs inputs(job);
  std::vector<proto::Split> splits;
  for (const proto::Split& split : job.splits()) {
    if (split_ids.contains(split.id())) {
      std::ranges::copy(partition::halve_split(job, inputs, split), std::back_inserter(splits));
    } else {
      splits.push_back(split);
    }
  }
  log_input_change(context, job, inputs.copy_files(), job.provenance(), splits,
                   job.input_change_count());
  context.record_event(job, "maps_divided",
                       fmt::format("map_count={}: {}", split_ids.size(), reason));
}

std::optional<std::string> find_lost_file(const proto::JobRecord& job,
                                          const InputDifference& difference,
                                          std::span<const proto::InputFile> listed_files,
                                          const proto::Provenance& listed_provenance) {
  if (difference.missing_indexes.empty()) return std::nullopt;
  // A rename keeps the size, the modification time and the inode, or the ETag.
  const auto get_identity = [](const proto::InputFile& file) {
    return std::pair(proto::get_stored_bytes(file), remove_change_time(file.version()));
  };
  absl::flat_hash_set<std::pair<uint64_t, std::string>> identities;
  for (const proto::InputFile& file : listed_files) identities.insert(get_identity(file));
  const OmittedNames omitted_names(listed_provenance);
  std::optional<std::string> url;
  const auto check_file = [&](uint32_t index, const proto::InputFile& file) {
    if (!url && std::ranges::binary_search(difference.missing_indexes, index) &&
        !file.has_digest() && !omitted_names.contains_file(file.url()) &&
        !identities.contains(get_identity(file))) {
      url = file.url();
    }
  };
  partition::visit_mapped_files(job, check_file, partition::MapResults::kAnyVersion);
  return url;
}

}  // namespace rangesort::scheduler
