#include "dataset/log_cache.h"

namespace rangesort::dataset {

LogCache& get_log_cache() {
  static auto* const cache = new LogCache();  // Detached threads may use it during the exit.
  return *cache;
}

}  // namespace rangesort::dataset
