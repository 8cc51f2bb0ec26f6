// Files and readers that a method removes are declared before its lock, so that they are deleted
// and closed after the lock is released.
#include "worker/run_store.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/logging.h"
#include "base/page_cache.h"

namespace rangesort::worker {
namespace {

using Clock = std::chrono::system_clock;

Status check_file_unchanged(const run::RunReader& reader) {
  struct stat attributes {};
  if (::fstat(reader.get_file_descriptor(), &attributes) != 0) {
    return make_errno_error(errno, "fstat", reader.get_path());
  }
  if (attributes.st_nlink == 0) {
    return make_error(StatusCode::kNotFound, "path={}: run file was deleted", reader.get_path());
  }
  if (std::cmp_not_equal(attributes.st_size, reader.get_summary().stored_bytes)) {
    return make_error(StatusCode::kDataLoss, "path={}: run file has size_bytes={}, expected {}",
                      reader.get_path(), attributes.st_size, reader.get_summary().stored_bytes);
  }
  return absl::OkStatus();
}

}  // namespace

RunStore::RunStore(ScratchSpace& scratch, Options options)
    : options_(std::move(options)), index_cache_(options_.index_cache_bytes) {
  for (ScratchSpace::RecoveredRun& run : scratch.recover_files()) {
    StoredPlan& plan = plans_[run.plan_hash];
    plan.last_use_time = std::max(plan.last_use_time, run.modification_time);
    plan.files.try_emplace(run.run_id, std::move(run.file));
  }
}

RunStore::~RunStore() {
  for (auto& [plan_hash, plan] : plans_) {
    for (auto& [run_id, file] : plan.files) file.retain_file();
  }
}

bool RunStore::is_active(uint64_t plan_hash) const {
  return active_plan_ != nullptr && active_plan_->plan_hash == plan_hash;
}

const ScratchFile* RunStore::find_file(uint64_t plan_hash, uint32_t run_id) const {
  const auto plan = plans_.find(plan_hash);
  if (plan == plans_.end()) return nullptr;
  const auto file = plan->second.files.find(run_id);
  return file == plan->second.files.end() ? nullptr : &file->second;
}

void RunStore::activate_plan(std::shared_ptr<const run::RunPlan> plan) {
  ReadersByRun closed_readers;
  const MutexLock lock(&mutex_);
  if (!is_active(plan->plan_hash)) closed_readers.swap(open_readers_);
  plans_[plan->plan_hash].last_use_time = Clock::now();
  active_plan_ = std::move(plan);
}

std::vector<uint64_t> RunStore::get_plan_hashes() const {
  const MutexLock lock(&mutex_);
  std::vector<uint64_t> plan_hashes;
  for (const auto& [plan_hash, plan] : plans_) {
    if (!plan.files.empty() || is_active(plan_hash)) plan_hashes.push_back(plan_hash);
  }
  return plan_hashes;
}

std::vector<run::RunSummary> RunStore::read_inventory(uint64_t plan_hash) {
  std::vector<uint32_t> run_ids;
  if (const MutexLock lock(&mutex_); is_active(plan_hash)) {
    for (const auto& [run_id, file] : plans_.at(plan_hash).files) run_ids.push_back(run_id);
  }
  std::vector<run::RunSummary> summaries;
  for (const uint32_t run_id : run_ids) {
    const Result<std::shared_ptr<const run::RunReader>> reader = get_run_reader(plan_hash, run_id);
    if (reader.ok()) summaries.push_back((*reader)->get_summary());
  }
  return summaries;
}

Status RunStore::add_run(uint64_t plan_hash, const run::RunSummary& summary, ScratchFile file) {
  RS_RETURN_IF_ERROR(file.rename_to_run(plan_hash, summary.run_id, summary.stored_bytes));
  FilesByRun::node_type replaced_file;
  ReadersByRun::node_type replaced_reader;
  const MutexLock lock(&mutex_);
  if (!is_active(plan_hash)) {
    return make_error(StatusCode::kCancelled, "plan_hash={:016x} is no longer active", plan_hash);
  }
  StoredPlan& plan = plans_.at(plan_hash);
  plan.last_use_time = Clock::now();
  replaced_file = plan.files.extract(summary.run_id);
  replaced_reader = open_readers_.extract(summary.run_id);
  plan.files.emplace(summary.run_id, std::move(file));
  return absl::OkStatus();
}

std::vector<ScratchFile> RunStore::remove_plan(uint64_t plan_hash) {
  std::vector<ScratchFile> files;
  ReadersByRun closed_readers;
  const MutexLock lock(&mutex_);
  if (is_active(plan_hash)) {
    active_plan_.reset();
    closed_readers.swap(open_readers_);
  }
  if (auto plan = plans_.extract(plan_hash)) {
    for (auto& [run_id, file] : plan.mapped().files) files.push_back(std::move(file));
  }
  return files;
}

void RunStore::delete_unused_runs(ScratchSpace::TimePoint cutoff) {
  std::vector<FilesByRun> expired_files;
  ReadersByRun closed_readers;
  const MutexLock lock(&mutex_);
  for (auto& [plan_hash, plan] : plans_) {
    if (plan.last_use_time >= cutoff) continue;
    expired_files.emplace_back().swap(plan.files);
    if (is_active(plan_hash)) closed_readers.swap(open_readers_);
  }
  std::erase_if(plans_, [&](const auto& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return entry.second.files.empty() && !is_active(entry.first);
  });
}

Result<std::shared_ptr<const run::RunReader>> RunStore::get_run_reader(uint64_t plan_hash,
                                                                       uint32_t run_id) {
  std::shared_ptr<const run::RunReader> reader;
  std::shared_ptr<const run::RunPlan> plan;
  std::string path;
  {
    const MutexLock lock(&mutex_);
    const ScratchFile* file = find_file(plan_hash, run_id);
    if (file == nullptr) {
      return make_error(StatusCode::kNotFound, "run_id={} of plan_hash={:016x} is not in scratch",
                        run_id, plan_hash);
    }
    if (!is_active(plan_hash)) {
      return make_error(StatusCode::kUnavailable, "plan_hash={:016x} is not active", plan_hash);
    }
    plans_.at(plan_hash).last_use_time = Clock::now();
    if (const auto entry = open_readers_.find(run_id); entry != open_readers_.end()) {
      reader = entry->second;
    } else {
      plan = active_plan_;
      path = file->get_path();
    }
  }
  if (reader == nullptr) return open_run(plan, run_id, path);
  const Status status = check_file_unchanged(*reader);
  if (status.ok()) return reader;
  discard_copy(plan_hash, run_id, reader->get_path(), status);
  return status;
}

Result<std::shared_ptr<const run::RunReader>> RunStore::open_run(
    const std::shared_ptr<const run::RunPlan>& plan, uint32_t run_id, const std::string& path) {
  // What a reader has loaded is of no use to the next reader of the same run.
  run::ReadCache* read_cache = nullptr;
  if (const MutexLock lock(&mutex_); open_readers_.size() < options_.max_open_run_count) {
    read_cache = &read_cache_;
  }
  Result<std::shared_ptr<const run::RunReader>> reader =
      run::RunReader::open(path, plan, run_id, index_cache_, read_cache);
  bool is_kept_open = false;
  if (reader.ok()) {
    disable_read_ahead((*reader)->get_file_descriptor());
    const MutexLock lock(&mutex_);
    const ScratchFile* file = find_file(plan->plan_hash, run_id);
    is_kept_open = is_active(plan->plan_hash) && file != nullptr && file->get_path() == path &&
                   open_readers_.size() < options_.max_open_run_count &&
                   open_readers_.emplace(run_id, *reader).second;
  } else if (!absl::IsUnavailable(reader.status())) {
    discard_copy(plan->plan_hash, run_id, path, reader.status());
  }
  // The request that needs a corrupt page reports it.
  if (is_kept_open) (*reader)->load_cut_index().IgnoreError();
  return reader;
}

void RunStore::report_lost_run(uint64_t plan_hash, uint32_t run_id, const run::RunReader* reader,
                               const Status& reason) {
  discard_copy(plan_hash, run_id, reader == nullptr ? "" : reader->get_path(), reason);
}

void RunStore::discard_copy(uint64_t plan_hash, uint32_t run_id, const std::string& path,
                            const Status& reason) {
  FilesByRun::node_type lost_file;
  ReadersByRun::node_type lost_reader;
  {
    const MutexLock lock(&mutex_);
    if (const ScratchFile* file = find_file(plan_hash, run_id)) {
      if (file->get_path() != path) return;
      lost_file = plans_.at(plan_hash).files.extract(run_id);
      if (is_active(plan_hash)) lost_reader = open_readers_.extract(run_id);
    }
    options_.on_run_lost(plan_hash, run_id, reason);
  }
  if (lost_file) log_warning("run_lost run_id={}: {}", run_id, get_message(reason));
}

}  // namespace rangesort::worker
