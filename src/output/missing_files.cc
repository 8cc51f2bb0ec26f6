#include "output/missing_files.h"

#include <algorithm>
#include <array>
#include <functional>
#include <regex>
#include <set>

#include "base/late_output.h"
#include "base/upload_name.h"
#include "proto/input_file.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

using UrlSet = absl::flat_hash_set<std::string_view>;
using OwnedUrlSet = std::set<std::string, std::less<>>;

bool contains_file(const UrlSet& urls, const std::string& url) {
  return urls.contains(url) || urls.contains(remove_upload_suffix(url));
}

UrlSet list_urls(const FileVersions& files) {
  UrlSet urls;
  for (const auto& [url, size_bytes, version] : files) urls.insert(url);
  return urls;
}

// Returns the outputs that may have been meant to hold a file that `output` lacks. Without
// an `output_url`, a late file may belong to any earlier output.
std::vector<std::string> list_owners(const OutputSources& output, const LateFile& file) {
  if (!file.output_url.empty()) return {output.output_url, file.output_url};
  std::vector<std::string> urls = {output.output_url};
  urls.insert(urls.end(), output.earlier_urls.begin(), output.earlier_urls.end());
  return urls;
}

std::vector<std::string> list_owners(const OutputSources& output, const OmittedFile& file) {
  return {output.output_url, file.output_url.empty() ? output.output_url : file.output_url};
}

// Whether `url` has the last date in the URL of an owner, so that no other night reuses it.
// A directory above both may hold several nights, whatever its name.
bool has_owner_date(const std::string& url, std::span<const std::string> owner_urls) {
  static const std::regex pattern("[0-9]{4}-[0-9]{2}-[0-9]{2}");
  return std::ranges::any_of(owner_urls, [&](const std::string& owner_url) {
    const size_t offset =
        std::string_view(owner_url.begin(), std::ranges::mismatch(owner_url, url).in1).rfind('/') +
        1;
    std::string date;
    for (std::sregex_iterator
             match(owner_url.begin() + static_cast<ptrdiff_t>(offset), owner_url.end(), pattern),
         end;
         match != end; ++match) {
      date = match->str();
    }
    return !date.empty() && url.find(date, offset) != std::string::npos;
  });
}

// Returns the URL of an output that `other` has excluded, and its URL if both have moved together.
std::array<std::string, 2> list_excluded_urls(const OutputSources& other,
                                              const proto::Exclusion& exclusion) {
  return {exclusion.output_url(),
          storage::join_url(storage::get_parent_url(other.output_url),
                            storage::get_base_name(exclusion.output_url()))};
}

// Returns the outputs whose missing files the job of `other` had the task of sorting. A night that
// finds the files of the previous one replaced has a new file under each name.
OwnedUrlSet list_predecessors(const OutputSources& other) {
  OwnedUrlSet urls;
  for (const proto::Exclusion& exclusion : other.exclusions) {
    if (!exclusion.has_intact_sources()) continue;
    for (std::string& url : list_excluded_urls(other, exclusion)) urls.insert(std::move(url));
  }
  if (is_late_output_url(other.output_url)) urls.emplace(get_first_output_url(other.output_url));
  // A merge does not record from which output a source is, so all must be late for one night.
  if (!other.earlier_urls.empty()) {
    const std::string_view first_url = get_first_output_url(*other.earlier_urls.begin());
    if (std::ranges::all_of(other.earlier_urls, [&](const std::string& url) {
          return url != first_url && get_first_output_url(url) == first_url;
        })) {
      urls.emplace(first_url);
    }
  }
  return urls;
}

// Whether `exclusion` of `other` has a job id, and names an output of the night of `output_url`.
bool is_night_exclusion(const OutputSources& other, const proto::Exclusion& exclusion,
                        const std::string& output_url) {
  return !exclusion.job_id().empty() &&
         std::ranges::count(list_excluded_urls(other, exclusion), get_first_output_url(output_url),
                            get_first_output_url) > 0;
}

// Whether the job of `other` has excluded the night of `output_url`, but not the output of
// `job_id`.
bool has_excluded_replacement(const OutputSources& other, const std::string& output_url,
                              const std::string& job_id) {
  return !job_id.empty() &&
         std::ranges::count(other.exclusions, job_id, &proto::Exclusion::job_id) == 0 &&
         std::ranges::any_of(other.exclusions, [&](const auto& exclusion) {
           return is_night_exclusion(other, exclusion, output_url);
         });
}

// Whether the job of `other` has excluded the night of `output_url`, but none of its outputs that
// the job of `merge` read.
bool has_excluded_unmerged_night(const OutputSources& other, const std::string& output_url,
                                 const OutputSources& merge) {
  bool has_exclusion = false;
  for (const proto::Exclusion& exclusion : other.exclusions) {
    if (!is_night_exclusion(other, exclusion, output_url)) continue;
    if (merge.earlier_job_ids.contains(exclusion.job_id())) return false;
    has_exclusion = true;
  }
  return has_exclusion && !merge.earlier_job_ids.empty();
}

// Whether the job of `other` has followed that of `output`. Clocks may step, so they decide only
// for jobs that have no record of each other.
bool is_later_job(const OutputSources& other, const Manifest& other_manifest,
                  const OutputSources& output, const Manifest& manifest) {
  const auto has_excluded = [](const OutputSources& sources, const std::string& job_id) {
    return std::ranges::count(sources.exclusions, job_id, &proto::Exclusion::job_id) > 0;
  };
  if (has_excluded(other, manifest.job_id)) return true;
  if (has_excluded(output, other_manifest.job_id)) return false;
  return !has_excluded_replacement(other, output.output_url, manifest.job_id) &&
         other_manifest.submit_unix_ms >= manifest.submit_unix_ms;
}

// Removes the late files whose versions are in `files`, and the late and omitted files for which
// `is_held` returns true. A URL stays in late_files until all of its entries are removed.
void remove_files(const FileVersions& files, const auto& is_held, Manifest& manifest) {
  manifest.late_file_details = list_late_files(manifest);
  std::erase_if(manifest.late_file_details, [&](const LateFile& file) {
    return files.contains({file.url, file.size_bytes, file.version}) || is_held(file);
  });
  UrlSet late_urls;
  for (const LateFile& file : manifest.late_file_details) late_urls.insert(file.url);
  std::erase_if(manifest.late_files, [&](const auto& url) { return !late_urls.contains(url); });
  std::erase_if(manifest.omitted_files, is_held);
}

}  // namespace

OwnedUrlSet list_missing_urls(std::span<const Manifest> manifests) {
  OwnedUrlSet urls;
  const auto add_url = [&](const std::string& url) {
    urls.insert(url);
    urls.emplace(remove_upload_suffix(url));
  };
  for (const Manifest& manifest : manifests) {
    std::ranges::for_each(manifest.late_files, add_url);
    std::ranges::for_each(manifest.omitted_files, add_url, &OmittedFile::url);
  }
  return urls;
}

std::vector<LateFile> list_late_files(const Manifest& manifest) {
  std::vector<LateFile> files = manifest.late_file_details;
  std::erase_if(files, std::mem_fn(&LateFile::is_copy));
  UrlSet urls;
  for (const LateFile& file : manifest.late_file_details) urls.insert(file.url);
  for (const std::string& url : manifest.late_files) {
    if (!urls.contains(url)) files.push_back({.url = url});
  }
  return files;
}

void remove_held_files(std::span<const OutputSources> sources, const FileVersions& read_files,
                       std::span<Manifest> manifests) {
  const OwnedUrlSet missing_urls = list_missing_urls(manifests);
  if (missing_urls.empty()) return;
  for (size_t other_index = 0; other_index < manifests.size(); ++other_index) {
    const OutputSources& other = sources[other_index];
    const OwnedUrlSet predecessor_urls = list_predecessors(other);
    // --exclude-sorted OUTPUT also covers OUTPUT-late-N.
    const auto is_predecessor = [&](const std::string& url) {
      return predecessor_urls.contains(url) || predecessor_urls.contains(get_first_output_url(url));
    };
    FileVersions held_files;
    for (const proto::SourceFile& file : other.files) {
      if (!missing_urls.contains(file.url())) continue;
      held_files.emplace(file.url(), proto::get_stored_bytes(file), file.version());
    }
    const UrlSet held_urls = list_urls(held_files);
    for (size_t index = 0; index < manifests.size(); ++index) {
      Manifest& manifest = manifests[index];
      if (manifest.job_id == manifests[other_index].job_id ||
          (manifest.late_files.empty() && manifest.omitted_files.empty())) {
        continue;
      }
      const OutputSources& output = sources[index];
      const bool is_later = is_later_job(other, manifests[other_index], output, manifest);
      const auto is_held = [&](const auto& file) {
        const std::string& url = file.url;
        // A merge lists an output as late if its job was unfinished.
        if (is_later && (url == other.output_url || other.earlier_urls.contains(url))) return true;
        if (!contains_file(held_urls, url)) return false;
        // A merge may be newer than the late output of one of its nights. An older output has
        // earlier content of a file that has grown.
        if (!is_later && (output.earlier_urls.empty() ||
                          std::ranges::count(output.files, url, &proto::SourceFile::url) > 0)) {
          return false;
        }
        std::vector<std::string> owner_urls = list_owners(output, file);
        if (is_later && has_owner_date(url, owner_urls)) return true;
        if (has_excluded_replacement(other, file.output_url, file.job_id)) return false;
        std::erase_if(owner_urls, [&](const std::string& owner_url) {
          return owner_url != output.output_url && owner_url != file.output_url &&
                 has_excluded_unmerged_night(other, owner_url, output);
        });
        // An older output has an earlier file of that name, unless its job followed the owner's.
        if (!is_later) {
          return std::ranges::any_of(owner_urls, [&](const std::string& owner_url) {
            return predecessor_urls.contains(owner_url);
          });
        }
        return std::ranges::any_of(owner_urls, is_predecessor);
      };
      remove_files(held_files, is_held, manifest);
    }
  }
  const UrlSet read_urls = list_urls(read_files);
  // A job that sorts other files too may be the next night's, with a reused name.
  const bool is_repair =
      std::ranges::all_of(read_urls, [&](auto url) { return missing_urls.contains(url); });
  for (size_t index = 0; index < manifests.size(); ++index) {
    const auto is_read = [&](const auto& file) {
      return contains_file(read_urls, file.url) &&
             (is_repair || has_owner_date(file.url, list_owners(sources[index], file)));
    };
    remove_files(read_files, is_read, manifests[index]);
  }
}

}  // namespace rangesort::output
