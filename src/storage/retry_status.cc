#include "storage/retry_status.h"

#include <map>

#include "base/mutex.h"

namespace rangesort::storage {
namespace {

struct Registry {
  Mutex mutex;
  std::map<const RetryReporter*, std::string> errors ABSL_GUARDED_BY(mutex);
};

Registry& get_registry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

std::string get_storage_retry_error() {
  Registry& registry = get_registry();
  const MutexLock lock(&registry.mutex);
  return registry.errors.empty() ? "" : registry.errors.begin()->second;
}

RetryReporter::~RetryReporter() {
  if (!has_reported_) return;
  Registry& registry = get_registry();
  const MutexLock lock(&registry.mutex);
  registry.errors.erase(this);
}

void RetryReporter::report_error(const Status& error) {
  has_reported_ = true;
  Registry& registry = get_registry();
  const MutexLock lock(&registry.mutex);
  registry.errors[this] = get_message(error);
}

}  // namespace rangesort::storage
