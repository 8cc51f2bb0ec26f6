#include "scheduler/jobs/text_part_proof.h"

#include <algorithm>
#include <optional>

#include "input/text_reader.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/input_reconciliation.h"

namespace rangesort::scheduler {

void TextPartProof::advance(MapStage& maps) {
  const bool has_read_all = maps.has_read_all_splits();
  const Counts counts(maps.get_unmapped_count(), maps.get_input_failures().size());
  if (std::exchange(checked_counts_, counts) == counts) return;
  FailuresBySplitId failures;
  std::set<uint32_t> failed_indexes;
  std::set<uint64_t> divided_ids;
  for (const auto& [index, failure] : maps.get_input_failures()) {
    if (failure.text_part().needs_own_map()) {
      divided_ids.insert(maps.get_split(index).id());
      continue;
    }
    failures[maps.get_split(index).id()] = &failure;
    failed_indexes.insert(maps.get_split(index).first_file_index());
  }
  if (!has_read_all && std::ranges::includes(bad_file_indexes_, failed_indexes)) return;

  std::map<uint64_t, uint64_t> start_offsets;
  const auto& splits = job_.job.splits();
  for (auto split = splits.begin(); split != splits.end() && !job_.error;) {
    const uint32_t file_index = split->first_file_index();
    const auto end = std::find_if(split, splits.end(), [&](const proto::Split& other) {
      return other.first_file_index() != file_index;
    });
    const bool needs_check =
        failed_indexes.contains(file_index) || (has_read_all && end - split > 1);
    if (needs_check && !bad_file_indexes_.contains(file_index)) {
      check_file(maps, split, end, failures, start_offsets);
    }
    split = end;
  }
  if (job_.error) return;
  // The verdict on a bad file may have ended the last maps.
  if (!has_read_all && maps.has_read_all_splits()) {
    checked_counts_.reset();
    return advance(maps);
  }
  if (!has_read_all || (start_offsets.empty() && divided_ids.empty())) return;
  if (!start_offsets.empty()) restart_text_parts(job_.context, job_.job, start_offsets);
  if (!divided_ids.empty()) {
    halve_splits(job_.context, job_.job, divided_ids, "their bad records exceed one result");
  }
  job_.needs_restart = true;
}

void TextPartProof::check_file(MapStage& maps, SplitIterator split, SplitIterator end,
                               const FailuresBySplitId& failures,
                               std::map<uint64_t, uint64_t>& start_offsets) {
  bool is_proved = true;
  uint64_t line = 0;
  constexpr uint64_t kUnknownOffset = UINT64_MAX;
  uint64_t previous_end = kUnknownOffset;
  for (; split != end; ++split) {
    const auto failure = failures.find(split->id());
    const bool is_mapped = maps.is_mapped(split->id());
    std::optional<proto::TextPart> part;
    if (is_mapped) {
      part =
          proto::unpack_contents(job_.job.mapped_splits().at(split->id())).contents(0).text_part();
    } else if (failure != failures.end() && failure->second->has_text_part()) {
      part = failure->second->text_part();
    }
    const bool has_other_start =
        part && previous_end != kUnknownOffset && part->start_offset() != previous_end;
    // An unproved predecessor has usually found the right records before its end. Trusting it only
    // once for each part keeps the work linear.
    if (has_other_start && (is_proved || !split->has_record_start_offset())) {
      start_offsets[split->id()] = previous_end;
    }
    is_proved = is_proved && !has_other_start;
    if (is_proved && !is_mapped && failure != failures.end()) {
      return report_defect(maps, split->first_file_index(), *failure->second, line);
    }
    is_proved = is_proved && is_mapped;
    previous_end = kUnknownOffset;
    if (!is_mapped) continue;
    previous_end = part->end_offset();
    line += part->first_line() + part->line_count();
  }
}

void TextPartProof::report_defect(MapStage& maps, uint32_t file_index, proto::TaskFailure failure,
                                  uint64_t first_line) {
  if (!failure.has_text_part() && failure.bad_files().empty()) return;  // The input has changed.
  if (first_line > 0 && failure.has_text_part()) {
    failure.set_message(
        fmt::format("input={}: {}", failure.path(),
                    input::describe_bad_record(failure.text_part().fatal_defect(), first_line)));
  }
  if (failure.required_arena_bytes() > 0) {
    job_.error = proto::create_job_error(
        proto::ErrorCode::kPlanImpossible,
        failure.message() +
            "; if the record is valid, raise --memory or lower --threads: 256MiB for each thread "
            "hold a record of 16MiB",
        failure.path());
    return;
  }
  if (failure.has_text_part()) {
    proto::BadFile& file = *failure.add_bad_files();
    file.set_url(failure.path());
    file.set_code(proto::convert_to_job_error(failure, "").code());
    file.set_message(failure.message());
    failure.clear_text_part();
  }
  bad_file_indexes_.insert(file_index);
  maps.fail_file(file_index, failure);
}

}  // namespace rangesort::scheduler
