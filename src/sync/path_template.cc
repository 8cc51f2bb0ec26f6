#include "sync/path_template.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <regex>
#include <span>
#include <vector>

#include "dataset/partition_order.h"
#include "input/deleted_markers.h"
#include "input/directory_reader.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

constexpr std::array<std::string_view, 7> kPlaceholders = {
    "{partition}", "{date}", "{year}", "{month}", "{day}", "{-month}", "{-day}"};

// Each is empty until it is known. `month` and `day` have two digits.
struct Values {
  std::string partition;
  std::string year;
  std::string month;
  std::string day;
};

// Returns the offset of the first placeholder, or npos, and that placeholder.
std::pair<size_t, std::string_view> find_placeholder(std::string_view text) {
  std::pair<size_t, std::string_view> first(std::string_view::npos, "");
  for (const std::string_view name : kPlaceholders) {
    if (text.find(name) < first.first) first = {text.find(name), name};
  }
  return first;
}

bool has_placeholder(std::string_view text) { return !find_placeholder(text).second.empty(); }

bool is_number(std::string_view text, size_t min_size, size_t max_size) {
  return text.size() >= min_size && text.size() <= max_size &&
         std::ranges::all_of(text, absl::ascii_isdigit);
}

bool try_assign(std::string& target, std::string_view value) {
  if (target.empty()) target = value;
  return target == value;
}

bool try_bind(std::string_view placeholder, std::string_view text, Values& values) {
  if (placeholder == "{partition}") return try_assign(values.partition, text);
  if (placeholder == "{year}") return is_number(text, 4, 4) && try_assign(values.year, text);
  if (placeholder == "{date}") {
    return dataset::is_date_key(text) && try_assign(values.year, text.substr(0, 4)) &&
           try_assign(values.month, text.substr(5, 2)) && try_assign(values.day, text.substr(8));
  }
  const bool is_month = placeholder.ends_with("month}");
  const std::string padded = fmt::format("{:0>2}", text);
  return is_number(text, 1, 2) && padded >= "01" && padded <= (is_month ? "12" : "31") &&
         try_assign(is_month ? values.month : values.day, padded);
}

// On success, appends to `resolved` the pattern with the text that its placeholders have matched.
bool match_component(std::string_view pattern, std::string_view name, Values& values,
                     std::string& resolved) {
  const auto [offset, placeholder] = find_placeholder(pattern);
  const std::string_view literal = pattern.substr(0, offset);
  if (placeholder.empty()) {
    resolved += literal;
    return input::matches_pattern(literal, name);
  }
  for (size_t start = 0; start < name.size(); ++start) {
    if (!input::matches_pattern(literal, name.substr(0, start))) continue;
    for (size_t size = name.size() - start; size > 0; --size) {
      Values bound = values;
      if (!try_bind(placeholder, name.substr(start, size), bound)) continue;
      std::string text = fmt::format("{}{}{}", resolved, literal, name.substr(start, size));
      if (match_component(pattern.substr(offset + placeholder.size()), name.substr(start + size),
                          bound, text)) {
        values = std::move(bound);
        resolved = std::move(text);
        return true;
      }
    }
  }
  return false;
}

std::string format_key(const Values& values) {
  if (!values.partition.empty()) return values.partition;
  std::string key;
  for (const std::string* value : {&values.year, &values.month, &values.day}) {
    if (!value->empty()) key += (key.empty() ? "" : "-") + *value;
  }
  return key;
}

// Returns the year, month and day of the first date in `key`, as far as it has them.
Values find_date_values(const std::string& key) {
  static const std::regex kDatePattern(R"((\d{4})(?:-(\d\d)(?:-(\d\d))?)?)");
  std::smatch date;
  std::regex_search(key, date, kDatePattern);
  return {key, date[1], date[2], date[3]};
}

// A key with a full date is unique, whatever directory it is delivered to.
bool loses_date(const Values& values) {
  if (values.partition.empty() || (values.year + values.month + values.day).empty()) return false;
  const Values own = find_date_values(values.partition);
  const auto is_lost = [&](const std::string& value) {
    return values.partition.find(value) == std::string::npos;
  };
  return own.day.empty() && (is_lost(values.year) || is_lost(values.month) || is_lost(values.day));
}

std::vector<std::string> split_path(std::string_view path) {
  return absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
}

std::string describe_marker(const std::string& url, std::string_view state) {
  return fmt::format(
      "input={}: this {}object may mark a prefix, whose objects MinIO then does not list; delete "
      "it with all its versions and delete markers",
      url, state);
}

// Reads only the directories that lead to the last placeholder.
class TemplateWalk {
 public:
  TemplateWalk(input::DirectoryReader& reader, const proto::InputOptions& options,
               std::string final_slash)
      : reader_(reader), options_(options), final_slash_(std::move(final_slash)) {}

  Status add_matches(const std::string& url, const std::string& text,
                     std::span<const std::string> patterns, const Values& values) {
    if (std::ranges::none_of(patterns, has_placeholder)) {
      std::string path = text;
      for (const std::string& pattern : patterns) path += '/' + pattern;
      matches_.paths[format_key(values)].insert({path + final_slash_, loses_date(values)});
      return {};
    }
    const std::string& pattern = patterns.front();
    const auto join_text = [&](const std::string& name) {
      return text.empty() ? name : storage::join_url(text, name);
    };
    if (!has_placeholder(pattern) && !input::is_glob(pattern)) {
      return add_matches(storage::join_url(url, pattern), join_text(pattern), patterns.subspan(1),
                         values);
    }
    std::map<std::string, std::pair<Values, std::string>> matches_by_name;
    const auto is_selected = [&](const std::string& name) {
      std::pair<Values, std::string> match(values, "");
      if (!match_component(pattern, name, match.first, match.second) ||
          !is_accepted_name(pattern, url, name)) {
        return false;
      }
      matches_by_name[name] = std::move(match);
      return true;
    };
    const input::EntryQuery query{pattern.substr(0, pattern.find_first_of("*?[\\{")), is_selected,
                                  /*is_shallow=*/true, /*needs_only_names=*/true};
    RS_ASSIGN_OR_RETURN(const input::Entries entries, reader_.read_entries(url, query));
    const auto add_obstacle = [&](const std::string& entry_url, std::string message, bool is_link) {
      const std::string name = storage::get_base_name(entry_url);
      if (!is_selected(name) || input::is_excluded(options_, entry_url)) return;
      matches_.obstacles.push_back(
          {entry_url, format_key(matches_by_name.at(name).first), std::move(message), is_link});
    };
    std::set<std::string_view> directory_urls;
    for (const input::Entry& entry : entries) {
      if (entry.type == input::Entry::Type::kDirectory) directory_urls.insert(entry.file.url);
    }
    for (const input::Entry& entry : entries) {
      const std::string& entry_url = entry.file.url;
      RS_RETURN_IF_ERROR(keep_outage(entry.error));
      if (absl::IsInvalidArgument(entry.error)) {
        add_obstacle(entry_url, get_message(entry.error) + "; repair it", /*is_link=*/true);
        continue;
      }
      if (entry.type == input::Entry::Type::kFile && patterns.size() > 1) {
        if (is_s3_url(url) && !directory_urls.contains(entry_url) &&
            input::get_extension(entry_url).empty() &&
            input::may_name_directory(storage::get_base_name(entry_url))) {
          add_obstacle(entry_url, describe_marker(entry_url, ""), /*is_link=*/false);
        }
        continue;
      }
      const auto& [bound, resolved] = matches_by_name.at(storage::get_base_name(entry_url));
      RS_RETURN_IF_ERROR(add_matches(entry_url, join_text(resolved), patterns.subspan(1), bound));
    }
    // Beside files alone, a deleted object was probably an archived file.
    if (!is_s3_url(url) || (patterns.size() == 1 && directory_urls.empty() && !entries.empty())) {
      return {};
    }
    const input::ListedPrefix prefix{url, query.name_prefix + '*'};
    RS_ASSIGN_OR_RETURN(const auto marker_urls,
                        input::find_deleted_markers(options_, {&prefix, 1}));
    for (const std::string& marker_url : marker_urls) {
      add_obstacle(marker_url, describe_marker(marker_url, "deleted "), /*is_link=*/false);
    }
    return {};
  }

  PathTemplate::Matches take_matches() { return std::move(matches_); }

 private:
  // Any other name that a pattern matches is left to the listing, which reports it.
  bool is_accepted_name(const std::string& pattern, const std::string& directory_url,
                        const std::string& name) const {
    if (input::is_hidden_name(name) && !input::is_hidden_name(pattern)) return false;
    return pattern.find("{partition}") == std::string::npos ||
           (input::classify_name(name) != input::NameKind::kUpload &&
            !input::is_excluded(options_, storage::join_url(directory_url, name)));
  }

  input::DirectoryReader& reader_;
  const proto::InputOptions& options_;
  const std::string final_slash_;
  PathTemplate::Matches matches_;
};

}  // namespace

Result<PathTemplate> PathTemplate::parse(std::string_view option_name, std::string text) {
  static const std::regex kPlaceholderPattern(R"(\{[-a-z_]{1,20}\})");
  for (std::sregex_iterator match(text.begin(), text.end(), kPlaceholderPattern), end; match != end;
       ++match) {
    if (std::ranges::count(kPlaceholders, match->str()) > 0) continue;
    return make_error(StatusCode::kInvalidArgument, "{} {}: {} is none of the placeholders {}",
                      option_name, text, match->str(), fmt::join(kPlaceholders, " "));
  }
  return PathTemplate(std::move(text));
}

bool PathTemplate::has_placeholders() const { return has_placeholder(text_); }

size_t PathTemplate::get_relative_offset() const {
  return text_.rfind('/', find_placeholder(text_).first) + 1;
}

std::string PathTemplate::get_directory() const {
  if (!has_placeholders()) return text_;
  const size_t offset = get_relative_offset();
  return offset == 0 ? "." : text_.substr(0, std::max<size_t>(offset - 1, 1));
}

std::string PathTemplate::get_relative_text() const {
  return has_placeholders() ? text_.substr(get_relative_offset()) : "";
}

std::optional<std::string> PathTemplate::match_suffix(std::string_view path) const {
  const std::vector<std::string> patterns = split_path(get_relative_text());
  const std::vector<std::string> names = split_path(path);
  if (patterns.empty() || names.size() < patterns.size()) return std::nullopt;
  Values values;
  std::string resolved;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const std::string& name = names[names.size() - patterns.size() + index];
    if (!match_component(patterns[index], name, values, resolved)) return std::nullopt;
  }
  return format_key(values);
}

std::optional<std::string> PathTemplate::match_path(std::string_view path) const {
  const std::string_view directory = std::string_view(text_).substr(0, get_relative_offset());
  if (!path.starts_with(directory) || split_path(path).size() != split_path(text_).size()) {
    return std::nullopt;
  }
  return match_suffix(path);
}

Result<std::string> PathTemplate::format_path(const std::string& key) const {
  const Values date = find_date_values(key);
  const auto remove_zero = [](const std::string& value) {
    return value.substr(value.starts_with('0') ? 1 : 0);
  };
  // In the order of kPlaceholders.
  const std::array<std::string, kPlaceholders.size()> values = {
      key,
      date.day.empty() ? "" : fmt::format("{}-{}-{}", date.year, date.month, date.day),
      date.year,
      date.month,
      date.day,
      remove_zero(date.month),
      remove_zero(date.day)};
  std::string path;
  for (std::string_view rest = text_;;) {
    const auto [offset, placeholder] = find_placeholder(rest);
    path += rest.substr(0, offset);
    if (placeholder.empty()) return path;
    const std::string& value =
        values.at(std::ranges::find(kPlaceholders, placeholder) - kPlaceholders.begin());
    if (value.empty()) {
      return make_error(StatusCode::kInvalidArgument,
                        "partition={} has no date of the form YYYY-MM-DD for the {} of {}", key,
                        placeholder, text_);
    }
    path += value;
    rest.remove_prefix(offset + placeholder.size());
  }
}

Result<PathTemplate::Matches> PathTemplate::find_matches(const proto::InputOptions& options) const {
  // The walk starts above any glob.
  const size_t offset =
      std::min(get_relative_offset(), text_.rfind('/', text_.find_first_of("*?[")) + 1);
  const std::string text = text_.substr(0, offset == 1 ? 1 : std::max<size_t>(offset, 1) - 1);
  RS_ASSIGN_OR_RETURN(const std::string url, storage::normalize_url(text.empty() ? "." : text,
                                                                    storage::IoErrors::kReported));
  input::ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, input::DirectoryReader::create(url, budget));
  TemplateWalk walk(*reader, options, text_.ends_with('/') ? "/" : "");
  RS_RETURN_IF_ERROR(walk.add_matches(url, text, split_path(text_.substr(offset)), {}));
  return walk.take_matches();
}

}  // namespace rangesort::sync
