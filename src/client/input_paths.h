// Relates the paths of --input, --exclude and --include, as a user typed them, to the URLs of a
// listing, in which symbolic links are resolved up to each input URL.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::client {

// Returns the absolute URL of an input. A glob keeps its final slash, with which it matches only
// directories. Errors are kInvalidArgument and name `option_name`.
Result<std::string> resolve_input_url(std::string_view option_name, std::string_view text);

class InputPaths {
 public:
  // `exclude_texts` are the values of --exclude. All errors are kInvalidArgument.
  static Result<InputPaths> create(const std::vector<std::string>& exclude_texts);

  // As resolve_input_url, but leaves a symbolic link unresolved if --exclude matches it: its target
  // has another name, and may be input by that name. Likewise if late outputs are named after it.
  Result<std::string> add_input(std::string_view option_name, std::string_view text);

  // Returns the patterns that match in the listing of the added inputs what `texts` match in the
  // typed paths.
  Result<std::vector<std::string>> resolve_patterns(std::string_view option_name,
                                                    const std::vector<std::string>& texts) const;

  // Returns the symbolic links on the way to the added inputs, with their parents resolved.
  const std::set<std::string>& get_link_urls() const { return link_urls_; }

 private:
  struct Input {
    std::string typed_url;  // Absolute, with the symbolic links that the user typed.
    std::string url;
  };

  Status add_link_urls(const std::string& typed_url);
  Status check_patterns_above_links() const;
  std::string resolve_pattern_links(const std::string& pattern) const;

  std::vector<std::string> exclude_patterns_;
  std::vector<Input> inputs_;
  std::set<std::string> link_urls_;
  std::set<std::string> inspected_directory_urls_;
};

}  // namespace rangesort::client
