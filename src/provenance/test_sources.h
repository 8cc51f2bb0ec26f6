// Files of 8-byte records for the tests of the overlap rule.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <numeric>
#include <vector>

#include "provenance/content_digest.h"
#include "provenance/legacy_digest.h"

namespace rangesort::provenance {

using Records = std::vector<uint64_t>;

inline Records make_records(uint64_t first_value, size_t record_count) {
  Records records(record_count);
  std::iota(records.begin(), records.end(), first_value);
  return records;
}

inline Records join_records(const std::vector<Records>& parts) {
  Records records;
  for (const Records& part : parts) records.insert(records.end(), part.begin(), part.end());
  return records;
}

inline proto::SampleRates make_sketch_rates(double sketch_fraction) {
  proto::SampleRates rates;
  rates.set_sketch_fraction(sketch_fraction);
  return rates;
}

inline proto::SourceFile make_source(const Records& records, size_t name_index,
                                     const proto::SampleRates& rates = {}) {
  proto::SourceFile file;
  file.set_url(fmt::format("/in/{}.dat", name_index));
  file.set_size_bytes(records.size() * sizeof(uint64_t));
  set_sample_rates(*file.mutable_digest(), rates);
  add_to_digest(*file.mutable_digest(), std::as_bytes(std::span(records)), sizeof(uint64_t), 0);
  finish_digest(*file.mutable_digest());
  return file;
}

inline std::vector<proto::SourceFile> make_sources(const std::vector<Records>& contents) {
  std::vector<proto::SourceFile> files;
  files.reserve(contents.size());
  for (const Records& records : contents) files.push_back(make_source(records, files.size()));
  return files;
}

inline proto::SourceFile convert_to_legacy_source(proto::SourceFile file) {
  *file.mutable_digest() = convert_to_legacy_digest(file.digest());
  return file;
}

}  // namespace rangesort::provenance
