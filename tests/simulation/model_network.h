// Connections that behave like TCP: ordered, delayed by cuts, and losing a suffix when reset.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <utility>

#include "event_loop.h"

namespace rangesort::simulation {

using Node = size_t;
inline constexpr Node kStorageNode = 1000;

// One direction of a connection.
struct Channel {
  Node source = 0;
  Node destination = 0;
  ProcessPointer receiver;
  std::deque<Action> deliveries;
};

class ModelNetwork {
 public:
  explicit ModelNetwork(EventLoop& loop) : loop_(loop) {}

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
  std::map<std::pair<Node, Node>, int64_t> cut_ends_ms_;
  int64_t late_percent_ = 0;
};

}  // namespace rangesort::simulation
