#include "dataset/pending_steps.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/shell_quoting.h"
#include "dataset/input_owner.h"
#include "dataset/snapshot.h"
#include "dataset/stale_outputs.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;

constexpr std::string_view kReplaceOption = " --changed-files replace";
// A longer list would make the report of many changed files grow with their count's square.
constexpr size_t kMaxStepUrlCount = 100;

std::string quote_name(std::string_view name) { return quote_argument(escape_glob(name)); }

std::string format_count(std::optional<uint64_t> record_count) {
  return record_count ? fmt::format("record_count={}", *record_count) : "records";
}

class StepBuilder {
 public:
  StepBuilder(const std::string& root_url, const proto::DatasetSnapshot& snapshot,
              const proto::Partition& partition, const PendingFile& entry)
      : root_url_(root_url), snapshot_(snapshot), partition_(partition), entry_(entry) {}

  std::vector<PendingStep> list_steps() && {
    switch (entry_.reason()) {
      case PendingFile::LATE:
        entry_.message().empty() ? add_sort_step("") : add_exclusion_step();
        break;
      case PendingFile::CLAIMED:
        add_sort_step("");
        break;
      case PendingFile::MISSED:
        add_missed_steps();
        break;
      case PendingFile::DUPLICATED:
        add_keep_step("keep both copies");
        add_step("remove", "remove the records of this copy", 0, std::nullopt,
                 {format_withdrawal(partition_.name(), get_url())});
        break;
      case PendingFile::DAMAGED:
        break;
      default:
        add_keep_step("keep the dataset's records, and leave this out");
        if (!partition_.is_expired()) add_content_steps();
    }
    for (PendingStep& step : steps_) add_consent(step);
    return std::move(steps_);
  }

 private:
  const std::string& get_url() const { return entry_.file().url(); }

  // Release 2.0 recorded no counts.
  std::optional<uint64_t> get_record_count() const {
    const bool is_known = entry_.record_count() > 0 || entry_.related_record_count() > 0;
    return is_known ? std::optional(entry_.record_count()) : std::nullopt;
  }

  bool has_live_source(const PendingFile& entry) const {
    const proto::Partition* const owner =
        find_table_owner(snapshot_, entry.related_source().table_id());
    return owner != nullptr && find_retraction(*owner, entry.related_source()) == nullptr;
  }

  std::string format_sync(std::string_view options) const {
    return fmt::format("{}{}", format_sync_command(root_url_, partition_), options);
  }

  // The version keeps a repeated command from withdrawing the correction.
  std::string format_withdrawal(const std::string& partition_name, const std::string& url) const {
    return fmt::format("rangesort dataset withdraw {} --partition {} --file {} --as-of {}",
                       quote_argument(root_url_), quote_name(partition_name), quote_name(url),
                       entry_.since_version());
  }

  void add_step(std::string_view outcome, std::string effect, std::optional<uint64_t> added_count,
                std::optional<uint64_t> removed_count, std::vector<std::string> commands) {
    steps_.push_back(
        {outcome, std::move(effect), added_count, removed_count, {get_url()}, std::move(commands)});
  }

  void add_consent(PendingStep& step) const {
    if (step.removed_record_count == 0 || check_retraction_consent(root_url_, snapshot_).ok())
      return;
    step.effect += " (after which no program may read the range files directly)";
    step.commands.insert(
        step.commands.begin(),
        fmt::format("rangesort dataset init {} --corrections retract", quote_argument(root_url_)));
  }

  void add_keep_step(std::string effect) {
    add_step("keep", std::move(effect), 0, 0,
             {fmt::format("rangesort dataset acknowledge {} --partition {} --file {}",
                          quote_argument(root_url_), quote_name(partition_.name()),
                          quote_name(get_url()))});
  }

  void add_sort_step(std::string_view options) {
    add_step("add", "add its " + format_count(get_record_count()), get_record_count(), 0,
             {format_sync(options)});
  }

  // The entry of a refusal names the refused path, or else the whole input.
  void add_exclusion_step() {
    if (std::ranges::count(partition_.request().input_urls(), get_url()) > 0) return;
    add_step("keep", "leave this out, and add the partition's late files", std::nullopt, 0,
             {format_sync(" --exclude " + quote_name(get_url()))});
  }

  void add_missed_steps() {
    if (entry_.is_absent()) {
      return add_step("add", "accept that it has no records", 0, 0,
                      {format_sync(" --allow-empty")});
    }
    const int input_count = partition_.request().input_urls_size();
    if (input_count > 0 &&
        std::cmp_equal(list_foreign_inputs(snapshot_, partition_).size(), input_count)) {
      return add_step("add", "accept that it has no records, as a later partition has its input", 0,
                      0, {format_sync(" --allow-empty")});
    }
    add_keep_step("give up its present files");
    if (const std::optional<CountMismatch> mismatch = find_count_mismatch(entry_)) {
      return add_step("add", "accept and add its " + format_count(mismatch->record_count),
                      std::nullopt, 0,
                      {format_sync(fmt::format(" --expect-records {}", mismatch->record_count))});
    }
    add_sort_step("");
  }

  // The option applies to each such file of the partition.
  void add_correction_step() {
    PendingStep step{.outcome = "replace", .commands = {format_sync(kReplaceOption)}};
    uint64_t added_count = 0;
    uint64_t removed_count = 0;
    size_t file_count = 0;
    for (const PendingFile& other : partition_.pending_files()) {
      if (other.reason() != PendingFile::CHANGED || other.is_acknowledged() || other.is_held() ||
          other.is_absent()) {
        continue;
      }
      if (++file_count <= kMaxStepUrlCount) step.urls.push_back(other.file().url());
      added_count += other.record_count();
      if (has_live_source(other)) removed_count += other.related_record_count();
    }
    if (get_record_count()) {
      step.added_record_count = added_count;
      step.removed_record_count = removed_count;
    }
    step.effect =
        fmt::format("replace the old {} by the new {}", format_count(step.removed_record_count),
                    format_count(step.added_record_count));
    if (file_count > 1) {
      step.effect += fmt::format(", for all file_count={} changed ones", file_count);
    }
    steps_.push_back(std::move(step));
  }

  void add_content_steps() {
    const PendingFile::Reason reason = entry_.reason();
    const bool may_be_admitted = reason == PendingFile::CHANGED ||
                                 reason == PendingFile::OVERLAPPING ||
                                 reason == PendingFile::ORPHANED ||
                                 (reason == PendingFile::AMBIGUOUS && entry_.has_related_source());
    if (!may_be_admitted || entry_.is_absent()) return;
    if (reason == PendingFile::CHANGED && !entry_.is_held() && has_live_source(entry_)) {
      return add_correction_step();
    }
    const std::string sync_command = format_sync(fmt::format(
        " --allow-overlap {}{}", quote_name(get_url()), entry_.is_changed() ? kReplaceOption : ""));
    const std::optional<uint64_t> added_count = get_record_count();
    const std::string addition = fmt::format(
        "add its {}{}", format_count(added_count),
        entry_.is_changed() ? " in place of its former content, as for each changed file" : "");
    const auto count_removals = [&](uint64_t record_count) {
      return entry_.is_changed() ? std::nullopt : std::optional(record_count);
    };
    const bool is_live = has_live_source(entry_);
    if (is_live && !entry_.related_url().empty()) {
      add_step("replace",
               fmt::format("remove record_count={} of path={}, and {}",
                           entry_.related_record_count(), entry_.related_url(), addition),
               added_count, count_removals(entry_.related_record_count()),
               {format_withdrawal(entry_.related_partition(), entry_.related_url()), sync_command});
    }
    // Only a step that warns may repeat records. The others check the dataset again when they run.
    const bool may_repeat = is_live || entry_.related_url().empty();
    add_step(entry_.is_changed() && !is_live ? "replace" : "add",
             addition + (may_repeat ? ", although the dataset may then have some twice" : ""),
             added_count, count_removals(0),
             {sync_command + (may_repeat ? " --allow-duplicate-records" : "")});
  }

  const std::string& root_url_;
  const proto::DatasetSnapshot& snapshot_;
  const proto::Partition& partition_;
  const PendingFile& entry_;
  std::vector<PendingStep> steps_;
};

}  // namespace

std::optional<CountMismatch> find_count_mismatch(const PendingFile& entry) {
  static const std::regex kWrongCount(
      R"(record_count=(\d+)[^=]*(?:=\d+ )?differs from --expect-records=(\d+))");
  std::smatch match;
  CountMismatch mismatch;
  if (entry.reason() != PendingFile::MISSED ||
      !std::regex_search(entry.message(), match, kWrongCount) ||
      !absl::SimpleAtoi(match.str(1), &mismatch.record_count) ||
      !absl::SimpleAtoi(match.str(2), &mismatch.expected_record_count)) {
    return std::nullopt;
  }
  return mismatch;
}

std::vector<PendingStep> list_steps(const std::string& root_url,
                                    const proto::DatasetSnapshot& snapshot,
                                    const proto::Partition& partition, const PendingFile& entry) {
  return StepBuilder(root_url, snapshot, partition, entry).list_steps();
}

std::string format_sync_command(const std::string& root_url, const proto::Partition& partition) {
  return fmt::format("rangesort dataset sync --output {} --partition {}", quote_argument(root_url),
                     quote_name(partition.name()));
}

}  // namespace rangesort::dataset
