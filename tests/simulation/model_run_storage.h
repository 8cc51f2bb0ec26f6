#pragma once

#include <functional>
#include <map>
#include <string>

#include "model_input.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

class ModelWorker;
struct World;

inline constexpr const char* kRunStorageUrl = "s3://runs/storage";

// The objects of runs, and what workers do with them. Each object is one file of the world's
// storage, which the coordinator's cleanup deletes.
class ModelRunStorage {
 public:
  explicit ModelRunStorage(World& world) : world_(world) {}

  // Faults. An outage affects only workers.
  void start_outage(int64_t duration_ms);
  void fill_storage(int64_t duration_ms);
  // Deletes an object, or damages a block of it, which an attachment does not notice.
  void damage_object();

  // Runs the request in the background while `is_active`, which is first called on another fiber.
  void handle_request(ModelWorker& worker, const proto::RunStorageRequest& request,
                      const std::function<bool()>& is_active);

  // Returns the error with which a write of the worker fails now.
  Status check_write(const ModelWorker& worker) const;
  // Returns `run` as it is attached.
  RunPointer create_object(const std::string& directory_url, const StoredRun& run);
  // Tells the coordinator if the worker cannot read the blocks of its attached run.
  bool try_read_object(ModelWorker& worker, uint64_t run_set_id, const proto::StoredRun& run);

 private:
  struct Object {
    RunPointer run;
    bool has_damaged_block = false;
  };

  bool is_available(const ModelWorker& worker) const;
  // Waits as a client that retries does.
  void wait_for_storage(const ModelWorker& worker);
  Status check_read(const ModelWorker& worker, const std::string& url) const;
  void upload_run(ModelWorker& worker, const proto::RunStorageRequest& request, uint64_t name,
                  const std::function<bool()>& is_active);
  void attach_run(ModelWorker& worker, uint64_t run_set_id, const proto::StoredRun& run,
                  const std::function<bool()>& is_active);
  void report_read(ModelWorker& worker, uint64_t run_set_id, const proto::StoredRun& run,
                   const Status& status);

  World& world_;
  std::map<std::string, Object> objects_;  // By URL, also after their deletion.
  int64_t outage_end_ms_ = 0;
  int64_t full_until_ms_ = 0;
};

}  // namespace rangesort::simulation
