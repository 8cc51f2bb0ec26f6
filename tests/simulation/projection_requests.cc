#include "projection_requests.h"

#include <algorithm>

#include "base/parallel.h"
#include "output/block_checksums.h"
#include "storage/parallel_listing.h"

namespace rangesort::simulation {
namespace {

using Kind = scheduler::OutputOperation::Kind;

constexpr uint64_t kPageKeyCount = 1000;
constexpr double kMaxLoggedChecksumBytes = 16 * kMiB;  // As in src/output/checksum_staging.cc.

// Requests that each need the reply to the previous one. Concurrent requests count as the slowest.
struct RoundTrips {
  double read_count = 0;   // GET, HEAD or DELETE.
  double write_count = 0;  // PUT or POST.
  double list_count = 0;   // Of a few keys.
};

double compute_seconds(const CostModel& costs, const RoundTrips& trips) {
  const RequestLatencies& latencies = costs.request_latencies;
  return trips.read_count * latencies.read_seconds + trips.write_count * latencies.write_seconds +
         trips.list_count * latencies.list_seconds;
}

// The pages of large listings.
struct Pages {
  uint64_t serial_count = 0;  // Of the longest sequence.
  uint64_t total_count = 0;
};

double compute_page_seconds(const CostModel& costs, const Pages& pages) {
  const RequestLatencies& latencies = costs.request_latencies;
  return latencies.page_seconds *
         std::max(static_cast<double>(pages.serial_count),
                  static_cast<double>(pages.total_count) / latencies.max_page_concurrency);
}

// Returns the pages of a listing whose keys are known, and which therefore requests them together.
Pages count_known_pages(uint64_t key_count) {
  const auto get_url = [](size_t index) { return std::to_string(index); };
  const uint64_t page_count = storage::choose_page_ends(key_count, get_url).size() + 1;
  return {divide_rounding_up(page_count, kStorageConcurrency), page_count};
}

// A range of a large output has its block checksums in a file of its own.
uint64_t count_range_keys(uint64_t range_count, double output_bytes) {
  const double checksum_bytes = output_bytes / output::kMaxBlockBytes * output::kBlockChecksumBytes;
  return range_count * (checksum_bytes > kMaxLoggedChecksumBytes ? 2 : 1);
}

// The outputs of a merge are those of a dataset, so each range also has a source column. Several
// outputs are listed at once, but the pages of each in succession, also when they are known.
Pages count_input_pages(const Scenario& scenario, bool are_files_known) {
  const uint64_t output_count = scenario.sorted_output_count;
  if (output_count == 0) {
    const uint64_t page_count = divide_rounding_up(scenario.input_file_count, kPageKeyCount);
    return are_files_known ? count_known_pages(scenario.input_file_count)
                           : Pages{page_count, page_count};
  }
  const uint64_t range_count = scenario.input_file_count / output_count;
  const uint64_t page_count = divide_rounding_up(
      range_count +
          count_range_keys(range_count, scenario.input_bytes / static_cast<double>(output_count)),
      kPageKeyCount);
  return {page_count * divide_rounding_up(output_count, kStorageConcurrency),
          page_count * output_count};
}

// Returns the time of the requests before and after the pages of the input's listing.
double compute_listing_overhead_seconds(const Scenario& scenario) {
  // The search for checksum files beside the input.
  const double search_seconds = compute_seconds(scenario.costs, {.list_count = 1});
  if (scenario.sorted_output_count == 0) return search_seconds;
  // The dataset's first entry, checkpoints, log and entries, and then each output's manifest.
  const auto manifest_round_count =
      static_cast<double>(divide_rounding_up(scenario.sorted_output_count, kStorageConcurrency));
  return search_seconds +
         compute_seconds(scenario.costs, {.read_count = 1 + manifest_round_count, .list_count = 3});
}

double compute_listing_seconds(const Scenario& scenario, bool are_files_known) {
  return compute_listing_overhead_seconds(scenario) +
         compute_page_seconds(scenario.costs, count_input_pages(scenario, are_files_known));
}

// Only the submission lists the outputs of a dataset's version.
bool relists_input(const Scenario& scenario) {
  return scenario.sorted_output_count == 0 || scenario.relists_sorted_outputs;
}

// The input and the staged files are listed concurrently, so their pages share the store.
double compute_check_seconds(const Scenario& scenario, uint32_t range_count) {
  const CostModel& costs = scenario.costs;
  const Pages input_pages = count_input_pages(scenario, /*are_files_known=*/true);
  const Pages staged_pages = count_known_pages(count_range_keys(range_count, scenario.input_bytes));
  const double permit_seconds = compute_seconds(costs, {.read_count = 1, .write_count = 1});
  if (!relists_input(scenario)) return permit_seconds + compute_page_seconds(costs, staged_pages);
  const double overhead_seconds = compute_listing_overhead_seconds(scenario);
  return std::max(
      {overhead_seconds + compute_page_seconds(costs, input_pages),
       permit_seconds + compute_page_seconds(costs, staged_pages),
       std::min(overhead_seconds, permit_seconds) +
           compute_page_seconds(costs, {0, input_pages.total_count + staged_pages.total_count})});
}

}  // namespace

double get_append_seconds(const CostModel& costs) {
  return compute_seconds(costs, {.read_count = 1, .write_count = 1});
}

double compute_submission_seconds(const Scenario& scenario) {
  // A sort lists its output and reads the heads of some files. The client of an export first
  // opens the dataset and finds its outputs, and the coordinator then reads their manifests.
  const RoundTrips trips = scenario.sorted_output_count == 0
                               ? RoundTrips{.read_count = 1, .list_count = 1}
                               : RoundTrips{.read_count = 1, .list_count = 5};
  return compute_seconds(scenario.costs, trips) +
         compute_listing_seconds(scenario, /*are_files_known=*/false);
}

double compute_operation_seconds(const Scenario& scenario, Kind kind, uint32_t range_count) {
  const CostModel& costs = scenario.costs;
  if (kind == Kind::kListInput)
    return relists_input(scenario) ? compute_listing_seconds(scenario, /*are_files_known=*/true)
                                   : 0;
  if (kind == Kind::kCheck) return compute_check_seconds(scenario, range_count);
  if (kind == Kind::kPublish) return compute_seconds(costs, {.read_count = 4, .write_count = 4});
  if (kind == Kind::kCleanUp) return compute_seconds(costs, {.read_count = 1, .list_count = 1});
  RS_CHECK(kind == Kind::kPrepare);  // No projected job writes to a dataset.
  // The jobs that wrote a merge's input have already probed the store.
  return compute_seconds(costs, scenario.sorted_output_count == 0
                                    ? RoundTrips{.read_count = 4, .write_count = 4}
                                    : RoundTrips{.read_count = 2, .write_count = 1});
}

}  // namespace rangesort::simulation
