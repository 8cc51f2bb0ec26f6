#include "sync/series_format.h"

#include <algorithm>

#include "dataset/partition_format.h"
#include "dataset/partition_order.h"
#include "dataset/snapshot.h"
#include "proto/record_sizes.h"
#include "text/text_schema.h"

namespace rangesort::sync {
namespace {

Result<text::TextOptions> get_canonical_options(const proto::TextFormat& message,
                                                std::string_view key) {
  RS_ASSIGN_OR_RETURN(const text::TextSchema schema, text::read_schema(message, key));
  RS_ASSIGN_OR_RETURN(const text::TextFormat format, text::TextFormat::parse(schema.options));
  return format.get_canonical_options();
}

// Returns null if the series has no other partition with records or an open transaction.
const proto::Partition* find_series_format(const dataset::PartitionView& view) {
  const proto::Partition* open_partition = nullptr;
  std::vector<const proto::Partition*> partitions = dataset::list_ordered_partitions(view.snapshot);
  std::ranges::reverse(partitions);
  for (const proto::Partition* other : partitions) {
    if (other->name() == view.partition.name() || other->series() != view.partition.series()) {
      continue;
    }
    if (dataset::has_live_records(*other)) return other;
    if (open_partition == nullptr && other->outputs().empty() && !other->is_expired() &&
        dataset::find_open_transaction(view.snapshot, other->name()) != nullptr) {
      open_partition = other;
    }
  }
  return open_partition;
}

std::string describe_format(const proto::JobRequest& request) {
  if (!request.has_text_format()) {
    return fmt::format("key={} record_size={}", request.key(), request.record_size());
  }
  const proto::TextFormat& format = request.text_format();
  const Result<text::TextSchema> schema = text::read_schema(format, request.key());
  return fmt::format("key={} input_format={} delimiter={} no_header={} null={} column_count={}",
                     request.key(), schema.ok() ? text::get_format_name(schema->options.kind) : "",
                     format.delimiter(), format.no_header(), format.null_text(),
                     format.column_count());
}

}  // namespace

void inherit_text_format(const proto::JobRequest& recorded, proto::JobRequest& request) {
  proto::TextFormat message = request.text_format();
  if (!request.has_text_format() || message.column_count() > 0) return;
  if (message.kind() == proto::TextFormat::BY_EXTENSION) {
    message.set_kind(recorded.text_format().kind());
  }
  const auto options = get_canonical_options(message, request.key());
  if (options.ok() && options == get_canonical_options(recorded.text_format(), recorded.key())) {
    proto::set_record_format(proto::make_record_format(recorded), request);
  }
}

void inherit_text_format(const dataset::PartitionView& view, proto::JobRequest& request) {
  if (!request.has_text_format() || request.text_format().column_count() > 0) return;
  const proto::Partition& own = view.partition;
  // A rebuild lists no recorded file, and may change how those are sorted but not their columns.
  if (dataset::has_live_records(own) && own.request().has_text_format()) {
    proto::JobRequest recorded = own.request();
    recorded.set_key(request.key());
    recorded.mutable_text_format()->set_null_text(request.text_format().null_text());
    inherit_text_format(recorded, request);
  }
  if (const proto::Partition* const other = find_series_format(view);
      other != nullptr && dataset::has_live_records(*other)) {
    inherit_text_format(other->request(), request);
  }
  for (const proto::Partition& other : view.snapshot.partitions()) {
    if (other.name() != own.name() && dataset::has_live_records(other)) {
      inherit_text_format(other.request(), request);
    }
  }
}

bool is_first_of_series(const dataset::PartitionView& view, const proto::JobRequest& request) {
  return std::ranges::none_of(view.snapshot.partitions(), [&](const proto::Partition& other) {
    return other.series() == view.partition.series() && dataset::has_live_records(other) &&
           dataset::can_merge_formats(request, other.request());
  });
}

Status check_series_format(const dataset::PartitionView& view, const proto::JobRequest& request) {
  const proto::Partition* const other = find_series_format(view);
  if (other == nullptr || dataset::can_merge_formats(request, other->request()) ||
      (dataset::has_live_records(view.partition) &&
       dataset::can_merge_formats(request, view.partition.request()))) {
    return {};
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "it would have {}, but partition={} has {}, and no read could merge the two; {}restore the "
      "former options, or sort into another root",
      describe_format(request), other->name(), describe_format(other->request()),
      dataset::has_live_records(*other) ? ""
                                        : "if its first job has failed, first sync that partition "
                                          "with the new options; otherwise ");
}

}  // namespace rangesort::sync
