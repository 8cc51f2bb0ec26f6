#include "partition/mapped_input.h"

#include "partition/identity_hash.h"
#include "partition/splits.h"
#include "sort/extent_digester.h"

namespace rangesort::partition {

std::vector<proto::InputFile> list_mapped_files(const proto::JobRecord& job) {
  std::vector<proto::InputFile> files = proto::PinnedInputs(job).copy_files();
  for (proto::InputFile& file : files) {
    if (estimate_file_bytes(file) == 0) {
      file.mutable_digest();
    } else {
      file.clear_digest();
    }
  }
  proto::MappedSplit::Content total;  // Of the parts of one file so far.
  bool is_complete = true;
  for (const proto::Split& split : job.splits()) {
    const auto result = job.mapped_splits().find(split.id());
    is_complete = (is_complete || split.offset_bytes() == 0) && result != job.mapped_splits().end();
    if (!is_complete) continue;
    auto content = result->second.contents().begin();
    for (proto::InputFile& file :
         std::span(files).subspan(split.first_file_index(), split.file_count())) {
      if (estimate_file_bytes(file) == 0) continue;
      if (split.offset_bytes() == 0) {
        total = *content;
      } else if (content->size_bytes() > 0) {
        total.set_size_bytes(total.size_bytes() + content->size_bytes());
        sort::append_digest(*total.mutable_digest(), content->digest());
      }
      ++content;
      if (split.size_bytes() > 0) continue;
      file.set_size_bytes(total.size_bytes());
      file.set_header_bytes(total.header_bytes());
      file.set_is_size_estimated(false);
      *file.mutable_digest() = total.digest();
    }
  }
  return files;
}

RankedRuns rank_runs(const proto::JobRecord& job) {
  RankedRuns runs;
  IdentityHash hash(job.run_set_id());
  for (const proto::Split& split : job.splits()) {
    for (const proto::RunSummary& run : job.mapped_splits().at(split.id()).runs()) {
      runs.names.push_back(run.name());
      runs.record_count += run.record_count();
      hash.add_values({run.name()});
    }
  }
  runs.seal_hash = hash.add_values({static_cast<uint64_t>(job.request().compression())}).get_hash();
  return runs;
}

uint64_t compute_range_hash(const proto::JobRecord& job, uint32_t range_index) {
  return IdentityHash(job.seal_hash())
      .add_bytes(job.ranges(static_cast<int>(range_index)).SerializeAsString())
      .get_hash();
}

}  // namespace rangesort::partition
