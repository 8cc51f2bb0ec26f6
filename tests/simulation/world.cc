#include "world.h"

#include "model_client.h"
#include "model_coordinator.h"
#include "model_worker.h"

namespace rangesort::simulation {

World* World::current = nullptr;

World::World(uint64_t seed, bool prints_trace, absl::FunctionRef<WorldShape(EventLoop&)> draw_shape)
    : loop(seed), is_traced(prints_trace), shape(draw_shape(loop)) {
  current = this;
  // A busier scheduler thread takes more events at once.
  loop.set_max_wake_delay_ms(2 + shape.worker_count / 10);
  const double link_bytes_per_ms = kLinkBytesPerMs * static_cast<double>(shape.workers_per_host);
  for (int64_t index = 0; index < shape.worker_count; ++index) {
    if (index % shape.workers_per_host == 0) {
      hosts.push_back({{loop, link_bytes_per_ms}, {loop, link_bytes_per_ms}});
    }
    const bool is_large =
        index == 0 ? shape.large_worker_percent > 0 : loop.draw_percent(shape.large_worker_percent);
    workers.push_back(
        std::make_unique<ModelWorker>(*this, index, hosts.size() - 1,
                                      is_large ? kLargeWorkerMemoryBytes : kMinWorkerMemoryBytes));
    hosts.back().workers.push_back(workers.back().get());
  }
  for (int64_t index = 0; index < shape.coordinator_count; ++index) {
    coordinators.push_back(std::make_unique<ModelCoordinator>(*this, shape.worker_count + index));
    coordinators.back()->start_process(/*standby=*/index > 0);
  }
  for (const auto& worker : workers) worker->start_process();
}

World::~World() { loop.kill_all_fibers(); }

void World::record_event(std::string_view name, std::string_view details) {
  auto entry = event_counts.find(name);
  if (entry == event_counts.end()) entry = event_counts.emplace(name, 0).first;
  ++entry->second;
  if (handle_event) handle_event(name);
  if (is_traced) fmt::print("{:7} {} {}\n", loop.get_time() - start_ms, name, details);
}

}  // namespace rangesort::simulation
