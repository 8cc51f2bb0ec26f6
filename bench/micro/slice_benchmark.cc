// Usage: slice_benchmark DIRECTORY [DISTRIBUTION]...
// Plays one holder of a job of 500 GB, with 2,000 ranges of 4 windows, and its reducers, without a
// socket. The hints come from a sample of all records, and then from one of the start of each file,
// as for gzip input. Prints the sizes of the runs and the responses as percentages of the records,
// and the CPU nanoseconds for each record.
#include <fmt/format.h>

#include <filesystem>
#include <random>

#include "fetch/fetch_decoder.h"
#include "fetch/fetch_limits.h"
#include "fetch/fetch_response.h"
#include "measurement.h"
#include "run/run_writer.h"
#include "sort/cut_message.h"
#include "sort/record_merger.h"
#include "tools/generator.h"

namespace rangesort {
namespace {

constexpr uint64_t kJobBytes = 500'000'000'000;
constexpr size_t kRangeCount = 2000;
constexpr size_t kWindowsPerRange = 4;
constexpr size_t kSamplesPerWindow = 200;
constexpr uint32_t kRunCount = 12;
constexpr uint64_t kMaxRunBytes = 150'000'000;

class Dataset {
 public:
  explicit Dataset(const tools::Distribution& distribution)
      : layout(sort::RecordLayout::parse(distribution.key, distribution.record_size).value()),
        distribution_(distribution),
        record_count_(kJobBytes / distribution.record_size) {
    const std::vector<proto::Task> tasks =
        tools::plan_generate_tasks({"/", kJobBytes, std::string(distribution.name)}).value();
    for (const proto::Task& task : tasks) {
      const proto::GenerateTask& file = task.generate();
      files_.push_back({1, file.record_size(), record_count_, file.file_index(), file.file_count(),
                        file.first_record_index(), file.record_count()});
    }
    std::ranges::sort(files_, {}, &tools::DatasetParameters::file_index);
  }

  // Returns the cuts between all windows.
  std::vector<sort::Cut> sample_cuts(bool reads_file_starts) const {
    std::vector<std::string> keys(kRangeCount * kWindowsPerRange * kSamplesPerWindow);
    std::vector<std::byte> record(layout.get_record_size());
    const uint64_t stride = record_count_ / keys.size();
    for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
      const tools::DatasetParameters& file = find_file(key_index * stride);
      const uint64_t offset = key_index * stride - file.file_first_record_index;
      distribution_.fill_records(
          file, file.file_first_record_index + offset / (reads_file_starts ? stride : 1), record);
      keys[key_index] = layout.get_normalized_key(record.data());
    }
    std::ranges::sort(keys);
    std::vector<sort::Cut> cuts;
    for (size_t index = kSamplesPerWindow; index < keys.size(); index += kSamplesPerWindow) {
      if (cuts.empty() || cuts.back().key != keys[index]) cuts.push_back({keys[index]});
    }
    return cuts;
  }

  // Returns the sorted records of the run that holds a random record.
  std::vector<std::byte> generate_run(uint64_t seed) const {
    const uint64_t index = std::mt19937_64(seed)() % record_count_;
    const tools::DatasetParameters& file = find_file(index);
    const uint64_t capacity = kMaxRunBytes / file.record_size;
    const uint64_t offset = (index - file.file_first_record_index) / capacity * capacity;
    const uint64_t count = std::min(capacity, file.file_record_count - offset);
    std::vector<std::byte> records(count * file.record_size);
    std::vector<std::byte> sorted_records(records.size());
    std::vector<std::byte> workspace(count * kSortBytesPerRecord);
    distribution_.fill_records(file, file.file_first_record_index + offset, records);
    RS_CHECK(
        sort::make_record_sorter(layout, records, workspace)->read_records(sorted_records).ok());
    return sorted_records;
  }

  const sort::RecordLayout layout;

 private:
  const tools::DatasetParameters& find_file(uint64_t record_index) const {
    return std::ranges::upper_bound(files_, record_index, {},
                                    &tools::DatasetParameters::file_first_record_index)[-1];
  }

  const tools::Distribution& distribution_;
  const uint64_t record_count_;
  std::vector<tools::DatasetParameters> files_;
};

struct Holder final : fetch::RunSource {
  Result<std::shared_ptr<const run::RunReader>> get_run_reader(uint64_t, uint32_t run_id) override {
    return readers[run_id];
  }
  void report_lost_run(uint64_t, uint32_t, const run::RunReader*, const Status& reason) override {
    RS_CHECK(reason.ok());
  }

  run::RunIndexCache index_cache{5 * kMiB};
  run::ReadCache read_cache{{[] { return 8 * kMiB; }}};
  std::vector<std::shared_ptr<const run::RunReader>> readers;
  std::vector<uint64_t> run_names;
};

// Sums over all runs.
struct Totals {
  uint64_t record_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t sent_bytes = 0;
  std::clock_t write_time = 0;
  std::clock_t serve_time = 0;
  std::clock_t decode_time = 0;
};

void write_runs(const Dataset& dataset, std::vector<sort::Cut> hints, const std::string& directory,
                Holder& holder, Totals& totals) {
  const auto plan =
      std::make_shared<run::RunPlan>(run::RunPlan{dataset.layout, 1, std::move(hints)});
  for (size_t index = 1; index <= plan->partition_cuts.size(); ++index) {
    plan->is_inner_cut.push_back(index % kWindowsPerRange != 0);
  }
  const AlignedBuffer staging = AlignedBuffer::allocate(8 * kMiB).value();
  for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
    const std::vector<std::byte> records = dataset.generate_run(run_id);
    const std::span<const std::byte> slice = records;
    const run::RunWriteOptions options = {
        .path = fmt::format("{}/run-{}", directory, run_id),
        .name = holder.run_names.emplace_back(run_id),
        .unit_count = records.size() / dataset.layout.get_record_size(),
        .staging = staging.get_span()};
    totals.write_time -= std::clock();
    totals.stored_bytes +=
        run::write_run(*plan, options, *sort::make_record_merger(dataset.layout, {&slice, 1}))
            ->stored_bytes;
    totals.write_time += std::clock();
    totals.record_count += options.unit_count;
    holder.readers.push_back(run::RunReader::open(options.path, plan, {options.name, run_id},
                                                  holder.index_cache, &holder.read_cache)
                                 .value());
    std::filesystem::remove(options.path);
  }
}

void fetch_ranges(const std::vector<sort::Cut>& cuts, uint32_t record_size, Holder& holder,
                  Totals& totals) {
  fetch::DiskSweep sweep(holder, 0, 1);
  std::vector<std::byte> memory(kMaxRunBytes * kRunCount / 4);
  std::vector<std::byte> buffer(fetch::kSendBufferBytes);
  std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
  uint64_t received_count = 0;
  for (size_t begin = 0; begin <= cuts.size(); begin += kWindowsPerRange) {
    const size_t end = std::min(begin + kWindowsPerRange, cuts.size() + 1);
    proto::FetchRequest request;
    proto::Interval& interval = *request.mutable_interval();
    if (begin > 0) *interval.mutable_lower() = sort::make_cut_message(cuts[begin - 1]);
    if (end <= cuts.size()) *interval.mutable_upper() = sort::make_cut_message(cuts[end - 1]);
    for (size_t index = begin; index + 1 < end; ++index) {
      *request.add_inner_cuts() = sort::make_cut_message(cuts[index]);
    }
    for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) request.add_run_ids(run_id);

    totals.serve_time -= std::clock();
    std::vector<std::byte> bytes;
    for (fetch::FetchResponse response(request, sweep); !response.is_complete();) {
      const size_t size_bytes =
          response.peek_chunk(buffer, workspace, {.allow_disk_read = false})->buffered_bytes;
      RS_CHECK(size_bytes > 0);
      bytes.insert(bytes.end(), buffer.data(), buffer.data() + size_bytes);
      response.consume_bytes(size_bytes);
    }
    totals.serve_time += std::clock();
    totals.sent_bytes += bytes.size();

    totals.decode_time -= std::clock();
    const std::unique_ptr<fetch::Batch> batch =
        fetch::Batch::create({.run_names = holder.run_names,
                              .record_size = record_size,
                              .record_counts = std::vector<uint64_t>(end - begin),
                              .max_count_error = memory.size() / 2 / record_size},
                             memory);
    fetch::ResponseDecoder decoder({request.run_ids().begin(), request.run_ids().end()}, *batch);
    RS_CHECK(decoder.decode_bytes(bytes, workspace).ok() && decoder.is_complete());
    for (size_t index = 0; index < end - begin; ++index) {
      RS_CHECK(batch->read_window(index, workspace).ok());
    }
    totals.decode_time += std::clock();
    received_count += batch->get_received_count();
  }
  RS_CHECK(received_count == totals.record_count);
}

void print_rows(const tools::Distribution& distribution, const std::string& directory) {
  const Dataset dataset(distribution);
  const std::vector<sort::Cut> cuts = dataset.sample_cuts(/*reads_file_starts=*/false);
  for (const bool reads_file_starts : {false, true}) {
    Holder holder;
    Totals totals;
    write_runs(dataset, dataset.sample_cuts(reads_file_starts), directory, holder, totals);
    fetch_ranges(cuts, distribution.record_size, holder, totals);
    fmt::print("{:<16}{:<12}", distribution.name,
               reads_file_starts ? "file starts" : "all records");
    const auto count = static_cast<double>(totals.record_count);
    for (const uint64_t size_bytes : {totals.stored_bytes, totals.sent_bytes}) {
      fmt::print("{:>8.2f}", 100.0 * size_bytes / count / distribution.record_size);
    }
    for (const std::clock_t time : {totals.write_time, totals.serve_time, totals.decode_time}) {
      fmt::print("{:>8.1f}", 1e9 * time / CLOCKS_PER_SEC / count);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace rangesort

int main(int argument_count, char** arguments) {
  RS_CHECK(argument_count >= 2);
  fmt::print("{:<16}{:<12}{:>8}{:>8}{:>8}{:>8}{:>8}\n", "distribution", "sample", "stored", "sent",
             "write", "serve", "decode");
  for (const auto& distribution :
       rangesort::select_distributions(argument_count - 1, arguments + 1)) {
    rangesort::print_rows(distribution, arguments[1]);
  }
}
