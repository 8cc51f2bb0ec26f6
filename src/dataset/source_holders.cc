#include "dataset/source_holders.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "base/compressed_name.h"
#include "dataset/input_directories.h"
#include "dataset/partition_order.h"
#include "dataset/snapshot.h"
#include "dataset/source_table.h"

namespace rangesort::dataset {

bool is_same_file(const proto::DatasetSettings& settings, std::string_view old_url,
                  std::string_view url) {
  const auto has_name = [&](std::string_view other_url) {
    return remove_compression_extension(other_url) == remove_compression_extension(url);
  };
  return has_name(old_url) || is_former_input(settings, old_url, has_name);
}

Result<std::map<SourceKey, std::vector<HoldingFile>>> list_holding_files(
    const PartitionView& view, const std::set<SourceKey>& keys) {
  std::vector<proto::SourceId> ids;
  absl::flat_hash_map<uint64_t, const SourceKey*> keys_by_hash;
  for (const SourceKey& key : keys) {
    keys_by_hash[hash_source_id(ids.emplace_back(make_source_id(key.first, key.second)))] = &key;
  }
  RS_ASSIGN_OR_RETURN(std::vector<ContentHolder> holders, find_content_holders(view, ids));
  std::set<SourceKey> row_keys = keys;
  for (const ContentHolder& holder : holders) row_keys.insert(get_source_key(holder.row));
  RS_ASSIGN_OR_RETURN(const auto rows, read_rows(view.root_url, row_keys));
  const auto get_url = [&](const ContentHolder& holder) -> const std::string& {
    return rows.at(get_source_key(holder.row)).file().url();
  };
  std::ranges::sort(holders, [&](const ContentHolder& left, const ContentHolder& right) {
    if (left.partition == right.partition) return get_url(left) < get_url(right);
    return std::is_lt(compare_partitions(*left.partition, *right.partition));
  });
  std::map<SourceKey, std::vector<HoldingFile>> files_by_source;
  for (const ContentHolder& holder : holders) {
    files_by_source[*keys_by_hash.at(holder.source_hash)].push_back(
        {holder.partition->name(), get_url(holder)});
  }
  for (auto& [key, files] : files_by_source) {
    const proto::Partition* const owner = find_table_owner(view.snapshot, key.first);
    const std::string& sorted_url = rows.at(key).file().url();
    std::ranges::stable_sort(files, {}, [&](const HoldingFile& file) {
      return std::tuple(owner == nullptr || file.partition != owner->name(), file.url != sorted_url,
                        !is_same_file(view.snapshot.settings(), sorted_url, file.url));
    });
  }
  return files_by_source;
}

}  // namespace rangesort::dataset
