#include "storage/retry_status.h"

#include <map>
#include <mutex>

namespace rangesort::storage {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<const RetryReporter*, std::string> errors;
};

Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

std::string get_storage_retry_error() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  return registry.errors.empty() ? "" : registry.errors.begin()->second;
}

RetryReporter::~RetryReporter() {
  if (!has_reported_) return;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().errors.erase(this);
}

void RetryReporter::report_error(const Status& error) {
  has_reported_ = true;
  const std::lock_guard lock(get_registry().mutex);
  get_registry().errors[this] = get_message(error);
}

}  // namespace rangesort::storage
