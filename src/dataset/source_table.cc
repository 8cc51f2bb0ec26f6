#include "dataset/source_table.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>

#include "base/file_version.h"
#include "base/runtime.h"
#include "dataset/metadata_files.h"
#include "proto/input_file.h"
#include "sort/byte_hash.h"

namespace rangesort::dataset {
namespace {

constexpr std::string_view kTableSuffix = ".table";
constexpr std::string_view kChecksumIndexSuffix = ".checksums";
constexpr std::string_view kUrlIndexSuffix = ".urls";
constexpr std::string_view kEndIndexSuffix = ".ends";

// An index file is an array of these structures.
static_assert(std::endian::native == std::endian::little && sizeof(UrlIndexEntry) == 32 &&
              sizeof(provenance::EndChecksums) == 32);

uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  return sort::hash_bytes(std::as_bytes(std::span(text)), seed);
}

// FUSE and CIFS mounts renumber their inodes.
template <typename File>
uint64_t hash_version(const File& file) {
  const std::string_view version = file.version();
  const std::string_view change_time = version.substr(remove_change_time(version).size());
  const uint64_t hash = hash_text(file.url(), proto::get_stored_bytes(file));
  return hash_text(change_time, hash_text(get_version_time_or_etag(version), hash));
}

std::string get_table_url(const std::string& root_url, const std::string& table_id,
                          std::string_view suffix) {
  return get_metadata_url(root_url, fmt::format("sources/{}{}", table_id, suffix));
}

std::vector<uint64_t> make_checksum_index(const proto::SourceTable& table,
                                          const std::string& /*table_id*/) {
  std::vector<uint64_t> checksums;
  checksums.reserve(table.rows_size());
  for (const proto::SourceRow& row : table.rows()) {
    checksums.push_back(row.has_original() ? 0 : get_identity_checksum(row.file().digest()));
  }
  return checksums;
}

std::vector<UrlIndexEntry> make_url_index(const proto::SourceTable& table,
                                          const std::string& table_id) {
  std::vector<UrlIndexEntry> entries;
  entries.reserve(table.rows_size());
  proto::SourceId own_id;
  own_id.set_table_id(table_id);
  for (const proto::SourceRow& row : table.rows()) {
    const proto::SourceFile& file = row.file();
    own_id.set_index(row.has_original() ? row.original().index() : entries.size());
    const bool is_foreign = !row.original().table_id().empty();
    entries.push_back({hash_url(file.url()), hash_file_version(file),
                       hash_source_id(is_foreign ? row.original() : own_id),
                       row.is_moved() ? UrlIndexEntry::kMovedMarker
                                      : hash_expected_checksums(file.expected_hashes())});
  }
  return entries;
}

std::vector<provenance::EndChecksums> make_end_index(const proto::SourceTable& table,
                                                     const std::string& /*table_id*/) {
  std::vector<provenance::EndChecksums> entries(table.rows_size());
  for (int index = 0; index < table.rows_size(); ++index) {
    const proto::SourceRow& row = table.rows(index);
    if (!row.has_original())
      entries[index] = provenance::compute_end_checksums(row.file().digest());
  }
  return entries;
}

// The parts add up to the table's encoding. A coordinator cannot spare the memory for all of that
// beside the rows; see journal/coordinator-memory.md.
void serialize_in_parts(proto::SourceTable& table, bool frees_rows,
                        absl::FunctionRef<void(const std::string&)> add_part) {
  constexpr int kRowsPerPart = 4096;
  proto::SourceTable part;
  part.set_transaction_id(table.transaction_id());
  add_part(part.SerializeAsString());
  for (int first = 0; first < table.rows_size(); first += kRowsPerPart) {
    part = {};
    for (int index = first; index < std::min(first + kRowsPerPart, table.rows_size()); ++index) {
      part.add_rows()->Swap(table.mutable_rows(index));
    }
    add_part(part.SerializeAsString());
    if (frees_rows) {
      part = {};
      if (table.rows_size() > kRowsPerPart) release_free_memory();
    }
    for (int index = 0; index < part.rows_size(); ++index) {
      part.mutable_rows(index)->Swap(table.mutable_rows(first + index));
    }
  }
}

std::string compute_table_id(proto::SourceTable& table) {
  sort::ByteHasher hasher;
  serialize_in_parts(table, /*frees_rows=*/false, [&](const std::string& part) {
    hasher.add_bytes(std::as_bytes(std::span(part)));
  });
  return fmt::format("{:016x}", hasher.get_hash());
}

template <typename Entry>
Status write_index(const std::string& url, const std::vector<Entry>& entries) {
  return write_checked_file(
      url, {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)});
}

Result<std::string> read_table_file(const std::string& url, MetadataReader* reader) {
  return reader != nullptr ? reader->read_file(url) : read_checked_file(url);
}

template <typename Entry>
Result<std::vector<Entry>> read_index(const std::string& root_url, const std::string& table_id,
                                      std::string_view suffix, MetadataReader* reader,
                                      std::vector<Entry> (*make_index)(const proto::SourceTable&,
                                                                       const std::string&)) {
  const Result<std::string> content =
      read_table_file(get_table_url(root_url, table_id, suffix), reader);
  if (absl::IsNotFound(content.status()) || absl::IsDataLoss(content.status())) {
    RS_ASSIGN_OR_RETURN(const proto::SourceTable table, read_source_table(root_url, table_id));
    std::vector<Entry> entries = make_index(table, table_id);
    if (suffix == kEndIndexSuffix) {
      write_index(get_table_url(root_url, table_id, suffix), entries).IgnoreError();
    }
    return entries;
  }
  RS_RETURN_IF_ERROR(content.status());
  std::vector<Entry> entries(content->size() / sizeof(Entry));
  std::copy_n(content->data(), entries.size() * sizeof(Entry),
              reinterpret_cast<char*>(entries.data()));
  return entries;
}

}  // namespace

uint64_t hash_url(std::string_view url) { return hash_text(url); }

uint64_t hash_file_version(const proto::InputFile& file) { return hash_version(file); }
uint64_t hash_file_version(const proto::SourceFile& file) { return hash_version(file); }

uint64_t hash_expected_checksums(const google::protobuf::RepeatedPtrField<std::string>& hashes) {
  uint64_t hash = 0;
  for (const std::string& expected : hashes) hash = hash_text(expected, hash);
  return hash;
}

uint64_t hash_source_id(const proto::SourceId& source) {
  return hash_text(source.table_id(), source.index());
}

Result<proto::SourceTableInfo> write_source_table(const std::string& root_url,
                                                  proto::SourceTable table) {
  proto::SourceTableInfo info;
  info.set_table_id(compute_table_id(table));
  info.set_row_count(table.rows_size());
  proto::RecordTotals& totals = *info.mutable_totals();
  for (const proto::SourceRow& row : table.rows()) {
    if (row.has_original()) {
      info.set_alias_count(info.alias_count() + 1);
    } else {
      totals.set_record_count(totals.record_count() + row.record_count());
      totals.set_checksum(totals.checksum() + row.file().digest().checksum());
    }
  }
  const std::string& table_id = info.table_id();
  const std::vector<uint64_t> checksum_index = make_checksum_index(table, table_id);
  const std::vector<UrlIndexEntry> url_index = make_url_index(table, table_id);
  std::string content;
  content.reserve(table.ByteSizeLong() + kFileChecksumBytes);
  serialize_in_parts(table, /*frees_rows=*/true, [&](const std::string& part) { content += part; });
  const auto get_url = [&](auto suffix) { return get_table_url(root_url, table_id, suffix); };
  RS_RETURN_IF_ERROR(run_metadata_steps(
      root_url, {[&] { return write_index(get_url(kChecksumIndexSuffix), checksum_index); },
                 [&] { return write_index(get_url(kUrlIndexSuffix), url_index); },
                 [&] { return write_checked_file(get_url(kTableSuffix), std::move(content)); }}));
  return info;
}

Result<proto::SourceTable> read_source_table(const std::string& root_url,
                                             const std::string& table_id, MetadataReader* reader) {
  const std::string url = get_table_url(root_url, table_id, kTableSuffix);
  const Result<std::string> content = read_table_file(url, reader);
  const bool is_missing = absl::IsNotFound(content.status());
  if (!is_missing && !absl::IsDataLoss(content.status())) RS_RETURN_IF_ERROR(content.status());
  proto::SourceTable table;
  if (!content.ok() || !table.ParseFromString(*content)) {
    return make_path_error(StatusCode::kDataLoss, url,
                           "dataset={}: source table path={} is {}; restore it from a backup",
                           root_url, url, is_missing ? "missing" : "damaged");
  }
  for (proto::SourceRow& row : *table.mutable_rows()) {
    if (row.has_original() && row.original().table_id().empty()) {
      row.mutable_original()->set_table_id(table_id);
    }
  }
  return table;
}

Result<std::vector<uint64_t>> read_checksum_index(const std::string& root_url,
                                                  const std::string& table_id,
                                                  MetadataReader* reader) {
  return read_index(root_url, table_id, kChecksumIndexSuffix, reader, make_checksum_index);
}

Result<std::vector<UrlIndexEntry>> read_url_index(const std::string& root_url,
                                                  const std::string& table_id,
                                                  MetadataReader* reader) {
  return read_index(root_url, table_id, kUrlIndexSuffix, reader, make_url_index);
}

std::vector<std::string> list_index_urls(const std::string& root_url,
                                         const proto::DatasetSnapshot& snapshot) {
  std::vector<std::string> urls;
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::SourceTableInfo& table : partition.tables()) {
      urls.push_back(get_table_url(root_url, table.table_id(), kUrlIndexSuffix));
      urls.push_back(get_table_url(root_url, table.table_id(), kChecksumIndexSuffix));
    }
  }
  return urls;
}

Result<std::vector<provenance::EndChecksums>> read_end_index(const std::string& root_url,
                                                             const std::string& table_id,
                                                             MetadataReader* reader) {
  return read_index(root_url, table_id, kEndIndexSuffix, reader, make_end_index);
}

void expect_table_files(const std::string& root_url, const proto::Partition& partition,
                        TableFile kind, MetadataReader& reader) {
  // The suffix and the size of a row, by TableFile.
  constexpr std::pair<std::string_view, uint64_t> kFiles[] = {
      {kTableSuffix, 2 * kKiB},
      {kChecksumIndexSuffix, sizeof(uint64_t)},
      {kUrlIndexSuffix, sizeof(UrlIndexEntry)},
      {kEndIndexSuffix, sizeof(provenance::EndChecksums)}};
  const auto& [suffix, row_bytes] = kFiles[static_cast<size_t>(kind)];
  for (const proto::SourceTableInfo& table : partition.tables()) {
    // Large files have extra samples, of about this size in all.
    const uint64_t extra_bytes =
        kind == TableFile::kTable ? std::min(table.totals().record_count(), 12 * kMiB) : 0;
    reader.expect_file(get_table_url(root_url, table.table_id(), suffix),
                       row_bytes * table.row_count() + extra_bytes);
  }
}

}  // namespace rangesort::dataset
