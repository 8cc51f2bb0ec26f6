// Files and readers that a method removes are declared before its lock, so that they are deleted
// and closed after the lock is released.
#include "worker/run_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/logging.h"
#include "base/page_cache.h"
#include "worker/failure_cause.h"
#include "worker/run_object.h"

namespace rangesort::worker {
namespace {

// Each waiting reducer meets the same transient error.
constexpr std::chrono::seconds kReportInterval(1);

run::RunIndexCache::Key make_packed_index_key(uint64_t run_set_id, uint64_t run_name) {
  return {run::RunIndexCache::Kind::kPackedKeyIndex, run_set_id, run_name, 0};
}

Status make_inactive_error(uint64_t run_set_id) {
  return make_error(StatusCode::kCancelled, "run_set_id={:016x} is no longer active", run_set_id);
}

bool is_transient_error(const Status& error) {
  // A mount may have returned between the failed call and the test for its absence.
  return absl::IsUnavailable(error) || is_timeout_error(error) ||
         (has_error_number(error, ENOENT) && ::access(get_attached_path(error).c_str(), F_OK) == 0);
}

Status check_file_unchanged(const run::RunReader& reader) {
  if (reader.get_file_descriptor() < 0) return {};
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
    : scratch_(scratch), options_(std::move(options)), index_cache_(options_.index_cache_bytes) {
  adopt_runs();
}

// A stored copy with the same name may be beneath the disk that these are on.
void RunStore::adopt_runs() {
  std::vector<ScratchSpace::RecoveredRun> runs = scratch_.recover_files();
  RemovedRuns replaced;
  const MutexLock lock(&mutex_);
  for (ScratchSpace::RecoveredRun& run : runs) {
    StoredSet& set = sets_[run.run_set_id];
    set.last_use_time = std::max(set.last_use_time, std::min(run.modification_time, get_time()));
    extract_run(run.run_set_id, run.run_name, replaced);
    set.copies.emplace(run.run_name, Copy{std::move(run.file)});
  }
}

RunStore::~RunStore() {
  for (auto& [run_set_id, set] : sets_) {
    for (auto& [run_name, copy] : set.copies) {
      if (copy.file) copy.file->retain_file();
    }
  }
}

bool RunStore::is_active(uint64_t run_set_id) const {
  return active_.plan != nullptr && active_.run_set_id == run_set_id;
}

Result<uint64_t> RunStore::get_run_name(uint64_t seal_hash, uint32_t run_id) const {
  if (active_.ranks == nullptr || active_.ranks->seal_hash != seal_hash) {
    return make_error(StatusCode::kUnavailable, "seal_hash={:016x} is not active", seal_hash);
  }
  if (run_id < active_.ranks->names.size()) return active_.ranks->names[run_id];
  return make_error(StatusCode::kNotFound, "run_id={} is not below run_count={}", run_id,
                    active_.ranks->names.size());
}

const RunStore::Copy* RunStore::find_copy(uint64_t run_set_id, uint64_t run_name) const {
  const auto set = sets_.find(run_set_id);
  if (set == sets_.end()) return nullptr;
  const auto copy = set->second.copies.find(run_name);
  return copy == set->second.copies.end() ? nullptr : &copy->second;
}

void RunStore::extract_run(uint64_t run_set_id, uint64_t run_name, RemovedRuns& removed) {
  if (find_copy(run_set_id, run_name) == nullptr) return;
  removed.push_back({std::move(sets_.at(run_set_id).copies.extract(run_name).mapped())});
  if (is_active(run_set_id) && open_readers_.contains(run_name)) {
    removed.back().reader = std::move(open_readers_.extract(run_name).mapped());
  }
}

void RunStore::extract_all_runs(uint64_t run_set_id, RemovedRuns& removed) {
  const auto& copies = sets_[run_set_id].copies;
  while (!copies.empty()) extract_run(run_set_id, copies.begin()->first, removed);
}

void RunStore::activate_set(ActiveSet set) {
  ReadersByName closed_readers;
  const MutexLock lock(&mutex_);
  if (set.plan != active_.plan || set.ranks != active_.ranks) {
    closed_readers.swap(open_readers_);
    next_report_times_.clear();
  }
  sets_[set.run_set_id].last_use_time = get_time();
  active_ = std::move(set);
}

std::vector<uint64_t> RunStore::get_run_set_ids() const {
  const MutexLock lock(&mutex_);
  std::vector<uint64_t> run_set_ids;
  for (const auto& [run_set_id, set] : sets_) {
    if (!set.copies.empty() || is_active(run_set_id)) run_set_ids.push_back(run_set_id);
  }
  return run_set_ids;
}

RunStore::UnreadableRuns RunStore::visit_runs(
    uint64_t run_set_id, const std::shared_ptr<const run::RunPlan>& plan,
    const std::function<void(const run::RunSummary&)>& visit_run) {
  scratch_.follow_replaced_disks();
  adopt_runs();
  std::map<uint64_t, std::string> paths;
  if (const MutexLock lock(&mutex_); sets_.contains(run_set_id)) {
    for (const auto& [name, copy] : sets_.at(run_set_id).copies) {
      if (copy.file) paths[name] = copy.get_path();
    }
  }
  UnreadableRuns unreadable;
  bool is_first = true;
  for (const auto& [name, path] : paths) {
    const auto reader = run::RunReader::open(path, plan, {name}, index_cache_);
    if (reader.ok()) {
      if (std::exchange(is_first, false)) ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
      visit_run((*reader)->get_summary());
    } else if (is_transient_error(reader.status())) {
      unreadable.transient_error = reader.status();
      ++unreadable.count;
    } else {
      discard_copy(run_set_id, name, path, reader.status());
    }
  }
  return unreadable;
}

std::vector<proto::StoredRun> RunStore::list_attached_runs(uint64_t run_set_id) const {
  std::vector<proto::StoredRun> runs;
  if (const MutexLock lock(&mutex_); sets_.contains(run_set_id)) {
    for (const auto& [name, copy] : sets_.at(run_set_id).copies) {
      if (copy.attached) runs.push_back(*copy.attached);
    }
  }
  return runs;
}

Result<std::unique_ptr<run::RunReader>> RunStore::open_reader(
    const std::string& path, const proto::StoredRun* attached,
    const std::shared_ptr<const run::RunPlan>& plan, run::RunIdentity identity,
    run::ReadCache* read_cache) {
  if (attached == nullptr)
    return run::RunReader::open(path, plan, identity, index_cache_, read_cache);
  return run::RunReader::open(open_run_object(attached->object()), plan, identity, index_cache_,
                              read_cache_);
}

Result<std::unique_ptr<run::RunReader>> RunStore::open_copy(
    uint64_t run_set_id, uint64_t run_name, const std::shared_ptr<const run::RunPlan>& plan) {
  std::string path;
  std::shared_ptr<const proto::StoredRun> attached;
  {
    const MutexLock lock(&mutex_);
    const Copy* const copy = find_copy(run_set_id, run_name);
    if (copy == nullptr) {
      return make_error(StatusCode::kNotFound, "run_name={:016x} is not stored", run_name);
    }
    path = copy->get_path();
    attached = copy->attached;
  }
  return open_reader(path, attached.get(), plan, {run_name});
}

Status RunStore::add_run(uint64_t run_set_id, const run::RunSummary& summary, ScratchFile file) {
  adopt_runs();  // `file` may be the first on a disk that was mounted late.
  RS_RETURN_IF_ERROR(file.rename_to_run(run_set_id, summary.name, summary.stored_bytes));
  if (!summary.key_index.empty()) {
    index_cache_.insert_value(make_packed_index_key(run_set_id, summary.name),
                              std::as_bytes(std::span(summary.key_index)));
  }
  return add_copy(run_set_id, summary.name, {std::move(file)});
}

Status RunStore::attach_run(uint64_t run_set_id, const proto::StoredRun& run) {
  return add_copy(run_set_id, run.name(), {.attached = std::make_shared<proto::StoredRun>(run)});
}

Status RunStore::open_object(uint64_t run_set_id, const proto::StoredRun& run) {
  ActiveSet set;
  {
    const MutexLock lock(&mutex_);
    if (!is_active(run_set_id)) return make_inactive_error(run_set_id);
    set = active_;
  }
  const std::span<const uint64_t> names =
      set.ranks ? set.ranks->names : std::span<const uint64_t>();
  const uint32_t run_id = std::ranges::find(names, run.name()) - names.begin();
  RS_ASSIGN_OR_RETURN(std::unique_ptr<run::RunReader> reader,
                      open_reader(run.object().url(), &run, set.plan, {run.name(), run_id}));
  reader->discard_annotation();
  RS_RETURN_IF_ERROR(reader->load_cut_index());
  RS_RETURN_IF_ERROR(attach_run(run_set_id, run));
  if (run_id < names.size()) try_keep_open(set, std::move(reader));
  return {};
}

bool RunStore::try_keep_open(const ActiveSet& set,
                             const std::shared_ptr<const run::RunReader>& reader) {
  const uint64_t name = reader->get_summary().name;
  const MutexLock lock(&mutex_);
  const Copy* copy = find_copy(set.run_set_id, name);
  return set.plan == active_.plan && set.ranks == active_.ranks && copy != nullptr &&
         copy->get_path() == reader->get_path() &&
         (copy->attached || open_readers_.size() < options_.max_open_run_count) &&
         open_readers_.emplace(name, reader).second;
}

Status RunStore::add_copy(uint64_t run_set_id, uint64_t run_name, Copy copy) {
  RemovedRuns replaced;
  const MutexLock lock(&mutex_);
  if (!is_active(run_set_id)) return make_inactive_error(run_set_id);
  StoredSet& set = sets_.at(run_set_id);
  set.last_use_time = get_time();
  extract_run(run_set_id, run_name, replaced);
  set.copies.emplace(run_name, std::move(copy));
  return absl::OkStatus();
}

std::optional<run::KeyIndexReader> RunStore::find_key_index(uint64_t seal_hash,
                                                            uint32_t run_id) const {
  const MutexLock lock(&mutex_);
  const Result<uint64_t> name = get_run_name(seal_hash, run_id);
  if (!name.ok() || find_copy(active_.run_set_id, *name) == nullptr) return std::nullopt;
  const auto bytes = index_cache_.copy_value(make_packed_index_key(active_.run_set_id, *name));
  if (bytes.empty()) return std::nullopt;
  return run::unpack_key_index(bytes, active_.plan->format.get_key_size());
}

RunStore::RemovedRuns RunStore::remove_runs(uint64_t run_set_id,
                                            std::span<const uint64_t> run_names) {
  RemovedRuns removed;
  const MutexLock lock(&mutex_);
  for (const uint64_t name : run_names) extract_run(run_set_id, name, removed);
  return removed;
}

RunStore::RemovedRuns RunStore::remove_set(uint64_t run_set_id) {
  RemovedRuns removed;
  const MutexLock lock(&mutex_);
  extract_all_runs(run_set_id, removed);
  sets_.erase(run_set_id);
  if (is_active(run_set_id)) active_ = {};
  return removed;
}

void RunStore::renew_set(uint64_t run_set_id) {
  const MutexLock lock(&mutex_);
  if (sets_.contains(run_set_id)) sets_.at(run_set_id).last_use_time = get_time();
}

void RunStore::delete_unused_runs(ScratchSpace::TimePoint cutoff) {
  RemovedRuns expired;
  const MutexLock lock(&mutex_);
  for (const auto& [run_set_id, set] : sets_) {
    if (set.last_use_time < cutoff) extract_all_runs(run_set_id, expired);
  }
  std::erase_if(sets_, [&](const auto& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return entry.second.copies.empty() && !is_active(entry.first);
  });
}

Result<std::shared_ptr<const run::RunReader>> RunStore::get_run_reader(uint64_t seal_hash,
                                                                       uint32_t run_id) {
  std::shared_ptr<const run::RunReader> reader;
  ActiveSet set;
  uint64_t name = 0;
  std::string path;
  std::shared_ptr<const proto::StoredRun> attached;
  {
    const MutexLock lock(&mutex_);
    RS_ASSIGN_OR_RETURN(name, get_run_name(seal_hash, run_id));
    set.run_set_id = active_.run_set_id;
    const Copy* copy = find_copy(set.run_set_id, name);
    if (copy == nullptr) {
      return make_error(StatusCode::kNotFound, "run_id={} with run_name={:016x} is not in scratch",
                        run_id, name);
    }
    sets_.at(set.run_set_id).last_use_time = get_time();
    if (const auto entry = open_readers_.find(name); entry != open_readers_.end()) {
      reader = entry->second;
    } else {
      set = active_;
      path = copy->get_path();
      attached = copy->attached;
    }
  }
  if (reader == nullptr) return open_run(set, {name, run_id}, path, attached.get());
  const Status status = check_file_unchanged(*reader);
  if (status.ok()) return reader;
  discard_copy(set.run_set_id, name, reader->get_path(), status);
  return status;
}

Result<std::shared_ptr<const run::RunReader>> RunStore::open_run(const ActiveSet& set,
                                                                 run::RunIdentity identity,
                                                                 const std::string& path,
                                                                 const proto::StoredRun* attached) {
  // What a reader has loaded is of no use to the next reader of the same run.
  run::ReadCache* read_cache = nullptr;
  if (const MutexLock lock(&mutex_); open_readers_.size() < options_.max_open_run_count) {
    read_cache = &read_cache_;
  }
  auto opened = open_reader(path, attached, set.plan, identity, read_cache);
  if (opened.ok()) (*opened)->discard_annotation();
  Result<std::shared_ptr<const run::RunReader>> reader = std::move(opened);
  bool is_kept_open = false;
  if (reader.ok()) {
    if (attached == nullptr) disable_read_ahead((*reader)->get_file_descriptor());
    is_kept_open = try_keep_open(set, *reader);
  } else {
    if (is_transient_error(reader.status())) {
      reader = change_error_code(reader.status(), StatusCode::kUnavailable);
    }
    discard_copy(set.run_set_id, identity.name, path, reader.status());
  }
  // The request that needs a corrupt page reports it.
  if (is_kept_open) (*reader)->load_cut_index().IgnoreError();
  return reader;
}

// Under other ranks, the next request for the run finds the same fault.
void RunStore::report_lost_run(uint64_t seal_hash, uint32_t run_id, const run::RunReader* reader,
                               const Status& reason) {
  uint64_t run_set_id = 0;
  Result<uint64_t> name;
  {
    const MutexLock lock(&mutex_);
    run_set_id = active_.run_set_id;
    name = get_run_name(seal_hash, run_id);
  }
  if (name.ok()) discard_copy(run_set_id, *name, reader ? reader->get_path() : "", reason);
}

void RunStore::discard_copy(uint64_t run_set_id, uint64_t run_name, const std::string& path,
                            const Status& reason) {
  RemovedRuns lost;
  ReadersByName::node_type closed_reader;
  const bool is_transient = is_transient_error(reason);
  {
    const MutexLock lock(&mutex_);
    const Copy* copy = find_copy(run_set_id, run_name);
    if (copy != nullptr && copy->get_path() != path) return;
    if (copy != nullptr && copy->attached) {
      options_.on_object_lost(run_set_id, *copy->attached, reason);
      return extract_run(run_set_id, run_name, lost);
    }
    if (is_transient) {
      if (copy == nullptr || !is_active(run_set_id)) return;
      closed_reader = open_readers_.extract(run_name);  // A stale descriptor stays so.
      const auto now = std::chrono::steady_clock::now();
      if (now < next_report_times_[run_name]) return;
      next_report_times_[run_name] = now + kReportInterval;
    } else {
      extract_run(run_set_id, run_name, lost);
    }
    options_.on_run_lost(
        run_set_id, run_name,
        is_transient ? change_error_code(reason, StatusCode::kUnavailable) : reason);
  }
  if (!lost.empty()) log_warning("run_lost run_name={:016x}: {}", run_name, get_message(reason));
}

}  // namespace rangesort::worker
