// The scratch reads of a projection: each holder's read cache and sweep.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "cost_model.h"
#include "run/read_cache.h"

namespace rangesort::simulation {

// Keys are uniform, so an interval of [0, 1] is the same fraction of every run.
struct KeyInterval {
  double lower = 0;
  double upper = 1;
};

// A *stripe* is one aligned read at the same position of each run in a group of runs.
struct Stripe {
  uint64_t worker_id;
  uint64_t read_bytes;
  uint32_t group_index;
  uint64_t index;

  bool operator<(const Stripe& other) const {
    return std::tie(worker_id, read_bytes, group_index, index) <
           std::tie(other.worker_id, other.read_bytes, other.group_index, other.index);
  }
};

// Evicts the least recently used stripe.
class StripeCache {
 public:
  // Returns whether `stripe` is cached, and if so marks it as used.
  bool touch_stripe(const Stripe& stripe);
  void insert_stripe(const Stripe& stripe, double size_bytes, double capacity_bytes);

 private:
  using Entries = std::list<std::pair<Stripe, double>>;
  double used_bytes_ = 0;
  Entries entries_;  // The most recently used is first.
  std::map<Stripe, Entries::iterator> positions_;
};

struct CostModelHost {
  double speed;
  double run_bytes = 0;  // Runs are read from the disks if they exceed the page cache.
  SharedResource processor, serving_threads, inbound_link, outbound_link, store, disks;
};

struct ReadTotals {
  double read_count = 0;
  double read_bytes = 0;
  double served_bytes = 0;
};

// The runs of one worker. Follows fetch::DiskSweep, with the real read sizes.
class CostModelHolder {
 public:
  CostModelHolder(EventLoop& loop, const CostModel& costs, CostModelHost& host, uint64_t worker_id);

  void add_run(double stored_bytes);
  bool has_runs() const { return run_count_ > 0; }
  // The open connections take their memory from the read cache.
  void set_connection_count(uint64_t count) {
    cache_bytes_ = costs_.get_fetch_limits().get_read_cache_bytes(count);
  }
  // Returns the time at which the serving threads have sent a slice of each run.
  double reserve_response(int edge_count);
  // Calls `on_loaded` once a cache has had `interval` of every run, possibly at once.
  void load_interval(KeyInterval interval, Action on_loaded);
  // Returns the time at which a query has read the increasing `intervals` of one run after another.
  double reserve_block_reads(std::span<const KeyInterval> intervals);
  // The same for the key indexes, which have `size_bytes` together.
  double reserve_index_reads(double size_bytes);

  const ReadTotals& get_sweep_totals() const { return sweep_totals_; }
  double get_query_read_bytes() const { return query_read_bytes_; }

 private:
  // A response loads a bounded group of runs at a time, and then queues again for the next.
  struct Request {
    KeyInterval interval;
    uint32_t group_count;
    uint32_t group_index;
    Action on_loaded;
  };

  bool is_fully_cached() const { return host_.run_bytes <= costs_.page_cache_bytes; }
  uint64_t get_read_bytes() const;
  uint64_t get_stripe_index(double position) const;
  std::vector<Stripe> list_uncached_stripes(const Request& request);
  void serve_request(Request request);
  void finish_group(Request request);
  void start_pass();
  void advance_sweep();

  EventLoop& loop_;
  const CostModel& costs_;
  CostModelHost& host_;
  const uint64_t worker_id_;
  const double start_fraction_;
  uint32_t run_count_ = 0;
  double stored_bytes_ = 0;
  uint64_t cache_bytes_ = costs_.get_fetch_limits().get_read_cache_bytes(0);
  StripeCache read_cache_;
  std::deque<Request> pass_, next_pass_;
  bool is_sweeping_ = false;
  ReadTotals sweep_totals_;
  double query_read_bytes_ = 0;
};

}  // namespace rangesort::simulation
