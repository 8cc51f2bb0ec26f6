// Writes the records or the changes that `read` selects to standard output.
#pragma once

#include <vector>

#include "base/status.h"
#include "cli/commands.h"
#include "client/change_feed.h"
#include "output/duplicate_rule.h"

namespace rangesort::cli {

// Its references must outlive it. A read that is refused prints nothing.
class RecordPrinter {
 public:
  // With `feed`, prints its changes, and `reader` is only their description.
  RecordPrinter(const ReadOptions& options, const output::OutputReader& reader,
                const client::ChangeFeed* feed, const output::RecordSelection& selection,
                const std::optional<output::DuplicateRule>& duplicate_rule)
      : options_(options),
        reader_(reader),
        feed_(feed),
        selection_(selection),
        duplicate_rule_(duplicate_rule) {}

  Status print_raw_records() const;
  // Requires: the records have a fixed width.
  Status print_rows(output::RowFormat format, const std::vector<sort::KeyField>& columns) const;
  // Streams one object. An error, which may follow some records, is also its `error` member.
  Status print_json(const client::OutputUrls& urls) const;

 private:
  Result<output::ChangeEncoding> choose_raw_encoding() const;
  Status read_records(const output::RecordConsumer& consume) const;
  Status read_chunks(output::ChangeEncoding encoding, const output::RecordConsumer& consume) const;

  const ReadOptions& options_;
  const output::OutputReader& reader_;
  const client::ChangeFeed* const feed_;
  const output::RecordSelection& selection_;
  const std::optional<output::DuplicateRule>& duplicate_rule_;  // Not with a feed.
};

}  // namespace rangesort::cli
