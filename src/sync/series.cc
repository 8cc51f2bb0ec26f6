#include "sync/series.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "dataset/adoption_series.h"
#include "dataset/input_owner.h"
#include "dataset/partition_order.h"
#include "dataset/snapshot.h"
#include "storage/url.h"
#include "sync/input_templates.h"

namespace rangesort::sync {
namespace {

using dataset::is_date_key;

// A nightly command whose OUTPUT has no date covers only that output.
bool is_single_output(const SyncOptions& options) {
  return options.night && options.name_template.empty();
}

std::string get_template_text(const SyncOptions& options) {
  return options.name_template.empty() ? "{partition}" : options.name_template;
}

// Returns `text` itself, and then with and without the leading zeros of months and days.
std::vector<std::string> list_paddings(const std::string& text) {
  std::vector<std::string> texts = {text};
  for (const char* const month : {"{month}", "{-month}"}) {
    for (const char* const day : {"{day}", "{-day}"}) {
      std::string padded = absl::StrReplaceAll(
          text, {{"{month}", month}, {"{-month}", month}, {"{day}", day}, {"{-day}", day}});
      if (std::ranges::count(texts, padded) == 0) texts.push_back(std::move(padded));
    }
  }
  return texts;
}

std::string get_canonical_text(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"{date}", "{partition}"}, {"{-month}", "{month}"}, {"{-day}", "{day}"}});
}

// What a command's options say about a recorded partition.
class CommandInputs {
 public:
  static Result<CommandInputs> create(const SyncOptions& options) {
    CommandInputs inputs;
    client::JobOptions job = options.job;
    job.input_urls = {options.root_url};
    job.input_list_file.clear();
    job.output_url = options.root_url;
    RS_ASSIGN_OR_RETURN(inputs.request_, client::make_job_request(job));
    for (const std::string& text : options.job.input_urls) {
      RS_ASSIGN_OR_RETURN(const auto input, PathTemplate::parse("--input", text));
      RS_ASSIGN_OR_RETURN(std::string url, resolve_template(input));
      if (!input.has_placeholders()) {
        inputs.undated_urls_.insert(std::move(url));
      } else if (auto resolved = PathTemplate::parse("--input", url); resolved.ok()) {
        inputs.templates_.push_back(*std::move(resolved));
      }
    }
    return inputs;
  }

  bool has_same_sort_key(const proto::Partition& partition) const {
    return dataset::has_same_sort_key(request_, partition.request());
  }

  // Returns the keys for which the command's templates lead to a recorded input. With
  // `may_have_moved`, only the components from the first placeholder on are compared.
  std::set<std::string> list_keys(const proto::Partition& partition, bool may_have_moved) const {
    std::set<std::string> keys;
    for (const PathTemplate& input : templates_) {
      for (const std::string& url : partition.request().input_urls()) {
        const auto key = may_have_moved ? input.match_suffix(url) : input.match_path(url);
        if (key) keys.insert(*key);
      }
    }
    return keys;
  }

  // Whether the command would sort the partition's input into an output with such a name.
  bool is_input_of(const proto::Partition& partition) const {
    if (templates_.empty()) {
      return !partition.key().empty() &&
             std::ranges::any_of(partition.request().input_urls(), [&](const std::string& url) {
               return undated_urls_.contains(url);
             });
    }
    return std::ranges::any_of(
        list_keys(partition, /*may_have_moved=*/false),
        [&](const std::string& key) { return has_key_text(partition.name(), key); });
  }

 private:
  proto::JobRequest request_;
  std::vector<PathTemplate> templates_;
  std::set<std::string> undated_urls_;
};

// Releases up to 2.0 recorded only the last adopted name. No adopted output has a source column.
bool is_adopted(const proto::DatasetSettings& settings, const proto::Partition& partition) {
  if (partition.is_adopted() || !partition.key().empty()) return partition.is_adopted();
  const auto lacks_sources = [](const proto::DatasetOutput& output) {
    return output.source_column().spans().empty() && !output.table_ids().empty() &&
           output.totals().record_count() > 0;
  };
  return partition.name() <= settings.last_adopted_partition() &&
         (partition.name() == settings.last_adopted_partition() ||
          std::ranges::any_of(partition.outputs(), lacks_sources) ||
          std::ranges::any_of(partition.retired_outputs(), lacks_sources,
                              &proto::RetiredOutput::output));
}

class SeriesFinder {
 public:
  SeriesFinder(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
               CommandInputs inputs)
      : options_(options), snapshot_(snapshot), inputs_(std::move(inputs)) {}

  Result<Series> find_series() && {
    const std::string text = get_template_text(options_);
    for (const std::string& padded : list_paddings(text)) {
      RS_ASSIGN_OR_RETURN(auto name_template, PathTemplate::parse("--output", padded));
      templates_.push_back(std::move(name_template));
    }
    for (const proto::Partition& partition : snapshot_.partitions()) {
      add_if_member(partition, partition.name());
    }
    if (options_.name_template.empty() && !options_.night) add_nested_partitions();
    std::ranges::stable_sort(members_, [](const SeriesMember& left, const SeriesMember& right) {
      return std::is_lt(dataset::compare_partition_keys(left.key, right.key));
    });
    const std::string new_id =
        is_single_output(options_) ? options_.night->name : get_canonical_text(text);
    const std::string id = separate_members(new_id);
    return Series{id, choose_padding(), std::move(members_)};
  }

 private:
  bool is_formatted_as(const std::string& key, const std::string& name) const {
    if (is_single_output(options_)) return name == options_.night->name;
    return std::ranges::any_of(templates_, [&](const PathTemplate& name_template) {
      if (name_template.format_path(key).value_or("") == name) return true;
      const auto undated = PathTemplate::parse(
          "", absl::StrReplaceAll(name_template.get_text(), {{"{date}", "{partition}"}}));
      return !is_date_key(key) && undated.ok() && undated->format_path(key).value_or("") == name;
    });
  }

  // `name` is the part of the partition's name that the template covers.
  void add_if_member(const proto::Partition& partition, const std::string& name) {
    SeriesMember member{&partition, partition.key(), /*is_key_certain=*/true, partition.series(),
                        is_adopted(snapshot_.settings(), partition)};
    if (!partition.key().empty()) {
      if (is_formatted_as(partition.key(), name)) members_.push_back(std::move(member));
      return;
    }
    const std::optional<std::string> key = match_partition_name(options_, name);
    if (!key) return;
    member.key = *key;
    if (is_single_output(options_)) {
      member.is_key_certain = false;
    } else if (!is_formatted_as(*key, name)) {
      // The name has only a part of the date.
      const std::set<std::string> keys = inputs_.list_keys(partition, /*may_have_moved=*/true);
      const auto found = std::ranges::find_if(
          keys, [&](const std::string& other) { return is_formatted_as(other, name); });
      member.is_key_certain = found != keys.end();
      if (member.is_key_certain) member.key = *found;
    } else if (!is_date_key(*key) &&
               !inputs_.list_keys(partition, /*may_have_moved=*/false).contains(*key)) {
      // {partition} also matches audit-DATE, whose input shows that its key is only the date.
      const std::set<std::string> keys = inputs_.list_keys(partition, /*may_have_moved=*/true);
      member.is_key_certain = keys.contains(*key) && inputs_.has_same_sort_key(partition);
      const auto is_in_name = [&](const std::string& other) { return has_key_text(name, other); };
      if (!keys.contains(*key) && std::ranges::any_of(keys, is_in_name)) return;
    }
    members_.push_back(std::move(member));
  }

  // An --output without a placeholder also names the series' partitions in subdirectories.
  void add_nested_partitions() {
    std::set<std::string> names;
    std::set<std::string> series;
    for (const SeriesMember& member : members_) {
      names.insert(member.partition->name());
      if (member.is_key_certain) series.insert(member.series);
    }
    for (const proto::Partition& partition : snapshot_.partitions()) {
      const std::string name = storage::get_base_name(partition.name());
      const bool is_in_series =
          series.empty() ? partition.tables().empty() || inputs_.has_same_sort_key(partition)
                         : series.contains(partition.series());
      if (name != partition.name() && is_in_series && !names.contains(name)) {
        add_if_member(partition, name);
      }
    }
  }

  // Sets the members' series, and returns that of new partitions. An adoption, or release 2.0, may
  // have put the partitions of two commands into one series; the first to record its keys keeps it.
  std::string separate_members(const std::string& new_id) {
    std::set<const proto::Partition*> partitions;
    std::set<std::string> own_ids;
    for (const SeriesMember& member : members_) {
      partitions.insert(member.partition);
      if (!member.partition->key().empty()) own_ids.insert(member.series);
    }
    std::set<std::string> foreign_ids;
    for (const proto::Partition& partition : snapshot_.partitions()) {
      if (!partition.key().empty() && !partitions.contains(&partition) &&
          !own_ids.contains(partition.series())) {
        foreign_ids.insert(partition.series());
      }
    }
    std::optional<std::string> id;
    for (SeriesMember& member : members_) {
      if (!member.is_key_certain && !is_single_output(options_)) continue;
      if (member.is_key_certain && foreign_ids.contains(member.series)) member.series = new_id;
      if (!member.partition->tables().empty() || (!id && !member.partition->key().empty())) {
        id = member.series;
      }
    }
    // The first partitions continue those that no command has claimed, such as a backfill.
    for (const proto::Partition& partition : snapshot_.partitions()) {
      if (id || is_single_output(options_)) break;
      if (partition.key().empty() && !partition.tables().empty() && !partition.has_own_sources() &&
          !foreign_ids.contains(partition.series()) && inputs_.has_same_sort_key(partition)) {
        id = partition.series();
      }
    }
    for (SeriesMember& member : members_) {
      if (member.partition->tables().empty()) member.series = id.value_or(new_id);
    }
    return id.value_or(new_id);
  }

  PathTemplate choose_padding() const {
    return *std::ranges::max_element(templates_, {}, [&](const PathTemplate& name_template) {
      return std::ranges::count_if(members_, [&](const SeriesMember& member) {
        return name_template.format_path(member.key).value_or("") == member.partition->name();
      });
    });
  }

  const SyncOptions& options_;
  const proto::DatasetSnapshot& snapshot_;
  const CommandInputs inputs_;
  std::vector<PathTemplate> templates_;  // See list_paddings.
  std::vector<SeriesMember> members_;
};

}  // namespace

std::span<const SeriesMember> list_started_members(const proto::DatasetSnapshot& snapshot,
                                                   const Series& series) {
  const auto first = std::ranges::find_if(series.members, [&](const SeriesMember& member) {
    const proto::Partition& partition = *member.partition;
    return dataset::is_date_key(member.key) && !partition.precedes_start() &&
           (dataset::has_had_files(partition) || member.is_adopted ||
            dataset::find_open_transaction(snapshot, partition.name()) != nullptr);
  });
  return {first == series.members.end() ? series.members.begin() : first, series.members.end()};
}

Result<Series> find_series(const SyncOptions& options, const proto::DatasetSnapshot& snapshot) {
  RS_ASSIGN_OR_RETURN(CommandInputs inputs, CommandInputs::create(options));
  return SeriesFinder(options, snapshot, std::move(inputs)).find_series();
}

Status check_new_series(const SyncOptions& options, const proto::DatasetSnapshot& snapshot,
                        const Series& series) {
  if (is_single_output(options) ||
      std::ranges::any_of(series.members, &SeriesMember::is_key_certain)) {
    return {};
  }
  RS_ASSIGN_OR_RETURN(const CommandInputs inputs, CommandInputs::create(options));
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (std::ranges::count(series.members, &partition, &SeriesMember::partition) > 0 ||
        !inputs.is_input_of(partition) || !inputs.has_same_sort_key(partition)) {
      continue;
    }
    return make_error(
        StatusCode::kInvalidArgument,
        "output={} names no partition of the dataset, although partition={} has this input and "
        "this key, so every file would be sorted again; use {}, or give a new series its own root",
        storage::join_url(options.root_url, get_template_text(options)), partition.name(),
        partition.name_template().empty()
            ? "the output that names that partition"
            : "output=" + storage::join_url(options.root_url, partition.name_template()));
  }
  return {};
}

dataset::Changes make_key_changes(const proto::DatasetSnapshot& snapshot, const Series& series) {
  dataset::Changes changes;
  for (const SeriesMember& member : series.members) {
    const proto::Partition& partition = *member.partition;
    if (!member.is_key_certain || !partition.key().empty() ||
        dataset::find_open_transaction(snapshot, partition.name()) != nullptr) {
      continue;
    }
    proto::PartitionOptions& options =
        *changes.emplace_back(dataset::make_options_change(partition)).mutable_options();
    options.set_key(member.key);
    options.set_name_template(series.name_template.get_text());
    options.set_series(member.series);
    if (member.is_adopted) options.set_is_adopted(true);
  }
  return changes;
}

std::optional<std::string> match_partition_name(const SyncOptions& options,
                                                const std::string& name) {
  if (is_single_output(options)) {
    return name == options.night->name ? std::optional(name) : std::nullopt;
  }
  const auto name_template = PathTemplate::parse("--output", get_template_text(options));
  return name_template.ok() ? name_template->match_path(name) : std::nullopt;
}

bool has_key_text(std::string_view text, const std::string& key) {
  if (text.find(key) != std::string_view::npos) return true;
  if (!is_date_key(key)) return false;
  // The year, month and day may have other separators, and no leading zeros.
  size_t offset = 0;
  for (std::string number : {key.substr(0, 4), key.substr(5, 2), key.substr(8)}) {
    if (number.starts_with('0')) number.erase(0, 1);
    offset = text.find(number, offset);
    if (offset == std::string_view::npos) return false;
    offset += number.size();
  }
  return true;
}

}  // namespace rangesort::sync
