// Conversions of cuts to and from their messages.
#pragma once

#include <vector>

#include "proto/job.pb.h"
#include "sort/cut.h"

namespace rangesort::sort {

inline Cut read_cut_message(const proto::Cut& message) {
  return {message.key(), message.run_id(), message.ordinal()};
}

inline std::vector<Cut> read_cut_messages(
    const google::protobuf::RepeatedPtrField<proto::Cut>& messages) {
  std::vector<Cut> cuts;
  cuts.reserve(messages.size());
  for (const proto::Cut& message : messages) cuts.push_back(read_cut_message(message));
  return cuts;
}

inline proto::Cut make_cut_message(const Cut& cut) {
  proto::Cut message;
  message.set_key(cut.key);
  message.set_run_id(cut.run_id);
  message.set_ordinal(cut.ordinal);
  return message;
}

}  // namespace rangesort::sort
