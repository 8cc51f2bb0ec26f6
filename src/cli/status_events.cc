// The events, each a JSON object with these members:
//
// - `warnings`: Their texts.
// - `key_fields`, `table_fields`: `name`, `offset`, `length`, `type` and `is_descending` of each,
//   before the first record.
// - `text_format`: Replaces both for text: the format, header, columns and key fields.
// - `version`, `is_shardable`, `outputs`: With `--list-outputs`; each output has `url`,
//   `pinned_url` and `manifest`.
// - `since_version`: The number that `--since` names.
// - `error`: Last: as with `--json`, or `null`. Without it, the records are incomplete.
#include "cli/status_events.h"

#include <nlohmann/json.hpp>

#include <cstdio>

#include "base/control_characters.h"
#include "console/console.h"
#include "output/json_document.h"

namespace rangesort::cli {

using Json = nlohmann::ordered_json;

Status StatusEvents::write_warnings(std::span<const std::string> warnings) const {
  Json texts = Json::array();
  for (const std::string& warning : warnings) texts.push_back(escape_control_characters(warning));
  return write_event({{"warnings", texts}});
}

Status StatusEvents::write_fields(const std::string& name,
                                  std::span<const sort::KeyField> fields) const {
  Json values = Json::array();
  for (const sort::KeyField& field : fields) {
    values.push_back({{"name", field.name},
                      {"offset", field.offset},
                      {"length", field.length},
                      {"type", sort::get_type_name(field.type)},
                      {"is_descending", field.descending}});
  }
  return write_event({{name, values}});
}

Status StatusEvents::write_syntax(const text::RecordSyntax& syntax) const {
  const auto& [format, layout] = syntax;
  Json column_names = Json::array();
  for (const std::string& name : layout.column_names) {
    column_names.push_back(output::encode_bytes(name));
  }
  Json key_fields = Json::array();
  for (const text::KeyField& field : format.key) {
    const size_t index = key_fields.size();
    key_fields.push_back(
        {{"name", output::encode_bytes(text::format_field_name(field, format.get_key_naming()))},
         {"type", text::get_type_name(field.order.type)},
         {"is_descending", field.order.descending},
         {"column_index",
          index < layout.key_columns.size() ? Json(layout.key_columns[index]) : Json()}});
  }
  return write_event({{"text_format",
                       {{"name", text::get_format_name(format.kind)},
                        {"delimiter", output::encode_bytes(std::string(1, format.delimiter))},
                        {"null", output::encode_bytes(format.null_text)},
                        {"has_line_key", format.has_line_key()},
                        {"header", output::encode_bytes(layout.header)},
                        {"column_count", layout.column_count},
                        {"column_names", std::move(column_names)},
                        {"key_fields", std::move(key_fields)}}}});
}

Status StatusEvents::write_outputs(const client::OutputUrls& urls,
                                   const output::OutputReader* reader) const {
  if (!descriptor_) return {};
  const std::vector<std::string> pinned_urls = urls.format_pinned_urls(reader);
  Json values = Json::array();
  for (const client::ResolvedOutput& output : urls.get_outputs()) {
    const output::Manifest* manifest =
        reader == nullptr ? nullptr : &reader->get_outputs()[values.size()].manifest;
    values.push_back({{"url", output::encode_bytes(output.url)},
                      {"pinned_url", output::encode_bytes(pinned_urls[values.size()])}});
    if (manifest != nullptr) {
      values.back()["manifest"] = Json::parse(output::serialize_manifest(*manifest));
    }
  }
  const dataset::OutputSelection* dataset = urls.get_only_dataset();
  return write_event(
      {{"version", dataset == nullptr ? Json() : Json(dataset->get_snapshot().version())},
       {"is_shardable", urls.check_shardable().ok()},
       {"outputs", std::move(values)}});
}

Status StatusEvents::write_since_version(uint64_t version) const {
  return write_event({{"since_version", version}});
}

Status StatusEvents::write_result(const Status& result) const {
  Json error;
  if (!result.ok()) {
    error = console::convert_error_to_json(result);
    error["message"] = escape_control_characters(get_message(result));
  }
  return write_event({{"error", error}});
}

Status StatusEvents::write_event(const Json& event) const {
  if (!descriptor_) return {};
  const std::string line =
      event.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
  if (::dprintf(*descriptor_, "%s\n", line.c_str()) >= 0) return {};
  return make_errno_error(errno, "write", fmt::format("--status-fd {}", *descriptor_));
}

}  // namespace rangesort::cli
