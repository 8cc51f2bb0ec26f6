#include "input_injector.h"

#include <array>

#include "model_task.h"

namespace rangesort::simulation {
namespace {

constexpr std::array<std::string_view, 7> kTriggerEvents = {
    "listing_started", "input_listed",  "input_reconciled", "input_sealed",
    "job_unsealed",    "became leader", "commit_started"};
// An input without files is refused.
constexpr size_t kMinFileCount = 2;

}  // namespace

InputInjector::InputInjector(World& world)
    : world_(world),
      loop_(world.loop),
      input_(world.input),
      max_gap_ms_(int64_t{500} << loop_.draw_integer(0, 4)),
      trigger_percent_(loop_.draw_choice({0, 10, 40})),
      run_loss_percent_(loop_.draw_choice({0, 0, 50})),
      remaining_count_(loop_.draw_integer(1, loop_.draw_choice({3, 8, 30}))) {
  const std::initializer_list<Change> changes = {
      {"append_records", &InputInjector::append_records},
      {"correct_record", &InputInjector::correct_record},
      {"reverse_records", &InputInjector::reverse_records},
      {"resend_file", &InputInjector::resend_file},
      {"recompress_file", &InputInjector::recompress_file},
      {"rename_file", &InputInjector::rename_file},
      {"rename_over_file", &InputInjector::rename_over_file},
      {"add_file", &InputInjector::add_file},
      {"copy_file", &InputInjector::copy_file},
      {"remove_file", &InputInjector::remove_file},
      {"truncate_file", &InputInjector::truncate_file},
      {"repair_files", &InputInjector::repair_files},
      {"impair_listings", &InputInjector::impair_listings},
      {"fill_scratch_in_stream", &InputInjector::fill_scratch_in_stream},
  };
  while (changes_.empty()) {
    for (const Change& change : changes) {
      if (loop_.draw_percent(35)) changes_.push_back(change);
    }
  }
  if (loop_.draw_percent(25)) truncate_file(input_.draw_url());
  world.handle_event = [this](std::string_view name) {
    if (std::ranges::count(kTriggerEvents, name) == 0 || !loop_.draw_percent(trigger_percent_))
      return;
    loop_.schedule_action(loop_.draw_integer(0, loop_.draw_choice({10, 300})),
                          [this] { apply_change(); });
  };
  schedule_next_change();
}

void InputInjector::stop_changes(bool repairs_files) {
  remaining_count_ = 0;
  if (repairs_files) this->repair_files("");
  if (world_.event_counts.contains("copy_file")) remove_overlapping_files();
}

void InputInjector::remove_overlapping_files() {
  std::map<Record, uint64_t> file_checksums;  // Of the first file with each record.
  for (const auto& [url, version] : ModelInput::Versions(input_.get_versions())) {
    const std::vector<Record>& records = input_.get_content(version).records;
    const uint64_t checksum = compute_checksum(records);
    if (!std::ranges::all_of(records, [&](Record record) {
          return file_checksums.emplace(record, checksum).first->second == checksum;
        })) {
      input_.remove_file(url);
    }
  }
}

void InputInjector::schedule_next_change() {
  if (remaining_count_ == 0) return;
  loop_.schedule_action(loop_.draw_integer(0, max_gap_ms_), [this] {
    apply_change();
    schedule_next_change();
  });
}

void InputInjector::apply_change() {
  if (remaining_count_ == 0) return;
  --remaining_count_;
  const Change& change = changes_[loop_.draw_integer(0, std::ssize(changes_) - 1)];
  const std::string url = input_.draw_url();
  world_.record_event(change.name, url);
  if (loop_.draw_percent(run_loss_percent_)) delete_runs(get_content(url).records);
  (this->*change.apply)(url);
}

// A sealed job reads a changed file only if it has lost a run with some of its records.
void InputInjector::delete_runs(std::span<const Record> records) {
  if (records.empty()) return;
  const Record record = records[loop_.draw_integer(0, std::ssize(records) - 1)];
  for (const auto& worker : world_.workers) {
    for (auto& [run_set_id, runs] : worker->get_disk().runs) {
      std::erase_if(runs, [&, run_set_id = run_set_id](const auto& entry) {
        if (std::ranges::count(entry.second->records, record) == 0) return false;
        world_.record_event("delete_run");
        world_.waste.record_run_deletion(run_set_id, entry.first);
        return true;
      });
    }
  }
}

const FileContent& InputInjector::get_content(const std::string& url) const {
  return input_.get_content(input_.find_version(url));
}

// Sorts between any two files. A name that extends another one would count as a copy.
std::string InputInjector::draw_new_url(bool is_compressed) {
  std::string url = fmt::format("{}/{:04}n{}.dat{}", kInputUrl,
                                loop_.draw_integer(0, std::ssize(input_.get_versions())),
                                ++new_url_count_, is_compressed ? ".zst" : "");
  if (world_.is_traced) fmt::print("{:9}new_url={}\n", "", url);
  return url;
}

void InputInjector::append_records(const std::string& url) {
  FileContent content = get_content(url);
  std::ranges::copy(input_.draw_records(loop_.draw_integer(1, loop_.draw_choice({3, 100}))),
                    std::back_inserter(content.records));
  input_.write_file(url, std::move(content));
}

void InputInjector::correct_record(const std::string& url) {
  FileContent content = get_content(url);
  if (content.records.empty()) return;
  content.records[loop_.draw_integer(0, std::ssize(content.records) - 1)] =
      input_.draw_records(1)[0];
  input_.write_file(url, std::move(content));
}

// Keeps the size and the checksum.
void InputInjector::reverse_records(const std::string& url) {
  FileContent content = get_content(url);
  std::ranges::reverse(content.records);
  input_.write_file(url, std::move(content));
}

void InputInjector::resend_file(const std::string& url) {
  input_.write_file(url, get_content(url));
}

// Another level, and perhaps with or without a seek table. A raw file gets another name.
void InputInjector::recompress_file(const std::string& url) {
  FileContent content = input_.draw_encoding(get_content(url).records);
  if (is_compressed_url(url)) return input_.write_file(url, std::move(content));
  input_.remove_file(url);
  input_.write_file(url + ".zst", std::move(content));
}

void InputInjector::rename_file(const std::string& url) {
  input_.rename_file(url, draw_new_url(is_compressed_url(url)));
}

void InputInjector::rename_over_file(const std::string& url) {
  const std::string target_url = input_.draw_url();
  if (input_.get_versions().size() <= kMinFileCount || target_url == url ||
      is_compressed_url(target_url) != is_compressed_url(url)) {
    return;
  }
  if (world_.is_traced) fmt::print("{:9}new_url={}\n", "", target_url);
  // Only the versions then tell the two files apart.
  if (loop_.draw_percent(50)) {
    FileContent content = get_content(url);
    content.records = input_.draw_records(content.records.size());
    input_.write_file(target_url, std::move(content));
  }
  input_.rename_file(url, target_url);
}

void InputInjector::add_file(const std::string& /*url*/) {
  const std::string url = draw_new_url(loop_.draw_percent(50));
  input_.write_file(url, input_.draw_encoding(input_.draw_records(
                             loop_.draw_integer(0, loop_.draw_choice({10, 300})))));
}

void InputInjector::copy_file(const std::string& url) {
  input_.write_file(draw_new_url(loop_.draw_percent(50)), get_content(url));
}

void InputInjector::remove_file(const std::string& url) {
  if (input_.get_versions().size() > kMinFileCount) input_.remove_file(url);
}

void InputInjector::truncate_file(const std::string& url) {
  FileContent content = get_content(url);
  content.records.resize(content.records.size() * loop_.draw_choice({0, 50, 100}) / 100);
  content.is_truncated = true;
  input_.write_file(url, std::move(content));
}

// The records before the damage stay, so their provisional runs remain useful.
void InputInjector::repair_files(const std::string& /*url*/) {
  for (const auto& [url, version] : ModelInput::Versions(input_.get_versions())) {
    FileContent content = input_.get_content(version);
    if (!content.is_truncated) continue;
    content.is_truncated = false;
    std::ranges::copy(input_.draw_records(loop_.draw_choice({0, 1, 50})),
                      std::back_inserter(content.records));
    input_.write_file(url, std::move(content));
  }
}

void InputInjector::impair_listings(const std::string& /*url*/) {
  using Fault = ModelStorage::ListingFault;
  world_.coordinator_storage.impair_listings(
      loop_.draw_choice({Fault::kSlow, Fault::kUnavailable, Fault::kDenied}),
      loop_.draw_integer(0, loop_.draw_choice({2000, 20'000})));
}

void InputInjector::fill_scratch_in_stream(const std::string& /*url*/) {
  for (const auto& worker : world_.workers) {
    if (std::ranges::none_of(worker->get_tasks(), &ModelTask::has_provisional_runs)) continue;
    world_.record_event("fill_scratch");
    worker->get_hardware().scratch_full_until_ms = loop_.get_time() + loop_.draw_integer(0, 8000);
  }
}

}  // namespace rangesort::simulation
