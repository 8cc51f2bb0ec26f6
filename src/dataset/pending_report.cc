#include "dataset/pending_report.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>

#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

using proto::PendingFile;

// Returns what the files are, and the next step.
std::pair<std::string_view, std::string_view> describe_reason(PendingFile::Reason reason) {
  switch (reason) {
    case PendingFile::LATE:
      return {"are not sorted yet", "run `dataset sync`"};
    case PendingFile::CHANGED:
      return {"have changed since they were sorted",
              "restore them, or run `dataset sync --changed-files replace`"};
    case PendingFile::OVERLAPPING:
      return {"share records with a sorted file",
              "withdraw that file, or run `dataset sync --allow-overlap GLOB`"};
    case PendingFile::CLAIMED:
      return {"are being sorted into another partition", "then run `dataset sync`"};
    case PendingFile::EXPIRED:
      return {"arrived after the partition expired",
              "move them to a live partition, or run `dataset acknowledge`"};
    case PendingFile::OMITTED:
      return {"are malformed or unreadable", "repair them, and run `dataset sync`"};
    case PendingFile::VANISHED:
      return {"vanished before they were sorted", "restore them, or run `dataset acknowledge`"};
    case PendingFile::MISSED:
      return {"are inputs that were never sorted",
              "repair any cause and run `dataset sync --partition NAME`, or run `dataset expire`"};
    case PendingFile::DUPLICATED:
      return {"have records that another output holds too",
              "run `dataset withdraw` for one copy, or `dataset acknowledge`"};
    case PendingFile::AMBIGUOUS:
      return {"may be corrections of files with other URLs",
              "declare what they are, as `dataset files` says, and run `dataset sync`"};
    case PendingFile::UNLISTED:
      return {"are inputs that the command no longer names",
              "name their template in `dataset sync --input`, or in `--forget-input`"};
    case PendingFile::UNREPAIRED:
      return {"were malformed, and other files have taken their names",
              "have their records sent again, and run `dataset acknowledge`"};
    case PendingFile::DAMAGED:
      return {"are outputs whose reads fail",
              "restore their files, or delete them and run `dataset sync --rebuild NAME`"};
    case PendingFile::ORPHANED:
      return {"may be copies of files in an output that the dataset has not adopted",
              "name that output or its merge in `dataset init --expired`, or run `dataset sync "
              "--duplicate-files keep` to sort them into the dataset"};
    default:
      return {"are pending", "see `dataset files`"};
  }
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

std::vector<std::string> describe_problems(const proto::DatasetSnapshot& snapshot,
                                           const proto::Partition& partition) {
  std::map<PendingFile::Reason, std::vector<const PendingFile*>> files_by_reason;
  for (const PendingFile& file : partition.pending_files()) {
    if (!file.is_acknowledged()) files_by_reason[file.reason()].push_back(&file);
  }
  std::vector<std::string> problems;
  for (const auto& [reason, files] : files_by_reason) {
    const auto [cause, next_step] = describe_reason(reason);
    problems.push_back(fmt::format("{}: file_count={} {}, first path={}; {}",
                                   get_reason_name(reason), files.size(), cause,
                                   files[0]->file().url(), next_step));
  }
  if (const proto::Transaction* open = find_open_transaction(snapshot, partition.name())) {
    problems.push_back(fmt::format(
        "open transaction: output={} is not committed yet; if its job has stopped, run `dataset "
        "sync` or `dataset abort`",
        open->output_path()));
  } else if (partition.outputs().empty() && !partition.is_expired() &&
             partition.pending_files().empty()) {
    problems.emplace_back("no output: run `dataset sync`, or `dataset expire` to give it up");
  }
  return problems;
}

}  // namespace rangesort::dataset
