#include "output/duplicate_rule.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "proto/record_sizes.h"

namespace rangesort::output {
namespace {

constexpr std::string_view kExactSuffix = ":exact";
constexpr size_t kFullySampledGroupCount = 4096;
// A prime, so that the last bytes of sequential ids are sampled evenly.
constexpr size_t kSampleStride = 61;

// Canonical names: those of the key's fields, and those in --unique.
struct FieldNames {
  std::vector<std::string> key;
  std::vector<std::string> unique;
  std::set<std::string> exact;  // Those that have kExactSuffix.
};

std::string format_extent(const sort::KeyField& field) {
  return fmt::format("{}:{}", field.offset, field.length);
}

// A field is given by its name, or as in --key. The canonical form is OFFSET:LENGTH only for a
// field without a name.
FieldNames list_fixed_names(const std::string& unique_fields, const sort::RecordLayout& layout) {
  FieldNames names;
  const std::vector<sort::KeyField>& fields = layout.get_fields();
  for (const sort::KeyField& field : fields) {
    names.key.push_back(field.name.empty() ? format_extent(field) : field.name);
  }
  names.unique = absl::StrSplit(unique_fields, ',');
  for (std::string& name : names.unique) {
    absl::StripAsciiWhitespace(&name);
    const bool is_exact = name.ends_with(kExactSuffix);
    if (is_exact) name.resize(name.size() - kExactSuffix.size());
    const auto parsed = sort::parse_field(name, layout.get_record_size(), sort::FieldRole::kKey);
    const auto field = parsed.ok()
                           ? std::ranges::find(fields, format_extent(*parsed), format_extent)
                           : fields.end();
    if (field != fields.end()) name = names.key[field - fields.begin()];
    if (is_exact) names.exact.insert(name);
  }
  return names;
}

// The key decides the types, so --unique may only repeat them.
Result<FieldNames> list_text_names(const std::string& unique_fields,
                                   const text::TextFormat& format) {
  const text::KeyNaming naming = format.get_key_naming();
  const auto fields = text::parse_key_specification(unique_fields, naming);
  if (!fields.ok()) {
    return make_error(StatusCode::kInvalidArgument, "--unique: {}", get_message(fields.status()));
  }
  FieldNames names;
  for (const text::KeyField& field : format.key) {
    names.key.push_back(text::format_field_name(field, naming));
  }
  for (const text::KeyField& field : *fields) {
    const std::string& name = names.unique.emplace_back(text::format_field_name(field, naming));
    const size_t index = std::ranges::find(names.key, name) - names.key.begin();
    if (index < names.key.size() && field.order.type != sort::ValueType::kText &&
        field.order.type != format.key[index].order.type) {
      return make_error(StatusCode::kInvalidArgument,
                        "--unique: field={} has type={} in the key; give only its name", name,
                        text::get_type_name(format.key[index].order.type));
    }
  }
  return names;
}

sort::KeyGroups make_groups(const OutputFormat& format, size_t field_count) {
  sort::KeyGroups groups;
  for (size_t index = 0; index < field_count; ++index) {
    if (!format.is_text()) {
      groups.fixed_size =
          groups.fixed_size.value_or(0) + format.get_layout().get_fields()[index].length;
    } else if (const auto& key = format.get_syntax().format.key; field_count < key.size()) {
      groups.typed_fields.push_back(key[index].order);
    }
  }
  return groups;
}

// Returns the text in a normalized value without its padding, or nothing if it is binary.
std::optional<std::string> extract_text(std::string_view value, bool is_descending) {
  std::string text(value);
  for (char& byte : text) byte = is_descending ? ~byte : byte;
  text.resize(text.find_last_not_of({'\0', ' '}) + 1);
  const auto is_control = [](unsigned char byte) { return byte < ' '; };
  return std::ranges::any_of(text, is_control) ? std::nullopt : std::optional(text);
}

size_t find_difference(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

std::string_view get_value(const DuplicateRule::PaddedField& field, std::string_view key) {
  return key.substr(std::min(field.key_offset, key.size()), field.length);
}

void sample_field(std::string_view previous_key, std::string_view key, size_t weight,
                  DuplicateRule::PaddedField& field) {
  const std::string_view value = get_value(field, key);
  const std::string_view suffix =
      value.substr(find_difference(value, get_value(field, previous_key)));
  if (suffix.empty()) return;
  field.sample_count += weight;
  if (!extract_text(suffix, field.is_descending)) field.binary_count += weight;
}

// `offset` is that of the first byte in which the keys differ.
bool differ_in_padding(const DuplicateRule::PaddedField& field, std::string_view previous_key,
                       std::string_view key, size_t offset) {
  if (offset < field.key_offset || offset >= field.key_offset + field.length ||
      (previous_key[offset] ^ key[offset]) != ' ') {
    return false;
  }
  const auto text = extract_text(get_value(field, key), field.is_descending);
  return text && !text->empty() &&
         text == extract_text(get_value(field, previous_key), field.is_descending);
}

}  // namespace

void DuplicateRule::sample_keys(std::string_view previous_key, std::string_view key) {
  for (PaddedField& field : padded_fields) sample_field(previous_key, key, /*weight=*/1, field);
}

Status DuplicateRule::check_padding(std::string_view previous_key, std::string_view key) {
  if (padded_fields.empty()) return {};
  const size_t offset = find_difference(previous_key, key);
  if (offset >= std::min(previous_key.size(), key.size()) || offset >= groups.fixed_size) return {};
  const size_t weight = ++group_count <= kFullySampledGroupCount ? 1 : kSampleStride;
  for (PaddedField& field : padded_fields) {
    if (weight == 1 || group_count % kSampleStride == 0)
      sample_field(previous_key, key, weight, field);
    field.has_two_paddings |= differ_in_padding(field, previous_key, key, offset);
    if (!field.has_two_paddings || field.binary_count * 16 > field.sample_count) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "--unique: two values of field={0} differ only in their padding, spaces in "
                      "one and NUL bytes in the other: pad the input alike, or if they are "
                      "different values, write {0}{1} in --unique",
                      field.name, kExactSuffix);
  }
  return {};
}

Result<DuplicateRule> DuplicateRule::parse(const proto::Deduplication& options,
                                           const OutputFormat& format) {
  DuplicateRule rule;
  if (options.unique_fields().empty()) {
    if (options.keeps_last() || !options.skips_identical_records()) {
      return absl::InvalidArgumentError("--keep needs --unique");
    }
    rule.options.set_skips_identical_records(true);
    rule.keep = Keep::kDistinct;
    if (!format.is_text()) rule.groups.fixed_size = format.get_layout().get_key_size();
    return rule;
  }
  RS_ASSIGN_OR_RETURN(const FieldNames names,
                      format.is_text()
                          ? list_text_names(options.unique_fields(), format.get_syntax().format)
                          : list_fixed_names(options.unique_fields(), format.get_layout()));
  const auto leading_names =
      std::span(names.key).first(std::min(names.key.size(), names.unique.size()));
  if (!std::ranges::is_permutation(leading_names, names.unique)) {
    return make_error(StatusCode::kInvalidArgument,
                      "--unique {} must name the leading fields of the key, which has fields={}",
                      options.unique_fields(), fmt::join(names.key, ","));
  }
  // Identical records are in one group, so skips_identical_records has no further effect.
  std::vector<std::string> canonical_names(leading_names.begin(), leading_names.end());
  for (size_t index = 0, offset = 0; !format.is_text() && index < leading_names.size(); ++index) {
    const sort::KeyField& field = format.get_layout().get_fields()[index];
    if (names.exact.contains(leading_names[index])) {
      canonical_names[index] += kExactSuffix;
    } else if (!field.is_number()) {
      rule.padded_fields.push_back({leading_names[index], offset, field.length, field.descending});
    }
    offset += field.length;
  }
  rule.options.set_unique_fields(fmt::format("{}", fmt::join(canonical_names, ",")));
  rule.options.set_keeps_last(options.keeps_last());
  rule.groups = make_groups(format, leading_names.size());
  rule.keep = options.keeps_last() ? Keep::kLast : Keep::kFirst;
  return rule;
}

Result<DuplicateRule> DuplicateRule::parse(const proto::Deduplication& options,
                                           const proto::RecordFormat& format) {
  RS_ASSIGN_OR_RETURN(const OutputFormat parsed_format, OutputFormat::parse(format));
  return parse(options, parsed_format);
}

Status make_dataset_deduplication_error() {
  return absl::InvalidArgumentError(
      "a dataset holds every record of its files: pass --unique or --duplicate-records to `read` "
      "or `dataset export` instead");
}

Status normalize_deduplication(proto::JobRequest& request) {
  if (!request.has_deduplication()) return {};
  if (request.has_dataset() || request.stores_sources()) return make_dataset_deduplication_error();
  RS_ASSIGN_OR_RETURN(DuplicateRule rule, DuplicateRule::parse(request.deduplication(),
                                                               proto::make_record_format(request)));
  *request.mutable_deduplication() = std::move(rule.options);
  return {};
}

}  // namespace rangesort::output
