// Recognizes files by URL and version, from the URL indexes alone. See docs/datasets.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// A version of a dataset, as one partition sees it. `snapshot` outlives the view.
struct PartitionView {
  // `snapshot` need not have a partition with that name.
  PartitionView(std::string root_url, const proto::DatasetSnapshot& snapshot,
                const std::string& name);

  // Whether content that `other` holds is not sorted again for this partition.
  bool compares_sources(const proto::Partition& other) const;
  // Whether such content is an alias too. Otherwise it is pending: in an input without a date, it
  // may be the previous night's file as well as a part of a full copy.
  bool shares_sources(const proto::Partition& other) const;

  // Returns the ids of the tables of `other` in commit order, and then that of its open claim,
  // unless the claim is this partition's own.
  std::vector<std::string> list_table_ids(const proto::Partition& other) const;

  std::string root_url;
  const proto::DatasetSnapshot& snapshot;
  proto::Partition partition;
};

proto::SourceId make_source_id(const std::string& table_id, size_t index);

// The inputs of a partition accumulate, so two of them may name one file.
void remove_repeated_urls(std::vector<proto::InputFile>& files);

// Only the last row for a URL counts in each partition, and none whose source was restored or
// releases its aliases, unless it is moved.
struct UrlRecord {
  bool has_previous_row() const { return previous_table_id != nullptr; }

  // Of the source that the file is known to equal in its present version.
  std::optional<uint64_t> source_hash;
  // The partition's own row for the URL, of any version, and the hash of that row's source.
  const std::string* previous_table_id = nullptr;  // In the view.
  uint32_t previous_index = 0;
  uint64_t previous_source_hash = 0;
  // That row is an alias of a source beyond the partition's --identity-scope, and does not count.
  bool is_orphaned = false;
};

// Returns one record for each of `files`, which are InputFile or SourceFile. Searches the partition
// itself, those that have one of the URLs in `request`, and for a rebuild all that have aliases.
template <typename File>
Result<std::vector<UrlRecord>> find_url_records(const PartitionView& view,
                                                const proto::JobRequest& request,
                                                std::span<const File> files);

// A row that is the last for its URL in its partition, committed or claimed, and is not moved.
struct ContentHolder {
  uint64_t source_hash = 0;
  uint64_t url_hash = 0;
  proto::SourceId row;
  const proto::Partition* partition = nullptr;  // In the view's snapshot.
};

// Returns the rows that have the content of one of `sources`: their own, and their aliases in the
// partitions with which the view's compares sources.
Result<std::vector<ContentHolder>> find_content_holders(const PartitionView& view,
                                                        std::span<const proto::SourceId> sources);

// Returns a hash of all that decides the result of reading `file` for `request`. Never 0.
template <typename File>
uint64_t hash_read_conditions(const File& file, const proto::JobRequest& request);

}  // namespace rangesort::dataset
