// A disk, a processor, a link or a store: serves requests in arrival order, so that each waits
// longer as the load grows. Slowdowns and stalls also apply to the requests already queued.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "event_loop.h"

namespace rangesort::simulation {

class ModelResource {
 public:
  // One request. Its times are on the resource's work clock.
  class Reservation {
   public:
    // Returns the time until completion, unless the resource's speed changes.
    int64_t get_remaining_ms() const {
      const double work_ms = end_ms_ - resource_->get_work_time();
      if (work_ms <= 0) return 0;
      return resource_->get_remaining_stall_ms() +
             static_cast<int64_t>(std::ceil(work_ms * resource_->slowdown_));
    }
    // Real devices interleave requests, so waiting in the queue counts as progress.
    double get_progress() const {
      const double now_ms = resource_->get_work_time();
      return now_ms >= end_ms_ ? 1 : (now_ms - request_ms_) / (end_ms_ - request_ms_);
    }
    bool is_stalled() const { return resource_->is_stalled() && get_remaining_ms() > 0; }
    // Returns whether the resource is working on this request, or has finished it.
    bool has_started() const { return resource_->get_work_time() >= start_ms_ && !is_stalled(); }

   private:
    friend class ModelResource;
    const ModelResource* resource_ = nullptr;
    double request_ms_ = 0;
    double start_ms_ = 0;
    double end_ms_ = 0;
  };

  ModelResource(const EventLoop& loop, double bytes_per_ms)
      : loop_(loop), bytes_per_ms_(bytes_per_ms), base_time_ms_(loop.get_time()) {}

  // `overhead_ms` is work that does not depend on `size_bytes`, such as seeks.
  Reservation reserve_work(uint64_t size_bytes, double overhead_ms = 0) {
    Reservation reservation;
    reservation.resource_ = this;
    reservation.request_ms_ = get_work_time();
    reservation.start_ms_ = std::max(queue_end_ms_, reservation.request_ms_);
    reservation.end_ms_ = queue_end_ms_ =
        reservation.start_ms_ + overhead_ms + static_cast<double>(size_bytes) / bytes_per_ms_;
    return reservation;
  }

  double get_slowdown() const { return slowdown_; }
  void set_slowdown(double factor) {
    stall_for(0);
    slowdown_ = factor;
  }

  // The work clock stops during a stall, and runs at 1 / slowdown_ of simulated time otherwise.
  double get_work_time() const {
    return base_work_ms_ +
           static_cast<double>(std::max<int64_t>(0, loop_.get_time() - base_time_ms_)) / slowdown_;
  }

  bool is_stalled() const { return get_remaining_stall_ms() > 0; }
  void stall_for(int64_t duration_ms) {
    base_work_ms_ = get_work_time();
    base_time_ms_ = std::max(base_time_ms_, loop_.get_time() + duration_ms);
  }

 private:
  int64_t get_remaining_stall_ms() const {
    return std::max<int64_t>(0, base_time_ms_ - loop_.get_time());
  }

  const EventLoop& loop_;
  double bytes_per_ms_;
  double slowdown_ = 1;
  int64_t base_time_ms_;  // The work clock shows base_work_ms_ until this time.
  double base_work_ms_ = 0;
  double queue_end_ms_ = 0;
};

using Reservation = ModelResource::Reservation;

}  // namespace rangesort::simulation
