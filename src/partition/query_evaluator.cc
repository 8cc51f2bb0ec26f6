#include "partition/query_evaluator.h"

#include <algorithm>
#include <bit>
#include <random>

#include "base/sizes.h"
#include "partition/cut_list.h"

namespace rangesort::partition {

Result<QueryEvaluator> QueryEvaluator::create(const proto::Query& query, uint32_t key_size) {
  std::vector<sort::Cut> cuts;
  const bool is_decoded = CutDecoder(query.cuts(), key_size).read_cuts(UINT64_MAX, cuts);
  const size_t stride_count = query.sample_strides_size();
  if (!is_decoded || !std::ranges::is_sorted(cuts) || std::popcount(query.record_stride()) > 1 ||
      (stride_count != 0 && stride_count != cuts.size() + 1)) {
    return make_error(StatusCode::kInvalidArgument,
                      "malformed query: cut_count={} record_stride={} sample_stride_count={}",
                      cuts.size(), query.record_stride(), stride_count);
  }
  return QueryEvaluator(query, key_size, std::move(cuts));
}

QueryEvaluator::QueryEvaluator(const proto::Query& query, uint32_t key_size,
                               std::vector<sort::Cut> cuts)
    : query_(&query),
      key_size_(key_size),
      cuts_(std::move(cuts)),
      counts_(query.record_stride() == 0 ? kStrideClassCount : cuts_.size() + 1),
      samples_(query.sample_strides_size()) {
  std::mt19937_64 random(query.seed());
  for (const uint64_t stride : query.sample_strides()) {
    sample_offsets_.push_back(stride == 0 ? 0 : random() % stride);
  }
}

uint64_t QueryEvaluator::count_samples() const {
  uint64_t sample_count = 0;
  for (const std::vector<sort::Cut>& samples : samples_) sample_count += samples.size();
  return sample_count;
}

Status QueryEvaluator::add_run(QueriedRun& run) {
  run::OrdinalSequence ordinals = run.get_indexed_ordinals();
  if (query_->record_stride() == 0) {
    counts_[std::countr_zero(ordinals.stride)] += run.get_record_count();
    return {};
  }
  ordinals.stride = query_->record_stride();
  RS_ASSIGN_OR_RETURN(std::vector<uint64_t> ends, run.locate_cuts(cuts_));
  ends.push_back(run.get_record_count());
  uint64_t end = 0;
  for (size_t index = 0; index < ends.size(); ++index) {
    const uint64_t begin = std::exchange(end, ordinals.count_ordinals_below(ends[index]));
    if (samples_.empty()) {
      counts_[index] += end - begin;
    } else if (const uint64_t stride = query_->sample_strides(static_cast<int>(index))) {
      uint64_t& offset = sample_offsets_[index];
      if (offset < end - begin) {
        RS_RETURN_IF_ERROR(run.sample_records(ordinals.get_ordinal(begin + offset), ends[index],
                                              stride * ordinals.stride, samples_[index]));
        offset += divide_rounding_up(end - begin - offset, stride) * stride;
      }
      offset -= end - begin;
    }
  }
  return {};
}

void QueryEvaluator::write_answer(proto::TaskResult& result) {
  std::vector<sort::Cut> all_samples;
  for (size_t index = 0; index < samples_.size(); ++index) {
    counts_[index] = samples_[index].size();
    std::ranges::sort(samples_[index]);
    std::ranges::move(std::exchange(samples_[index], {}), std::back_inserter(all_samples));
  }
  result.mutable_counts()->Add(counts_.begin(), counts_.end());
  result.set_samples(encode_cuts(all_samples, key_size_));
}

}  // namespace rangesort::partition
