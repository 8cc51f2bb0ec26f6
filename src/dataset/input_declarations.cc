#include "dataset/input_declarations.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/compressed_name.h"
#include "base/random_id.h"
#include "base/shell_quoting.h"
#include "dataset/input_directories.h"
#include "dataset/pending_changes.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

using Rows = std::map<std::string, proto::SourceRow>;

Result<Rows> read_last_rows(const std::string& root_url, const proto::Partition& partition) {
  Rows rows;
  RS_RETURN_IF_ERROR(visit_rows(root_url, partition,
                                [&](proto::SourceRow row) { rows[row.file().url()].Swap(&row); }));
  return rows;
}

// The new row has the old version, so the file is read once, and other content counts as changed.
void add_new_row(const proto::SourceRow& row, const std::string& url, proto::SourceTable& table) {
  (*table.add_rows() = row).mutable_file()->set_url(url);
}

proto::SourceRow& add_moved_row(const proto::SourceRow& row, proto::SourceTable& table) {
  proto::SourceRow& moved = *table.add_rows() = row;
  moved.set_is_moved(true);
  return moved;
}

bool has_input(const proto::Partition& partition, const std::string& url) {
  const auto is_related = [&](const std::string& input_url) {
    const std::string_view root_url = input::get_root_url(input_url);
    return root_url == url || storage::is_below_url(root_url, url) ||
           storage::is_below_url(url, root_url);
  };
  // A partition that no command has named has its input only in its entry.
  return std::ranges::any_of(partition.request().input_urls(), is_related) ||
         std::ranges::any_of(partition.pending_files(), [&](const proto::PendingFile& entry) {
           return entry.reason() == proto::PendingFile::MISSED && is_related(entry.file().url());
         });
}

// Returns the patterns that continue `pattern` at or below the new URL, where it has depended on
// components of the old one. A relative pattern matches no input itself, only names below it.
std::vector<std::string> move_pattern(const proto::InputMove& move, const std::string& pattern,
                                      bool is_below_input) {
  std::vector<std::string> patterns;
  const bool may_match_url = is_below_input || pattern.starts_with('/') || is_s3_url(pattern);
  for (size_t end = 1; end <= pattern.size(); ++end) {
    if ((end < pattern.size() && pattern[end] != '/') || pattern[end - 1] == '/') continue;
    proto::InputOptions head;
    head.add_exclude_patterns(pattern.substr(0, end));
    if ((may_match_url || end + 1 < pattern.size()) && input::is_excluded(head, move.old_url()) &&
        !input::is_excluded(head, move.new_url())) {
      patterns.push_back(escape_glob(move.new_url()) + pattern.substr(end));
    }
  }
  return patterns;
}

class InputMover {
 public:
  InputMover(const std::string& root_url, const proto::DatasetSnapshot& head,
             const std::string& old_url, const std::string& new_url)
      : root_url_(root_url), head_(head) {
    move_.set_old_url(old_url);
    move_.set_new_url(new_url);
    for (const proto::Partition& partition : head.partitions()) {
      for (const proto::Retraction& retraction : partition.retractions()) {
        retracted_keys_.insert(get_source_key(retraction.source()));
      }
    }
  }

  // Whether a partition has had a file or an input at or below the old URL.
  bool has_found_url() const { return has_found_url_; }

  // Returns false, and adds nothing, if the move does not change the partition.
  Result<bool> add_changes(const proto::Partition& partition, bool is_dry_run, Changes& changes) {
    if (!has_input(partition, move_.old_url())) return false;
    RS_ASSIGN_OR_RETURN(proto::SourceTable table, make_table(partition));
    proto::InputMove move = move_;
    move.set_partition(partition.name());
    const auto& input_urls = partition.request().input_urls();
    const std::set<std::string_view> known_urls(input_urls.begin(), input_urls.end());
    Changes declarations;
    add_pending_change(partition, declarations);
    add_moved_patterns(partition, declarations);
    has_found_url_ |= !declarations.empty();
    bool is_changed = !table.rows().empty() || !declarations.empty();
    for (const std::string& url : input_urls) {
      const std::optional<std::string> new_url = find_moved_url(move, url);
      has_found_url_ |= new_url.has_value();
      is_changed |= new_url && !known_urls.contains(*new_url);
    }
    if (!is_changed) return false;
    RS_RETURN_IF_ERROR(check_no_open_transaction(head_, partition.name()));
    if (is_dry_run) return true;
    if (!table.rows().empty()) {
      table.set_transaction_id(generate_random_id());
      RS_ASSIGN_OR_RETURN(*move.mutable_table(), write_source_table(root_url_, std::move(table)));
    }
    std::ranges::move(declarations, std::back_inserter(changes));
    *changes.emplace_back().mutable_move() = std::move(move);
    return true;
  }

  void add_settings(Changes& changes) const {
    proto::DatasetSettings settings = head_.settings();
    for (proto::SeparateInputs& inputs : *settings.mutable_separate_inputs()) {
      move_urls(move_, *inputs.mutable_urls());
    }
    std::map<std::string, std::string> new_urls_by_old;
    for (const proto::InputMove& move : settings.moved_inputs()) {
      new_urls_by_old[move.old_url()] =
          find_moved_url(move_, move.new_url()).value_or(move.new_url());
    }
    new_urls_by_old[move_.old_url()] = move_.new_url();
    new_urls_by_old.erase(move_.new_url());
    settings.clear_moved_inputs();
    for (const auto& [old_url, new_url] : new_urls_by_old) {
      proto::InputMove& move = *settings.add_moved_inputs();
      move.set_old_url(old_url);
      move.set_new_url(new_url);
    }
    if (settings.SerializeAsString() == head_.settings().SerializeAsString()) return;
    *changes.emplace(changes.begin())->mutable_configure() = std::move(settings);
  }

 private:
  bool is_live(const proto::SourceRow& row) const {
    return !retracted_keys_.contains(get_source_key(row.original()));
  }

  Result<proto::SourceTable> make_table(const proto::Partition& partition) {
    RS_ASSIGN_OR_RETURN(const Rows rows, read_last_rows(root_url_, partition));
    const auto has_records = [](const proto::SourceRow& row) {
      return row.record_count() > 0 && !row.is_moved();
    };
    // A file may have been compressed on its way.
    std::set<std::pair<std::string_view, SourceKey>> present_files;
    for (const auto& [url, row] : rows) {
      if (!has_records(row) || find_moved_url(move_, url)) continue;
      present_files.emplace(remove_compression_extension(url), get_source_key(row.original()));
    }
    proto::SourceTable table;
    std::vector<std::pair<const proto::SourceRow*, std::string>> new_rows;
    for (const auto& [url, row] : rows) {
      std::optional<std::string> new_url = find_moved_url(move_, url);
      has_found_url_ |= new_url.has_value();
      if (!new_url || !has_records(row)) continue;
      add_moved_row(row, table);
      if (present_files.contains(
              {remove_compression_extension(*new_url), get_source_key(row.original())})) {
        continue;
      }
      const auto target = rows.find(*new_url);
      if (target != rows.end() && has_records(target->second) && !find_moved_url(move_, *new_url)) {
        if (!is_live(row)) continue;
        if (is_live(target->second)) {
          return make_path_error(
              StatusCode::kInvalidArgument, url,
              "partition={} has different records from path={} and from path={}; "
              "if that is one file, first withdraw the former",
              partition.name(), url, *new_url);
        }
      }
      new_rows.emplace_back(&row, *std::move(new_url));
    }
    // They come last, because a new URL may be another file's old one.
    for (const auto& [row, url] : new_rows) add_new_row(*row, url, table);
    return table;
  }

  // The old patterns stay, as the old inputs do.
  void add_moved_patterns(const proto::Partition& partition, Changes& changes) const {
    proto::DatasetChange change = make_options_change(partition);
    proto::InputOptions& options =
        *change.mutable_options()->mutable_request()->mutable_input_options();
    const bool is_below_input =
        std::ranges::any_of(partition.request().input_urls(), [&](const std::string& url) {
          return storage::is_below_url(move_.old_url(), input::get_root_url(url));
        });
    bool is_changed = false;
    for (auto* const patterns :
         {options.mutable_exclude_patterns(), options.mutable_include_patterns(),
          options.mutable_overlap_patterns()}) {
      for (int index = 0, count = patterns->size(); index < count; ++index) {
        for (std::string& pattern : move_pattern(move_, patterns->Get(index), is_below_input)) {
          if (std::ranges::count(*patterns, pattern) > 0) continue;
          *patterns->Add() = std::move(pattern);
          is_changed = true;
        }
      }
    }
    if (is_changed) changes.push_back(std::move(change));
  }

  // An entry keeps its verdict and its acknowledgement, and replaces one that a sync has added at
  // the new URL since.
  void add_pending_change(const proto::Partition& partition, Changes& changes) const {
    std::vector<proto::PendingFile> entries(partition.pending_files().begin(),
                                            partition.pending_files().end());
    const auto find_new_url = [&](const proto::PendingFile& entry) {
      return entry.reason() == proto::PendingFile::DAMAGED
                 ? std::nullopt
                 : find_moved_url(move_, entry.file().url());
    };
    const auto first_moved =
        std::stable_partition(entries.begin(), entries.end(), std::not_fn(find_new_url));
    for (proto::PendingFile& entry : std::span(first_moved, entries.end())) {
      entry.mutable_file()->set_url(*find_new_url(entry));
      entry.clear_conditions_hash();
    }
    proto::PendingChange change = make_pending_change(partition, entries);
    if (!is_empty_change(change)) *changes.emplace_back().mutable_pending() = std::move(change);
  }

  const std::string& root_url_;
  const proto::DatasetSnapshot& head_;
  proto::InputMove move_;  // Without a partition.
  std::set<SourceKey> retracted_keys_;
  bool has_found_url_ = false;
};

}  // namespace

Result<std::vector<std::string>> move_input(Log& log, const std::vector<std::string>& old_urls,
                                            const std::string& new_url, bool is_dry_run) {
  std::vector<std::string> names;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) -> Result<Changes> {
    names.clear();
    for (const std::string& old_url : old_urls) {
      if (old_url == new_url) {
        return make_error(StatusCode::kInvalidArgument, "--from and --to are both {}", new_url);
      }
      InputMover mover(log.get_root_url(), head, old_url, new_url);
      Changes changes;
      for (const proto::Partition& partition : head.partitions()) {
        RS_ASSIGN_OR_RETURN(const bool is_moved, mover.add_changes(partition, is_dry_run, changes));
        if (is_moved) names.push_back(partition.name());
      }
      if (!is_dry_run) mover.add_settings(changes);
      if (mover.has_found_url()) return changes;
    }
    return make_error(StatusCode::kInvalidArgument, "--from {}: dataset={} has no input there",
                      old_urls[0], log.get_root_url());
  }));
  return names;
}

Result<std::vector<std::string>> separate_inputs(Log& log, std::vector<std::string> urls) {
  std::ranges::sort(urls);
  urls.erase(std::unique(urls.begin(), urls.end()), urls.end());
  if (urls.size() < 2) return absl::InvalidArgumentError("--input needs two different directories");
  bool is_new = false;
  RS_RETURN_IF_ERROR(log.append([&](const proto::DatasetSnapshot& head) {
    is_new = std::ranges::none_of(head.settings().separate_inputs(), [&](const auto& inputs) {
      return std::ranges::includes(inputs.urls(), urls);
    });
    Changes changes;
    if (!is_new) return changes;
    proto::DatasetSettings& settings = *changes.emplace_back().mutable_configure() =
        head.settings();
    settings.add_separate_inputs()->mutable_urls()->Add(urls.begin(), urls.end());
    return changes;
  }));
  return is_new ? urls : std::vector<std::string>();
}

Result<proto::SourceTable> make_renamed_rows(
    const std::string& root_url, const proto::Partition& partition,
    const std::map<std::string, std::string>& new_urls_by_old) {
  RS_ASSIGN_OR_RETURN(const Rows rows, read_last_rows(root_url, partition));
  proto::SourceTable table;
  for (const auto& [old_url, new_url] : new_urls_by_old) {
    add_moved_row(rows.at(old_url), table).mutable_file()->clear_version();
    add_new_row(rows.at(old_url), new_url, table);
  }
  return table;
}

}  // namespace rangesort::dataset
