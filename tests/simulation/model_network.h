// Connections that behave like TCP: ordered, delayed by cuts, and losing a suffix when reset.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "event_loop.h"

namespace rangesort::simulation {

// Workers are numbered from 0, and the coordinators follow them.
inline constexpr Node kStorageNode = 10'000;
inline constexpr Node kClientNode = 10'001;

// One direction of a connection.
struct Channel {
  Node source = 0;
  ProcessPointer receiver;
  std::vector<Action> deliveries;
};

class ModelNetwork {
 public:
  explicit ModelNetwork(EventLoop& loop) : loop_(loop) {}

  // Drops the packets from `source` to `destination`.
  void cut_link(Node source, Node destination, int64_t duration_ms);
  // Whether packets pass in both directions.
  bool is_connected(Node first, Node second) const {
    return get_remaining_cut_ms(first, second) == 0 && get_remaining_cut_ms(second, first) == 0;
  }
  void set_late_percent(int64_t percent) { late_percent_ = percent; }

  // Runs `delivery` in the receiver, after the channel's earlier deliveries.
  void send_message(const std::shared_ptr<Channel>& channel, Action delivery);

 private:
  int64_t get_remaining_cut_ms(Node source, Node destination) const;
  void schedule_delivery(const std::shared_ptr<Channel>& channel, int64_t delay_ms);

  EventLoop& loop_;
  absl::flat_hash_map<std::pair<Node, Node>, int64_t> cut_ends_ms_;
  int64_t last_cut_end_ms_ = 0;
  int64_t late_percent_ = 0;
};

}  // namespace rangesort::simulation
