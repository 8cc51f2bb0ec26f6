#include "sync/nightly_layout.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <regex>

#include "base/late_output.h"
#include "dataset/log.h"
#include "dataset/partition_order.h"
#include "storage/url.h"
#include "sync/path_template.h"

namespace rangesort::sync {
namespace {

constexpr int kMaxDepth = 3;

// Returns the last date in `url`, or an empty string.
std::string find_date(std::string_view url) {
  constexpr size_t kDateSize = 10;
  for (size_t end = url.size(); end >= kDateSize; --end) {
    const std::string_view text = url.substr(end - kDateSize, kDateSize);
    if (dataset::is_date_key(text)) return std::string(text);
  }
  return "";
}

// A directory that is named like the day or the month may be constant, such as a depot's number.
// Returns the deepest of the templates that match the most of `paths`.
std::string choose_template(const std::string& text, const std::string& date,
                            const std::vector<std::string_view>& paths) {
  std::string best_text;
  ptrdiff_t best_count = -1;
  for (int depth = 0; depth <= kMaxDepth; ++depth) {
    std::string candidate = make_date_template(text, date, depth);
    const Result<PathTemplate> parsed = PathTemplate::parse("", candidate);
    if (candidate == best_text || !parsed.ok()) continue;
    // The constant directories are no part of the suffix that a template compares.
    const std::string deepest = make_date_template(text, date);
    const size_t offset = deepest.rfind('/', deepest.find('{')) + 1;
    const std::string directory =
        candidate.substr(0, candidate.rfind('/', candidate.find('{')) + 1);
    const std::string constant_part = directory.substr(std::min(offset, directory.size()));
    const ptrdiff_t count = std::ranges::count_if(paths, [&](std::string_view path) {
      return parsed->match_suffix(path) && path.find(constant_part) != std::string_view::npos;
    });
    if (count >= best_count) std::tie(best_text, best_count) = std::pair(candidate, count);
  }
  return best_count < 0 ? text : best_text;
}

// Returns the nearest directory that has a log, or else the nearest without a date.
Result<std::string> find_root(const std::string& output_url, const std::string& date) {
  const std::string parent_url = storage::get_parent_url(output_url);
  if (date.empty()) return parent_url;
  RS_ASSIGN_OR_RETURN(const auto output,
                      PathTemplate::parse("OUTPUT", make_date_template(output_url, date)));
  const std::string root_url = output.get_directory();
  if (is_s3_url(output_url) && root_url.size() <= kS3Scheme.size()) return parent_url;
  for (std::string url = parent_url; storage::is_below_url(url, root_url);
       url = storage::get_parent_url(url)) {
    RS_ASSIGN_OR_RETURN(const bool is_dataset, dataset::has_log(url));
    if (is_dataset) return url;
  }
  return root_url;
}

// Returns the nearest directory at or above `directory_url` that has a log, or else that itself.
Result<std::string> find_enclosing_root(const std::string& directory_url) {
  for (std::string url = directory_url;; url = storage::get_parent_url(url)) {
    const Result<bool> is_root = dataset::has_log(url);
    if (is_root.value_or(false)) return url;
    RS_RETURN_IF_ERROR(url == directory_url ? is_root.status() : keep_outage(is_root.status()));
    if (url == storage::get_parent_url(url)) return directory_url;
  }
}

// The output itself may be a symbolic link, whose name is the night's.
Result<std::string> resolve_output_url(std::string text) {
  while (text.size() > 1 && (text.ends_with('/') || text.ends_with("/."))) text.pop_back();
  const size_t name_offset = text.rfind('/') + 1;
  const std::string name = text.substr(name_offset);
  RS_ASSIGN_OR_RETURN(const std::string url, client::resolve_url_option("OUTPUT", text));
  if (name.empty() || name == "." || name == ".." || storage::get_parent_url(url) == url) {
    return make_error(StatusCode::kInvalidArgument, "OUTPUT={} must end with the output's name",
                      text);
  }
  if (get_first_output_url(name) != name) {
    return make_error(StatusCode::kInvalidArgument,
                      "OUTPUT={} names a late output; name the night itself, with --end-exclusion "
                      "GLOB to sort a file that it has excluded",
                      text);
  }
  RS_ASSIGN_OR_RETURN(
      const std::string parent_url,
      client::resolve_url_option("OUTPUT", name_offset == 0 ? "." : text.substr(0, name_offset)));
  return storage::join_url(parent_url, name);
}

}  // namespace

std::string make_date_template(const std::string& text, const std::string& date, int depth) {
  if (date.empty() || text.find(date) == std::string::npos) return text;
  std::string result = absl::StrReplaceAll(text, {{date, "{date}"}});
  const auto format_number = [&](size_t offset) {
    return date[offset] == '0' ? fmt::format("(0?{})", date[offset + 1])
                               : '(' + date.substr(offset, 2) + ')';
  };
  const std::string separator = "([-_.]?|/|/[a-z]+=)";
  const std::regex pattern(fmt::format("(^|[/=]){}(?:{}{}(?:{}{})?)?(?=/|$)", date.substr(0, 4),
                                       separator, format_number(5), separator, format_number(8)));
  std::string output;
  auto rest = result.cbegin();
  for (std::sregex_iterator match(result.begin(), result.end(), pattern), end;
       depth > 0 && match != end; ++match) {
    const auto format_part = [&](size_t group, std::string_view name, bool follows_date) {
      const std::string number = match->str(group + 1);
      if (number.empty() || !follows_date) return match->str(group) + number;
      return fmt::format("{}{{{}{}}}", match->str(group), number.size() == 1 ? "-" : "", name);
    };
    output += fmt::format("{}{}{{year}}{}{}", match->prefix().str(), match->str(1),
                          format_part(2, "month", depth > 1), format_part(4, "day", depth > 2));
    rest = match->suffix().first;
  }
  return output.append(rest, result.cend());
}

Status derive_sync_layout(const PathTemplate& output, SyncOptions& options) {
  RS_ASSIGN_OR_RETURN(const std::string directory_url,
                      client::resolve_url_option("--output", output.get_directory()));
  options.root_url = directory_url;
  options.name_template = output.get_relative_text();
  while (options.name_template.ends_with('/')) options.name_template.pop_back();
  // An error here returns when the dataset is opened, where a watch retries it.
  const std::string root_url = find_enclosing_root(directory_url).value_or(directory_url);
  if (root_url == directory_url) return {};
  // A directory inside a dataset is part of it if the log has partitions there.
  RS_ASSIGN_OR_RETURN(const dataset::Log log, dataset::Log::open(root_url));
  const std::string prefix = directory_url.substr(storage::join_url(root_url, "").size()) + '/';
  if (std::ranges::none_of(log.get_snapshot().partitions(), [&](const proto::Partition& partition) {
        return partition.name().starts_with(prefix);
      })) {
    return {};
  }
  options.root_url = root_url;
  options.name_template =
      prefix + (options.name_template.empty() ? "{partition}" : options.name_template);
  return {};
}

Status derive_nightly_layout(SyncOptions& options) {
  client::JobOptions& job = options.job;
  RS_ASSIGN_OR_RETURN(const std::string output_url, resolve_output_url(job.output_url));
  const std::string date = find_date(output_url);
  RS_ASSIGN_OR_RETURN(const std::string directory_url, find_root(output_url, date));
  RS_ASSIGN_OR_RETURN(options.root_url, find_enclosing_root(directory_url));
  Night& night = *options.night;
  night.name = output_url.substr(options.root_url.size() + (options.root_url == "/" ? 0 : 1));
  const Result<dataset::Log> log = dataset::Log::open(options.root_url);
  if (!log.ok() && !absl::IsNotFound(log.status())) return log.status();
  std::vector<std::string_view> names;
  std::vector<std::string_view> input_urls;
  const proto::DatasetSnapshot& snapshot =
      log.ok() ? log->get_snapshot() : proto::DatasetSnapshot::default_instance();
  for (const proto::Partition& partition : snapshot.partitions()) {
    names.push_back(partition.name());
    for (const std::string& url : partition.request().input_urls()) input_urls.push_back(url);
  }
  if (night.name.find(date) != std::string::npos && !date.empty()) {
    options.name_template = choose_template(night.name, date, names);
  }
  night.has_own_sources =
      options.name_template.empty() || job.input_urls.front().find(date) == std::string::npos;
  if (night.has_own_sources) return {};
  for (std::string& text : job.input_urls) text = choose_template(text, date, input_urls);
  job.input_list_file = make_date_template(job.input_list_file, date);
  return {};
}

}  // namespace rangesort::sync
