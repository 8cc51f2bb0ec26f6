// Decides what becomes of files whose content is known: the table "Source identity" of
// docs/datasets.md. Performs no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// A recorded file whose last content is that of a source.
struct HoldingFile {
  bool operator==(const HoldingFile&) const = default;

  std::string partition;
  std::string url;
};

// A source that the dataset has recorded, and that is no alias.
struct KnownSource {
  enum class State : uint8_t {
    kLive,     // Or expired.
    kClaimed,  // Another open transaction adds or retracts it.
    kWithdrawn,
    kReplaced,
    kRestored,  // Its content counts as new.
  };
  proto::SourceId id;
  std::string partition;
  proto::SourceRow row;
  State state = State::kLive;
  bool is_retractable = false;  // By the transaction that the classification is for.
  bool is_foreign = false;      // It is in another partition than the classified files.
  bool takes_aliases = true;    // Of that partition; see PartitionView::shares_sources.
  // Only if a file changes or overlaps it: the result of list_holding_files.
  std::vector<HoldingFile> holders;
  bool is_unlisted = false;  // The first of them has left the classified files' input.
};

struct FileFacts {
  const proto::SourceFile* file = nullptr;  // With its digest, unless it is empty.
  bool allows_overlap = false;              // A pattern of --allow-overlap matches it.
  // The command has its absolute URL in --allow-overlap, which admits it whatever its verdict. Only
  // with allows_overlap may it then share records with a live source.
  bool is_admitted = false;
  bool is_approved = true;    // If it is a change, the command has seen this content.
  bool is_orphaned = false;   // No source accounts for it, but its content may not be new.
  bool is_sortable = true;    // Otherwise new content stays pending, as late.
  bool is_moved = false;      // A declared move has left it behind, so it holds no source.
  bool is_reordered = false;  // It has the records of `previous`, in another order that counts.
  bool is_original = false;   // It is the first of the holders of `previous`.
  const std::string* ambiguity = nullptr;  // Why it may or may not be a correction.
  // The recorded verdict on its content: under its own URL, or else an overlap under another.
  const proto::PendingFile* recorded_entry = nullptr;
  bool is_acknowledged = false;           // Under its own URL.
  const KnownSource* previous = nullptr;  // What its URL had in this partition.
  // Live, claimed or withdrawn ones.
  std::vector<const KnownSource*> equal_sources;
  std::vector<const KnownSource*> overlapping_sources;  // Live or claimed ones.
  // A replaced or withdrawn one that it equals or overlaps, and that is no earlier version of it.
  const KnownSource* retracted_source = nullptr;
  const KnownSource* absent_source = nullptr;  // One that it may correct under another name.
  std::string overlapping_range_path;  // Below the root. Only for a file that matches no source.
};

struct ClassificationOptions {
  bool replaces_changed_files = false;
  bool keeps_duplicates = false;
  bool is_expired = false;
  bool are_files_distinct = false;  // They are all sortable, and compared with each other.
};

struct Verdict {
  enum class Kind : uint8_t {
    kSorted,
    kKeptDuplicate,  // Sorted only because duplicates are kept.
    kAlias,
    kPending,
  };
  bool is_sorted() const { return kind == Kind::kSorted || kind == Kind::kKeptDuplicate; }

  Kind kind = Kind::kSorted;
  // What an alias equals, or a pending file conflicts with: a source, or an earlier sorted file.
  const KnownSource* source = nullptr;
  std::optional<size_t> earlier_index = std::nullopt;
  proto::PendingFile::Reason reason = proto::PendingFile::LATE;
  bool repeats_entry = false;      // The file stays pending as its recorded_entry says.
  bool is_held = false;            // Only for a change: no correction can retract its old content.
  bool retracts_previous = false;  // Never for a pending file.
  bool is_moved = false;           // Only for an alias.
};

// Returns one verdict for each of `files`, which are in input order.
std::vector<Verdict> classify_files(std::span<const FileFacts> files,
                                    const ClassificationOptions& options);

// Returns whether `facts.previous` exists, and has the file's records.
bool has_previous_content(const FileFacts& facts);

// Leaves the `original` of a verdict with an earlier_index to the caller. Requires: the verdict is
// not kPending.
proto::SourceRow make_source_row(proto::SourceFile file, const Verdict& verdict,
                                 const proto::JobRequest& request);

// Requires: verdicts[index] is kPending.
proto::PendingFile make_pending_file(std::span<const FileFacts> files,
                                     std::span<const Verdict> verdicts, size_t index,
                                     const proto::JobRequest& request);

proto::Retraction make_retraction(const proto::SourceId& source, const proto::SourceRow& row,
                                  proto::Retraction::Kind kind);

// Returns one retraction for each source that the verdicts replace.
std::vector<proto::Retraction> list_replacements(std::span<const FileFacts> files,
                                                 std::span<const Verdict> verdicts);

}  // namespace rangesort::dataset
