#include "scheduler/jobs/text_checks.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "input/text_reader.h"
#include "proto/job_error.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "proto/text_parts.h"

namespace rangesort::scheduler {
namespace {

// The state log holds the rejected records, and the coordinator publishes them from its memory.
constexpr uint64_t kMaxRejectedBytes = 64 * kMiB;
// A file needs this many records to show that it spells a field differently. Without the first
// field, two records would count as duplicates. A later one is often optional.
constexpr uint64_t kMinCountForFirstField = 2;
constexpr uint64_t kMinCountForLaterField = 100;

proto::JobError create_malformed_error(const std::string& url, std::string_view message) {
  return proto::create_job_error(proto::ErrorCode::kInputMalformed,
                                 fmt::format("input={}: {}", url, message), url);
}

proto::BadFile make_bad_file(const std::string& url, std::string_view message) {
  const proto::JobError error = create_malformed_error(url, message);
  proto::BadFile file;
  file.set_url(url);
  file.set_code(error.code());
  file.set_message(error.message());
  return file;
}

text::TextFormat parse_format(const proto::JobRequest& request) {
  return text::RecordSyntax::parse(proto::make_record_format(request)).value().format;
}

std::string describe_absent_field(const text::TextFormat& format, size_t field_index,
                                  uint64_t record_count) {
  return fmt::format("none of record_count={} has the key's field {}; check --key{}", record_count,
                     text::format_field_name(format.key[field_index], format.get_key_naming()),
                     format.kind == text::FormatKind::kLines
                         ? " and --delimiter, of which each one ends a field"
                         : "");
}

// Returns the index of the first key field that no record has, or one past the key's fields.
size_t find_field_absent_from_job(const proto::JobRecord& job) {
  // A later job of a series may have only a few late records. An earlier output has shown that its
  // key is right, whether it is merged or mapped. Release 2.0 marked only the merged ones.
  const proto::JobRequest& request = job.request();
  const auto confirms_key = [&](const proto::InputFile& file) {
    return file.has_job_key() || file.has_sorted_range() ||
           (request.has_dataset() && input::is_included_by_name(request.input_options(), file));
  };
  const proto::PinnedInputs inputs(job);
  if ((request.has_dataset() && !request.dataset().is_first_of_series()) ||
      std::ranges::any_of(inputs.get_files(), confirms_key)) {
    return text::kMaxKeyFieldCount;
  }
  uint64_t present_field_mask = 0;
  proto::visit_text_parts(job, [&](const proto::InputFile&, const proto::TextPart& part, uint64_t) {
    present_field_mask |= part.present_field_mask();
  });
  return std::countr_one(present_field_mask);
}

// No option accepts a field that the whole input lacks, unless a dataset's later files may have it,
// or lines have it as an empty one.
std::string advise_for_absent_field(const proto::JobRequest& request,
                                    const text::TextFormat& format, const proto::InputFile& file) {
  if (format.kind == text::FormatKind::kLines && !file.is_included()) {
    return "; an empty field counts as missing" + input::advise_inclusion(file);
  }
  return request.has_dataset() ? input::advise_inclusion(file) : "";
}

}  // namespace

std::vector<proto::BadFile> find_files_without_key(const proto::JobRecord& job) {
  std::vector<proto::BadFile> files;
  if (!job.request().has_text_format()) return files;
  const text::TextFormat format = parse_format(job.request());
  if (format.has_quoted_fields()) return files;  // Each file's header was checked.
  proto::InputFile current;
  uint64_t record_count = 0;
  uint64_t present_field_mask = 0;
  std::optional<size_t> job_field_index;
  const auto end_file = [&] {
    const size_t field_index = std::countr_one(std::exchange(present_field_mask, 0));
    const uint64_t count = std::exchange(record_count, 0);
    if (field_index >= format.key.size() || !input::needs_plausibility_checks(current) ||
        count < (field_index == 0 ? kMinCountForFirstField : kMinCountForLaterField)) {
      return;
    }
    if (!job_field_index) job_field_index = find_field_absent_from_job(job);
    const std::string advice = *job_field_index < format.key.size()
                                   ? advise_for_absent_field(job.request(), format, current)
                                   : input::advise_inclusion(current);
    files.push_back(
        make_bad_file(current.url(), describe_absent_field(format, field_index, count) + advice));
  };
  proto::visit_text_contents(
      job, [&](const proto::InputFile& file, const proto::MappedSplit::Content& content) {
        if (file.url() != current.url()) {
          end_file();
          current = file;
        }
        record_count += content.digest().record_count();
        present_field_mask |= content.text_part().present_field_mask();
      });
  end_file();
  return files;
}

std::vector<proto::BadFile> find_files_above_limits(const proto::JobRecord& job) {
  std::vector<proto::BadFile> files;
  const auto has_rejections = [](const auto& entry) { return entry.second.rejected_count() > 0; };
  if (std::none_of(job.mapped_splits().begin(), job.mapped_splits().end(), has_rejections))
    return files;
  std::string url;
  std::optional<input::RejectionLimits> limits;  // Absent once the file at `url` is bad.
  proto::visit_text_parts(
      job, [&](const proto::InputFile& file, const proto::TextPart& part, uint64_t first_line) {
        if (std::exchange(url, file.url()) != file.url()) {
          limits.emplace(job.request().input_options().max_bad_record_count());
        }
        for (proto::BadRecord record : part.rejected_records()) {
          if (!limits) return;
          if (limits->try_add_record(record, record.content().size())) continue;
          limits.reset();
          files.push_back(make_bad_file(url, input::describe_bad_record(record, first_line)));
        }
      });
  return files;
}

std::optional<proto::JobError> check_text_input(const proto::JobRecord& job,
                                                const proto::RecordCounts& counts) {
  const proto::JobRequest& request = job.request();
  const uint64_t max_count = request.input_options().max_bad_record_count();
  // Then the key or the format is probably wrong.
  const bool has_rejected_all = counts.record_count() == 0 && !request.allow_empty();
  std::optional<proto::JobError> error;
  uint64_t rejected_count = 0;
  uint64_t rejected_bytes = 0;
  proto::visit_text_parts(
      job, [&](const proto::InputFile& file, const proto::TextPart& part, uint64_t first_line) {
        for (const proto::BadRecord& record : part.rejected_records()) {
          if (error) return;
          rejected_bytes += record.ByteSizeLong() + file.url().size();
          std::string limit;
          if (++rejected_count > max_count) {
            limit = fmt::format("more than --max-bad-records={}", max_count);
          } else if (rejected_bytes > kMaxRejectedBytes) {
            limit = fmt::format("above max_bytes={} with their messages", kMaxRejectedBytes);
          } else if (has_rejected_all) {
            limit = "and no others";
          } else {
            continue;
          }
          error = create_malformed_error(file.url(),
                                         fmt::format("{}; the input has bad_record_count={}, {}",
                                                     input::describe_bad_record(record, first_line),
                                                     counts.rejected_count(), limit));
        }
      });
  if (error || counts.record_count() == 0) return error;
  const text::TextFormat format = parse_format(request);
  const size_t field_index = find_field_absent_from_job(job);
  if (field_index >= format.key.size()) return std::nullopt;
  const proto::PinnedInputs inputs(job);
  return create_malformed_error(request.input_urls(0),
                                describe_absent_field(format, field_index, counts.record_count()) +
                                    advise_for_absent_field(request, format, inputs.get_file(0)));
}

}  // namespace rangesort::scheduler
