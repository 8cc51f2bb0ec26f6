// A refused submission creates no job, and nobody reads the messages of a timer's command. This
// keeps such refusals for the status page and the metrics.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "monitoring/cluster_snapshot.h"
#include "proto/client.pb.h"

namespace rangesort::coordinator {

// Holds the newest refusal for an output and its late outputs. Not thread-safe.
class RecentRefusals {
 public:
  // Notes the reply to a submission. A refusal replaces the output's earlier one, and an acceptance
  // or a finding that no file is late removes it.
  void record_reply(const std::string& output_url, const proto::ClientReply& reply, SteadyTime now);

  // Returns the refusals of the last day, oldest first.
  std::vector<monitoring::Refusal> list_refusals(SteadyTime now) const;

 private:
  struct Entry {
    SteadyTime time;
    monitoring::Refusal refusal;
  };

  std::deque<Entry> entries_;
};

}  // namespace rangesort::coordinator
