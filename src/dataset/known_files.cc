#include "dataset/known_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "dataset/snapshot.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "proto/persistent_state.h"
#include "proto/record_sizes.h"
#include "sort/byte_hash.h"

namespace rangesort::dataset {
namespace {

bool has_aliases(const proto::Partition& partition) {
  return std::ranges::any_of(partition.tables(), &proto::SourceTableInfo::alias_count);
}

absl::flat_hash_set<uint64_t> hash_restored_sources(const proto::DatasetSnapshot& snapshot) {
  absl::flat_hash_set<uint64_t> hashes;
  for (const proto::Partition& partition : snapshot.partitions()) {
    for (const proto::Retraction& retraction : partition.retractions()) {
      if (retraction.kind() == proto::Retraction::RESTORED || retraction.releases_aliases()) {
        hashes.insert(hash_source_id(retraction.source()));
      }
    }
  }
  return hashes;
}

// The view's own partition comes last, so that its rows take precedence.
std::vector<const proto::Partition*> list_searched_partitions(const PartitionView& view,
                                                              const proto::JobRequest& request) {
  const absl::flat_hash_set<std::string_view> urls(request.input_urls().begin(),
                                                   request.input_urls().end());
  const auto is_input = [&](const std::string& url) { return urls.contains(url); };
  const proto::Transaction* const open =
      find_open_transaction(view.snapshot, view.partition.name());
  const bool is_rebuild = request.dataset().supersedes_outputs() ||
                          (open != nullptr && !open->superseded_paths().empty());
  std::vector<const proto::Partition*> partitions;
  for (const proto::Partition& other : view.snapshot.partitions()) {
    if (other.name() == view.partition.name() || !view.shares_sources(other)) continue;
    if (std::ranges::any_of(other.request().input_urls(), is_input) ||
        (is_rebuild && has_aliases(other))) {
      partitions.push_back(&other);
    }
  }
  partitions.push_back(&view.partition);
  return partitions;
}

}  // namespace

PartitionView::PartitionView(std::string root_url, const proto::DatasetSnapshot& snapshot,
                             const std::string& name)
    : root_url(std::move(root_url)), snapshot(snapshot) {
  if (const proto::Partition* const found = find_partition(snapshot, name)) partition = *found;
  partition.set_name(name);
}

bool PartitionView::shares_sources(const proto::Partition& other) const {
  return other.name() == partition.name() ||
         (!partition.has_own_sources() && compares_sources(other));
}

bool PartitionView::compares_sources(const proto::Partition& other) const {
  // The content of `dataset init --expired` belongs to no series.
  const bool is_imported = other.is_expired() && !other.tables().empty() &&
                           other.request().record_size() == 0 &&
                           other.request().input_urls().empty();
  return other.name() == partition.name() ||
         (snapshot.settings().identity_scope() == proto::SCOPE_DATASET &&
          (is_imported || other.series() == partition.series()));
}

std::vector<std::string> PartitionView::list_table_ids(const proto::Partition& other) const {
  std::vector<std::string> table_ids;
  for (const proto::SourceTableInfo& table : other.tables()) table_ids.push_back(table.table_id());
  const proto::Transaction* const open = find_open_transaction(snapshot, other.name());
  if (open != nullptr && open->claim().has_table() && other.name() != partition.name()) {
    table_ids.push_back(open->claim().table().table_id());
  }
  return table_ids;
}

proto::SourceId make_source_id(const std::string& table_id, size_t index) {
  proto::SourceId source;
  source.set_table_id(table_id);
  source.set_index(index);
  return source;
}

void remove_repeated_urls(std::vector<proto::InputFile>& files) {
  absl::flat_hash_set<std::string> urls(files.size());
  std::erase_if(files,
                [&](const proto::InputFile& file) { return !urls.insert(file.url()).second; });
}

template <typename File>
Result<std::vector<UrlRecord>> find_url_records(const PartitionView& view,
                                                const proto::JobRequest& request,
                                                std::span<const File> files) {
  std::vector<UrlRecord> records(files.size());
  if (files.empty()) return records;
  absl::flat_hash_map<uint64_t, size_t> file_indexes(files.size());  // By the hash of the URL.
  for (size_t index = 0; index < files.size(); ++index) {
    file_indexes.emplace(hash_url(files[index].url()), index);
  }
  const absl::flat_hash_set<uint64_t> restored_hashes = hash_restored_sources(view.snapshot);
  struct Row {
    UrlIndexEntry entry;
    const std::string* table_id = nullptr;
    size_t index = 0;
  };
  const std::vector<const proto::Partition*> partitions = list_searched_partitions(view, request);
  MetadataReader reader;
  for (const proto::Partition* const partition : partitions) {
    expect_table_files(view.root_url, *partition, TableFile::kUrlIndex, reader);
  }
  for (const proto::Partition* const partition : partitions) {
    absl::flat_hash_map<size_t, Row> last_rows;  // By file index.
    const bool may_have_orphans =
        view.snapshot.settings().identity_scope() == proto::SCOPE_PARTITION &&
        has_aliases(*partition);
    absl::flat_hash_set<uint64_t> own_source_hashes;  // Only then.
    for (const proto::SourceTableInfo& table : partition->tables()) {
      RS_ASSIGN_OR_RETURN(const auto entries,
                          read_url_index(view.root_url, table.table_id(), &reader));
      for (size_t index = 0; index < entries.size(); ++index) {
        if (may_have_orphans) {
          own_source_hashes.insert(hash_source_id(make_source_id(table.table_id(), index)));
        }
        const auto file_index = file_indexes.find(entries[index].url_hash);
        if (file_index == file_indexes.end()) continue;
        last_rows[file_index->second] = {entries[index], &table.table_id(), index};
      }
    }
    for (const auto& [file_index, row] : last_rows) {
      const bool is_moved = row.entry.is_moved();
      if (!is_moved && restored_hashes.contains(row.entry.source_hash)) continue;
      UrlRecord& record = records[file_index];
      record.is_orphaned =
          may_have_orphans && !is_moved && !own_source_hashes.contains(row.entry.source_hash);
      if (record.is_orphaned) continue;
      const File& file = files[file_index];
      // A checksum file that arrives later is verified once, and may then be deleted.
      if (row.entry.version_hash == hash_file_version(file) &&
          (is_moved || file.expected_hashes().empty() ||
           row.entry.checksums_hash == hash_expected_checksums(file.expected_hashes()))) {
        record.source_hash = row.entry.source_hash;
      }
      if (partition != &view.partition) continue;
      record.previous_table_id = row.table_id;
      record.previous_index = row.index;
      record.previous_source_hash = row.entry.source_hash;
    }
  }
  return records;
}

Result<std::vector<ContentHolder>> find_content_holders(const PartitionView& view,
                                                        std::span<const proto::SourceId> sources) {
  std::vector<ContentHolder> holders;
  if (sources.empty()) return holders;
  absl::flat_hash_set<uint64_t> source_hashes;
  absl::flat_hash_set<std::string_view> source_table_ids;
  for (const proto::SourceId& source : sources) {
    source_hashes.insert(hash_source_id(source));
    source_table_ids.insert(source.table_id());
  }
  for (const proto::Partition& partition : view.snapshot.partitions()) {
    const std::vector<std::string> table_ids = view.list_table_ids(partition);
    const bool may_hold = has_aliases(partition) ||
                          find_open_transaction(view.snapshot, partition.name()) != nullptr ||
                          std::ranges::any_of(table_ids, [&](const std::string& table_id) {
                            return source_table_ids.contains(table_id);
                          });
    if (!may_hold || !view.compares_sources(partition)) continue;
    std::map<uint64_t, ContentHolder> holders_by_url;
    for (const std::string& table_id : table_ids) {
      RS_ASSIGN_OR_RETURN(const auto entries, read_url_index(view.root_url, table_id));
      for (size_t index = 0; index < entries.size(); ++index) {
        const UrlIndexEntry& entry = entries[index];
        holders_by_url.erase(entry.url_hash);
        if (entry.is_moved() || !source_hashes.contains(entry.source_hash)) continue;
        holders_by_url[entry.url_hash] = {entry.source_hash, entry.url_hash,
                                          make_source_id(table_id, index), &partition};
      }
    }
    for (auto& [url_hash, holder] : holders_by_url) holders.push_back(std::move(holder));
  }
  return holders;
}

template <typename File>
uint64_t hash_read_conditions(const File& file, const proto::JobRequest& request) {
  std::string framing = proto::get_framing(request).SerializeAsString();
  // The key decides which text records are malformed.
  if (request.has_text_format()) framing += proto::make_record_format(request).SerializeAsString();
  const bool is_included = input::is_included(request.input_options(), file.url());
  return sort::hash_with_context(
             std::as_bytes(std::span(framing)),
             {hash_file_version(file), hash_expected_checksums(file.expected_hashes()),
              request.record_size(), is_included, request.input_options().requires_checksums()}) |
         1;
}

template Result<std::vector<UrlRecord>> find_url_records(const PartitionView&,
                                                         const proto::JobRequest&,
                                                         std::span<const proto::InputFile>);
template Result<std::vector<UrlRecord>> find_url_records(const PartitionView&,
                                                         const proto::JobRequest&,
                                                         std::span<const proto::SourceFile>);
template uint64_t hash_read_conditions(const proto::InputFile&, const proto::JobRequest&);
template uint64_t hash_read_conditions(const proto::SourceFile&, const proto::JobRequest&);

}  // namespace rangesort::dataset
