#include "input/url_expansion.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string_view>

#include "base/parallel.h"
#include "base/sizes.h"
#include "input/file_names.h"
#include "input/glob_matching.h"
#include "input/input_errors.h"
#include "output/sources.h"
#include "proto/input_file.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// Each level takes 4 KiB of the stack. A key on S3 cannot have more components.
constexpr size_t kMaxDirectoryDepth = 512;

using Type = Entry::Type;
using Patterns = std::span<const std::string>;

constexpr std::string_view kDataDirectoryName = "_data";
// Among this many subdirectories, the time for one attribute after the other exceeds that of
// starting threads. More threads would wait for the coordinator's single malloc arena.
constexpr ptrdiff_t kMinPrefetchCount = 32;
constexpr size_t kPrefetchBatchCount = 256;
constexpr size_t kPrefetchConcurrency = 6;

std::string get_name(const Entry& entry) { return storage::get_base_name(entry.file.url); }

const Entry* find_entry(const Entries& entries, std::string_view name) {
  const auto entry = std::ranges::find_if(entries, [&](const Entry& candidate) {
    const std::string& url = candidate.file.url;
    return url.ends_with(name) && url[url.size() - name.size() - 1] == '/';
  });
  return entry == entries.end() ? nullptr : &*entry;
}

bool is_file(const Entry& entry) {
  return entry.type == Type::kFile || entry.type == Type::kSpecial;
}

bool is_empty_directory(const Entry& entry) {
  std::error_code error;  // The walk reports it.
  return entry.type == Type::kDirectory && std::filesystem::is_empty(entry.file.url, error);
}

bool is_range_file(const Entry& entry) {
  return entry.type == Type::kFile && output::get_range_output_url(entry.file.url);
}

bool may_match_range_name(std::string_view pattern) {
  constexpr std::string_view kRangePrefix = "part-";
  return kRangePrefix.starts_with(
      pattern.substr(0, std::min(pattern.find_first_of("*?[\\"), kRangePrefix.size())));
}

// Returns whether the first of `patterns` may name an output whose range files they select.
bool may_select_ranges(Patterns patterns) {
  return patterns.size() == 1 ||
         (patterns.size() == 2 &&
          std::ranges::any_of(output::list_first_range_names(), [&](const std::string& name) {
            return matches_pattern(patterns[1], name);
          }));
}

// kAmbiguous has a hidden name that no known program uses, so it may or may not be input.
enum class Selection : uint8_t { kInput, kAmbiguous, kHidden, kOther };

class UrlExpander {
 public:
  UrlExpander(DirectoryReader& reader, const proto::JobRequest& request, ListingBudget& budget)
      : reader_(reader),
        options_(request.input_options()),
        own_output_url_(request.output_url()),
        is_preparing_(request.prepare()),
        budget_(budget) {}

  Result<UrlExpansion> expand_url(std::string url) {
    names_directories_ = url.size() > 1 && url.ends_with('/');
    if (names_directories_) url.pop_back();
    input_url_ = url;
    lists_only_directories_ = url.ends_with("/.");
    const std::string root_url(get_root_url(url));
    if (!is_glob(url)) {
      if (!names_directories_) {
        RS_RETURN_IF_ERROR(add_named_url(url));
      } else if (!skip_if_excluded({Type::kDirectory, {.url = url}})) {
        RS_RETURN_IF_ERROR(add_directory(url));
      }
    } else if (is_input_url_excluded(options_, url, /*is_file=*/false)) {
      expansion_.add_skipped_file(root_url, proto::SkippedFile::EXCLUDED);
    } else {
      const std::vector<std::string> patterns =
          absl::StrSplit(url.substr(root_url.size()), '/', absl::SkipEmpty());
      // Treating it as `*` would leave out the files at other depths without a notice.
      if (std::ranges::count(patterns, "**") > 0) {
        expansion_.omissions.add_refusal(
            url, "** is not supported; name the directory, which is read recursively");
      } else {
        RS_RETURN_IF_ERROR(add_matches(root_url, patterns));
      }
    }
    order_outputs_by_name();
    return std::move(expansion_);
  }

 private:
  // The walk puts `day-late-1/` before `day/`. A read of the same glob has `day` first.
  void order_outputs_by_name() {
    if (std::ranges::is_sorted(expansion_.outputs, {}, &ListedOutput::url)) return;
    std::ranges::sort(expansion_.outputs, {}, &ListedOutput::url);
    std::ranges::stable_sort(
        expansion_.files, {}, [](const proto::InputFile& file) -> const auto& {
          return file.sorted_output_url().empty() ? file.url() : file.sorted_output_url();
        });
  }

  Status add_named_url(const std::string& url) {
    RS_ASSIGN_OR_RETURN(const Entries entries, reader_.find_entries(url));
    if (entries.size() > 1) {
      expansion_.omissions.add_refusal(
          url, "names both an object and a prefix; add a slash for the objects below it");
    }
    find_possible_prefixes(entries);
    for (const Entry& entry : entries) {
      if (skip_if_excluded(entry)) continue;
      if (entry.type == Type::kFile) record_search(storage::get_parent_url(url), get_name(entry));
      RS_RETURN_IF_ERROR(add_entry(entry));
    }
    return absl::OkStatus();
  }

  // Reads only the directories that the patterns lead to, not the whole tree.
  Status add_matches(const std::string& directory_url, Patterns patterns) {
    const std::string& pattern = patterns.front();
    if (pattern == ".") {
      expansion_.directory_urls.push_back(directory_url);
      return absl::OkStatus();
    }
    const bool is_last = patterns.size() == 1;
    const bool selects_ranges = may_select_ranges(patterns);
    const size_t first_index = expansion_.files.size();
    record_prefix(directory_url, pattern);
    RS_ASSIGN_OR_RETURN(Entries entries, find_matches(directory_url, patterns));
    find_possible_prefixes(entries);
    record_search(directory_url, pattern);
    for (Entry& entry : entries) {
      if (is_last) prefetch_manifests(entries, &entry - entries.data());
      if ((!is_last || names_directories_) && is_file(entry)) continue;
      RS_ASSIGN_OR_RETURN(const Selection selection, select_entry(entry, pattern));
      if (selection == Selection::kHidden && selects_ranges) {
        RS_RETURN_IF_ERROR(check_hidden_entry(directory_url, entry));
      }
      RS_RETURN_IF_ERROR(add_selected_entry(selection, std::move(entry), patterns.subspan(1)));
    }
    return check_unmatched_output(directory_url, patterns, first_index);
  }

  // A pattern cannot match the range files that an output has lost, or does not have yet. The files
  // from `first_index` on are the matches of `patterns` in the directory at `url`.
  Status check_unmatched_output(const std::string& url, Patterns patterns, size_t first_index) {
    const bool has_data_directory = patterns.size() == 3 && is_hidden_name(patterns[0]) &&
                                    matches_pattern(patterns[0], kDataDirectoryName);
    const std::span files = std::span(expansion_.files).subspan(first_index);
    const auto is_range = [](const proto::InputFile& file) {
      return output::get_range_output_url(file.url()).has_value();
    };
    // On S3 this takes a request, so a directory with other matches counts as one of plain files.
    if ((patterns.size() > 1 && !has_data_directory) || names_directories_ ||
        !may_match_range_name(patterns.back()) || url == own_output_url_ ||
        (is_s3_url(url) ? !files.empty() : std::ranges::any_of(files, is_range))) {
      return {};
    }
    Result<output::Manifest> manifest = output::read_manifest(url);
    if (!manifest.ok()) {
      const Status error = apply_manifest_exclusion(options_, url, manifest.status());
      if (!files.empty()) return keep_outage(error);
      if (!absl::IsNotFound(error)) return add_omission(error);
      if (!has_data_directory) return {};
      return check_hidden_entry(
          url, {Type::kDirectory, {.url = storage::join_url(url, kDataDirectoryName)}});
    }
    std::erase_if(manifest->ranges, [&](const output::ManifestRange& range) {
      const std::vector<std::string> names = absl::StrSplit(range.path, '/');
      return !std::ranges::equal(patterns, names, matches_pattern) ||
             is_excluded(options_, storage::join_url(url, range.path), /*is_file=*/true);
    });
    std::vector<proto::InputFile> range_files(manifest->ranges.size());
    const Status status = output::pin_range_files(url, manifest->ranges, range_files);
    return status.ok() ? status : add_omission(status);
  }

  // `patterns` select within the entry, unless they are empty.
  Status add_selected_entry(Selection selection, Entry entry, Patterns patterns) {
    if (selection != Selection::kInput && selection != Selection::kAmbiguous) return {};
    const std::string hidden_url = selection == Selection::kAmbiguous ? entry.file.url : "";
    const size_t first_index = expansion_.files.size();
    if (patterns.empty()) {
      RS_RETURN_IF_ERROR(add_entry(std::move(entry)));
    } else if (entry.type == Type::kDirectory) {
      RS_RETURN_IF_ERROR(add_matches(entry.file.url, patterns));
    } else {
      RS_RETURN_IF_ERROR(add_omission(entry.error));
    }
    if (!hidden_url.empty()) refuse_hidden_files(hidden_url, first_index);
    return {};
  }

  // The files from `first_index` on are at or below `hidden_url`. Empty ones are skipped.
  void refuse_hidden_files(const std::string& hidden_url, size_t first_index) {
    std::vector<proto::InputFile>& files = expansion_.files;
    const auto skip_if_empty = [&](const proto::InputFile& file) {
      if (proto::get_stored_bytes(file) > 0) return false;
      expansion_.add_skipped_file(file.url(), proto::SkippedFile::HIDDEN);
      return true;
    };
    files.erase(std::remove_if(files.begin() + static_cast<ptrdiff_t>(first_index), files.end(),
                               skip_if_empty),
                files.end());
    for (const proto::InputFile& file : std::span(files).subspan(first_index)) {
      if (file.is_included()) continue;
      expansion_.bad_files[file.url()] = make_malformed_error(
          file, fmt::format("the name {} is hidden, so it may be unfinished or no input; rename "
                            "it, sort it with --include, or skip it with --exclude",
                            storage::get_base_name(hidden_url)));
    }
  }

  void record_search(const std::string& directory_url, const std::string& pattern) {
    expansion_.searched_directories.push_back(
        {directory_url, pattern.substr(0, pattern.find_first_of("*?[\\."))});
  }

  // A name that exists is no pattern. Also returns the staging directories of matching outputs.
  Result<Entries> find_matches(const std::string& directory_url, Patterns patterns) {
    const std::string& pattern = patterns.front();
    const bool is_last = patterns.size() == 1;
    const bool needs_only_names = !is_last && patterns[1] == ".";
    const std::string literal_url = storage::join_url(directory_url, pattern);
    if (pattern.find_first_of(kGlobCharacters) == std::string::npos) {
      return is_last || needs_only_names || (may_select_ranges(patterns) && !is_s3_url(literal_url))
                 ? find_name_and_staging(directory_url, pattern)
                 : reader_.find_directory(literal_url);
    }
    const bool matches_itself = matches_glob(pattern, pattern);
    // A list of many names with brackets must not read the directory for each.
    if (!matches_itself && !is_s3_url(directory_url)) {
      Result<Entries> literal = reader_.find_entries(literal_url);
      if (!literal.ok()) return literal;
      if (!literal->empty() && literal->front().error.ok()) {
        expansion_.literal_urls.push_back(literal_url);
        return literal;
      }
    }
    const auto is_selected = [&](const std::string& name) {
      const std::optional<std::string> output_name = parse_staging_name(name);
      return matches_pattern(pattern, name) ||
             (output_name && matches_pattern(pattern, *output_name));
    };
    RS_ASSIGN_OR_RETURN(
        Entries entries,
        read_entries(directory_url, {pattern.substr(0, pattern.find_first_of("*?[\\")), is_selected,
                                     /*is_shallow=*/!is_last, needs_only_names}));
    if (find_entry(entries, pattern) == nullptr) return entries;
    expansion_.literal_urls.push_back(literal_url);
    const size_t other_count =
        std::erase_if(entries, [&](const Entry& entry) { return get_name(entry) != pattern; });
    // A shell creates such a file from a pattern without matches, as in `touch *.dat`.
    if (matches_itself && other_count > 0) {
      expansion_.omissions.add_refusal(
          literal_url,
          "is both a name and a pattern that matches other names; rename it, or write "
          "its * as [*] and its ? as [?]");
    }
    return entries;
  }

  // On POSIX, the output of an unfinished job is a staging directory beside `name`, which is absent
  // or an empty directory until then.
  Result<Entries> find_name_and_staging(const std::string& directory_url, const std::string& name) {
    const std::string url = storage::join_url(directory_url, name);
    RS_ASSIGN_OR_RETURN(const Entries entries, reader_.find_entries(url));
    if (is_s3_url(url) || (!entries.empty() && !is_empty_directory(entries.front()))) {
      return entries;
    }
    RS_ASSIGN_OR_RETURN(Entries staging_entries, find_staging(url));
    // The job may have been published between the two reads.
    RS_ASSIGN_OR_RETURN(const Entries later_entries, reader_.find_entries(url));
    staging_entries.insert(staging_entries.end(), later_entries.begin(), later_entries.end());
    return staging_entries;
  }

  Result<Entries> find_staging(const std::string& output_url) {
    if (is_excluded(options_, output_url)) return Entries();
    const std::string name = storage::get_base_name(output_url);
    const auto is_staging = [&](const std::string& other) {
      return parse_staging_name(other) == name;
    };
    Result<Entries> entries =
        reader_.read_entries(storage::get_parent_url(output_url), {.is_selected = is_staging});
    if (!absl::IsPermissionDenied(entries.status())) return entries;
    expansion_.omissions.add_refusal(
        output_url,
        "is absent or empty, and may be an unfinished output, which only its parent directory "
        "shows: {}; permit that listing, or skip it with --exclude",
        get_message(entries.status()));
    return Entries();
  }

  // Returns whether an entry that `pattern` matches is input, and otherwise records why not.
  Result<Selection> select_entry(const Entry& entry, const std::string& pattern) {
    const std::string name = get_name(entry);
    const bool is_hidden =
        is_hidden_name(name) && !(is_hidden_name(pattern) && matches_pattern(pattern, name));
    bool is_skipped = is_hidden && (lists_only_directories_ || entry.type == Type::kSpecial ||
                                    is_bookkeeping(entry.file.url, entry.type != Type::kDirectory));
    if (!is_skipped && skip_if_excluded(entry)) return Selection::kOther;
    if (!is_skipped && is_hidden && entry.type == Type::kDirectory) {
      RS_ASSIGN_OR_RETURN(is_skipped, is_data_directory(entry.file.url));
    }
    if (is_skipped) {
      expansion_.add_skipped_file(entry.file.url, proto::SkippedFile::HIDDEN);
      return Selection::kHidden;
    }
    if (is_hidden && !is_included(options_, entry.file.url)) return Selection::kAmbiguous;
    if (entry.type != Type::kDirectory || name == pattern) return Selection::kInput;
    const NameKind kind = classify_name(name);
    if ((kind != NameKind::kUpload && kind != NameKind::kBackup) ||
        is_included(options_, entry.file.url)) {
      return Selection::kInput;
    }
    if (is_preparing_ && kind == NameKind::kUpload) {
      expansion_.add_skipped_file(entry.file.url, proto::SkippedFile::UNFINISHED);
    } else {
      expansion_.omissions.add_refusal(entry.file.url, "{}", describe_reserved_name(kind));
    }
    return Selection::kOther;
  }

  void record_prefix(const std::string& directory_url, const std::string& pattern) {
    std::vector<ListedPrefix>& prefixes = expansion_.listed_prefixes;
    const bool is_covered = !prefixes.empty() && prefixes.back().pattern.empty() &&
                            storage::is_below_url(directory_url, prefixes.back().directory_url);
    if (is_s3_url(directory_url) && !is_covered) prefixes.push_back({directory_url, pattern});
  }

  // MinIO lists no key below the name of an object, so any object without such keys may hide some.
  void find_possible_prefixes(const Entries& entries) {
    if (entries.empty() || !is_s3_url(entries.front().file.url)) return;
    absl::flat_hash_set<std::string_view> directory_urls;
    for (const Entry& entry : entries) {
      if (entry.type == Type::kDirectory) directory_urls.insert(entry.file.url);
    }
    for (const auto& [type, file, identity, error] : entries) {
      if (type == Type::kFile &&
          (file.size_bytes == 0 || file.url.find('.', file.url.rfind('/')) == std::string::npos) &&
          !directory_urls.contains(file.url) &&
          may_name_directory(storage::get_base_name(file.url)) &&
          !is_excluded(options_, file.url) &&
          (lists_only_directories_ || !is_included(options_, file.url))) {
        expansion_.possible_prefixes.push_back({file.url, file.size_bytes});
      }
    }
  }

  // A hidden directory in which a job stages its output stands for records.
  Status check_hidden_entry(const std::string& directory_url, const Entry& entry) {
    const std::string& url = entry.file.url;
    const std::string name = storage::get_base_name(url);
    const bool may_be_staging = entry.type == Type::kDirectory ||
                                (entry.type == Type::kUnknown && parse_staging_name(name));
    if (!may_be_staging || is_excluded(options_, url)) return absl::OkStatus();
    std::string output_url = directory_url;
    if (const std::optional<std::string> output_name = parse_staging_name(name)) {
      output_url = storage::join_url(directory_url, *output_name);
      if (output_url == own_output_url_ || is_excluded(options_, output_url))
        return absl::OkStatus();
      RS_ASSIGN_OR_RETURN(const Entries manifest, reader_.find_entries(storage::join_url(
                                                      output_url, output::kManifestName)));
      if (!manifest.empty()) return keep_outage(manifest.front().error);
    } else {
      RS_ASSIGN_OR_RETURN(const bool is_staging, is_data_directory(url));
      if (!is_staging) return absl::OkStatus();
    }
    refuse_unfinished_output(output_url, url);
    return absl::OkStatus();
  }

  // A job stages beside its empty output directory, or beside the target of a link to it. The walk
  // has seen those siblings unless `url` is a link or the input URL.
  Status check_empty_directory(const std::string& url) {
    if (is_s3_url(url)) return absl::OkStatus();
    const std::string target_url = storage::normalize_url(url).value_or(url);
    if ((target_url == url && url != input_url_) || target_url == own_output_url_) return {};
    RS_ASSIGN_OR_RETURN(const Entries entries, find_staging(target_url));
    if (!entries.empty()) refuse_unfinished_output(url, entries.front().file.url);
    return absl::OkStatus();
  }

  void refuse_unfinished_output(const std::string& output_url, const std::string& staging_url) {
    expansion_.unfinished_output_urls.push_back(output_url);
    expansion_.omissions.add_refusal(
        output_url,
        "its records are in {}, and are read only through its manifest: the job is unfinished, "
        "the manifest is missing, or a pattern selects the files within the output; finish that "
        "job, name the output itself, or skip it with --exclude; if its coordinator does not know "
        "that job, and no range file is in that directory, delete it",
        staging_url);
  }

  Result<bool> is_data_directory(const std::string& url) {
    if (storage::get_base_name(url) != kDataDirectoryName) return false;
    RS_ASSIGN_OR_RETURN(const Entries jobs, read_entries(url, {}));
    for (const Entry& job : jobs) {
      if (job.type != Type::kDirectory) continue;
      if (is_job_id(get_name(job))) return true;
      RS_ASSIGN_OR_RETURN(const Entries files, read_entries(job.file.url, {}));
      if (std::ranges::any_of(files, is_range_file)) return true;
    }
    return false;
  }

  Status add_entry(Entry entry) {
    if (entry.type == Type::kFile) {
      if (is_checksum_file(options_, entry.file.url)) {
        expansion_.checksum_files.push_back(std::move(entry.file));
      } else {
        expansion_.files.push_back(make_listed_file(options_, std::move(entry)));
      }
      return absl::OkStatus();
    }
    if (entry.type != Type::kDirectory) return add_omission(entry.error);
    // The files of an enclosing directory are listed already.
    if (!is_s3_url(entry.file.url) && std::ranges::count(ancestors_, entry.identity) > 0) return {};
    if (ancestors_.size() >= kMaxDirectoryDepth) {
      return make_path_error(StatusCode::kInvalidArgument, entry.file.url,
                             "directory={} is nested deeper than max_depth={}", entry.file.url,
                             kMaxDirectoryDepth);
    }
    ancestors_.push_back(entry.identity);
    Status status = add_directory(entry.file.url);
    ancestors_.pop_back();
    return status;
  }

  Status add_directory(const std::string& url) {
    expansion_.directory_urls.push_back(url);
    record_prefix(url, "");
    RS_ASSIGN_OR_RETURN(Entries entries, read_entries(url, {}));
    if (entries.empty()) RS_RETURN_IF_ERROR(check_empty_directory(url));
    if (const Entry* const entry = find_entry(entries, output::kManifestName);
        entry != nullptr && entry->type != Type::kDirectory) {
      if (!entry->error.ok()) return add_omission(entry->error);
      RS_RETURN_IF_ERROR(budget_.add_bytes(entry->file.url, entry->file.size_bytes));
      auto prefetched = prefetched_manifests_.extract(url);
      Result<output::Manifest> manifest =
          prefetched ? std::move(prefetched.mapped()) : output::read_manifest(url);
      if (manifest.ok()) return add_output(url, *std::move(manifest), entries);
      const Status error = apply_manifest_exclusion(options_, url, manifest.status());
      if (!absl::IsNotFound(error)) return add_omission(error);
    }
    if (const Entry* const entry = find_entry(entries, kInputListName);
        entry != nullptr && !is_input_list_excluded(options_, url) &&
        std::ranges::any_of(entries, is_range_file)) {
      expansion_.omissions.add_refusal(
          url, "is an output without its manifest, so it may be an incomplete copy");
    }
    find_possible_prefixes(entries);
    if (expansion_.files.empty()) expansion_.files.reserve(entries.size());
    const bool prefetches =
        !is_s3_url(url) &&
        std::ranges::count(entries, Type::kDirectory, &Entry::type) >= kMinPrefetchCount;
    for (size_t index = 0; index < entries.size(); ++index) {
      if (prefetches && index % kPrefetchBatchCount == 0) {
        prefetch_directories(std::span(entries).subspan(
            index, std::min(kPrefetchBatchCount, entries.size() - index)));
      }
      prefetch_manifests(entries, index);
      Entry& entry = entries[index];
      RS_ASSIGN_OR_RETURN(const Selection selection, select_entry(entry, "*"));
      if (selection == Selection::kHidden) RS_RETURN_IF_ERROR(check_hidden_entry(url, entry));
      RS_RETURN_IF_ERROR(add_selected_entry(selection, std::move(entry), {}));
    }
    return absl::OkStatus();
  }

  // Pins each range that the store has listed with its size in the manifest, and leaves the other
  // elements empty. `entries` are those of the output at `url`. An NFS client caches listings.
  Result<std::vector<proto::InputFile>> pin_listed_ranges(const std::string& url,
                                                          const output::Manifest& manifest,
                                                          const Entries& entries) {
    std::vector<proto::InputFile> files(manifest.ranges.size());
    if (!is_s3_url(url)) return files;
    absl::flat_hash_map<std::string, size_t> indexes_by_url;
    std::set<std::string> directory_urls;
    for (size_t index = 0; index < files.size(); ++index) {
      std::string range_url = storage::join_url(url, manifest.ranges[index].path);
      directory_urls.insert(storage::get_parent_url(range_url));
      indexes_by_url[std::move(range_url)] = index;
    }
    const auto pin_entries = [&](const Entries& listed_entries) {
      for (const Entry& entry : listed_entries) {
        const auto range = indexes_by_url.find(entry.file.url);
        if (range != indexes_by_url.end() && entry.type == Type::kFile &&
            entry.file.size_bytes == manifest.ranges[range->second].size_bytes) {
          files[range->second] = storage::make_input_file(entry.file);
        }
      }
    };
    pin_entries(entries);
    directory_urls.erase(url);
    for (const std::string& directory_url : directory_urls) {
      RS_ASSIGN_OR_RETURN(const Entries staged_entries, read_entries(directory_url, {}));
      pin_entries(staged_entries);
    }
    return files;
  }

  Status add_output(const std::string& url, output::Manifest manifest, const Entries& entries) {
    RS_ASSIGN_OR_RETURN(std::vector<proto::InputFile> files,
                        pin_listed_ranges(url, manifest, entries));
    if (Status status = output::pin_range_files(url, manifest.ranges, files); !status.ok()) {
      return add_omission(status);
    }
    absl::flat_hash_set<std::string_view> listed_names;
    for (size_t index = 0; index < files.size(); ++index) {
      const output::ManifestRange& range = manifest.ranges[index];
      listed_names.insert(std::string_view(range.path).substr(0, range.path.find('/')));
      proto::InputFile& file = expansion_.files.emplace_back(std::move(files[index]));
      file.set_sorted_output_url(url);
      file.set_checksum(range.checksum);
      mark_compression(file);
      if (file.is_size_estimated() && manifest.is_compressed() && manifest.has_block_checksums()) {
        const uint64_t unit_count = manifest.count_units(range);
        file.set_size_bytes(unit_count * manifest.record_size);
        file.set_frame_count(divide_rounding_up(unit_count, uint64_t{manifest.block_record_count}));
      }
      if (!is_s3_url(url)) file.set_device_id(storage::inspect_path(file.url()).identity.first);
    }
    for (const Entry& entry : entries) {
      const std::string name = get_name(entry);
      if (is_hidden_name(name) || listed_names.contains(name)) continue;
      expansion_.add_skipped_file(entry.file.url, proto::SkippedFile::UNLISTED);
    }
    expansion_.outputs.push_back({url, std::move(manifest)});
    return absl::OkStatus();
  }

  // Reads those POSIX directories concurrently for which add_directory is sure to be called.
  void prefetch_directories(std::span<const Entry> entries) {
    std::vector<const std::string*> urls;
    for (const Entry& entry : entries) {
      if (entry.type == Type::kDirectory && !is_hidden_name(get_name(entry)) &&
          classify_name(entry.file.url) == NameKind::kData &&
          !is_excluded(options_, entry.file.url) &&
          std::ranges::count(ancestors_, entry.identity) == 0) {
        urls.push_back(&entry.file.url);
      }
    }
    std::vector<std::optional<Result<Entries>>> results(urls.size());
    run_in_parallel(urls.size(), kPrefetchConcurrency, [&](size_t index, size_t) {
      return results[index].emplace(reader_.read_entries(*urls[index], {})).status();
    }).IgnoreError();
    for (size_t index = 0; index < urls.size(); ++index) {
      if (results[index]) prefetched_entries_.emplace(*urls[index], *std::move(results[index]));
    }
  }

  // At the first of each batch of `entries`, reads the manifests that the store's listing has shown
  // in its directories concurrently.
  void prefetch_manifests(std::span<const Entry> entries, size_t index) {
    if (index % kStorageConcurrency != 0 || entries.size() < 2 || lists_only_directories_ ||
        !is_s3_url(entries[index].file.url)) {
      return;
    }
    std::vector<const std::string*> urls;
    for (const Entry& entry :
         entries.subspan(index, std::min(kStorageConcurrency, entries.size() - index))) {
      if (entry.type != Type::kDirectory || is_hidden_name(get_name(entry)) ||
          is_excluded(options_, entry.file.url)) {
        continue;
      }
      const Result<Entries> manifest =
          reader_.find_entries(storage::join_url(entry.file.url, output::kManifestName));
      if (manifest.ok() && !manifest->empty()) urls.push_back(&entry.file.url);
    }
    std::vector<std::optional<Result<output::Manifest>>> manifests(urls.size());
    run_in_parallel(urls.size(), kStorageConcurrency, [&](size_t url_index, size_t) {
      return manifests[url_index].emplace(output::read_manifest(*urls[url_index])).status();
    }).IgnoreError();
    for (size_t url_index = 0; url_index < urls.size(); ++url_index) {
      if (!manifests[url_index]) continue;
      prefetched_manifests_.emplace(*urls[url_index], *std::move(manifests[url_index]));
    }
  }

  // An unreadable directory is an omission, so that the refusal lists the others too.
  Result<Entries> read_entries(const std::string& url, const EntryQuery& query) {
    auto prefetched = prefetched_entries_.extract(url);
    Result<Entries> entries =
        prefetched ? std::move(prefetched.mapped()) : reader_.read_entries(url, query);
    if (!absl::IsPermissionDenied(entries.status())) return entries;
    expansion_.omissions.add_error(entries.status());
    return Entries();
  }

  bool skip_if_excluded(const Entry& entry) {
    const std::string& url = entry.file.url;
    if (!(url == input_url_ ? is_input_url_excluded(options_, url, is_file(entry))
                            : is_excluded(options_, url, is_file(entry)))) {
      return false;
    }
    expansion_.add_skipped_file(entry.file.url, proto::SkippedFile::EXCLUDED);
    return true;
  }

  // An outage is no property of the input.
  Status add_omission(const Status& error) {
    if (absl::IsUnavailable(error)) return error;
    expansion_.omissions.add_error(error);
    return absl::OkStatus();
  }

  DirectoryReader& reader_;
  const proto::InputOptions& options_;
  const std::string& own_output_url_;
  const bool is_preparing_;
  ListingBudget& budget_;
  std::string input_url_;  // Without its final slash.
  bool names_directories_ = false;
  bool lists_only_directories_ = false;  // Its caller looks for outputs among the hidden ones.
  UrlExpansion expansion_;
  std::vector<storage::FileIdentity> ancestors_;
  std::map<std::string, Result<Entries>> prefetched_entries_;             // By directory.
  std::map<std::string, Result<output::Manifest>> prefetched_manifests_;  // Likewise.
};

}  // namespace

proto::InputFile make_listed_file(const proto::InputOptions& options, Entry entry) {
  proto::InputFile file = storage::make_input_file(std::move(entry.file));
  file.set_device_id(entry.identity.first);
  mark_compression(file);
  file.set_is_included(is_included(options, file.url()));
  return file;
}

Result<UrlExpansion> expand_url(const std::string& url, const proto::JobRequest& request,
                                ListingBudget& budget) {
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<DirectoryReader> reader,
                      DirectoryReader::create(url, budget));
  return UrlExpander(*reader, request, budget).expand_url(url);
}

void UrlExpansion::add_skipped_file(const std::string& url, proto::SkippedFile::Reason reason) {
  proto::SkippedFile& file = skipped_files.emplace_back();
  file.set_url(url);
  file.set_reason(reason);
}

}  // namespace rangesort::input
