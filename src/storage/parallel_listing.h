// A store lists its pages in succession, since each request needs the previous reply. A caller that
// knows most of the keys can name the start of each page instead, and request all pages at once.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/storage.h"

namespace rangesort::storage {

// Returns, in bytewise order, those of the expected URLs at which pages should end: none if all fit
// in one page. `get_url` is called with increasing indexes, and should give increasing URLs.
std::vector<std::string> choose_page_ends(size_t url_count,
                                          const std::function<std::string(size_t index)>& get_url);

// Returns all keys that start with `url_prefix`, in bytewise order. Returns nothing, so that the
// caller lists in succession, unless the store has listed each of `page_ends` with that prefix, and
// the keys before it in order. So no key is missed, whatever `page_ends` are.
Result<std::optional<std::vector<FileInfo>>> try_list_in_parallel(
    Storage& storage, const std::string& url_prefix, std::span<const std::string> page_ends);

}  // namespace rangesort::storage
