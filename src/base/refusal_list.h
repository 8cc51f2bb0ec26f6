// Collects the reasons for refusing a request, so that a user can fix all of them at once.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"

namespace rangesort {

class RefusalList {
 public:
  // Further refusals are only counted: this many fill a terminal.
  static constexpr size_t kMaxShownCount = 20;

  // Adds "input=URL: MESSAGE".
  template <typename... Args>
  void add_refusal(std::string_view url, fmt::format_string<Args...> format, Args&&... args) {
    add_error(make_path_error(StatusCode::kInvalidArgument, url, "input={}: {}", url,
                              fmt::format(format, std::forward<Args>(args)...)));
  }

  void add_error(Status error);
  void add_list(const RefusalList& other);

  size_t get_count() const { return count_; }

  // Returns OK if the list is empty, and otherwise kInvalidArgument with the first path attached.
  // A reason is kept if all refusals have it.
  Status get_status() const;

 private:
  std::vector<Status> shown_errors_;
  size_t count_ = 0;
  std::string common_reason_;
};

}  // namespace rangesort
