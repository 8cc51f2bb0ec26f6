// The file `worker_id` of a scratch subdirectory: a random seed, then its owner. Release 1.2 writes
// and reads only the seed.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace rangesort::worker {

// The cluster whose worker last locked a subdirectory.
struct ScratchOwner {
  uint64_t cluster_hash = 0;
  std::chrono::seconds run_retention{};  // Zero until a coordinator has named it.
};

uint64_t hash_cluster_name(std::string_view cluster_name);

std::string get_identity_path(const std::string& directory_path);

// Creates the seed if it is absent. The host name and the path enter the id, so that a copy of a
// directory is another worker.
Result<std::string> load_worker_id(const std::string& directory_path);

// Reserves the id of a subdirectory on this host until the result is closed. Unlike a file lock,
// that outlasts a remount. Returns kAlreadyExists if a running worker has reserved it.
Result<FileDescriptor> reserve_worker_id(const std::string& directory_path);

// Returns nothing if the file is unreadable or names no owner.
std::optional<ScratchOwner> read_scratch_owner(const std::string& directory_path);
Status write_scratch_owner(const std::string& directory_path, const ScratchOwner& owner);

}  // namespace rangesort::worker
