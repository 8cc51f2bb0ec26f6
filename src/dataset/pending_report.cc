#include "dataset/pending_report.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/shell_quoting.h"
#include "dataset/pending_steps.h"
#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;

// Returns what the files are, and any remedy that is no command.
std::string_view describe_reason(PendingFile::Reason reason) {
  switch (reason) {
    case PendingFile::LATE:
      return "are not sorted yet";
    case PendingFile::CHANGED:
      return "have changed since they were sorted";
    case PendingFile::OVERLAPPING:
      return "share records with a sorted file";
    case PendingFile::CLAIMED:
      return "are being sorted into another partition";
    case PendingFile::EXPIRED:
      return "arrived after the partition expired, and can be sorted only into a live one";
    case PendingFile::OMITTED:
      return "are malformed or unreadable until you repair them";
    case PendingFile::VANISHED:
      return "vanished before they were sorted";
    case PendingFile::MISSED:
      return "are inputs that were never sorted";
    case PendingFile::DUPLICATED:
      return "have records that another output holds too";
    case PendingFile::AMBIGUOUS:
      return "may be corrections of files with other URLs, as `dataset files` explains";
    case PendingFile::UNLISTED:
      return "are inputs whose template is neither in --input nor in --forget-input";
    case PendingFile::UNREPAIRED:
      return "were malformed, and the files that have taken their names may lack their records";
    case PendingFile::DAMAGED:
      return "are outputs whose reads fail";
    case PendingFile::ORPHANED:
      return "may be copies of files whose records do not count for this partition (if those "
             "are in an output that the dataset has not adopted, name it or its merge in `dataset "
             "init --expired`)";
    default:
      return "are pending";
  }
}

std::string describe_steps(const std::string& root_url, const proto::DatasetSnapshot& snapshot,
                           const proto::Partition& partition, const PendingFile& entry) {
  if (entry.reason() == PendingFile::DAMAGED) {
    return fmt::format(
        "; restore their files, or delete them and run `rangesort dataset sync --output {} "
        "--rebuild {}`",
        quote_argument(root_url), quote_argument(escape_glob(partition.name())));
  }
  std::string text;
  for (const PendingStep& step : list_steps(root_url, snapshot, partition, entry)) {
    text += fmt::format("; to {}, run `{}`", step.effect, fmt::join(step.commands, " && "));
  }
  return text;
}

// --allow-empty does not end the recorded count of a partition that has records.
std::string format_acceptance_options(const proto::Partition& partition) {
  for (const PendingFile& entry : partition.pending_files()) {
    if (const std::optional<CountMismatch> mismatch = find_count_mismatch(entry)) {
      return fmt::format("--allow-empty --expect-records {}", mismatch->record_count);
    }
  }
  return "--allow-empty";
}

bool lacks_output(const proto::Partition& partition) {
  return partition.outputs().empty() && !partition.is_expired() &&
         partition.pending_files().empty();
}

}  // namespace

std::string get_reason_name(PendingFile::Reason reason) {
  return absl::AsciiStrToLower(PendingFile::Reason_Name(reason));
}

size_t count_pending_files(const proto::Partition& partition) {
  return std::ranges::count(partition.pending_files(), false, &PendingFile::is_acknowledged);
}

std::vector<const PendingFile*> list_explained_files(const proto::Partition& partition) {
  std::vector<const PendingFile*> files;
  std::set<PendingFile::Reason> reasons;
  for (const PendingFile& file : partition.pending_files()) {
    if (file.is_acknowledged() || file.message().empty()) continue;
    if (reasons.insert(file.reason()).second) files.push_back(&file);
  }
  return files;
}

bool lacks_files(const proto::Partition& partition) {
  return count_pending_files(partition) > 0 || lacks_output(partition);
}

bool is_given_up(const proto::Partition& partition) {
  return partition.outputs().empty() && !partition.is_expired() && !lacks_files(partition);
}

std::vector<std::string> describe_problems(const std::string& root_url,
                                           const proto::DatasetSnapshot& snapshot,
                                           const proto::Partition& partition) {
  std::map<PendingFile::Reason, std::vector<const PendingFile*>> files_by_reason;
  for (const PendingFile& file : partition.pending_files()) {
    if (!file.is_acknowledged()) files_by_reason[file.reason()].push_back(&file);
  }
  std::vector<std::string> problems;
  problems.reserve(files_by_reason.size() + 1);
  for (const auto& [reason, files] : files_by_reason) {
    problems.push_back(fmt::format("{}: file_count={} {}, first path={}{}", get_reason_name(reason),
                                   files.size(), describe_reason(reason), files[0]->file().url(),
                                   describe_steps(root_url, snapshot, partition, *files[0])));
  }
  const std::string sync_command = format_sync_command(root_url, partition);
  if (const proto::Transaction* open = find_open_transaction(snapshot, partition.name())) {
    problems.push_back(fmt::format(
        "open transaction: output={} is not committed yet; if its job has stopped, {} to "
        "continue it, or `rangesort dataset abort {} --partition {}`",
        open->output_path(),
        open->planned_retractions().empty() ? fmt::format("run `{}`", sync_command)
                                            : "repeat the correction or withdrawal",
        quote_argument(root_url), quote_argument(escape_glob(partition.name()))));
  } else if (lacks_output(partition)) {
    problems.push_back(fmt::format(
        "no output: run `{}`, with --allow-empty to accept that it has no records", sync_command));
  } else if (is_given_up(partition) && partition.precedes_start()) {
    // A sync that names it sorts its files, although their directory is acknowledged.
    problems.push_back(fmt::format(
        "given up: it precedes the dataset's first partition; to sort its files, run `{} "
        "{}`; to leave it out for good, run `rangesort dataset expire {} --partition "
        "{}`",
        sync_command, format_acceptance_options(partition), quote_argument(root_url),
        quote_argument(escape_glob(partition.name()))));
  } else if (is_given_up(partition)) {
    problems.push_back(fmt::format(
        "given up: it has no output, and all its files are acknowledged; deliver them, or run `{} "
        "{}` to commit whatever a sync of it accepts, even no record",
        sync_command, format_acceptance_options(partition)));
  }
  return problems;
}

}  // namespace rangesort::dataset
