// A path or URL with placeholders for a partition. See "Templates" in docs/datasets.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::sync {

// A partition's key is its {partition}, or else its date: YYYY-MM-DD, YYYY-MM or YYYY.
class PathTemplate {
 public:
  // Returns kInvalidArgument, naming `option_name`, for an unknown placeholder.
  static Result<PathTemplate> parse(std::string_view option_name, std::string text);

  const std::string& get_text() const { return text_; }
  bool has_placeholders() const;

  // The directory above the first placeholder, or all of a text without one, and the rest.
  std::string get_directory() const;
  std::string get_relative_text() const;

  // Returns the key of `path`, whose last components are compared with get_relative_text.
  std::optional<std::string> match_suffix(std::string_view path) const;

  // Likewise for all of `path`. Without a directory in the text, `path` has none either.
  std::optional<std::string> match_path(std::string_view path) const;

  // Returns kInvalidArgument if the template needs a date that `key` does not have.
  Result<std::string> format_path(const std::string& key) const;

  struct Match {
    std::string text;         // With the values that an existing path has. Globs stay in it.
    bool loses_date = false;  // Its key lacks the year, month or day that the path has beside it.
    bool operator<(const Match& other) const { return text < other.text; }
  };
  // A name that the template matches, and below which nothing can be listed.
  struct Obstacle {
    std::string url;
    std::string key;  // As far as the placeholders up to that name give it.
    std::string message;
    bool is_link = false;  // Otherwise an object that MinIO lists instead of a prefix.
  };
  struct Matches {
    std::map<std::string, std::set<Match>> paths;  // By key.
    std::vector<Obstacle> obstacles;
  };
  // {partition} matches no hidden, unfinished or excluded name. Requires: has_placeholders().
  Result<Matches> find_matches(const proto::InputOptions& options) const;

 private:
  explicit PathTemplate(std::string text) : text_(std::move(text)) {}

  size_t get_relative_offset() const;

  std::string text_;
};

}  // namespace rangesort::sync
