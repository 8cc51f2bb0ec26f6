#include "faults.h"

namespace rangesort::simulation {
namespace {

// A slowdown of 20 delays a thread by up to 3 s, as measured on VMs whose host is overcommitted.
constexpr double kSchedulingDelayMsPerSlowdown = 150;

void report_lost_connectivity(World& world, Node node, int64_t duration_ms) {
  world.losses.handle_unreachable_holder(node, duration_ms);
  world.losses.handle_isolated_reducer(node, duration_ms);
}

}  // namespace

std::vector<ModelWorker*> get_all_workers(World& world) {
  std::vector<ModelWorker*> workers;
  for (const auto& worker : world.workers) workers.push_back(worker.get());
  return workers;
}

void isolate_workers(World& world, Workers workers, int64_t duration_ms, bool cuts_coordinators) {
  const size_t worker_count = world.workers.size();
  const size_t peer_count = worker_count + (cuts_coordinators ? world.coordinators.size() : 0);
  for (const ModelWorker* worker : workers) {
    report_lost_connectivity(world, worker->get_node(), duration_ms);
  }
  for (Node peer = 0; peer < peer_count; ++peer) {
    if (std::ranges::count(workers, peer, &ModelWorker::get_node) > 0) continue;
    for (const ModelWorker* worker : workers) {
      world.network.cut_link(worker->get_node(), peer, duration_ms);
      world.network.cut_link(peer, worker->get_node(), duration_ms);
    }
    // Unless the isolated workers are a minority, either side is the unreachable one.
    if (peer < worker_count && 2 * workers.size() >= worker_count) {
      report_lost_connectivity(world, peer, duration_ms);
    }
  }
}

void cut_link(World& world, Node source, Node destination, int64_t duration_ms) {
  world.network.cut_link(source, destination, duration_ms);
  if (source == destination || std::max(source, destination) >= world.workers.size()) return;
  report_lost_connectivity(world, source, duration_ms);
  report_lost_connectivity(world, destination, duration_ms);
}

void block_outbound_fetches(World& world, ModelWorker& worker, int64_t duration_ms) {
  int64_t& end_ms = worker.get_hardware().outbound_blocked_until_ms;
  end_ms = std::max(end_ms, world.loop.get_time() + duration_ms);
  world.losses.handle_isolated_reducer(worker.get_node(), duration_ms);
}

void block_inbound_fetches(World& world, ModelWorker& worker, int64_t duration_ms) {
  int64_t& end_ms = worker.get_hardware().inbound_blocked_until_ms;
  end_ms = std::max(end_ms, world.loop.get_time() + duration_ms);
  world.losses.handle_unreachable_holder(worker.get_node(), duration_ms);
}

void stall_all_disks(World& world, int64_t duration_ms) {
  for (const auto& worker : world.workers) worker->get_hardware().disk.stall_for(duration_ms);
}

void slow_all_disks(World& world, double factor) {
  for (const auto& worker : world.workers) worker->get_hardware().disk.set_slowdown(factor);
}

void slow_all_links(World& world, double factor) {
  for (Host& host : world.hosts) {
    host.inbound_link.set_slowdown(factor);
    host.outbound_link.set_slowdown(factor);
  }
}

void saturate_all_processors(World& world, double factor) {
  for (const auto& worker : world.workers) {
    Hardware& hardware = worker->get_hardware();
    hardware.processor.set_slowdown(factor);
    hardware.max_scheduling_delay_ms =
        static_cast<int64_t>((factor - 1) * kSchedulingDelayMsPerSlowdown);
  }
}

}  // namespace rangesort::simulation
