#pragma once

#include <stop_token>

#include "proto/state.pb.h"

namespace rangesort::input {

// What a listing uses besides its request.
struct ListingContext {
  std::stop_token stop_token;
  // No file is read for a comparison if its version has a digest in this job's packed_inputs or
  // compared_files.
  const proto::JobRecord* job = &proto::JobRecord::default_instance();
};

}  // namespace rangesort::input
