// The immutable table of the files that one transaction has identified, and indexes that are
// small enough to be read for all tables. A damaged or missing index is recomputed from its table.
// A damaged or missing table is kDataLoss. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "dataset/metadata_files.h"
#include "proto/dataset.pb.h"
#include "provenance/overlap.h"

namespace rangesort::dataset {

// Lets a listing skip a known file unread.
struct UrlIndexEntry {
  static constexpr uint64_t kMovedMarker = 1;
  bool is_moved() const { return checksums_hash == kMovedMarker; }

  uint64_t url_hash = 0;        // hash_url
  uint64_t version_hash = 0;    // hash_file_version
  uint64_t source_hash = 0;     // hash_source_id of the row, or of an alias's original.
  uint64_t checksums_hash = 0;  // hash_expected_checksums, or kMovedMarker for a moved row.
};

uint64_t hash_url(std::string_view url);
// Both give one value for a listed file and for its source: a hash of the URL, the stored size, and
// the version without its inode number.
uint64_t hash_file_version(const proto::InputFile& file);
uint64_t hash_file_version(const proto::SourceFile& file);
// Takes a file's expected_hashes. Returns 0 if no checksum file lists it.
uint64_t hash_expected_checksums(const google::protobuf::RepeatedPtrField<std::string>& hashes);
uint64_t hash_source_id(const proto::SourceId& source);

// Durably writes `table` and its indexes. Equal tables have one id, so a retry leaves no more
// files. The root needs no log yet.
Result<proto::SourceTableInfo> write_source_table(const std::string& root_url,
                                                  proto::SourceTable table);

Result<proto::SourceTable> read_source_table(const std::string& root_url,
                                             const std::string& table_id,
                                             MetadataReader* reader = nullptr);

// Returns each row's digest.checksum, or 0 for an alias.
Result<std::vector<uint64_t>> read_checksum_index(const std::string& root_url,
                                                  const std::string& table_id,
                                                  MetadataReader* reader = nullptr);

// Returns one entry for each row.
Result<std::vector<UrlIndexEntry>> read_url_index(const std::string& root_url,
                                                  const std::string& table_id,
                                                  MetadataReader* reader = nullptr);

// Returns one entry for each row, which is empty for an alias. Only a table that is beyond the
// search for overlaps needs this index, so its first reader writes it, if it may.
Result<std::vector<provenance::EndChecksums>> read_end_index(const std::string& root_url,
                                                             const std::string& table_id,
                                                             MetadataReader* reader = nullptr);

// Lets `reader` request that file of each table of `partition` early.
enum class TableFile : uint8_t { kTable, kChecksumIndex, kUrlIndex, kEndIndex };
void expect_table_files(const std::string& root_url, const proto::Partition& partition,
                        TableFile kind, MetadataReader& reader);

// Equal for the copies of a file, also with other line ends. `content` is a ContentDigest or a
// ScanSummary.
template <typename Content>
uint64_t get_identity_checksum(const Content& content) {
  return content.identity_checksum() != 0 ? content.identity_checksum() : content.checksum();
}

// Returns the URLs of the indexes of all committed tables, oldest partition first.
std::vector<std::string> list_index_urls(const std::string& root_url,
                                         const proto::DatasetSnapshot& snapshot);

}  // namespace rangesort::dataset
