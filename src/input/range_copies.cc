#include "input/range_copies.h"

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "input/file_digest.h"
#include "input/source_matching.h"
#include "proto/input_file.h"
#include "sort/extent_digester.h"

namespace rangesort::input {
namespace {

// A manifest has the checksum of each range, but not its head. Leaves out the unreadable ranges.
Result<output::OutputSources> read_range_sources(const ListedOutput& output,
                                                 std::span<const output::ManifestRange> ranges,
                                                 const ListingContext& context) {
  std::vector<proto::InputFile> files;
  std::vector<uint64_t> checksums;
  for (const output::ManifestRange& range : ranges) {
    Result<proto::InputFile> file = output::pin_range_file(output.url, range);
    RS_RETURN_IF_ERROR(keep_outage(file.status()));
    if (!file.ok()) continue;
    output::describe_range_content(output.manifest, range, *file);
    files.push_back(*std::move(file));
    checksums.push_back(range.checksum);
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

Status refuse_range_copies(std::span<const ListedOutput> outputs, uint32_t record_size,
                           InputSelection& selection, const ListingContext& context) {
  absl::flat_hash_map<uint64_t, std::vector<size_t>> indexes_by_size;
  for (size_t index = 0; index < selection.files.size(); ++index) {
    const proto::InputFile& file = selection.files[index];
    if (file.is_refused()) continue;
    indexes_by_size[file.size_bytes()].push_back(index);
    if (proto::is_compressed(file)) indexes_by_size[proto::get_stored_bytes(file)].push_back(index);
  }
  std::set<size_t> indexes;
  std::vector<output::OutputSources> all_sources;
  for (const ListedOutput& output : outputs) {
    std::vector<output::ManifestRange> ranges;
    for (const output::ManifestRange& range : output.manifest.ranges) {
      auto entry = indexes_by_size.find(range.size_bytes);
      if (entry == indexes_by_size.end())
        entry = indexes_by_size.find(range.record_count * record_size);
      if (entry == indexes_by_size.end() || range.record_count == 0) continue;
      ranges.push_back(range);
      indexes.insert(entry->second.begin(), entry->second.end());
      entry->second.clear();
    }
    RS_ASSIGN_OR_RETURN(all_sources.emplace_back(), read_range_sources(output, ranges, context));
  }
  std::vector<proto::InputFile> files;
  files.reserve(indexes.size());
  for (const size_t index : indexes) files.push_back(selection.files[index]);
  RS_ASSIGN_OR_RETURN(const std::vector<FileMatch> matches,
                      match_files(proto::PinnedInputs(files), all_sources, record_size,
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
