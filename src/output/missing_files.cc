#include "output/missing_files.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/late_output.h"
#include "base/upload_name.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

using UrlSet = absl::flat_hash_set<std::string_view>;
using OwnedUrlSet = std::set<std::string, std::less<>>;

bool contains_file(const UrlSet& urls, const std::string& url) {
  return urls.contains(url) || urls.contains(remove_upload_suffix(url));
}

// Returns the outputs that may have been meant to hold a file that `output` lacks. `omitting_url`
// is empty for a late file, which may belong to any earlier output.
std::vector<std::string> list_owners(const OutputSources& output, const std::string& omitting_url) {
  if (!omitting_url.empty()) return {output.output_url, omitting_url};
  std::vector<std::string> urls = {output.output_url};
  urls.insert(urls.end(), output.earlier_urls.begin(), output.earlier_urls.end());
  return urls;
}

std::vector<std::string> list_owners(const OutputSources& output, const OmittedFile& file) {
  return list_owners(output, file.output_url.empty() ? output.output_url : file.output_url);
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

// Returns the outputs whose missing files the job of `other` had the task of sorting.
OwnedUrlSet list_predecessors(const OutputSources& other) {
  OwnedUrlSet urls;
  for (const std::string& url : other.excluded_urls) {
    urls.insert(url);
    // Both outputs may have moved together.
    urls.insert(
        storage::join_url(storage::get_parent_url(other.output_url), storage::get_base_name(url)));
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

// Returns the late and omitted files of `manifests`, and the final names of the uploads among them.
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

}  // namespace

void remove_held_files(std::span<const OutputSources> sources, const UrlSet& read_urls,
                       std::span<Manifest> manifests) {
  const OwnedUrlSet missing_urls = list_missing_urls(manifests);
  if (missing_urls.empty()) return;
  // A job that sorts other files too may be the next night's, with a reused name.
  const auto are_all_missing = [&](const UrlSet& urls) {
    return std::ranges::all_of(urls, [&](auto url) { return missing_urls.contains(url); });
  };
  for (size_t other_index = 0; other_index < manifests.size(); ++other_index) {
    const OutputSources& other = sources[other_index];
    const OwnedUrlSet predecessor_urls = list_predecessors(other);
    // --exclude-sorted OUTPUT also covers OUTPUT-late-N.
    const auto is_predecessor = [&](const std::string& url) {
      return predecessor_urls.contains(url) || predecessor_urls.contains(get_first_output_url(url));
    };
    UrlSet held_urls;
    for (const proto::SourceFile& file : other.files) held_urls.insert(file.url());
    UrlSet repaired_urls;
    for (const std::string& url : manifests[other_index].input_urls) {
      if (held_urls.contains(url)) repaired_urls.insert(url);
    }
    if (!are_all_missing(repaired_urls)) repaired_urls.clear();
    for (size_t index = 0; index < manifests.size(); ++index) {
      Manifest& manifest = manifests[index];
      if (manifest.job_id == manifests[other_index].job_id) continue;
      const OutputSources& output = sources[index];
      const bool is_later = manifests[other_index].submit_unix_ms >= manifest.submit_unix_ms;
      const auto is_held = [&](const std::string& url, const auto& get_owners) {
        // A merge lists an output as late if its job was unfinished.
        if (is_later && (url == other.output_url || other.earlier_urls.contains(url))) return true;
        if (!contains_file(held_urls, url)) return false;
        if (is_later && contains_file(repaired_urls, url)) return true;
        // A merge may be newer than the late output of one of its nights. An older output has
        // earlier content of a file that has grown.
        if (!is_later && (output.earlier_urls.empty() ||
                          std::ranges::count(output.files, url, &proto::SourceFile::url) > 0)) {
          return false;
        }
        const std::vector<std::string> owner_urls = get_owners();
        // An older output has an earlier file of that name, unless its job followed the owner's.
        if (!is_later) {
          return std::ranges::any_of(owner_urls, [&](const std::string& owner_url) {
            return predecessor_urls.contains(owner_url);
          });
        }
        return std::ranges::any_of(owner_urls, is_predecessor) || has_owner_date(url, owner_urls);
      };
      std::erase_if(manifest.late_files, [&](const std::string& url) {
        return is_held(url, [&] { return list_owners(output, ""); });
      });
      std::erase_if(manifest.omitted_files, [&](const OmittedFile& file) {
        return is_held(file.url, [&] { return list_owners(output, file); });
      });
    }
  }
  const bool is_repair = are_all_missing(read_urls);
  for (size_t index = 0; index < manifests.size(); ++index) {
    std::erase_if(manifests[index].late_files,
                  [&](const std::string& url) { return contains_file(read_urls, url); });
    std::erase_if(manifests[index].omitted_files, [&](const OmittedFile& file) {
      return contains_file(read_urls, file.url) &&
             (is_repair || has_owner_date(file.url, list_owners(sources[index], file)));
    });
  }
}

}  // namespace rangesort::output
