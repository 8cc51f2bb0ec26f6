// The JSON form of the manifest and of the input list.
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/units.h"
#include "base/utf8.h"
#include "output/manifest.h"

namespace rangesort::output {
namespace {

using OutputJson = nlohmann::ordered_json;
// Unlike ordered_json, it never copies nested values while parsing, which would recurse.
using InputJson = nlohmann::json;

// JSON strings are UTF-8, but paths are arbitrary bytes.
OutputJson encode_bytes(const std::string& bytes) {
  if (is_valid_utf8(bytes)) return bytes;
  return {{"hex", absl::BytesToHexString(bytes)}};
}

std::string format_checksum(uint64_t checksum) { return fmt::format("{:016x}", checksum); }

// Returns a document in which each element of its last member, `array_name`, has its own line.
std::string serialize_document(const OutputJson& head, std::string_view array_name,
                               const std::vector<OutputJson>& elements) {
  std::string content = "{\n";
  for (const auto& [name, value] : head.items()) {
    content += fmt::format("  \"{}\": {},\n", name, value.dump());
  }
  content += fmt::format("  \"{}\": [", array_name);
  for (const OutputJson& element : elements) {
    content += &element == elements.data() ? "\n    " : ",\n    ";
    content += element.dump();
  }
  return content + "\n  ]\n}\n";
}

// A value in a parsed document. A getter that finds the wrong type returns a default and records
// the document's first error.
class Field {
 public:
  Field(const InputJson& value, std::string name, Status& error)
      : value_(value), name_(std::move(name)), error_(error) {}

  Field operator[](const char* member_name) const {
    static const InputJson absent;
    const auto member = value_.find(member_name);
    return {member == value_.end() ? absent : *member,
            name_.empty() ? member_name : name_ + "." + member_name, error_};
  }

  std::vector<Field> get_elements() const {
    std::vector<Field> elements;
    if (!require(value_.is_array(), "an array")) return elements;
    for (const InputJson& element : value_) {
      elements.emplace_back(element, fmt::format("{}[{}]", name_, elements.size()), error_);
    }
    return elements;
  }

  uint64_t get_unsigned(uint64_t max_value = INT64_MAX) const {
    const bool is_valid = value_.is_number_unsigned() && value_.get<uint64_t>() <= max_value;
    if (is_valid) return value_.get<uint64_t>();
    require(false, fmt::format("an integer from 0 to {}", max_value));
    return 0;
  }

  bool get_boolean() const {
    return require(value_.is_boolean(), "true or false") && value_.get<bool>();
  }

  std::string get_string() const {
    return require(value_.is_string(), "a string") ? value_.get<std::string>() : "";
  }

  std::string get_hex_bytes() const {
    const std::string digits = get_string();
    const bool is_valid =
        digits.size() % 2 == 0 && digits.find_first_not_of("0123456789abcdef") == std::string::npos;
    return require(is_valid, "pairs of lower-case hex digits") ? absl::HexStringToBytes(digits)
                                                               : "";
  }

  std::string get_bytes() const {
    return value_.is_object() ? (*this)["hex"].get_hex_bytes() : get_string();
  }

  uint64_t get_checksum() const {
    const std::string bytes = get_hex_bytes();
    require(bytes.size() == sizeof(uint64_t), "16 hex digits");
    uint64_t checksum = 0;
    for (const char byte : bytes) checksum = checksum << 8 | static_cast<uint8_t>(byte);
    return checksum;
  }

  int64_t get_unix_ms() const {
    absl::Time time;
    require(absl::ParseTime(absl::RFC3339_full, get_string(), &time, nullptr), "an RFC 3339 time");
    return absl::ToUnixMillis(time);
  }

 private:
  bool require(bool condition, std::string_view expected) const {
    if (!condition) {
      error_.Update(make_error(StatusCode::kDataLoss, "field {} must be {}", name_, expected));
    }
    return condition;
  }

  const InputJson& value_;
  std::string name_;
  Status& error_;
};

Result<InputJson> parse_json(std::string_view content) {
  InputJson document = InputJson::parse(content, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) return make_error(StatusCode::kDataLoss, "not valid JSON");
  return document;
}

Status check_format_version(const InputJson& document) {
  Status error;
  const uint64_t version = Field(document, "", error)["format_version"].get_unsigned();
  RS_RETURN_IF_ERROR(error);
  if (version == 0) return make_error(StatusCode::kDataLoss, "format_version=0 must be at least 1");
  if (version > kManifestFormatVersion) {
    return make_error(StatusCode::kInvalidArgument,
                      "format_version={} is newer than the supported format_version={}: upgrade "
                      "rangesort",
                      version, kManifestFormatVersion);
  }
  return absl::OkStatus();
}

}  // namespace

std::string serialize_manifest(const Manifest& manifest) {
  OutputJson input_urls = OutputJson::array();
  for (const std::string& url : manifest.input_urls) input_urls.push_back(encode_bytes(url));
  std::vector<OutputJson> ranges;
  ranges.reserve(manifest.ranges.size());
  for (const ManifestRange& range : manifest.ranges) {
    ranges.push_back({{"path", range.path},
                      {"record_count", range.record_count},
                      {"size_bytes", range.size_bytes},
                      {"checksum", format_checksum(range.checksum)},
                      {"first_key", absl::BytesToHexString(range.first_key)},
                      {"last_key", absl::BytesToHexString(range.last_key)},
                      {"continues_previous", range.continues_previous}});
  }
  return serialize_document({{"format_version", kManifestFormatVersion},
                             {"job_id", manifest.job_id},
                             {"record_size", manifest.record_size},
                             {"key", manifest.key},
                             {"stable", manifest.stable},
                             {"record_count", manifest.record_count},
                             {"checksum", format_checksum(manifest.checksum)},
                             {"program_version", manifest.program_version},
                             {"submit_time", format_timestamp(manifest.submit_unix_ms)},
                             {"commit_time", format_timestamp(manifest.commit_unix_ms)},
                             {"input_urls", std::move(input_urls)},
                             {"input_list", manifest.input_list_path}},
                            "ranges", ranges);
}

Result<Manifest> parse_manifest(std::string_view content) {
  RS_ASSIGN_OR_RETURN(const InputJson document, parse_json(content));
  if (!document.contains("ranges") && !document.contains("job_id")) {
    return make_error(StatusCode::kNotFound, "not a rangesort manifest");
  }
  RS_RETURN_IF_ERROR(check_format_version(document));
  Status error;
  const Field root(document, "", error);
  Manifest manifest{
      .job_id = root["job_id"].get_string(),
      .record_size = static_cast<uint32_t>(root["record_size"].get_unsigned(sort::kMaxRecordSize)),
      .key = root["key"].get_string(),
      .stable = root["stable"].get_boolean(),
      .record_count = root["record_count"].get_unsigned(),
      .checksum = root["checksum"].get_checksum(),
      .program_version = root["program_version"].get_string(),
      .submit_unix_ms = root["submit_time"].get_unix_ms(),
      .commit_unix_ms = root["commit_time"].get_unix_ms(),
      .input_list_path = root["input_list"].get_string()};
  for (const Field& url : root["input_urls"].get_elements()) {
    manifest.input_urls.push_back(url.get_bytes());
  }
  for (const Field& range : root["ranges"].get_elements()) {
    manifest.ranges.push_back({.path = range["path"].get_string(),
                               .record_count = range["record_count"].get_unsigned(),
                               .size_bytes = range["size_bytes"].get_unsigned(),
                               .checksum = range["checksum"].get_checksum(),
                               .first_key = range["first_key"].get_hex_bytes(),
                               .last_key = range["last_key"].get_hex_bytes(),
                               .continues_previous = range["continues_previous"].get_boolean()});
    RS_RETURN_IF_ERROR(error);
  }
  RS_RETURN_IF_ERROR(error);
  RS_RETURN_IF_ERROR(validate_manifest(manifest));
  return manifest;
}

std::string serialize_input_list(const std::vector<proto::InputFile>& files) {
  std::vector<OutputJson> elements;
  elements.reserve(files.size());
  for (const proto::InputFile& file : files) {
    elements.push_back({{"url", encode_bytes(file.url())},
                        {"size_bytes", file.size_bytes()},
                        {"version", encode_bytes(file.version())}});
  }
  return serialize_document({{"format_version", kManifestFormatVersion}}, "files", elements);
}

Result<std::vector<proto::InputFile>> parse_input_list(std::string_view content) {
  RS_ASSIGN_OR_RETURN(const InputJson document, parse_json(content));
  RS_RETURN_IF_ERROR(check_format_version(document));
  Status error;
  std::vector<proto::InputFile> files;
  for (const Field& element : Field(document, "", error)["files"].get_elements()) {
    proto::InputFile& file = files.emplace_back();
    file.set_url(element["url"].get_bytes());
    file.set_size_bytes(element["size_bytes"].get_unsigned());
    file.set_version(element["version"].get_bytes());
    RS_RETURN_IF_ERROR(error);
  }
  RS_RETURN_IF_ERROR(error);
  return files;
}

}  // namespace rangesort::output
