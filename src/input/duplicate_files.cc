#include "input/duplicate_files.h"

#include "input/file_names.h"
#include "provenance/source_matching.h"

namespace rangesort::input {

Result<std::vector<uint32_t>> find_duplicate_files(std::span<const proto::SourceFile> files,
                                                   const proto::Provenance& provenance,
                                                   const proto::InputOptions& options,
                                                   std::span<const proto::SourceFile> ranges) {
  using provenance::Relation;
  const proto::DuplicatePolicy policy = options.duplicate_files();
  std::vector<uint32_t> skipped_indexes;
  if (policy == proto::DUPLICATES_KEEP) return skipped_indexes;
  const size_t inherited_count = provenance.inherited_sources_size() + ranges.size();
  std::vector<provenance::Source> sources;
  sources.reserve(inherited_count + files.size());
  const auto add_source = [&](const proto::SourceFile& file, size_t group_index) {
    sources.push_back({.file = &file,
                       .group_index = static_cast<uint32_t>(group_index),
                       .allows_overlap = allows_overlap(options, file.url())});
  };
  // The submission has compared the earlier outputs with each other.
  for (const proto::SourceFile& file : provenance.inherited_sources()) add_source(file, 0);
  for (const proto::SourceFile& file : ranges) add_source(file, 0);
  for (const proto::SourceFile& file : files) add_source(file, sources.size());
  const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
  RefusalList refusals;
  for (size_t index = inherited_count; index < sources.size(); ++index) {
    const auto [relation, earlier_index, second_index] = matches[index];
    if (relation == Relation::kEqual && policy == proto::DUPLICATES_SKIP) {
      skipped_indexes.push_back(index - inherited_count);
    } else if (relation != Relation::kDifferent) {
      provenance::refuse_duplicate(sources[index], sources[earlier_index], relation, refusals);
    }
  }
  RS_RETURN_IF_ERROR(refusals.get_status());
  return skipped_indexes;
}

}  // namespace rangesort::input
