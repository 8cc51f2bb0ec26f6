#include "scheduler/jobs/run_catalog.h"

#include <algorithm>

#include "partition/mapped_input.h"
#include "proto/input_file.h"
#include "proto/persistent_state.h"
#include "proto/record_sizes.h"
#include "storage/outage_detector.h"

namespace rangesort::scheduler {
namespace {

// With fewer omitted records, the filter costs a map more than it saves: journal/run-recovery.md.
constexpr double kMinOmittedFraction = 0.5;

// Returns the number of ranges before the first that may have to be written.
int count_finished_ranges(const proto::JobRecord& job) {
  int count = 0;
  while (proto::is_sealed(job) && count < job.ranges_size() && job.accepted_files().contains(count))
    ++count;
  return count;
}

// Whether a copy that omits the records below `min_key` serves every range after `finished_count`.
bool is_sufficient(const proto::JobRecord& job, int finished_count, const std::string& min_key) {
  return finished_count > 0 &&
         (finished_count == job.ranges_size() ||
          min_key <= job.ranges(finished_count).windows(0).interval().lower().key());
}

proto::CoordinatorMessage create_deletion(const proto::JobRecord& job,
                                          const std::vector<RunName>& names) {
  proto::CoordinatorMessage message;
  message.mutable_run_deletion()->set_run_set_id(job.run_set_id());
  message.mutable_run_deletion()->mutable_run_names()->Add(names.begin(), names.end());
  return message;
}

std::optional<uint32_t> find_index(const absl::flat_hash_map<uint64_t, uint32_t>& indexes,
                                   uint64_t key) {
  const auto match = indexes.find(key);
  return match == indexes.end() ? std::nullopt : std::optional(match->second);
}

uint64_t sum_content_bytes(const proto::MappedSplit& result) {
  const proto::MappedSplit unpacked = proto::unpack_contents(result);
  uint64_t sum = 0;
  for (const auto& content : unpacked.contents()) sum += content.size_bytes();
  return sum;
}

// The log must first hold the record that rules the runs out.
void delete_runs(Context& context, WorkerTable& workers, const proto::JobRecord& job,
                 WorkerIndex holder, const std::vector<RunName>& names) {
  if (names.empty()) return;
  workers.get_worker(holder).deletions.needs_request = true;
  context.run_when_durable([&context, &workers, session_id = workers.get_worker(holder).session_id,
                            message = create_deletion(job, names)] {
    if (workers.find_by_session(session_id) != nullptr) context.send_message(session_id, message);
  });
}

}  // namespace

void delete_dropped_runs(Context& context, WorkerTable& workers, WorkerIndex holder,
                         const proto::TaskResult& result) {
  const proto::JobRecord* job = proto::find_job(context.get_state(), result.attempt().job_id());
  if (job == nullptr || !proto::is_stopped(job->state())) return;
  std::vector<RunName> names;
  for (const proto::StoredRun& run : result.stored_runs()) {
    if (std::ranges::count(job->splits(), run.split_id(), &proto::Split::id) == 0)
      names.push_back(run.name());
  }
  delete_runs(context, workers, *job, holder, names);
}

RunCatalog::RunCatalog(ExecutionContext& job, RunTable& runs)
    : job_(job),
      runs_(runs),
      inputs_(job.job),
      start_time_(job.context.get_now()),
      has_retracted_records_(partition::count_retracted_records(inputs_) > 0) {
  for (const proto::Split& split : job.job.splits()) {
    const partition::SplitSummary summary = partition::summarize_split(inputs_, split);
    Entry& entry = entries_.emplace_back(Entry{split, summary.version_hash});
    entry.size_bytes = summary.size_bytes;
    entry.is_size_estimated = summary.has_compressed_file;
    job.budget.add_task(entry.size_bytes);
    input_bytes_ += entry.size_bytes;
    estimated_count_ += entry.is_size_estimated ? 1 : 0;
  }
  for (const partition::ExternalRun& run : partition::list_external_runs(job.job)) {
    input_bytes_ += run.size_bytes;
    mapped_bytes_ += run.size_bytes;
  }
  std::ranges::stable_sort(entries_, std::greater(), &Entry::size_bytes);
  unmapped_count_ = entries_.size();
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    indexes_by_split_id_[entry.split.id()] = index;
    const auto result = job.job.mapped_splits().find(entry.split.id());
    if (result == job.job.mapped_splits().end()) continue;
    // A commit pins the versions in which it has found the sealed content.
    if (result->second.version_hash() == entry.version_hash || proto::is_sealed(job.job)) {
      set_result(index, result->second);
    }
  }
  log_input_size();
}

partition::Extents RunCatalog::get_extents(uint32_t index) const {
  return partition::get_split_extents(inputs_, entries_[index].split);
}

std::vector<std::string> RunCatalog::select_reference_urls(uint32_t index,
                                                           std::string_view url) const {
  const auto get_url = [&](uint32_t file_index) { return inputs_.get_file(file_index).url(); };
  const proto::Split& split = entries_[index].split;
  const uint32_t last_index = split.first_file_index() + split.file_count() - 1;
  uint32_t file_index = split.first_file_index();
  while (file_index < last_index && get_url(file_index) != url) ++file_index;
  return storage::select_reference_urls(file_index, inputs_.get_count(), get_url);
}

std::optional<uint32_t> RunCatalog::find_split(uint64_t split_id) const {
  return find_index(indexes_by_split_id_, split_id);
}

std::optional<uint32_t> RunCatalog::find_split_of_run(RunName name) const {
  return find_index(indexes_by_run_, name);
}

std::string RunCatalog::choose_min_key() const {
  const proto::JobRecord& job = job_.job;
  const int count = count_finished_ranges(job);
  if (count == job.ranges_size() || count < kMinOmittedFraction * job.ranges_size()) return "";
  return job.ranges(count).windows(0).interval().lower().key();
}

void RunCatalog::delete_insufficient_copies() {
  const int finished_count = count_finished_ranges(job_.job);
  std::erase_if(min_keys_, [&](const auto& entry) {
    const auto [name, holder] = entry.first;
    if (is_sufficient(job_.job, finished_count, entry.second)) return false;
    if (runs_.get_runs_on(holder).contains(name)) delete_partial_copy(name, holder);
    return true;
  });
}

// A deletion that waited for the log could follow the map that replaces the copy.
void RunCatalog::delete_partial_copy(RunName name, WorkerIndex holder) {
  runs_.remove_copy(name, holder);
  Worker& worker = job_.cluster.workers.get_worker(holder);
  worker.deletions.needs_request = true;
  job_.context.send_message(worker.session_id, create_deletion(job_.job, {name}));
}

size_t RunCatalog::add_stored_runs(
    const Worker& holder, const google::protobuf::RepeatedPtrField<proto::StoredRun>& runs) {
  std::vector<RunName> unused_names;
  size_t used_count = 0;
  std::optional<int> finished_count;
  for (const proto::StoredRun& run : runs) {
    const std::optional<uint32_t> index = find_split(run.split_id());
    if (!index || (entries_[*index].is_mapped &&
                   !entries_[*index].stored_bytes_by_run.contains(run.name()))) {
      unused_names.push_back(run.name());
      continue;
    }
    min_keys_.erase({run.name(), holder.index});
    if (run.min_key().empty()) {
      entries_[*index].stored_bytes_by_run[run.name()] = run.stored_bytes();
    } else {
      if (!finished_count) finished_count = count_finished_ranges(job_.job);
      if (!is_sufficient(job_.job, *finished_count, run.min_key())) {
        delete_partial_copy(run.name(), holder.index);
        continue;
      }
      min_keys_[{run.name(), holder.index}] = run.min_key();
    }
    ++used_count;
    if (run.has_object()) store_readers_.insert(holder.index);
    indexes_by_run_[run.name()] = *index;
    runs_.add_copy(run.name(), holder.index);
  }
  delete_runs(job_.context, job_.cluster.workers, job_.job, holder.index, unused_names);
  for (const proto::StoredRun& run : runs) {
    if (run.has_split()) try_add_result(run.split());
  }
  return used_count;
}

bool RunCatalog::exchange_results(const Worker& holder, const proto::RunInventory& inventory) {
  for (const proto::MappedSplit& result : inventory.splits()) try_add_result(result);
  auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::SplitRequest& request = *message->mutable_split_request();
  request.set_run_set_id(inventory.run_set_id());
  for (const RunName name : inventory.undescribed_run_names()) {
    const std::optional<uint32_t> index = find_split_of_run(name);
    if (index && !entries_[*index].is_mapped) request.add_run_names(name);
  }
  if (request.run_names().empty()) return false;
  job_.context.add_effect(SendMessage{holder.session_id, std::move(message)});
  return true;
}

bool RunCatalog::try_add_result(const proto::MappedSplit& result) {
  const std::optional<uint32_t> index = find_split(result.split_id());
  if (!index) return true;
  const Entry& entry = entries_[*index];
  const bool is_of_pinned_versions = result.version_hash() == entry.version_hash;
  if (entry.is_mapped) {
    return (!is_of_pinned_versions && result.version_hash() != 0) ||
           std::ranges::equal(result.runs(), job_.job.mapped_splits().at(result.split_id()).runs(),
                              {}, &proto::RunSummary::name, &proto::RunSummary::name);
  }
  if (!is_of_pinned_versions) return true;
  proto::LogRecord record;
  *record.mutable_mapped_split() = result;
  record.mutable_mapped_split()->set_stage_start_unix_ms(convert_to_unix_ms(start_time_));
  for (proto::RunSummary& run : *record.mutable_mapped_split()->mutable_runs()) {
    const auto stored = entry.stored_bytes_by_run.find(run.name());
    if (stored != entry.stored_bytes_by_run.end()) run.set_stored_bytes(stored->second);
  }
  job_.context.update_job(job_.job, std::move(record));
  set_result(*index, job_.job.mapped_splits().at(result.split_id()));
  log_input_size();
  return true;
}

void RunCatalog::set_result(uint32_t index, const proto::MappedSplit& result) {
  Entry& entry = entries_[index];
  std::map<RunName, uint64_t> provisional_runs = std::exchange(entry.stored_bytes_by_run, {});
  const uint64_t estimated_bytes = std::exchange(entry.size_bytes, 0);
  for (const proto::RunSummary& run : result.runs()) {
    provisional_runs.erase(run.name());
    entry.stored_bytes_by_run[run.name()] = run.stored_bytes();
    entry.size_bytes += proto::get_record_bytes(run, job_.format.get_unit_size());
    indexes_by_run_[run.name()] = index;
  }
  // The size is that of the input, which has more than the runs in these two cases.
  if (job_.format.has_rows()) {
    entry.size_bytes = result.text_bytes();
  } else if (has_retracted_records_) {
    entry.size_bytes = sum_content_bytes(result);
  }
  job_.budget.resize_task(index, estimated_bytes, entry.size_bytes);
  input_bytes_ = input_bytes_ - estimated_bytes + entry.size_bytes;
  mapped_bytes_ += entry.size_bytes;
  estimated_count_ -= std::exchange(entry.is_size_estimated, false) ? 1 : 0;
  entry.is_mapped = true;
  --unmapped_count_;
  changed_indexes_.insert(index);
  delete_copies(provisional_runs);
}

bool RunCatalog::try_delete_provisional_runs(uint32_t index) {
  Entry& entry = entries_[index];
  auto provisional_runs = std::exchange(entry.stored_bytes_by_run, {});
  // Those of an earlier version's result stay, because that content may be sent again.
  const auto logged = job_.job.mapped_splits().find(entry.split.id());
  if (logged != job_.job.mapped_splits().end()) {
    for (const proto::RunSummary& run : logged->second.runs())
      entry.stored_bytes_by_run.insert(provisional_runs.extract(run.name()));
  }
  delete_copies(provisional_runs);
  changed_indexes_.insert(index);
  return !provisional_runs.empty();
}

void RunCatalog::delete_copies(const std::map<RunName, uint64_t>& stored_bytes_by_run) {
  for (const auto& [name, stored_bytes] : stored_bytes_by_run) {
    indexes_by_run_.erase(name);
    for (const WorkerIndex holder : std::vector(runs_.get_holders(name))) {
      runs_.remove_copy(name, holder);
      delete_runs(job_.context, job_.cluster.workers, job_.job, holder, {name});
    }
  }
}

void RunCatalog::log_input_size() {
  const bool is_estimated = estimated_count_ > 0;
  if (entries_.empty() ||
      (input_bytes_ == job_.job.input_bytes() && is_estimated == job_.job.is_size_estimated())) {
    return;
  }
  proto::LogRecord record;
  record.mutable_input_size()->set_input_bytes(input_bytes_);
  record.mutable_input_size()->set_is_estimated(is_estimated);
  job_.context.update_job(job_.job, std::move(record));
}

}  // namespace rangesort::scheduler
