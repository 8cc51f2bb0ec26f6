#include "output/relocation.h"

#include <algorithm>

#include "base/late_output.h"
#include "output/manifest.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// Returns the URL at which the first output of the night at `first_url` was written, or an empty
// string. A list of release 1.2 lacks it, but a late output has excluded its first one.
std::string find_original_url(const std::string& first_url, bool is_late, const InputList& list) {
  if (!list.output_url.empty()) return std::string(get_first_output_url(list.output_url));
  const auto& urls = list.options.excluded_output_urls();
  const auto has_same_name = [&](const std::string& url) {
    return storage::get_base_name(url) == storage::get_base_name(first_url);
  };
  if (!is_late || std::ranges::count_if(urls, has_same_name) != 1) return "";
  return *std::ranges::find_if(urls, has_same_name);
}

bool has_manifest(const std::string& output_url) {
  return storage::pin_file(storage::join_url(output_url, kManifestName)).ok();
}

}  // namespace

Relocation::Relocation(const std::string& output_url, const InputList& list) {
  const std::string resolved_url = storage::normalize_url(output_url).value_or(output_url);
  std::string new_url(get_first_output_url(resolved_url));
  std::string old_url = find_original_url(new_url, is_late_output_url(resolved_url), list);
  if (old_url.empty() || old_url == new_url) return;
  // An output that has left a link may have moved alone.
  if (storage::normalize_url(old_url).value_or(old_url) != new_url) {
    old_parent_url_ = storage::get_parent_url(old_url);
  }
  // The names in which both URLs end have moved together. The root would cover unrelated outputs.
  while (storage::get_base_name(old_url) == storage::get_base_name(new_url)) {
    std::string old_parent_url = storage::get_parent_url(old_url);
    std::string new_parent_url = storage::get_parent_url(new_url);
    if (old_parent_url == "/" || old_parent_url == old_url || new_parent_url == new_url) break;
    old_url = std::move(old_parent_url);
    new_url = std::move(new_parent_url);
  }
  old_directory_url_ = std::move(old_url);
  new_directory_url_ = std::move(new_url);
}

std::string Relocation::relocate_url(const std::string& url) const {
  if (old_directory_url_.empty() || !storage::is_below_url(url, old_directory_url_)) return url;
  std::string new_url =
      storage::join_url(new_directory_url_, url.substr(old_directory_url_.size() + 1));
  if (!old_parent_url_.empty() && storage::is_below_url(url, old_parent_url_)) return new_url;
  // Equal names do not show how many of the output's ancestors have moved.
  const auto [entry, is_new] = has_stayed_.try_emplace(url);
  if (is_new) entry->second = !has_manifest(new_url) && has_manifest(url);
  return entry->second ? url : new_url;
}

}  // namespace rangesort::output
