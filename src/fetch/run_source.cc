#include "fetch/run_source.h"

#include "run/run_reader.h"

namespace rangesort::fetch {

void load_run_range(RunSource& runs, uint64_t plan_hash, const RunRange& range) {
  const Result<std::shared_ptr<const run::RunReader>> reader =
      runs.get_run_reader(plan_hash, range.run_id);
  if (reader.ok()) (*reader)->load_slice_range(range.file_range);
}

}  // namespace rangesort::fetch
