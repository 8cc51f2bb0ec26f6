// The format of a job's records, and the sizes of its runs and range files.
#pragma once

#include <cstdint>

#include "proto/job.pb.h"

namespace rangesort::proto {

inline RecordFormat make_record_format(const JobRequest& request) {
  RecordFormat format;
  format.set_key(request.key());
  format.set_record_size(request.record_size());
  if (request.has_text_format()) *format.mutable_text_format() = request.text_format();
  return format;
}

// Also says what the job's runs store beside their records.
inline RecordFormat make_run_format(const JobRequest& request) {
  RecordFormat format = make_record_format(request);
  format.set_stores_sources(request.stores_sources());
  return format;
}

inline void set_record_format(const RecordFormat& format, JobRequest& request) {
  request.set_key(format.key());
  request.set_record_size(format.record_size());
  request.clear_text_format();
  if (format.has_text_format()) *request.mutable_text_format() = format.text_format();
}

// Returns the number of accepted records of an InputFile or a SourceFile that has been read.
// `format` is a RecordFormat or a JobRequest.
template <typename File, typename Format>
uint64_t count_file_records(const File& file, const Format& format) {
  return format.has_text_format() ? file.digest().record_count()
                                  : file.size_bytes() / format.record_size();
}

// Returns the size of the records of a RunSummary or a RangeFile, before any compression. Releases
// up to 1.3 logged only the count, and had only records of fixed width.
template <typename Summary>
uint64_t get_record_bytes(const Summary& summary, uint32_t record_size) {
  return summary.size_bytes() > 0 ? summary.size_bytes() : summary.record_count() * record_size;
}

}  // namespace rangesort::proto
