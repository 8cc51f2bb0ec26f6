// Writes changed records together with their kinds.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/record_difference.h"

namespace rangesort::output {

enum class ChangeEncoding : uint8_t {
  kRecord,  // Only the record.
  kSuffix,  // The record, then the kind's name. For text, that is a line.
  kColumn,  // A text record gets a last field or member with that name.
};

// Returns the field that kSuffix appends to a record of fixed width. Its name is none of `fields`.
sort::KeyField make_change_field(uint32_t record_size, const std::vector<sort::KeyField>& fields);

// Returns the header of kColumn, which is empty if the format has none.
std::string make_change_header(const text::RecordSyntax& syntax);

// Joins encoded changes into chunks. Not thread-safe.
class ChangeEncoder {
 public:
  // `format` and `consume` must outlive the encoder.
  ChangeEncoder(const OutputFormat& format, ChangeEncoding encoding, const RecordConsumer& consume)
      : format_(format), encoding_(encoding), consume_(consume) {}

  Status add_change(ChangeKind kind, std::string_view record);
  Status flush_changes();

 private:
  const OutputFormat& format_;
  const ChangeEncoding encoding_;
  const RecordConsumer& consume_;
  std::string text_;
  ChunkBuffers buffers_;
};

}  // namespace rangesort::output
