#include "worker/search_task.h"

#include <algorithm>
#include <vector>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "partition/external_runs.h"
#include "partition/identity_hash.h"
#include "partition/query_evaluator.h"
#include "worker/external_search.h"

namespace rangesort::worker {
namespace {

// Covers 1 GiB of a file.
constexpr uint64_t kCachedBlockCount = 4096;
// A thread reads a file's seek table and checksums, so it takes at least this many of its searches.
constexpr size_t kMinSearchesPerThread = 2;

// Its ordinals start at the first of its files. The samples get their keys from read_samples.
class SearchedFiles final : public partition::QueriedRun {
 public:
  SearchedFiles(const output::OutputFormat& format, const partition::KeyInterpolator& interpolator,
                const proto::ExternalFiles& files, bool divides_rows, std::span<std::byte> memory,
                std::stop_token stop_token)
      : format_(format),
        interpolator_(interpolator),
        files_(files.files()),
        run_id_(files.run_id()),
        first_ordinal_(get_range(0).first_ordinal()),
        divides_rows_(divides_rows),
        memory_(memory),
        stop_token_(std::move(stop_token)),
        sample_starts_(1) {}

  uint64_t get_record_count() const override { return get_file_end(files_.size() - 1); }

  run::OrdinalSequence get_indexed_ordinals() const override {
    return {partition::IdentityHash().add_values({run_id_}).get_hash() - first_ordinal_};
  }

  Result<std::vector<uint64_t>> locate_cuts(std::span<const sort::Cut> cuts) override {
    // A file has the cuts after its first record, and not after the first of the next file.
    std::vector<size_t> cut_starts;
    for (const proto::InputFile& file : files_) {
      const sort::Cut start = {file.sorted_range().first_key(), run_id_,
                               file.sorted_range().first_ordinal()};
      cut_starts.push_back(std::ranges::upper_bound(cuts, start) - cuts.begin());
    }
    cut_starts.push_back(cuts.size());
    std::vector<uint64_t> ordinals(cuts.size());
    RS_RETURN_IF_ERROR(search_files(
        cut_starts, [&](int file_index, size_t index, ExternalFileSearch& search) -> Status {
          const sort::Cut& cut = cuts[index];
          RS_ASSIGN_OR_RETURN(const output::RecordInterval offsets,
                              search.locate_cut(cut, /*is_exact=*/true));
          uint64_t ordinal = get_range(file_index).first_ordinal() + offsets.begin;
          // A cut within a row is a sample of this run.
          if (divides_rows_ && cut.run_id == run_id_ && cut.ordinal > 0) {
            ordinal = std::min(ordinal, cut.ordinal);
          }
          ordinals[index] = ordinal - first_ordinal_;
          return {};
        }));
    return ordinals;
  }

  Status sample_records(uint64_t first_ordinal, uint64_t end_ordinal, uint64_t stride,
                        std::vector<sort::Cut>& samples) override {
    for (uint64_t ordinal = first_ordinal; ordinal < end_ordinal; ordinal += stride) {
      while (get_file_end(static_cast<int>(sample_starts_.size() - 1)) <= ordinal) {
        sample_starts_.push_back(samples_.size());
      }
      samples_.push_back({&samples, samples.size()});
      samples.push_back({"", run_id_, first_ordinal_ + ordinal});
    }
    return {};
  }

  Status read_samples() {
    sample_starts_.push_back(samples_.size());
    return search_files(
        sample_starts_, [&](int file_index, size_t index, ExternalFileSearch& search) -> Status {
          sort::Cut& sample = (*samples_[index].samples)[samples_[index].index];
          RS_ASSIGN_OR_RETURN(
              sample.key, search.read_key(sample.ordinal - get_range(file_index).first_ordinal()));
          return {};
        });
  }

 private:
  struct PendingSample {
    std::vector<sort::Cut>* samples;
    size_t index;
  };

  const proto::SortedRange& get_range(int index) const { return files_[index].sorted_range(); }
  uint64_t get_file_end(int index) const {
    return get_range(index).first_ordinal() + get_range(index).unit_count() - first_ordinal_;
  }

  // The searches of file i have the indexes from starts[i] to starts[i + 1]. Threads take
  // consecutive searches of one file.
  Status search_files(std::span<const size_t> starts,
                      const std::function<Status(int file_index, size_t index,
                                                 ExternalFileSearch&)>& run_search) const {
    const size_t workspace_bytes =
        partition::get_search_workspace_bytes(get_range(0).max_row_bytes());
    const bool is_remote = is_s3_url(files_[0].url());
    const size_t thread_count =
        std::min(memory_.size() / workspace_bytes,
                 is_remote ? partition::kExternalConcurrency : kStorageConcurrency);
    RS_CHECK(thread_count > 0);
    // The decoder's copies of long rows replace the pages that a search leaves unused.
    if (partition::get_row_copy_bytes(get_range(0).max_row_bytes()) > 0) discard_pages(memory_);
    const size_t batch_size = std::max(
        divide_rounding_up(starts.back() - starts.front(), thread_count), kMinSearchesPerThread);
    std::vector<std::pair<int, size_t>> batches;  // The file and the first search of each.
    for (size_t file_index = 0; file_index + 1 < starts.size(); ++file_index) {
      for (size_t index = starts[file_index]; index < starts[file_index + 1]; index += batch_size) {
        batches.emplace_back(file_index, index);
      }
    }
    return run_in_parallel(
        batches.size(), thread_count, [&](size_t batch_index, size_t thread_index) -> Status {
          const auto [file_index, begin] = batches[batch_index];
          const ExternalFile file(format_, files_[file_index], run_id_, kCachedBlockCount);
          ExternalFileSearch search(
              file, interpolator_,
              memory_.subspan(thread_index * workspace_bytes, workspace_bytes));
          for (size_t index = begin; index < std::min(begin + batch_size, starts[file_index + 1]);
               ++index) {
            if (stop_token_.stop_requested()) return absl::CancelledError("the search was aborted");
            RS_RETURN_IF_ERROR(run_search(file_index, index, search));
          }
          return {};
        });
  }

  const output::OutputFormat& format_;
  const partition::KeyInterpolator& interpolator_;
  const google::protobuf::RepeatedPtrField<proto::InputFile>& files_;
  const uint32_t run_id_;
  const uint64_t first_ordinal_;
  const bool divides_rows_;
  const std::span<std::byte> memory_;
  const std::stop_token stop_token_;
  std::vector<PendingSample> samples_;
  std::vector<size_t> sample_starts_;  // By file, in samples_.
};

}  // namespace

Status execute_search_task(const proto::Query& query, TaskArena& arena, TaskContext& context,
                           proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault("search.start"));
  const proto::ExternalInput& input = query.external_input();
  RS_ASSIGN_OR_RETURN(const auto format, output::OutputFormat::parse(input.format()));
  const uint32_t key_size =
      format.is_text() ? sort::kVariableKeySize : format.get_layout().get_key_size();
  RS_ASSIGN_OR_RETURN(auto evaluator, partition::QueryEvaluator::create(query, key_size));
  RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease,
                      arena.acquire_memory(context.get_memory().memory_bytes,
                                           TaskArena::Priority::kHigh, context.get_stop_token()));
  context.set_activity(Activity::kInputRead);
  const partition::KeyInterpolator interpolator(input.key_alphabet());
  for (const proto::ExternalFiles& files : input.runs()) {
    SearchedFiles run(format, interpolator, files, format.is_text() && !query.counts_whole_rows(),
                      lease->get_span(), context.get_stop_token());
    RS_RETURN_IF_ERROR(evaluator.add_run(run));
    RS_RETURN_IF_ERROR(run.read_samples());
    RS_RETURN_IF_ERROR(context.set_progress(context.get_progress() + 1.0 / input.runs_size()));
  }
  evaluator.write_answer(result);
  return {};
}

}  // namespace rangesort::worker
