// The JSON documents of an output: objects with a few scalar members and some very long arrays.
#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::output {

// Holds a manifest with the largest range count. Text and parsed values then fit in 1 GiB.
inline constexpr uint64_t kMaxDocumentBytes = 400 * kMiB;

using OutputJson = nlohmann::ordered_json;
using InputJson = nlohmann::json;

// JSON strings are UTF-8, but paths are arbitrary bytes. JsonField::get_bytes is the inverse.
OutputJson encode_bytes(const std::string& bytes);

std::string format_checksum(uint64_t checksum);

// Returns whether the JSON string of `bytes` is just those, in quotes.
bool needs_no_escapes(std::string_view bytes);

// Writes a flat object as OutputJson::dump does, in a third of the time. Names are distinct.
class ObjectWriter {
 public:
  void add_number(std::string_view name, uint64_t value);
  // As encode_bytes.
  void add_bytes(std::string_view name, const std::string& bytes);
  std::string finish_object() && { return std::move(text_ += '}'); }

 private:
  void start_member(std::string_view name);

  std::string text_;
};

// Writes an object with one line for each member, and for each element of a long array.
class DocumentWriter {
 public:
  void add_member(std::string_view name, const OutputJson& value);
  void add_array(std::string_view name, size_t element_count,
                 const std::function<OutputJson(size_t index)>& make_element);
  // Likewise, for elements that are JSON text already.
  void add_encoded_array(std::string_view name, size_t element_count,
                         const std::function<std::string(size_t index)>& encode_element);

  // Ends with the member `name`, whose value is XXH3-64 of all bytes before its hex digits.
  std::string finish_with_checksum(std::string_view name) &&;

 private:
  void start_member(std::string_view name);

  std::string content_;
};

// Returns kDataLoss unless `content` is exactly as finish_with_checksum(name) returned it.
Status check_document_checksum(std::string_view content, std::string_view name);

// A value in a parsed document. A getter that finds the wrong type returns a default and records
// the document's first error.
class JsonField {
 public:
  JsonField(const InputJson& value, std::string name, Status& error)
      : value_(value), name_(std::move(name)), error_(error) {}

  JsonField operator[](const char* member_name) const;
  // As operator[], but the getters of an absent member return their default without an error.
  JsonField get_optional(const char* member_name) const;
  bool has_member(const char* member_name) const { return value_.contains(member_name); }

  bool require_array() const { return require(value_.is_array(), "an array"); }
  // Is empty for a StreamedArray.
  std::vector<JsonField> get_elements() const;
  uint64_t get_unsigned(uint64_t max_value = INT64_MAX) const;
  bool get_boolean() const;
  std::string get_string() const;
  std::string get_hex_bytes() const;
  std::string get_base64_bytes() const;
  std::string get_bytes() const;
  uint64_t get_checksum() const;
  int64_t get_unix_ms() const;

 private:
  bool require(bool condition, std::string_view expected) const;

  const InputJson& value_;
  std::string name_;
  Status& error_;
  bool is_omitted_ = false;
};

// A member of the root object whose elements are converted as they are parsed, and then dropped.
struct StreamedArray {
  std::string_view name;
  uint64_t max_element_count = 0;
  std::function<void(const JsonField& element)> consume_element;
};

// Returns the document with its streamed arrays empty. Needs memory only for one of their elements
// at a time. Returns kDataLoss for invalid JSON and for one that exceeds a limit on nesting or
// size. `element_error` gets the first error of a getter in `consume_element`, which is not called
// again; it matters only if the document has the expected format_version.
Result<InputJson> parse_document(std::string_view content, std::span<const StreamedArray> arrays,
                                 Status& element_error);

// Returns kInvalidArgument if the member format_version exceeds `max_version`.
Status check_format_version(const InputJson& document, uint32_t max_version);

}  // namespace rangesort::output
