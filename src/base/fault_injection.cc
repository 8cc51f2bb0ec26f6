#include "base/fault_injection.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "base/logging.h"

namespace rangesort {
namespace {

struct FaultRule {
  std::string point;
  std::string action;
  uint64_t first_occurrence = 1;
  uint64_t last_occurrence = UINT64_MAX;
  std::atomic<uint64_t> hit_count = 0;
};

std::deque<FaultRule>* parse_rules() {
  auto* rules = new std::deque<FaultRule>;
  const char* specification = std::getenv("RANGESORT_FAULTS");
  if (specification == nullptr) return rules;
  for (absl::string_view text : absl::StrSplit(specification, ',', absl::SkipEmpty())) {
    const std::vector<std::string> parts = absl::StrSplit(text, absl::ByAnyChar("=@"));
    RS_CHECK(parts.size() == 2 || parts.size() == 3);
    FaultRule& rule = rules->emplace_back();
    rule.point = parts[0];
    rule.action = parts[1];
    if (parts.size() == 2) continue;
    rule.first_occurrence = std::stoull(parts[2]);
    if (!parts[2].ends_with('+')) rule.last_occurrence = rule.first_occurrence;
  }
  return rules;
}

}  // namespace

Status inject_fault(std::string_view point, std::string_view path) {
  static std::deque<FaultRule>* const rules = parse_rules();
  for (FaultRule& rule : *rules) {
    if (rule.point != point) continue;
    const uint64_t occurrence = ++rule.hit_count;
    if (occurrence < rule.first_occurrence || occurrence > rule.last_occurrence) continue;
    log_warning("fault injected point={} action={}", point, rule.action);
    if (rule.action == "eio") return make_errno_error(EIO, point, path);
    if (rule.action == "enospc") return make_errno_error(ENOSPC, point, path);
    if (rule.action == "etimedout") return make_errno_error(ETIMEDOUT, point, path);
    if (rule.action.starts_with("sleep:")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(std::stoll(rule.action.substr(6))));
    } else if (rule.action.starts_with("block:")) {
      while (::access(rule.action.substr(6).c_str(), F_OK) == 0) {
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      }
    } else {
      RS_CHECK(rule.action == "kill" || rule.action == "stop");
      std::raise(rule.action == "kill" ? SIGKILL : SIGSTOP);
    }
  }
  return {};
}

}  // namespace rangesort
