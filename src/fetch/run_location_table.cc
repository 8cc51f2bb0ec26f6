#include "fetch/run_location_table.h"

#include <absl/container/flat_hash_map.h>

#include "proto/worker.pb.h"

namespace rangesort::fetch {
namespace {

// Far above any cluster. It bounds the table that one invalid index can allocate.
constexpr uint32_t kMaxHolderCount = 1 << 20;

}  // namespace

RunLocationTable::RunLocationTable(uint64_t seal_hash, uint32_t run_count)
    : seal_hash_(seal_hash), run_count_(run_count) {
  current_.run_holders.resize(run_count);
}

Status RunLocationTable::apply_update(const proto::RunLocations& update) {
  if (update.seal_hash() != seal_hash_) return {};
  absl::flat_hash_map<uint32_t, RunHolder> new_holders;
  for (const proto::RunLocations::Holder& holder : update.holders()) {
    const Result<net::Address> address = net::parse_address(holder.address());
    if (!address.ok() || holder.worker_id().empty() || holder.holder_index() >= kMaxHolderCount) {
      return make_error(StatusCode::kDataLoss,
                        "invalid holder: holder_index={} worker_id='{}' address='{}'",
                        holder.holder_index(), holder.worker_id(), holder.address());
    }
    new_holders[holder.holder_index()] = {holder.worker_id(), *address};
  }

  const MutexLock lock(&mutex_);
  std::vector<RunHolder>& holders = current_.holders;
  for (const proto::RunLocations::Location& location : update.locations()) {
    if (location.run_id() >= run_count_) {
      return make_error(StatusCode::kDataLoss, "run_id={} is not below run_count={}",
                        location.run_id(), run_count_);
    }
    for (const uint32_t index : location.holder_indexes()) {
      if (!new_holders.contains(index) &&
          (index >= holders.size() || holders[index].worker_id.empty())) {
        return make_error(StatusCode::kDataLoss, "run_id={} has undefined holder_index={}",
                          location.run_id(), index);
      }
    }
  }
  for (auto& [index, holder] : new_holders) {
    if (index >= holders.size()) holders.resize(index + 1);
    holders[index] = std::move(holder);
  }
  for (const proto::RunLocations::Location& location : update.locations()) {
    current_.run_holders[location.run_id()].assign(location.holder_indexes().begin(),
                                                   location.holder_indexes().end());
  }
  snapshot_.reset();
  version_ = ++current_.version;
  return {};
}

std::shared_ptr<const RunLocationSnapshot> RunLocationTable::get_snapshot() const {
  const MutexLock lock(&mutex_);
  if (snapshot_ == nullptr) snapshot_ = std::make_shared<RunLocationSnapshot>(current_);
  return snapshot_;
}

}  // namespace rangesort::fetch
