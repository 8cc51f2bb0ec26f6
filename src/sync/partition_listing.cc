#include "sync/partition_listing.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "dataset/source_table.h"
#include "input/file_digest.h"
#include "input/file_names.h"
#include "input/record_scanner.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"

namespace rangesort::sync {
namespace {

using proto::PendingFile;

// Amortizes the latency of a request.
constexpr uint64_t kReadBufferBytes = 2 * kMiB;

absl::flat_hash_set<uint64_t> hash_withdrawn_sources(const proto::DatasetSnapshot& snapshot) {
  absl::flat_hash_set<uint64_t> hashes;
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::Retraction& retraction : partition.retractions()) {
      if (retraction.kind() != proto::Retraction::WITHDRAWN) continue;
      hashes.insert(dataset::hash_source_id(retraction.source()));
    }
  }
  return hashes;
}

// Returns the entry that says what reading the file would find, if there is one.
std::optional<PendingFile> find_unchanged_entry(
    const absl::flat_hash_map<std::string_view, const PendingFile*>& entries,
    const proto::InputFile& file, const proto::JobRequest& request, const FileCache& cache) {
  const auto entry = entries.find(file.url());
  if (entry == entries.end()) return std::nullopt;
  PendingFile pending = *entry->second;
  const uint64_t hash = dataset::hash_read_conditions(file, request);
  if (pending.conditions_hash() == hash) return pending;
  if (pending.reason() != PendingFile::OMITTED || !cache.mapped_hashes.contains(hash)) {
    return std::nullopt;
  }
  // Only this command knows the checksums against which its job has found the file malformed.
  if (pending.file().version() == file.version()) pending.set_conditions_hash(hash);
  return pending;
}

Status remove_discarded_files(const dataset::PartitionView& view,
                              std::vector<proto::InputFile>& files) {
  const std::string& table_id = view.partition.discarded_table_id();
  if (table_id.empty() || files.empty()) return {};
  RS_ASSIGN_OR_RETURN(const auto entries, dataset::read_url_index(view.root_url, table_id));
  absl::flat_hash_set<uint64_t> hashes;
  for (const dataset::UrlIndexEntry& entry : entries) hashes.insert(entry.version_hash);
  std::erase_if(
      files, [&](const auto& file) { return hashes.contains(dataset::hash_file_version(file)); });
  return {};
}

Status remove_known_files(const dataset::PartitionView& view, const proto::JobRequest& request,
                          const FileCache& cache, std::vector<proto::InputFile>& files,
                          PartitionListing& listing) {
  listing = {};
  if (request.input_urls_size() > 1) dataset::remove_repeated_urls(files);
  RS_RETURN_IF_ERROR(remove_discarded_files(view, files));
  RS_ASSIGN_OR_RETURN(const std::vector<dataset::UrlRecord> records,
                      dataset::find_url_records<proto::InputFile>(view, request, files));
  const absl::flat_hash_set<uint64_t> withdrawn_hashes = hash_withdrawn_sources(view.snapshot);
  absl::flat_hash_map<std::string_view, const PendingFile*> entries;
  for (const PendingFile& pending : view.partition.pending_files()) {
    if (pending.conditions_hash() != 0 || pending.reason() == PendingFile::OMITTED) {
      entries[pending.file().url()] = &pending;
    }
  }
  std::vector<proto::InputFile> unknown_files;
  for (size_t index = 0; index < files.size(); ++index) {
    proto::InputFile& file = files[index];
    const dataset::UrlRecord& record = records[index];
    listing.files_hash += dataset::hash_file_version(file);
    if (record.source_hash) {
      listing.known_source_hashes.push_back(*record.source_hash);
      if (withdrawn_hashes.contains(*record.source_hash)) {
        listing.withdrawn_urls.push_back(file.url());
      }
    } else if (auto pending = find_unchanged_entry(entries, file, request, cache)) {
      listing.unchanged_pending_files.push_back(*std::move(pending));
    } else if (!file.is_absent() || !record.has_previous_row()) {
      if (record.has_previous_row()) listing.changed_urls.insert(file.url());
      if (!view.partition.outputs().empty()) {
        listing.conditions[file.url()] = {file.version(),
                                          dataset::hash_read_conditions(file, request)};
      }
      unknown_files.push_back(std::move(file));
    }
  }
  files = std::move(unknown_files);
  return {};
}

Status make_stop_error() { return absl::CancelledError("the command was interrupted"); }

// Applies the checks of a map, so that the result can be recorded as a map's would.
Result<proto::SourceFile> read_file(const proto::InputFile& file, const proto::JobRequest& request,
                                    const std::stop_token& stop_token) {
  if (request.has_text_format()) {
    return input::read_text_source(file, proto::make_record_format(request), stop_token);
  }
  const input::RecordFormat format{request.record_size(),
                                   request.input_options().record_terminator()};
  storage::ExtentList extents;
  *extents.Add() = storage::make_whole_extent(file);
  input::RecordScanner scanner(/*split_id=*/0, extents.size(), format);
  proto::SourceFile source;
  input::InputReader reader(
      extents, {.format = format, .checks_headers = true, .checks_hashes = true},
      {.add_records = [&](const input::RecordBlock& block) { return scanner.add_records(block); },
       .end_extent =
           [&](int, const proto::InputFile& ended_file, const Status& status) {
             source = proto::make_source_file(ended_file);
             return status;
           },
       .set_progress =
           [&](double) { return stop_token.stop_requested() ? make_stop_error() : Status(); }});
  std::vector<std::byte> buffer(kReadBufferBytes);
  RS_RETURN_IF_ERROR(reader.read_all_records(buffer));
  const proto::MappedSplit::Content& content = scanner.get_split().contents(0);
  source.set_size_bytes(content.size_bytes());
  *source.mutable_digest() = content.digest();
  provenance::finish_digest(*source.mutable_digest());
  return source;
}

}  // namespace

Result<PartitionListing> list_partition(const dataset::PartitionView& view,
                                        const proto::JobRequest& request, const FileCache& cache,
                                        const std::stop_token& stop_token,
                                        input::ChecksumSearchCache* search_cache) {
  PartitionListing listing;
  if (request.input_urls().empty()) return listing;
  proto::JobRequest listed_request = request;
  listed_request.set_allow_empty(true);
  Status log_status;
  Result<input::InputListing> input = input::inspect_inputs(
      listed_request,
      {.stop_token = stop_token, .search_cache = search_cache, .filter_files = [&](auto& files) {
         return log_status = remove_known_files(view, request, cache, files, listing);
       }});
  RS_RETURN_IF_ERROR(log_status);  // The listing would make a damaged table a refusal.
  if (stop_token.stop_requested()) return make_stop_error();
  // Only an output without records would need the format that no file shows.
  if (get_attached_reason(input.status()) == kReasonNoFiles && !request.allow_empty()) {
    input = input::InputListing{.is_complete = true};
  }
  RS_ASSIGN_OR_RETURN(listing.input, std::move(input));
  return listing;
}

absl::flat_hash_set<uint64_t> hash_listed_urls(const PartitionListing& listing) {
  const input::InputListing& input = listing.input;
  absl::flat_hash_set<uint64_t> hashes;
  for (const proto::InputFile& file : input.files) hashes.insert(dataset::hash_url(file.url()));
  for (const proto::BadFile& file : input.provenance.bad_files())
    hashes.insert(dataset::hash_url(file.url()));
  for (const std::string& url : input.sorted_urls) hashes.insert(dataset::hash_url(url));
  return hashes;
}

std::map<std::string, std::string> list_refused_names(const PartitionListing& listing,
                                                      const proto::JobRequest& request) {
  std::map<std::string, std::string> messages_by_url;
  if (listing.input.refusal.ok()) return messages_by_url;
  const auto add_name = [&](const std::string& url) {
    const input::NameKind kind = input::classify_name(url);
    if (kind == input::NameKind::kData || input::is_included(request.input_options(), url) ||
        input::is_excluded(request.input_options(), url) ||
        input::is_checksum_file(request.input_options(), url) ||
        std::ranges::count(request.input_urls(), url) > 0) {
      return;
    }
    messages_by_url[url] = fmt::format("input={}: {}", url, input::describe_reserved_name(kind));
  };
  for (const proto::InputFile& file : listing.input.files) add_name(file.url());
  add_name(get_attached_path(listing.input.refusal));
  return messages_by_url;
}

uint64_t hash_listing(const PartitionListing& listing) {
  const std::hash<std::string> hash_text;
  uint64_t hash = hash_text(get_message(listing.input.refusal));
  for (const proto::InputFile& file : listing.input.files) hash += dataset::hash_file_version(file);
  for (const PendingFile& pending : listing.unchanged_pending_files) {
    hash += dataset::hash_file_version(pending.file());
  }
  for (const proto::BadFile& file : listing.input.provenance.bad_files()) {
    hash += hash_text(file.message());
  }
  return hash;
}

Status read_files(std::span<const proto::InputFile> files, const proto::JobRequest& request,
                  FileCache& cache, const std::stop_token& stop_token) {
  std::vector<proto::InputFile> unread_files;
  for (const proto::InputFile& file : files) {
    if (cache.contents.contains(dataset::hash_read_conditions(file, request))) continue;
    unread_files.push_back(file);
  }
  std::vector<Result<proto::SourceFile>> contents(unread_files.size());
  // A zstd window has up to 128 MiB.
  const bool has_zstd =
      std::ranges::count(unread_files, proto::COMPRESSION_ZSTD, &proto::InputFile::compression) > 0;
  RS_RETURN_IF_ERROR(run_in_parallel(
      contents.size(), has_zstd ? 2 : kStorageConcurrency, [&](size_t index, size_t) {
        contents[index] = read_file(unread_files[index], request, stop_token);
        if (stop_token.stop_requested()) return make_stop_error();
        // An I/O error may be the outage of one server, and so makes no file bad.
        const Status& status = contents[index].status();
        return absl::IsInternal(status) ? change_error_code(status, StatusCode::kUnavailable)
                                        : keep_outage(status);
      }));
  for (size_t index = 0; index < contents.size(); ++index) {
    cache.contents[dataset::hash_read_conditions(unread_files[index], request)] =
        std::move(contents[index]);
  }
  return {};
}

}  // namespace rangesort::sync
