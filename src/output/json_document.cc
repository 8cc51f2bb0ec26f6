#include "output/json_document.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/time/time.h>

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>

#include "base/refusal_reason.h"
#include "base/utf8.h"
#include "sort/byte_hash.h"
#include "text/file_layout.h"

namespace rangesort::output {
namespace {

// Our documents nest 5 deep. The rest is for members that later versions add.
constexpr size_t kMaxDepth = 32;
// The longest legitimate string is a CSV header with its terminator, in which each byte is escaped
// as \u00XX. The parser holds three copies of a token.
constexpr size_t kMaxTokenBytes = 6 * (text::kMaxHeaderBytes + 2);
// Of the parsed values that exist at one time, counting kValueBytes for each beside its text.
constexpr size_t kMaxRetainedBytes = 32 * kMiB;
constexpr size_t kValueBytes = 128;

constexpr std::string_view kDocumentEnd = "\n}\n";
constexpr size_t kChecksumDigitCount = 16;

const InputJson& get_absent_value() {
  static const InputJson absent;
  return absent;
}

// Returns what follows `prefix`, which ends with the opening quote of its own checksum.
std::string format_checksum_suffix(std::string_view prefix) {
  return fmt::format("{}\"{}", format_checksum(sort::hash_bytes(std::as_bytes(std::span(prefix)))),
                     kDocumentEnd);
}

// A string without escapes, such as base64, which the parser would check and copy byte by byte.
struct LongString {
  size_t index;  // Among all strings of the document, with the names of members.
  std::string_view text;
};

// Iterates over a document as if its long strings were empty.
class SkippingIterator
    : public boost::iterator_facade<SkippingIterator, const char, std::forward_iterator_tag> {
 public:
  SkippingIterator(const char* position, std::span<const LongString> strings)
      : position_(position), strings_(strings) {}

  const char& dereference() const { return *position_; }
  bool equal(const SkippingIterator& other) const { return position_ == other.position_; }
  void increment() {
    ++position_;
    if (!strings_.empty() && position_ == strings_.front().text.data()) [[unlikely]] {
      position_ += strings_.front().text.size();
      strings_ = strings_.subspan(1);
    }
  }

 private:
  const char* position_;
  std::span<const LongString> strings_;  // Those after position_.
};

// Also limits the size of tokens: the parser buffers all text from the start of one string to the
// start of the next.
Result<std::vector<LongString>> find_long_strings(std::string_view content) {
  constexpr size_t kMinLongStringBytes = 512;
  std::vector<LongString> strings;
  size_t string_count = 0;
  bool is_in_string = false;
  for (size_t token_offset = 0, offset = 0; offset < content.size(); ++offset) {
    offset = std::min(content.find('"', offset), content.size());
    if (offset - token_offset > kMaxTokenBytes + 1) {
      return make_error(StatusCode::kDataLoss,
                        "the JSON text at offset_bytes={} exceeds max_token_bytes={}", token_offset,
                        kMaxTokenBytes);
    }
    // An odd number of backslashes escapes the quote. The string's own quote ends the search.
    if (is_in_string && (offset - content.find_last_not_of('\\', offset - 1)) % 2 == 0) continue;
    if (is_in_string && offset < content.size()) {
      const std::string_view text = content.substr(token_offset + 1, offset - token_offset - 1);
      if (text.size() >= kMinLongStringBytes && needs_no_escapes(text))
        strings.push_back({string_count, text});
      ++string_count;
    }
    is_in_string = !is_in_string;
    token_offset = offset;
  }
  return strings;
}

class DocumentBuilder final : public nlohmann::json_sax<InputJson> {
 public:
  DocumentBuilder(std::span<const LongString> long_strings, std::span<const StreamedArray> arrays,
                  Status& element_error)
      : long_strings_(long_strings),
        arrays_(arrays),
        element_counts_(arrays.size()),
        element_error_(element_error) {}

  Result<InputJson> get_result() && {
    RS_RETURN_IF_ERROR(error_);
    return std::move(root_);
  }

  bool null() override { return add_scalar(nullptr); }
  bool boolean(bool value) override { return add_scalar(value); }
  bool number_integer(int64_t value) override { return add_scalar(value); }
  bool number_unsigned(uint64_t value) override { return add_scalar(value); }
  bool number_float(double value, const std::string&) override { return add_scalar(value); }
  bool binary(binary_t&) override { return record_error("not valid JSON"); }

  bool string(std::string& value) override {
    restore_string(value);
    retained_bytes_ += value.size();
    return add_scalar(value);
  }

  bool key(std::string& name) override {
    restore_string(name);
    retained_bytes_ += name.size();
    member_name_ = name;
    return true;
  }

  bool start_object(size_t) override { return start_container(InputJson::object()); }
  bool end_object() override { return end_container(); }
  bool end_array() override { return end_container(); }

  bool start_array(size_t) override {
    if (containers_.size() == 1 && root_.is_object()) {
      const auto array = std::ranges::find(arrays_, member_name_, &StreamedArray::name);
      if (array != arrays_.end()) streamed_array_ = &*array;
      root_bytes_ = retained_bytes_;
    }
    return start_container(InputJson::array());
  }

  bool parse_error(size_t offset, const std::string&, const InputJson::exception&) override {
    return record_error(fmt::format("not valid JSON at offset_bytes={}", offset + skipped_bytes_));
  }

 private:
  void restore_string(std::string& text) {
    const size_t index = string_count_++;
    if (long_strings_.empty() || long_strings_.front().index != index) return;
    text = long_strings_.front().text;
    skipped_bytes_ += text.size();
    long_strings_ = long_strings_.subspan(1);
  }

  bool record_error(const std::string& message) {
    error_ = Status(StatusCode::kDataLoss, message);
    return false;
  }

  InputJson& insert_value(InputJson value) {
    retained_bytes_ += kValueBytes;
    if (containers_.empty()) return root_ = std::move(value);
    InputJson& parent = *containers_.back();
    return parent.is_array() ? parent.emplace_back(std::move(value))
                             : parent[member_name_] = std::move(value);
  }

  bool add_scalar(InputJson value) {
    insert_value(std::move(value));
    return finish_value();
  }

  bool start_container(InputJson container) {
    if (containers_.size() == kMaxDepth) {
      return record_error(
          fmt::format("JSON values are nested deeper than max_depth={}", kMaxDepth));
    }
    containers_.push_back(&insert_value(std::move(container)));
    return true;
  }

  bool end_container() {
    containers_.pop_back();
    if (containers_.size() == 1) streamed_array_ = nullptr;
    return finish_value();
  }

  bool finish_value() {
    if (retained_bytes_ > kMaxRetainedBytes) {
      return record_error(fmt::format("JSON values exceed max_memory_bytes={}", kMaxRetainedBytes));
    }
    if (streamed_array_ == nullptr || containers_.size() != 2) return true;
    const StreamedArray& array = *streamed_array_;
    const uint64_t index = element_counts_[streamed_array_ - arrays_.data()]++;
    if (index == array.max_element_count) {
      return record_error(fmt::format("field {} exceeds max_element_count={}", array.name, index));
    }
    if (element_error_.ok()) {
      array.consume_element(
          {containers_.back()->back(), fmt::format("{}[{}]", array.name, index), element_error_});
    }
    containers_.back()->clear();
    retained_bytes_ = root_bytes_ + kValueBytes;
    return true;
  }

  std::span<const LongString> long_strings_;  // Those that the parser has not reported yet.
  size_t string_count_ = 0;
  size_t skipped_bytes_ = 0;
  std::span<const StreamedArray> arrays_;
  std::vector<uint64_t> element_counts_;  // For each of arrays_.
  Status& element_error_;
  Status error_;
  InputJson root_;
  std::vector<InputJson*> containers_;  // Those not yet closed, outermost first.
  std::string member_name_;
  const StreamedArray* streamed_array_ = nullptr;  // Set while it is containers_[1].
  size_t retained_bytes_ = 0;
  size_t root_bytes_ = 0;  // retained_bytes_ at the start of streamed_array_.
};

}  // namespace

OutputJson encode_bytes(const std::string& bytes) {
  if (is_valid_utf8(bytes)) return bytes;
  return {{"hex", absl::BytesToHexString(bytes)}};
}

std::string format_checksum(uint64_t checksum) {
  return absl::StrCat(absl::Hex(checksum, absl::kZeroPad16));
}

bool needs_no_escapes(std::string_view bytes) {
  // Without an early exit, the compiler vectorizes the loop.
  uint8_t needs_escape = 0;
  for (const char character : bytes) {
    needs_escape |= static_cast<uint8_t>(character < ' ' || character > '~' || character == '"' ||
                                         character == '\\');
  }
  return needs_escape == 0;
}

void ObjectWriter::start_member(std::string_view name) {
  text_.append(text_.empty() ? "{\"" : ",\"").append(name).append("\":");
}

void ObjectWriter::add_number(std::string_view name, uint64_t value) {
  start_member(name);
  text_ += std::to_string(value);
}

void ObjectWriter::add_bytes(std::string_view name, const std::string& bytes) {
  start_member(name);
  if (needs_no_escapes(bytes)) {
    text_.append(1, '"').append(bytes).append(1, '"');
  } else {
    text_ += encode_bytes(bytes).dump();
  }
}

void DocumentWriter::start_member(std::string_view name) {
  content_ += fmt::format("{}\n  \"{}\": ", content_.empty() ? '{' : ',', name);
}

void DocumentWriter::add_member(std::string_view name, const OutputJson& value) {
  start_member(name);
  content_ += value.dump();
}

void DocumentWriter::add_array(std::string_view name, size_t element_count,
                               const std::function<OutputJson(size_t index)>& make_element) {
  add_encoded_array(name, element_count, [&](size_t index) { return make_element(index).dump(); });
}

void DocumentWriter::add_encoded_array(
    std::string_view name, size_t element_count,
    const std::function<std::string(size_t index)>& encode_element) {
  start_member(name);
  content_ += '[';
  for (size_t index = 0; index < element_count; ++index) {
    content_ += index == 0 ? "\n    " : ",\n    ";
    const std::string element = encode_element(index);
    // Growing by doubling would hold the document twice. Capacity that stays unused takes no
    // memory.
    if (index == 0) content_.reserve(content_.size() + 2 * element.size() * element_count);
    content_ += element;
  }
  content_ += element_count == 0 ? "]" : "\n  ]";
}

std::string DocumentWriter::finish_with_checksum(std::string_view name) && {
  start_member(name);
  content_ += '"';
  return std::move(content_ += format_checksum_suffix(content_));
}

Status check_document_checksum(std::string_view content, std::string_view name) {
  constexpr size_t kSuffixBytes = kChecksumDigitCount + 1 + kDocumentEnd.size();
  const std::string_view prefix = content.substr(0, content.size() - kSuffixBytes);
  if (content.size() > kSuffixBytes && content.ends_with(format_checksum_suffix(prefix))) return {};
  return make_error(StatusCode::kDataLoss,
                    "{} does not match the content: the file was damaged, edited or reformatted",
                    name);
}

JsonField JsonField::operator[](const char* member_name) const {
  const auto member = value_.find(member_name);
  return {member == value_.end() ? get_absent_value() : *member,
          name_.empty() ? member_name : name_ + "." + member_name, error_};
}

JsonField JsonField::get_optional(const char* member_name) const {
  if (has_member(member_name)) return (*this)[member_name];
  JsonField field(get_absent_value(), "", error_);
  field.is_omitted_ = true;
  return field;
}

std::vector<JsonField> JsonField::get_elements() const {
  std::vector<JsonField> elements;
  if (!require_array()) return elements;
  for (const InputJson& element : value_) {
    elements.emplace_back(element, fmt::format("{}[{}]", name_, elements.size()), error_);
  }
  return elements;
}

uint64_t JsonField::get_unsigned(uint64_t max_value) const {
  const bool is_valid = value_.is_number_unsigned() && value_.get<uint64_t>() <= max_value;
  if (is_valid) return value_.get<uint64_t>();
  require(false, fmt::format("an integer from 0 to {}", max_value));
  return 0;
}

bool JsonField::get_boolean() const {
  return require(value_.is_boolean(), "true or false") && value_.get<bool>();
}

std::string JsonField::get_string() const {
  return require(value_.is_string(), "a string") ? value_.get<std::string>() : "";
}

std::string JsonField::get_hex_bytes() const {
  const std::string digits = get_string();
  const bool is_valid =
      digits.size() % 2 == 0 && digits.find_first_not_of("0123456789abcdef") == std::string::npos;
  return require(is_valid, "pairs of lower-case hex digits") ? absl::HexStringToBytes(digits) : "";
}

std::string JsonField::get_base64_bytes() const {
  std::string bytes;
  require(absl::Base64Unescape(get_string(), &bytes), "base64");
  return bytes;
}

std::string JsonField::get_bytes() const {
  return value_.is_object() ? (*this)["hex"].get_hex_bytes() : get_string();
}

uint64_t JsonField::get_checksum() const {
  const std::string bytes = get_hex_bytes();
  require(bytes.size() == sizeof(uint64_t), "16 hex digits");
  uint64_t checksum = 0;
  for (const char byte : bytes) checksum = checksum << 8 | static_cast<uint8_t>(byte);
  return checksum;
}

int64_t JsonField::get_unix_ms() const {
  absl::Time time;
  require(absl::ParseTime(absl::RFC3339_full, get_string(), &time, nullptr), "an RFC 3339 time");
  return absl::ToUnixMillis(time);
}

bool JsonField::require(bool condition, std::string_view expected) const {
  if (!condition && !is_omitted_) {
    error_.Update(make_error(StatusCode::kDataLoss, "field {} must be {}", name_, expected));
  }
  return condition;
}

Result<InputJson> parse_document(std::string_view content, std::span<const StreamedArray> arrays,
                                 Status& element_error) {
  RS_ASSIGN_OR_RETURN(const std::vector<LongString> strings, find_long_strings(content));
  DocumentBuilder builder(strings, arrays, element_error);
  InputJson::sax_parse(SkippingIterator(content.data(), strings),
                       SkippingIterator(content.data() + content.size(), {}), &builder);
  return std::move(builder).get_result();
}

Status check_format_version(const InputJson& document, uint32_t max_version) {
  Status error;
  const uint64_t version = JsonField(document, "", error)["format_version"].get_unsigned();
  RS_RETURN_IF_ERROR(error);
  if (version == 0) return make_error(StatusCode::kDataLoss, "format_version=0 must be at least 1");
  if (version > max_version) {
    return attach_reason(
        make_error(StatusCode::kInvalidArgument,
                   "format_version={} is newer than the supported format_version={}: upgrade "
                   "rangesort",
                   version, max_version),
        kReasonNewerFormat);
  }
  return absl::OkStatus();
}

}  // namespace rangesort::output
