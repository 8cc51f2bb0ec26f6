#include "input/range_copies.h"

#include <functional>
#include <set>
#include <vector>

#include "base/parallel.h"
#include "input/file_names.h"
#include "input/source_matching.h"
#include "proto/input_file.h"
#include "sort/extent_digester.h"

namespace rangesort::input {
namespace {

// A manifest has the checksum of each range, but not its head. Leaves out the unreadable ranges.
Result<output::OutputSources> read_range_sources(const ListedOutput& output,
                                                 std::span<const output::ManifestRange> ranges,
                                                 const ListingContext& context) {
  std::vector<Result<proto::InputFile>> pinned_files(ranges.size());
  RS_RETURN_IF_ERROR(run_in_parallel(ranges.size(), kStorageConcurrency, [&](size_t index, size_t) {
    pinned_files[index] = output::pin_range_file(output.url, ranges[index]);
    return keep_outage(pinned_files[index].status());
  }));
  std::vector<proto::InputFile> files;
  std::vector<uint64_t> checksums;
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (!pinned_files[index].ok()) continue;
    output::describe_range_content(output.manifest, ranges[index],
                                   files.emplace_back(*std::move(pinned_files[index])));
    checksums.push_back(ranges[index].checksum);
  }
  const uint32_t record_size = output.manifest.record_size;
  RS_ASSIGN_OR_RETURN(
      auto heads,
      digest_files(files, record_size, sort::kHeadRecordCount * record_size, context.stop_token));
  output::OutputSources sources{.output_url = output.url};
  for (size_t index = 0; index < files.size(); ++index) {
    if (!heads[index].ok()) continue;
    proto::SourceFile& source = sources.files.emplace_back(*std::move(heads[index]));
    source.set_size_bytes(files[index].size_bytes());
    source.mutable_digest()->set_checksum(checksums[index]);
  }
  return sources;
}

}  // namespace

RangeCopyFinder::RangeCopyFinder(std::span<const ListedOutput> outputs, uint32_t record_size)
    : outputs_(outputs), record_size_(record_size) {
  for (const ListedOutput& output : outputs) {
    const Result<sort::RecordLayout> layout =
        sort::RecordLayout::parse(output.manifest.key, record_size);
    if (!layout.ok()) continue;  // The output is refused for its record size.
    FirstKeys& keys = first_keys_.emplace(output.manifest.key, FirstKeys{*layout}).first->second;
    for (const output::ManifestRange& range : output.manifest.ranges) {
      keys.is_found_by_key[range.first_key] = false;
    }
  }
}

FirstRecordVisitor RangeCopyFinder::get_visitor() {
  return std::bind_front(&RangeCopyFinder::add_first_record, this);
}

void RangeCopyFinder::add_first_record(const proto::InputFile& file,
                                       std::span<const std::byte> record) {
  // A leftover or truncated upload of a file in key order is a bad file, which check_files reports.
  if (classify_file(file) == NameKind::kUpload ||
      (!proto::is_compressed(file) && file.size_bytes() % record_size_ != 0))
    return;
  const MutexLock lock(&mutex_);
  for (auto& [specification, keys] : first_keys_) {
    const auto entry = keys.is_found_by_key.find(keys.layout.get_normalized_key(record.data()));
    if (entry == keys.is_found_by_key.end()) continue;
    entry->second = true;
    url_hashes_.insert(absl::HashOf(file.url()));
  }
}

Status RangeCopyFinder::refuse_copies(InputSelection& selection, const ListingContext& context) {
  const MutexLock lock(&mutex_);
  std::set<size_t> indexes;
  absl::flat_hash_map<uint64_t, std::vector<size_t>> indexes_by_size;
  for (size_t index = 0; index < selection.files.size(); ++index) {
    const proto::InputFile& file = selection.files[index];
    if (file.is_refused()) continue;
    if (url_hashes_.contains(absl::HashOf(file.url()))) indexes.insert(index);
    indexes_by_size[file.size_bytes()].push_back(index);
    if (proto::is_compressed(file)) indexes_by_size[proto::get_stored_bytes(file)].push_back(index);
  }
  const bool has_file_with_first_key = !indexes.empty();
  std::vector<output::OutputSources> all_sources;
  for (const ListedOutput& output : outputs_) {
    const auto keys = first_keys_.find(output.manifest.key);
    std::vector<output::ManifestRange> ranges;
    for (const output::ManifestRange& range : output.manifest.ranges) {
      if (range.record_count == 0) continue;
      auto entry = indexes_by_size.find(range.size_bytes);
      if (entry == indexes_by_size.end())
        entry = indexes_by_size.find(range.record_count * record_size_);
      if (entry != indexes_by_size.end()) {
        ranges.push_back(range);
        indexes.insert(entry->second.begin(), entry->second.end());
        entry->second.clear();
      } else if (has_file_with_first_key && keys != first_keys_.end() &&
                 keys->second.is_found_by_key.at(range.first_key)) {
        ranges.push_back(range);
      }
    }
    RS_ASSIGN_OR_RETURN(all_sources.emplace_back(), read_range_sources(output, ranges, context));
  }
  std::vector<proto::InputFile> files;
  files.reserve(indexes.size());
  for (const size_t index : indexes) files.push_back(selection.files[index]);
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(files), all_sources, record_size_,
                                  ReadDepth::kCopies, context));
  auto match = matches.begin();
  for (const size_t index : indexes) {
    if (match->relation != sort::Relation::kDifferent) {
      selection.files[index].set_is_refused(true);
      selection.refusals.add_refusal(
          selection.files[index].url(),
          "has records of {}, a range of output={}; remove it, or pass --duplicate-files keep",
          match->source.file->url(), match->source.output_url);
    }
    ++match;
  }
  return {};
}

}  // namespace rangesort::input
