#include "partition/external_runs.h"

#include "partition/identity_hash.h"
#include "partition/key_interpolator.h"
#include "partition/splits.h"
#include "sort/cut_message.h"

namespace rangesort::partition {
namespace {

// A run with this many files gets its own cache of about as many.
constexpr uint32_t kMinCachedFileCount = 128;
// A reducer reads whole blocks, and so about this much more than each of its slices.
constexpr uint64_t kSliceOverheadBytes = 512 * kKiB;
// An alphabet needs no more keys than this many files have.
constexpr uint32_t kMaxAlphabetFileCount = 8192;

// Keeps the samples between the cuts, and the nearest one beyond each.
void trim_samples(const proto::Interval& interval, proto::SortedRange& range) {
  proto::KeySamples samples;
  RS_CHECK(samples.ParseFromString(range.samples()));
  const auto& keys = samples.keys();
  const auto lower = std::lower_bound(keys.begin(), keys.end(), interval.lower().key());
  const auto upper = interval.has_upper()
                         ? std::upper_bound(keys.begin(), keys.end(), interval.upper().key())
                         : keys.end();
  const int end = std::min(static_cast<int>(upper - keys.begin()) + 1, keys.size());
  proto::KeySamples trimmed;
  for (int index = std::max(static_cast<int>(lower - keys.begin()) - 1, 0); index < end; ++index) {
    trimmed.add_offsets(samples.offsets(index));
    trimmed.add_keys(keys[index]);
  }
  range.set_samples(trimmed.SerializeAsString());
}

}  // namespace

std::vector<ExternalRun> list_external_runs(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  std::vector<ExternalRun> runs;
  std::string output_url;
  uint64_t end_ordinal = 0;
  visit_unplanned_files(job, [&](uint32_t index) {
    const proto::InputFile& file = inputs.get_file(index);
    if (!file.has_sorted_range()) return;
    const proto::SortedRange& range = file.sorted_range();
    if (runs.empty() || runs.back().end_file_index != index ||
        file.sorted_output_url() != output_url || range.first_ordinal() != end_ordinal) {
      runs.push_back({.first_file_index = index,
                      .name = hash_sources(file),
                      .record_count = -file.sources().retracted_count(),
                      .checksum = -file.sources().retracted_checksum(),
                      .max_row_bytes = range.max_row_bytes()});
      if (file.has_sources()) runs.back().sources = file.sources();
      output_url = file.sorted_output_url();
    }
    end_ordinal = range.first_ordinal() + range.unit_count();
    ExternalRun& run = runs.back();
    run.end_file_index = index + 1;
    if (run.sources) {
      run.can_be_mapped =
          run.can_be_mapped &&
          (job.request().has_text_format() || !job.request().stores_sources()) &&
          file.sources().retracted_indexes_size() == run.sources->retracted_indexes_size();
    }
    run.name = IdentityHash(run.name)
                   .add_bytes(file.url())
                   .add_values({end_ordinal, file.checksum(), range.block_digest()})
                   .get_hash();
    run.unit_count += range.unit_count();
    run.size_bytes += file.size_bytes();
    run.record_count += range.record_count();
    run.checksum += file.checksum();
  });
  return runs;
}

Result<std::vector<ExternalRun>> select_external_runs(const proto::JobRecord& job,
                                                      uint64_t slot_bytes,
                                                      uint64_t max_range_bytes) {
  std::vector<ExternalRun> runs = list_external_runs(job);
  if (runs.empty()) return runs;
  const proto::JobRequest& request = job.request();
  const auto get_stream_bytes = [&](const ExternalRun& run) {
    return get_min_stream_bytes(run.size_bytes, request.record_size(), run.max_row_bytes);
  };
  const auto get_buffer_bytes = [&](bool has_other_runs) {
    const uint64_t memory_bytes = get_external_memory_bytes(slot_bytes, has_other_runs);
    return memory_bytes - std::min(memory_bytes, get_external_workspace_bytes(memory_bytes));
  };
  uint64_t requested_count = request.range_count() > 0 ? request.range_count() : UINT32_MAX;
  if (request.range_size_bytes() > 0) {
    requested_count = std::min(requested_count, job.input_bytes() / request.range_size_bytes() + 1);
  }
  const uint64_t max_run_count = std::ranges::all_of(runs, &ExternalRun::can_be_mapped)
                                     ? max_range_bytes / kSliceOverheadBytes
                                     : runs.size();
  uint64_t stream_bytes = 0;
  uint64_t size_bytes = 0;
  uint64_t file_count = 0;
  const auto add_run = [&](const ExternalRun& run) {
    stream_bytes += get_stream_bytes(run);
    size_bytes += run.size_bytes;
    file_count += run.get_file_count();
  };
  const auto fits_reducer = [&](bool has_other_runs, size_t run_count) {
    return stream_bytes <= get_buffer_bytes(has_other_runs) && run_count <= max_run_count &&
           std::max(run_count, file_count / requested_count) <= kMaxExternalFilesPerTask;
  };
  std::ranges::for_each(runs, add_run);
  if (fits_reducer(!job.splits().empty() || sum_unplanned_bytes(job) > size_bytes, runs.size())) {
    return runs;
  }
  std::ranges::stable_sort(runs, std::greater(), [](const ExternalRun& run) {
    return std::pair(!run.can_be_mapped, run.size_bytes);
  });
  stream_bytes = file_count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    add_run(runs[index]);
    if (fits_reducer(/*has_other_runs=*/true, index + 1)) continue;
    if (!runs[index].can_be_mapped) {
      return make_error(
          StatusCode::kInvalidArgument,
          "output_count={} with source columns and file_count={} are more than a reduce "
          "can read: raise --memory, lower --threads, or use more --ranges",
          runs.size(), job.packed_inputs().file_count());
    }
    runs.resize(index);
  }
  std::ranges::sort(runs, {}, &ExternalRun::first_file_index);
  return runs;
}

uint64_t sum_unit_counts(std::span<const ExternalRun> runs) {
  uint64_t sum = 0;
  for (const ExternalRun& run : runs) sum += run.unit_count;
  return sum;
}

const ExternalRun* find_dominant_run(std::span<const ExternalRun> runs, uint64_t unit_count) {
  const auto run = std::ranges::find_if(
      runs, [&](const ExternalRun& run) { return run.unit_count >= unit_count - unit_count / 10; });
  return run == runs.end() ? nullptr : &*run;
}

// The largest group may exceed the mean by 2%, a fifth of what the balance limit allows.
bool has_even_file_groups(const ExternalRun& run, uint64_t range_count) {
  const uint64_t file_count = run.get_file_count();
  return range_count <= file_count && round_up(file_count, range_count) <= file_count * 51 / 50;
}

void visit_known_keys(const proto::SortedRange& range,
                      absl::FunctionRef<void(const std::string& key, uint64_t offset)> visit_key) {
  proto::KeySamples samples;
  RS_CHECK(samples.ParseFromString(range.samples()));
  visit_key(range.first_key(), 0);
  for (int index = 0; index < samples.keys_size(); ++index) {
    visit_key(samples.keys(index), samples.offsets(index));
  }
  visit_key(range.last_key(), range.unit_count());
}

// It takes whole runs, since the first files of one have only its smallest keys.
std::string build_key_alphabet(const proto::JobRecord& job, std::span<const ExternalRun> runs) {
  const proto::PinnedInputs inputs(job);
  KeyAlphabetBuilder builder;
  uint64_t file_count = 0;
  for (const ExternalRun& run : runs) {
    for (uint32_t index = run.first_file_index; index < run.end_file_index; ++index) {
      visit_known_keys(inputs.get_file(index).sorted_range(),
                       [&](const std::string& key, uint64_t) { builder.add_key(key); });
    }
    if ((file_count += run.get_file_count()) >= kMaxAlphabetFileCount) break;
  }
  return builder.serialize_alphabet();
}

ExternalFileIndex::ExternalFileIndex(const proto::JobRecord& job, std::span<const ExternalRun> runs)
    : key_alphabet_(build_key_alphabet(job, runs)) {
  const auto inputs = std::make_shared<proto::PinnedInputs>(job);
  for (const ExternalRun& run : runs) {
    runs_.push_back({run.run_id,
                     run.first_file_index,
                     {},
                     run.sources.value_or(proto::RangeSources()).retracted_indexes(),
                     run.get_file_count() < kMinCachedFileCount
                         ? inputs
                         : std::make_shared<proto::PinnedInputs>(job)});
    for (uint32_t index = run.first_file_index; index < run.end_file_index; ++index) {
      const proto::SortedRange& range = inputs->get_file(index).sorted_range();
      runs_.back().file_starts.push_back({range.first_key(), run.run_id, range.first_ordinal()});
    }
  }
}

void ExternalFileIndex::add_files(const proto::Interval& interval,
                                  proto::ExternalInput& input) const {
  const sort::Cut lower = sort::read_cut_message(interval.lower());
  const sort::Cut upper = sort::read_cut_message(interval.upper());
  input.set_key_alphabet(key_alphabet_);
  for (const IndexedRun& run : runs_) {
    proto::ExternalFiles& files = *input.add_runs();
    files.set_run_id(run.run_id);
    *files.mutable_retracted_indexes() = run.retracted_indexes;
    const std::vector<sort::Cut>& starts = run.file_starts;
    auto start = std::ranges::upper_bound(starts, lower);
    if (start != starts.begin()) --start;
    for (; start != starts.end() && (!interval.has_upper() || *start < upper); ++start) {
      const proto::InputFile& file =
          run.inputs->get_file(run.first_file_index + (start - starts.begin()));
      if (file.sorted_range().last_key() < lower.key) continue;
      proto::InputFile& added = *files.add_files() = file;
      trim_samples(interval, *added.mutable_sorted_range());
      if (added.has_sources()) added.mutable_sources()->clear_retracted_indexes();
    }
  }
}

}  // namespace rangesort::partition
