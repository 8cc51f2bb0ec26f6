#include "cost_model_holder.h"

namespace rangesort::simulation {

bool StripeCache::touch_stripe(const Stripe& stripe) {
  const auto position = positions_.find(stripe);
  if (position == positions_.end()) return false;
  entries_.splice(entries_.begin(), entries_, position->second);
  return true;
}

void StripeCache::insert_stripe(const Stripe& stripe, double size_bytes, double capacity_bytes) {
  positions_[stripe] = entries_.emplace(entries_.begin(), stripe, size_bytes);
  for (used_bytes_ += size_bytes; used_bytes_ > capacity_bytes && !entries_.empty();
       entries_.pop_back()) {
    used_bytes_ -= entries_.back().second;
    positions_.erase(entries_.back().first);
  }
}

CostModelHolder::CostModelHolder(EventLoop& loop, const CostModel& costs, CostModelHost& host,
                                 uint64_t worker_id)
    : loop_(loop),
      costs_(costs),
      host_(host),
      worker_id_(worker_id),
      start_fraction_(static_cast<double>(loop.draw_integer(0, 999)) / 1000) {}

void CostModelHolder::add_run(double stored_bytes) {
  ++run_count_;
  stored_bytes_ += stored_bytes;
  host_.run_bytes += stored_bytes;
}

uint64_t CostModelHolder::get_read_bytes() const {
  return std::clamp(run::ReadCache::compute_read_bytes(cache_bytes_, run_count_),
                    run::ReadCache::kPageBytes, costs_.max_read_bytes);
}

uint64_t CostModelHolder::get_stripe_index(double position) const {
  return static_cast<uint64_t>(position * stored_bytes_ / run_count_) / get_read_bytes();
}

// Serving threads have priority over reducers, so they wait only for each other.
double CostModelHolder::reserve_response(int edge_count) {
  const double seconds =
      (costs_.fetch_request_cpu_seconds / 2 +
       run_count_ * (costs_.served_slice_cpu_seconds + edge_count * costs_.edge_cpu_seconds)) /
      host_.speed;
  return std::max(SharedResource().reserve_time(loop_, seconds),
                  host_.serving_threads.reserve_time(loop_, seconds / costs_.cpu_count));
}

void CostModelHolder::load_interval(KeyInterval interval, Action on_loaded) {
  const double size_bytes = (interval.upper - interval.lower) * stored_bytes_;
  sweep_totals_.served_bytes += size_bytes;
  if (is_fully_cached()) return on_loaded();
  const auto group_count =
      std::max<uint64_t>(divide_rounding_up(run_count_, costs_.max_load_range_count),
                         divide_rounding_up(std::llround(size_bytes), costs_.max_load_bytes));
  serve_request({interval, static_cast<uint32_t>(group_count), 0, std::move(on_loaded)});
}

std::vector<Stripe> CostModelHolder::list_uncached_stripes(const Request& request) {
  std::vector<Stripe> stripes;
  Stripe stripe{worker_id_, get_read_bytes(), request.group_index,
                get_stripe_index(request.interval.lower)};
  for (const uint64_t last_index = get_stripe_index(request.interval.upper);
       stripe.index <= last_index; ++stripe.index) {
    if (!read_cache_.touch_stripe(stripe)) stripes.push_back(stripe);
  }
  return stripes;
}

void CostModelHolder::serve_request(Request request) {
  if (list_uncached_stripes(request).empty()) return finish_group(std::move(request));
  next_pass_.push_back(std::move(request));
  if (!std::exchange(is_sweeping_, true)) loop_.schedule_action(0, [this] { advance_sweep(); });
}

void CostModelHolder::finish_group(Request request) {
  if (++request.group_index == request.group_count) return request.on_loaded();
  serve_request(std::move(request));
}

void CostModelHolder::start_pass() {
  pass_.swap(next_pass_);
  std::ranges::stable_sort(pass_, {}, [](const Request& entry) { return entry.interval.lower; });
  const auto start_index =
      static_cast<ptrdiff_t>(start_fraction_ * static_cast<double>(pass_.size()));
  std::rotate(pass_.begin(), pass_.begin() + start_index, pass_.end());
}

void CostModelHolder::advance_sweep() {
  while (!pass_.empty() || !next_pass_.empty()) {
    if (pass_.empty()) start_pass();
    Request request = std::move(pass_.front());
    pass_.pop_front();
    const std::vector<Stripe> stripes = list_uncached_stripes(request);
    if (stripes.empty()) {
      finish_group(std::move(request));
      continue;
    }
    const auto read_bytes = static_cast<double>(get_read_bytes());
    const double stripe_bytes = read_bytes * run_count_ / request.group_count;
    const double size_bytes = stripe_bytes * static_cast<double>(stripes.size());
    sweep_totals_.read_bytes += size_bytes;
    sweep_totals_.read_count += size_bytes / read_bytes;
    const double end_time_ms =
        host_.disks.reserve_time(loop_, costs_.compute_read_seconds(size_bytes, read_bytes) /
                                            costs_.compute_busy_disk_count());
    return loop_.schedule_action(compute_delay_ms(loop_, end_time_ms),
                                 [this, request = std::move(request), stripes, stripe_bytes] {
                                   for (const Stripe& stripe : stripes)
                                     read_cache_.insert_stripe(stripe, stripe_bytes,
                                                               static_cast<double>(cache_bytes_));
                                   finish_group(request);
                                   advance_sweep();
                                 });
  }
  is_sweeping_ = false;
}

// The indexes stay in the page cache if they fit.
double CostModelHolder::reserve_index_reads(double size_bytes) {
  if (is_fully_cached() || (query_read_bytes_ > 0 && size_bytes < costs_.page_cache_bytes))
    return 0;
  query_read_bytes_ += size_bytes;
  return host_.disks.reserve_time(loop_,
                                  costs_.compute_read_seconds(size_bytes, size_bytes / run_count_));
}

double CostModelHolder::reserve_block_reads(std::span<const KeyInterval> intervals) {
  if (is_fully_cached()) return 0;
  uint64_t stripe_count = 0;
  uint64_t unread_index = 0;
  for (const KeyInterval& interval : intervals) {
    const uint64_t begin_index = std::max(unread_index, get_stripe_index(interval.lower));
    unread_index = std::max(unread_index, get_stripe_index(interval.upper) + 1);
    stripe_count += unread_index - begin_index;
  }
  const auto read_count = static_cast<double>(stripe_count * run_count_);
  const double size_bytes =
      std::min(stored_bytes_, read_count * static_cast<double>(get_read_bytes()));
  query_read_bytes_ += size_bytes;
  // A query has one thread, so it uses one disk at a time.
  return host_.disks.reserve_time(
      loop_, costs_.compute_read_seconds(size_bytes, static_cast<double>(get_read_bytes())));
}

}  // namespace rangesort::simulation
