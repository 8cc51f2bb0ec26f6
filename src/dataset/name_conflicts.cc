#include "dataset/name_conflicts.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/compressed_name.h"
#include "dataset/input_directories.h"
#include "dataset/source_table.h"
#include "provenance/content_digest.h"
#include "provenance/overlap.h"

namespace rangesort::dataset {
namespace {

struct RecordedFile {
  std::string_view url;
  std::string_view directory_url;
  const SourceKey* source = nullptr;
};

const KnownSource* find_equal_source(const FileFacts& facts, const SourceKey& key) {
  const auto found = std::ranges::find(facts.equal_sources, key, [](const KnownSource* source) {
    return get_source_key(source->id);
  });
  return found == facts.equal_sources.end() ? nullptr : *found;
}

class ConflictFinder {
 public:
  ConflictFinder(const PartitionView& view, const proto::JobRequest& request,
                 const LookupOptions& options, LookupResult& result)
      : view_(view), options_(options), result_(result), directories_(view, request) {}

  Status find_conflicts(const std::function<bool(const SourceKey&)>& is_live) {
    if (view_.partition.tables().empty() && directories_.has_only_original_inputs()) return {};
    RS_RETURN_IF_ERROR(
        visit_rows(view_.root_url, view_.partition, [&](const proto::SourceRow& row) {
          const SourceKey key = get_source_key(row.original());
          if (row.is_moved() || row.record_count() == 0 || !is_live(key)) {
            sources_by_url_.erase(row.file().url());
          } else {
            sources_by_url_[row.file().url()] = key;
          }
        }));
    for (const auto& [url, source] : sources_by_url_) {
      recorded_files_[get_name(url)].push_back({url, directories_.get_directory(url), &source});
      add_named_source(url, source);
    }
    for (const FileFacts& facts : result_.files) {
      for (const KnownSource* const source : facts.equal_sources) {
        add_named_source(facts.file->url(), get_source_key(source->id));
      }
    }
    std::vector<FileFacts*> changed_files;
    std::vector<FileFacts*> new_files;
    for (size_t index = 0; index < result_.files.size(); ++index) {
      FileFacts& facts = result_.files[index];
      if (result_.records[index].source_hash || facts.file->url().empty()) continue;
      if (result_.records[index].is_orphaned || has_previous_content(facts)) continue;
      if (facts.previous != nullptr && sources_by_url_.contains(facts.file->url())) {
        changed_files.push_back(&facts);
      } else if (!compare_with_recorded_files(facts)) {
        new_files.push_back(&facts);
      }
    }
    if (!directories_.has_only_original_inputs()) compare_new_files(new_files);
    compare_changed_files(changed_files);
    return {};
  }

 private:
  bool is_url_absent(std::string_view url) const {
    return options_.listed_url_hashes != nullptr &&
           !options_.listed_url_hashes->contains(hash_url(url));
  }

  // Two files can conflict only if they have the same result.
  std::string_view get_name(std::string_view url) const {
    if (directories_.has_only_original_inputs()) return remove_compression_extension(url);
    return remove_compression_extension(url.substr(directories_.get_directory(url).size()));
  }

  void add_named_source(std::string_view url, const SourceKey& source) {
    if (directories_.has_only_original_inputs() ||
        !options_.named_directory_urls.contains(directories_.get_directory(url)))
      return;
    named_sources_.emplace(get_name(url), source);
  }

  void set_ambiguity(FileFacts& facts, std::string_view other_url, std::string_view relation) {
    const std::string_view directory_url = directories_.get_directory(facts.file->url());
    const std::string_view other_directory_url = directories_.get_directory(other_url);
    std::string next_step =
        directory_url == other_directory_url
            ? "remove that file if this one corrects it, or else rename this one"
            : describe_declarations(view_, other_directory_url, directory_url);
    if (facts.is_moved) {
      next_step = "this file's directory has moved, so move the file too; or, " + next_step;
    }
    facts.ambiguity = &result_.ambiguities.emplace_back(
        fmt::format("path={} has {}; {}", other_url, relation, next_step));
  }

  // Returns false if no recorded file may be this one.
  bool compare_with_recorded_files(FileFacts& facts) {
    const std::string& url = facts.file->url();
    const auto entry = recorded_files_.find(get_name(url));
    if (entry == recorded_files_.end()) return false;
    const std::string_view directory_url = directories_.get_directory(url);
    std::vector<RecordedFile> files;
    std::ranges::copy_if(entry->second, std::back_inserter(files), [&](const RecordedFile& file) {
      return file.directory_url == directory_url ||
             directories_.may_be_copies(file.directory_url, directory_url);
    });
    if (files.empty()) return false;
    const auto is_different = [&](const RecordedFile& file) {
      return find_equal_source(facts, *file.source) == nullptr;
    };
    const bool has_equal_file = !std::ranges::all_of(files, is_different);
    const bool has_equal_variant = std::ranges::any_of(files, [&](const RecordedFile& file) {
      return !is_different(file) && file.directory_url == directory_url;
    });
    // If several depots use this name, the file has left a directory that the command no longer
    // names, and the command has the other depots' files too.
    const bool has_left = std::ranges::none_of(files, [&](const RecordedFile& file) {
      return !is_different(file) && options_.named_directory_urls.contains(file.directory_url);
    });
    const RecordedFile* conflict = nullptr;
    for (const RecordedFile& file : files) {
      const bool is_other_file =
          file.directory_url == directory_url
              ? has_equal_variant
              : has_left && named_sources_.contains(std::pair(get_name(url), *file.source));
      if (!is_different(file) || (has_equal_file && is_other_file)) continue;
      if (conflict == nullptr || directories_.get_position(file.directory_url) >
                                     directories_.get_position(conflict->directory_url)) {
        conflict = &file;
      }
    }
    if (conflict != nullptr) {
      set_ambiguity(facts, conflict->url, "this name and other content");
    } else {
      std::erase_if(files, is_different);
      facts.previous = find_equal_source(facts, *files[0].source);
    }
    std::erase_if(files, [&](const auto& file) { return file.directory_url != directory_url; });
    const auto is_renamed = [&](const RecordedFile& file) {
      return *file.source == *files[0].source && is_url_absent(file.url);
    };
    if (!files.empty() && !facts.is_moved && std::ranges::all_of(files, is_renamed)) {
      result_.renamed_urls.emplace(files[0].url, url);
    }
    return true;
  }

  // Of two new files that conflict, that of the earlier input is sorted.
  void compare_new_files(std::vector<FileFacts*>& files) {
    const auto get_directory = [&](const FileFacts* facts) {
      return directories_.get_directory(facts->file->url());
    };
    std::ranges::stable_sort(files, {}, [&](const FileFacts* facts) {
      return directories_.get_position(get_directory(facts));
    });
    absl::flat_hash_map<std::string_view, std::vector<const FileFacts*>> files_by_name;
    for (FileFacts* const facts : files) {
      if (provenance::has_no_records(*facts->file)) continue;
      std::vector<const FileFacts*>& earlier_files = files_by_name[get_name(facts->file->url())];
      const auto other = std::ranges::find_if(earlier_files, [&](const FileFacts* earlier) {
        return directories_.may_be_copies(get_directory(earlier), get_directory(facts)) &&
               provenance::compare_sources(*earlier->file, *facts->file) !=
                   provenance::Relation::kEqual;
      });
      if (other == earlier_files.end()) {
        earlier_files.push_back(facts);
      } else {
        set_ambiguity(*facts, (*other)->file->url(), "this name and other content");
      }
    }
  }

  // A copy keeps the old content of a corrected file, unless a migration or a compression has
  // left it behind.
  void compare_changed_files(std::span<FileFacts* const> files) {
    if (files.empty()) return;
    absl::flat_hash_map<SourceKey, std::vector<std::string_view>> urls_by_source;
    for (const auto& [url, source] : sources_by_url_) urls_by_source[source].push_back(url);
    absl::flat_hash_map<std::string_view, const proto::SourceFile*> contents_by_url;
    for (const FileFacts& facts : result_.files) {
      if (facts.is_moved) continue;
      contents_by_url[facts.file->url()] = facts.file;
      for (const KnownSource* const source : facts.equal_sources) {
        urls_by_source[get_source_key(source->id)].push_back(facts.file->url());
      }
    }
    for (FileFacts* const facts : files) {
      const std::string_view directory_url = directories_.get_directory(facts->file->url());
      const std::string& own_url = facts->file->url();
      for (const std::string_view url : urls_by_source[get_source_key(facts->previous->id)]) {
        bool is_ambiguous =
            directories_.may_be_copies(directories_.get_directory(url), directory_url);
        if (url != own_url &&
            remove_compression_extension(url) == remove_compression_extension(own_url)) {
          const auto content = contents_by_url.find(url);
          is_ambiguous = content == contents_by_url.end() ||
                         provenance::compare_sources(*content->second, *facts->file) !=
                             provenance::Relation::kEqual;
          if (is_url_absent(url)) result_.renamed_urls.emplace(url, own_url);
        }
        if (!is_ambiguous) continue;
        set_ambiguity(*facts, url, "this file's old content");
        break;
      }
    }
  }

  const PartitionView& view_;
  const LookupOptions& options_;
  LookupResult& result_;
  InputDirectories directories_;
  std::map<std::string, SourceKey> sources_by_url_;  // Of the files that have live records.
  absl::flat_hash_map<std::string_view, std::vector<RecordedFile>> recorded_files_;  // By get_name.
  // The names and sources of the files in the directories that the command names.
  absl::flat_hash_set<std::pair<std::string_view, SourceKey>> named_sources_;
};

}  // namespace

Status find_name_conflicts(const PartitionView& view, const proto::JobRequest& request,
                           const LookupOptions& options,
                           const std::function<bool(const SourceKey&)>& is_live,
                           LookupResult& result) {
  return ConflictFinder(view, request, options, result).find_conflicts(is_live);
}

}  // namespace rangesort::dataset
