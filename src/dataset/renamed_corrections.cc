#include "dataset/renamed_corrections.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <optional>

#include "base/compressed_name.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "provenance/content_digest.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using SourcesByStem = absl::flat_hash_map<std::string, SourceKey>;

// Returns `url` without its extensions: in/a.1 for in/a.1.csv.gz.
std::string_view remove_extensions(std::string_view url) {
  url = remove_compression_extension(url);
  const size_t dot = url.find_last_of("./");
  return dot != std::string_view::npos && url[dot] == '.' ? url.substr(0, dot) : url;
}

std::string get_file_name(std::string_view url) {
  return storage::get_base_name(remove_compression_extension(url));
}

// a-corrected.csv and new_a.csv contain the name a.csv of their directory, and a2.csv does not.
std::optional<SourceKey> find_contained_name(const SourcesByStem& sources, std::string_view url) {
  const std::string_view stem = remove_extensions(url);
  const size_t name_offset = stem.rfind('/') + 1;
  for (size_t start = name_offset; start < stem.size(); ++start) {
    if (start > name_offset && absl::ascii_isalnum(stem[start - 1])) continue;
    for (size_t end = stem.size(); end > start; --end) {
      if (end < stem.size() && absl::ascii_isalnum(stem[end])) continue;
      const auto entry = sources.find(
          fmt::format("{}{}", stem.substr(0, name_offset), stem.substr(start, end - start)));
      if (entry != sources.end()) return entry->second;
    }
  }
  return std::nullopt;
}

// Returns hash_source_id of the partition's sources that no listed file accounts for.
Result<absl::flat_hash_set<uint64_t>> hash_unlisted_sources(
    const PartitionView& view, const absl::flat_hash_set<uint64_t>& listed_url_hashes,
    const std::function<bool(const SourceKey&)>& is_live, std::span<const FileFacts> files) {
  absl::flat_hash_set<uint64_t> hashes;
  // An alias follows its source.
  for (const proto::SourceTableInfo& table : view.partition.tables()) {
    RS_ASSIGN_OR_RETURN(const auto entries, read_url_index(view.root_url, table.table_id()));
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const uint64_t hash = entries[index].source_hash;
      if (listed_url_hashes.contains(entries[index].url_hash)) {
        hashes.erase(hash);
      } else if (hash == hash_source_id(make_source_id(table.table_id(), index)) &&
                 is_live({table.table_id(), index})) {
        hashes.insert(hash);
      }
    }
  }
  for (const FileFacts& facts : files) {
    for (const auto* const sources : {&facts.equal_sources, &facts.overlapping_sources}) {
      for (const KnownSource* const source : *sources) hashes.erase(hash_source_id(source->id));
    }
  }
  return hashes;
}

// The directory of the file, and its count of records, or of their bytes if those are fixed.
std::pair<std::string, uint64_t> get_directory_and_size(const proto::SourceFile& file) {
  return {storage::get_parent_url(file.url()), provenance::get_content_identity(file).first};
}

}  // namespace

Result<AbsentSources> match_absent_sources(const PartitionView& view,
                                           const proto::InputOptions& options,
                                           const absl::flat_hash_set<uint64_t>& listed_url_hashes,
                                           const std::function<bool(const SourceKey&)>& is_live,
                                           std::span<const FileFacts> files) {
  AbsentSources result;
  if (view.partition.is_expired()) return result;
  RS_ASSIGN_OR_RETURN(const auto absent_hashes,
                      hash_unlisted_sources(view, listed_url_hashes, is_live, files));
  if (absent_hashes.empty()) return result;
  SourcesByStem sources_by_stem;
  std::multimap<std::pair<std::string, uint64_t>, SourceKey> sources_by_size;
  std::multimap<std::string, std::pair<std::string, SourceKey>>
      sources_by_name;                                           // With the directory.
  std::set<std::pair<std::string, std::string>> present_groups;  // A table id and a directory.
  RS_RETURN_IF_ERROR(visit_rows(view.root_url, view.partition, [&](const proto::SourceRow& row) {
    const std::string& url = row.file().url();
    if (row.record_count() == 0) return;
    if (listed_url_hashes.contains(hash_url(url))) {
      present_groups.emplace(row.original().table_id(), storage::get_parent_url(url));
    } else if (absent_hashes.contains(hash_source_id(row.original())) &&
               !input::is_input_url_excluded(options, url, /*is_file=*/true)) {
      sources_by_stem.emplace(remove_extensions(url), get_source_key(row.original()));
      sources_by_size.emplace(get_directory_and_size(row.file()), get_source_key(row.original()));
      sources_by_name.emplace(get_file_name(url), std::pair(storage::get_parent_url(url),
                                                            get_source_key(row.original())));
    }
  }));
  std::erase_if(sources_by_name, [&](const auto& entry) {
    return !present_groups.contains({entry.second.second.first, entry.second.first});
  });
  std::erase_if(sources_by_size, [&](const auto& entry) {
    return !present_groups.contains({entry.second.first, entry.first.first});
  });
  result.has_any = !sources_by_stem.empty();
  for (size_t index = 0; index < files.size(); ++index) {
    const proto::SourceFile& file = *files[index].file;
    if (files[index].previous != nullptr || !files[index].equal_sources.empty()) continue;
    if (const std::optional<SourceKey> key = find_contained_name(sources_by_stem, file.url())) {
      result.keys_by_file_index[index] = *key;
    } else if (const auto entry = sources_by_size.find(get_directory_and_size(file));
               entry != sources_by_size.end()) {
      result.keys_by_file_index[index] = entry->second;
    } else if (const auto namesake = sources_by_name.find(get_file_name(file.url()));
               namesake != sources_by_name.end()) {
      result.keys_by_file_index[index] = namesake->second.second;
    }
  }
  return result;
}

}  // namespace rangesort::dataset
