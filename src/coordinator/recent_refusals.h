// A refused submission creates no job, and nobody reads the messages of a timer's command. The
// state keeps the newest refusal for an output and its late outputs, for the status page and the
// metrics.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "monitoring/cluster_snapshot.h"
#include "proto/client.pb.h"
#include "proto/state.pb.h"

namespace rangesort::coordinator {

// Returns what the reply to a submission changes in `state`, if anything. `submission` has its
// output_url and dataset. A refusal replaces the output's earlier one, and an acceptance or a
// finding that no file is late removes it.
std::optional<proto::Refusal> find_refusal_change(proto::Refusal submission,
                                                  const proto::ClientReply& reply,
                                                  const proto::PersistentState& state);

// Returns the refusals of the last day, oldest first.
std::vector<monitoring::Refusal> list_recent_refusals(const proto::PersistentState& state,
                                                      int64_t now_unix_ms);

}  // namespace rangesort::coordinator
