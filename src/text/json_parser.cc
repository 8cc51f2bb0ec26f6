#include <algorithm>
#include <bit>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <charconv>
#include <vector>

#include "base/record_content.h"
#include "base/utf8.h"
#include "text/line_text.h"
#include "text/record_parser.h"

namespace rangesort::text {
namespace {

namespace json = boost::json;
using ErrorCode = boost::system::error_code;

constexpr size_t kMaxDepth = 512;  // The library recurses.
constexpr size_t kNoIndex = SIZE_MAX;

size_t parse_array_index(std::string_view element) {
  size_t index = kNoIndex;
  return std::from_chars(element.begin(), element.end(), index).ptr == element.end() ? index
                                                                                     : kNoIndex;
}

// Receives the events of json::basic_parser, and encodes the values at the key's paths. A mask has
// a bit for each field of the key.
class KeyExtractor {
 public:
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;

  explicit KeyExtractor(const TextFormat& format) : format_(format), matches_(format.key.size()) {
    for (size_t index = 0; index < matches_.size(); ++index) {
      for (const std::string& element : format.key[index].path) {
        matches_[index].array_indexes.push_back(parse_array_index(element));
      }
      allows_array_record_ |= matches_[index].array_indexes.front() != kNoIndex;
    }
  }

  void start_record() {
    containers_.clear();
    partial_text_.clear();
    error_message_.clear();
    selected_mask_ = UINT64_MAX >> (64 - matches_.size());
    present_mask_ = 0;
    for (Match& match : matches_) match.element_count = 0;
  }

  // Empty unless a call has returned false.
  const std::string& get_error_message() const { return error_message_; }

  ParsedRecord finish_record() {
    key_.clear();
    for (size_t index = 0; index < matches_.size(); ++index) {
      if ((present_mask_ >> index & 1) != 0) {
        key_.add_fields(matches_[index].encoded_value.get_key());
      } else {
        key_.add_null(format_.key[index].order);
      }
    }
    return {.key = key_.get_key(), .present_field_mask = present_mask_};
  }

  bool on_document_begin(ErrorCode&) { return true; }
  bool on_document_end(ErrorCode&) { return true; }
  bool on_object_begin(ErrorCode& code) { return enter_container(false) || set_error(code); }
  bool on_object_end(size_t, ErrorCode&) { return leave_container(); }
  bool on_array_begin(ErrorCode& code) { return enter_container(true) || set_error(code); }
  bool on_array_end(size_t, ErrorCode&) { return leave_container(); }
  bool on_key_part(json::string_view text, size_t, ErrorCode&) { return add_part(text); }
  bool on_key(json::string_view text, size_t, ErrorCode& code) {
    return select_member(text) || set_error(code);
  }
  bool on_string_part(json::string_view text, size_t, ErrorCode&) { return add_part(text); }
  bool on_string(json::string_view text, size_t, ErrorCode& code) { return add_text(text, code); }
  bool on_number_part(json::string_view text, ErrorCode&) { return add_part(text); }
  bool on_int64(int64_t, json::string_view text, ErrorCode& code) { return add_text(text, code); }
  bool on_uint64(uint64_t, json::string_view text, ErrorCode& code) { return add_text(text, code); }
  bool on_double(double, json::string_view text, ErrorCode& code) { return add_text(text, code); }
  bool on_bool(bool value, ErrorCode& code) { return add_text(value ? "true" : "false", code); }
  bool on_null(ErrorCode& code) { return add_scalar(std::nullopt) || set_error(code); }
  bool on_comment_part(json::string_view, ErrorCode&) { return true; }
  bool on_comment(json::string_view, ErrorCode&) { return true; }

 private:
  struct Container {
    uint64_t field_mask = 0;       // The paths that continue inside it.
    size_t next_index = kNoIndex;  // kNoIndex in an object.
  };

  struct Match {
    std::vector<size_t> array_indexes;  // For each element of the path.
    size_t element_count = 0;           // How many of those this record has matched.
    sort::KeyBuilder encoded_value;
  };

  static bool set_error(ErrorCode& code) {
    code = json::error::syntax;
    return false;
  }

  bool reject_record(std::string message) {
    error_message_ = std::move(message);
    return false;
  }

  bool reject_field(size_t index, std::string_view cause) {
    return reject_record(describe_value_error(format_, format_.key[index],
                                              make_error(StatusCode::kDataLoss, "{}", cause)));
  }

  bool add_part(std::string_view text) {
    if (!containers_.empty() && containers_.back().field_mask != 0) partial_text_ += text;
    return true;
  }

  // The result is valid until `partial_text_` is cleared.
  std::string_view join_parts(std::string_view last_part) {
    return partial_text_.empty() ? last_part : partial_text_ += last_part;
  }

  bool select_member(std::string_view last_part) {
    const std::string_view name = join_parts(last_part);
    const size_t depth = containers_.size();
    selected_mask_ = 0;
    for (uint64_t mask = containers_.back().field_mask; mask != 0; mask &= mask - 1) {
      const size_t index = std::countr_zero(mask);
      if (format_.key[index].path[depth - 1] != name) continue;
      if (matches_[index].element_count >= depth) {
        return reject_field(index, fmt::format("has member={} twice", quote_value(name)));
      }
      matches_[index].element_count = depth;
      selected_mask_ |= uint64_t{1} << index;
    }
    partial_text_.clear();
    return true;
  }

  // Returns the fields whose paths lead to the value that starts now, or through it.
  uint64_t select_value() {
    if (containers_.empty() || containers_.back().next_index == kNoIndex) return selected_mask_;
    Container& array = containers_.back();
    uint64_t selected_mask = 0;
    for (uint64_t mask = array.field_mask; mask != 0; mask &= mask - 1) {
      const size_t index = std::countr_zero(mask);
      if (matches_[index].array_indexes[containers_.size() - 1] == array.next_index) {
        selected_mask |= uint64_t{1} << index;
      }
    }
    ++array.next_index;
    return selected_mask;
  }

  bool is_path_complete(size_t index) const {
    return format_.key[index].path.size() == containers_.size();
  }

  bool enter_container(bool is_array) {
    if (is_array && containers_.empty() && !allows_array_record_) {
      return reject_record("the record is an array; JSON Lines has one object on each line");
    }
    const uint64_t field_mask = select_value();
    for (uint64_t mask = field_mask; mask != 0; mask &= mask - 1) {
      if (const size_t index = std::countr_zero(mask); is_path_complete(index)) {
        return reject_field(index, is_array ? "is an array" : "is an object");
      }
    }
    containers_.push_back({field_mask, is_array ? 0 : kNoIndex});
    return true;
  }

  bool leave_container() {
    containers_.pop_back();
    return true;
  }

  bool add_text(std::string_view last_part, ErrorCode& code) {
    return add_scalar(join_parts(last_part)) || set_error(code);
  }

  bool add_scalar(std::optional<std::string_view> text) {
    if (containers_.empty()) return reject_record("the record is not a JSON object");
    for (uint64_t mask = select_value(); mask != 0; mask &= mask - 1) {
      const size_t index = std::countr_zero(mask);
      if (!is_path_complete(index)) continue;
      const KeyField& field = format_.key[index];
      sort::KeyBuilder& value = matches_[index].encoded_value;
      value.clear();
      if (!text) {
        value.add_null(field.order);
      } else if (!value.try_add_value(field.order, *text)) {
        return reject_record(
            describe_value_error(format_, field, sort::make_value_error(field.order, *text)));
      }
      present_mask_ |= uint64_t{1} << index;
    }
    partial_text_.clear();
    return true;
  }

  const TextFormat& format_;
  std::vector<Match> matches_;
  bool allows_array_record_ = false;
  std::vector<Container> containers_;
  uint64_t selected_mask_ = 0;  // For the value of the last member name, or the record.
  uint64_t present_mask_ = 0;
  std::string partial_text_;  // The library delivers a string with escapes in parts.
  sort::KeyBuilder key_;
  std::string error_message_;
};

// `offset` is where the library stopped.
std::string explain_syntax_error(std::string_view line, size_t offset, const ErrorCode& code) {
  const std::string_view rest = line.substr(offset);
  if (!code) return "more follows the record; each record must end with LF or CR LF";
  if (rest.empty() || code == json::error::incomplete) {
    return "the line ends inside the record; each record must be on one line";
  }
  if (code == json::error::too_deep) return fmt::format("it exceeds max_depth={}", kMaxDepth);
  if (get_utf8_sequence_size(rest) == 0) return "it is not UTF-8";
  if (rest.starts_with("NaN") || rest.starts_with("Infinity")) {
    return "JSON has no NaN or Infinity; write them as strings or as null";
  }
  return code.message();
}

class JsonParser final : public RecordParser {
 public:
  explicit JsonParser(const TextFormat& format) : parser_(make_options(), format) {}

  ParsedRecord parse_record(std::string_view record) override {
    KeyExtractor& extractor = parser_.handler();
    extractor.start_record();
    parser_.reset();
    ErrorCode code;
    const size_t parsed_bytes = parser_.write_some(false, record.data(), record.size(), code);
    if (!code && parsed_bytes == record.size()) return extractor.finish_record();
    if (is_blank(record)) return {.is_skipped = true};

    const std::string_view line = remove_terminator(record);
    const size_t offset = std::min(parsed_bytes, line.size());
    RecordDefect defect{.column = offset + 1};
    if (extractor.get_error_message().empty()) {
      defect.message = fmt::format("invalid JSON at value={}: {}",
                                   quote_content(offset < line.size() ? line.substr(offset) : line),
                                   explain_syntax_error(line, offset, code));
    } else {
      defect.message =
          fmt::format("{}; record={}", extractor.get_error_message(), quote_content(line));
    }
    return make_defective_record(std::move(defect));
  }

 private:
  static json::parse_options make_options() {
    json::parse_options options;
    options.max_depth = kMaxDepth;
    return options;
  }

  json::basic_parser<KeyExtractor> parser_;
};

}  // namespace

std::unique_ptr<RecordParser> make_json_parser(const TextFormat& format) {
  return std::make_unique<JsonParser>(format);
}

}  // namespace rangesort::text
