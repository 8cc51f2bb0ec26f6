#include "partition/mapped_input.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "partition/identity_hash.h"
#include "partition/splits.h"
#include "proto/input_file.h"
#include "proto/persistent_state.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"

namespace rangesort::partition {
namespace {

proto::ContentDigest make_range_digest(const proto::JobRequest& request,
                                       const proto::InputFile& file) {
  proto::ContentDigest digest;
  digest.set_checksum(file.checksum());
  if (request.has_text_format()) {
    digest.set_record_count(file.sorted_range().record_count());
    digest.set_identity_checksum(file.checksum());
  }
  return digest;
}

// A source is a file with records. `last_file_index` is that of the last one so far.
void add_sources(const proto::JobRecord& job, const proto::Split& split,
                 std::optional<uint32_t>& last_file_index, RankedRuns& runs) {
  const proto::MappedSplit& result = job.mapped_splits().at(split.id());
  if (result.runs().empty()) return;
  // Only a split of one file can continue its predecessor's.
  if (std::exchange(last_file_index, split.first_file_index()) == split.first_file_index())
    --runs.source_count;
  std::vector<uint64_t> source_ends;  // In records from the split's start.
  for (const proto::MappedSplit unpacked = proto::unpack_contents(result);
       const proto::MappedSplit::Content& content : unpacked.contents()) {
    const uint64_t count = proto::count_file_records(content, job.request());
    if (count > 0) source_ends.push_back((source_ends.empty() ? 0 : source_ends.back()) + count);
  }
  uint64_t first_record_index = 0;
  for (const proto::RunSummary& run : result.runs()) {
    runs.first_source_indexes.push_back(
        runs.source_count +
        (std::ranges::upper_bound(source_ends, first_record_index) - source_ends.begin()));
    first_record_index += run.record_count();
  }
  runs.source_count += source_ends.size();
}

// Returns 0 unless `job` is a compaction.
uint32_t count_compacted_sources(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  if (!job.request().stores_sources() || inputs.get_count() == 0) return 0;
  const proto::RangeSources& sources = inputs.get_file(inputs.get_count() - 1).sources();
  return sources.first_index() + sources.column().source_count();
}

}  // namespace

void visit_mapped_files(const proto::JobRecord& job,
                        const std::function<void(uint32_t index, proto::InputFile)>& visit_file,
                        MapResults results) {
  const proto::PinnedInputs inputs(job);
  // A commit pins the versions in which it has found the sealed content.
  const bool compares_versions = results == MapResults::kPinnedVersions && !proto::is_sealed(job);
  std::vector<bool> is_external(inputs.get_count());
  if (results == MapResults::kPinnedVersions && job.phase() != proto::PLAN) {
    visit_unplanned_files(job, [&](uint32_t index) { is_external[index] = true; });
  }
  uint32_t next_index = 0;
  const auto visit_unmapped_files = [&](uint32_t end_index) {
    for (; next_index < end_index; ++next_index) {
      proto::InputFile file = inputs.get_file(next_index);
      file.clear_digest();
      if (estimate_file_bytes(file) == 0) file.mutable_digest();
      if (is_external[next_index] && file.has_sorted_range()) {
        *file.mutable_digest() = make_range_digest(job.request(), file);
      }
      visit_file(next_index, std::move(file));
    }
  };
  proto::MappedSplit::Content total;  // Of the parts of one file so far.
  bool is_complete = true;
  bool is_contiguous = true;
  uint64_t text_end_offset = 0;  // Of the previous part's records. Always 0 at fixed width.
  for (const proto::Split& split : job.splits()) {
    const auto result = job.mapped_splits().find(split.id());
    is_complete = (is_complete || split.offset_bytes() == 0) && result != job.mapped_splits().end();
    if (is_complete && compares_versions) {
      is_complete = result->second.version_hash() == summarize_split(inputs, split).version_hash;
    }
    if (!is_complete) continue;
    proto::MappedSplit unpacked = proto::unpack_contents(result->second);
    auto content = unpacked.mutable_contents()->begin();
    for (uint32_t index = split.first_file_index();
         index < split.first_file_index() + split.file_count(); ++index) {
      visit_unmapped_files(index);
      proto::InputFile file = inputs.get_file(index);
      if (estimate_file_bytes(file) == 0) continue;
      const uint64_t end_offset = content->text_part().end_offset();
      if (split.offset_bytes() == 0) {
        total = std::move(*content);
        is_contiguous = true;
      } else if (content->size_bytes() > 0) {
        is_contiguous = is_contiguous && split.offset_bytes() == total.size_bytes();
        total.set_size_bytes(total.size_bytes() + content->size_bytes());
        is_contiguous = is_contiguous && content->text_part().start_offset() == text_end_offset;
        provenance::append_digest(*total.mutable_digest(), content->digest());
      }
      text_end_offset = end_offset;
      ++content;
      if (split.size_bytes() > 0 || !is_contiguous) continue;
      if (!proto::is_compressed(file) && total.size_bytes() != file.size_bytes()) continue;
      file.set_size_bytes(total.size_bytes());
      file.set_header_bytes(total.header_bytes());
      file.set_trailer_bytes(total.trailer_bytes());
      file.set_is_size_estimated(false);
      provenance::finish_digest(*file.mutable_digest() = std::move(*total.mutable_digest()));
      visit_file(next_index++, std::move(file));
    }
  }
  visit_unmapped_files(inputs.get_count());
}

RankedRuns rank_runs(const proto::JobRecord& job) {
  RankedRuns runs{.external_runs = list_external_runs(job)};
  runs.source_count = count_compacted_sources(job);
  const bool is_compaction = runs.source_count > 0;
  IdentityHash hash(job.run_set_id());
  std::optional<uint32_t> last_file_index;
  auto external = runs.external_runs.begin();
  const auto add_external_runs = [&](uint32_t end_file_index) {
    for (; external != runs.external_runs.end() && external->first_file_index < end_file_index;
         ++external) {
      external->run_id = runs.names.size();
      runs.names.push_back(external->name);
      if (is_compaction)
        runs.first_source_indexes.push_back(external->sources.value().first_index());
      runs.unit_count += external->unit_count;
      runs.max_row_bytes = std::max(runs.max_row_bytes, external->max_row_bytes);
      runs.max_key_bytes = std::max(runs.max_key_bytes, external->max_row_bytes);
      hash.add_values({external->name});
    }
  };
  for (const proto::Split& split : job.splits()) {
    add_external_runs(split.first_file_index());
    if (job.request().stores_sources() && !is_compaction) {
      add_sources(job, split, last_file_index, runs);
    }
    for (const proto::RunSummary& run : job.mapped_splits().at(split.id()).runs()) {
      runs.names.push_back(run.name());
      if (is_compaction) runs.first_source_indexes.push_back(0);  // Its rows have the new indexes.
      runs.unit_count += job.request().has_text_format() ? run.row_bytes() : run.record_count();
      runs.max_row_bytes = std::max(runs.max_row_bytes, run.max_row_bytes());
      runs.max_key_bytes = std::max<uint64_t>(
          runs.max_key_bytes, run.max_key_bytes() > 0 ? run.max_key_bytes() : run.max_row_bytes());
      hash.add_values({run.name()});
    }
  }
  add_external_runs(UINT32_MAX);
  if (job.request().has_deduplication()) {
    hash.add_bytes(job.request().deduplication().SerializeAsString());
  }
  runs.seal_hash = hash.add_values({static_cast<uint64_t>(job.request().compression())}).get_hash();
  return runs;
}

uint64_t compute_range_hash(const proto::JobRecord& job, uint32_t range_index) {
  IdentityHash hash(job.seal_hash());
  if (job.request().has_text_format()) hash.add_bytes(job.request().text_format().header());
  return hash.add_bytes(job.ranges(static_cast<int>(range_index)).SerializeAsString()).get_hash();
}

uint64_t count_retracted_records(const proto::PinnedInputs& inputs) {
  uint64_t count = 0;
  for (const proto::InputFile& file : inputs.get_files()) count += file.sources().retracted_count();
  return count;
}

}  // namespace rangesort::partition
