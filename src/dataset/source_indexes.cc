#include "dataset/source_indexes.h"

#include <algorithm>

#include "dataset/record_totals.h"

namespace rangesort::dataset {

uint32_t count_sources(const proto::SourceColumn& column) {
  uint32_t count = 0;
  for (const proto::SourceSpan& span : column.spans()) count += span.row_count();
  return count;
}

void append_source(const proto::SourceId& source, uint64_t checksum, proto::SourceColumn& column) {
  proto::SourceSpan* last = column.spans().empty() ? nullptr : &*column.mutable_spans()->rbegin();
  const uint32_t index = last == nullptr ? 0 : last->first_index() + last->row_count();
  column.set_checksum(column.checksum() + checksum * index);
  if (last == nullptr || last->table_id() != source.table_id() ||
      last->first_row() + last->row_count() != source.index()) {
    last = column.add_spans();
    last->set_first_index(index);
    last->set_table_id(source.table_id());
    last->set_first_row(source.index());
  }
  last->set_row_count(last->row_count() + 1);
}

std::optional<uint32_t> find_source_index(const proto::DatasetOutput& output,
                                          const proto::SourceId& source) {
  for (const proto::SourceSpan& span : output.source_column().spans()) {
    const uint32_t offset = source.index() - span.first_row();
    if (offset < span.row_count() && span.table_id() == source.table_id()) {
      return span.first_index() + offset;
    }
  }
  return std::nullopt;
}

proto::SourceId get_source_id(const proto::DatasetOutput& output, uint32_t index) {
  const proto::SourceSpan& span = *std::prev(std::ranges::upper_bound(
      output.source_column().spans(), index, {}, &proto::SourceSpan::first_index));
  proto::SourceId source;
  source.set_table_id(span.table_id());
  source.set_index(span.first_row() + index - span.first_index());
  return source;
}

const proto::DatasetOutput* find_indexing_output(const proto::Partition& partition,
                                                 const proto::SourceId& source) {
  for (const proto::DatasetOutput& output : partition.outputs()) {
    if (find_source_index(output, source)) return &output;
  }
  return nullptr;
}

output::SourceFilter make_source_filter(
    const proto::DatasetOutput& output,
    const std::function<bool(const std::string& table_id, uint32_t row_index)>& is_omitted) {
  output::SourceFilter filter;
  for (const proto::SourceSpan& span : output.source_column().spans()) {
    for (uint32_t offset = 0; offset < span.row_count(); ++offset) {
      filter.push_back(is_omitted(span.table_id(), span.first_row() + offset));
    }
  }
  if (std::ranges::count(filter, true) == 0) filter.clear();
  return filter;
}

std::vector<output::RetractedSource> list_retracted_sources(const proto::DatasetOutput& output) {
  std::vector<output::RetractedSource> sources;
  for (const proto::RetractedSource& source : output.retracted_sources()) {
    sources.push_back({source.index(), source.totals().record_count(), source.totals().checksum()});
  }
  std::ranges::sort(sources, {}, &output::RetractedSource::index);
  return sources;
}

output::SourceFilter make_live_filter(const proto::DatasetOutput& output) {
  if (output.retracted_sources().empty()) return {};
  output::SourceFilter filter(count_sources(output.source_column()));
  for (const proto::RetractedSource& source : output.retracted_sources()) {
    filter[source.index()] = true;
  }
  return filter;
}

proto::RecordTotals get_live_totals(const proto::DatasetOutput& output) {
  proto::RecordTotals totals = output.totals();
  for (const proto::RetractedSource& source : output.retracted_sources()) {
    subtract_totals(totals, source.totals());
  }
  return totals;
}

proto::DatasetOutput describe_compacted_output(
    const google::protobuf::RepeatedPtrField<proto::DatasetOutput>& inputs) {
  proto::DatasetOutput output;
  proto::SourceColumn& column = *output.mutable_source_column();
  for (const proto::DatasetOutput& input : inputs) {
    const proto::RecordTotals totals = get_live_totals(input);
    add_totals(*output.mutable_totals(), totals);
    output.mutable_table_ids()->MergeFrom(input.table_ids());
    if (input.totals().record_count() == 0) continue;
    if (input.source_column().spans().empty()) {
      append_source({}, totals.checksum(), column);
      continue;
    }
    const uint32_t first_index = count_sources(column);
    for (const proto::SourceSpan& span : input.source_column().spans()) {
      (*column.add_spans() = span).set_first_index(first_index + span.first_index());
    }
    uint64_t checksum = input.source_column().checksum() + totals.checksum() * first_index;
    for (const proto::RetractedSource& source : input.retracted_sources()) {
      checksum -= source.totals().checksum() * source.index();
    }
    column.set_checksum(column.checksum() + checksum);
  }
  if (output.totals().record_count() == 0) output.clear_source_column();
  return output;
}

void inherit_retractions(const google::protobuf::RepeatedPtrField<proto::DatasetOutput>& inputs,
                         const proto::Partition& partition, proto::DatasetOutput& output) {
  uint32_t first_index = 0;
  for (const proto::DatasetOutput& input : inputs) {
    const proto::DatasetOutput& live =
        *std::ranges::find(partition.outputs(), input.path(), &proto::DatasetOutput::path);
    // An output's retracted sources are in commit order.
    for (int index = input.retracted_sources_size(); index < live.retracted_sources_size();
         ++index) {
      const proto::RetractedSource& source = live.retracted_sources(index);
      (*output.add_retracted_sources() = source).set_index(first_index + source.index());
    }
    if (input.totals().record_count() > 0)
      first_index += std::max(count_sources(input.source_column()), 1U);
  }
}

}  // namespace rangesort::dataset
