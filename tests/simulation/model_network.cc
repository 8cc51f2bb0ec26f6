#include "model_network.h"

#include <algorithm>

namespace rangesort::simulation {

void ModelNetwork::cut_link(Node source, Node destination, int64_t duration_ms) {
  if (source == destination) return;
  int64_t& end_ms = cut_ends_ms_[{source, destination}];
  end_ms = std::max(end_ms, loop_.get_time() + duration_ms);
  last_cut_end_ms_ = std::max(last_cut_end_ms_, end_ms);
}

int64_t ModelNetwork::get_remaining_cut_ms(Node source, Node destination) const {
  if (loop_.get_time() >= last_cut_end_ms_) return 0;
  const auto cut = cut_ends_ms_.find({source, destination});
  return cut == cut_ends_ms_.end() ? 0 : std::max<int64_t>(0, cut->second - loop_.get_time());
}

void ModelNetwork::send_message(const std::shared_ptr<Channel>& channel, Action delivery) {
  channel->deliveries.push_back(std::move(delivery));
  if (channel->deliveries.size() > 1) return;
  schedule_delivery(channel, loop_.draw_integer(0, loop_.draw_percent(late_percent_) ? 3000 : 3));
}

void ModelNetwork::schedule_delivery(const std::shared_ptr<Channel>& channel, int64_t delay_ms) {
  loop_.schedule_action(delay_ms, [this, channel] {
    const int64_t cut_ms = get_remaining_cut_ms(channel->source, channel->receiver->node);
    if (cut_ms > 0) return schedule_delivery(channel, cut_ms + loop_.draw_integer(0, 200));
    for (Action& delivery : channel->deliveries) {
      loop_.schedule_action(channel->receiver, 0, std::move(delivery));
    }
    channel->deliveries.clear();
  });
}

}  // namespace rangesort::simulation
