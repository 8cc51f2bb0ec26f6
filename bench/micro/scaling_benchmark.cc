// Usage: scaling_benchmark [TMPFS_DIRECTORY]
// Prints the nanoseconds per record of 100 bytes that each thread needs for the elementary steps of
// a sort, as more threads run them at once. A step that stays in the L1 cache slows down only if
// threads share a core or lower its clock; the others also share the memory or the kernel's locks.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <barrier>
#include <chrono>
#include <cstring>
#include <functional>
#include <thread>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_io.h"
#include "base/sizes.h"
#include "sort/checksum.h"
#include "sort/prefetch.h"

namespace rangesort {
namespace {

constexpr size_t kRecordSize = 100;
constexpr size_t kRecordCount = size_t{1} << 21;  // Many times the L3 cache.
constexpr size_t kCachedRecordCount = 256;        // Fits in the L1 cache.
constexpr size_t kCachedBytes = kCachedRecordCount * kRecordSize;
constexpr size_t kFileChunkBytes = 2048 * kRecordSize;  // Fits in the L2 cache.

struct ThreadState {
  AlignedBuffer records = AlignedBuffer::allocate(kRecordCount * kRecordSize).value();
  std::vector<std::byte> chunk = std::vector<std::byte>(kFileChunkBytes);
  std::string path;
  FileDescriptor file = FileDescriptor();
  volatile uint64_t result = 1;
};

struct Step {
  std::string_view name;
  std::function<void(ThreadState&)> execute;  // Processes kRecordCount records.
};

// Each multiplication waits for the previous one, which leaves the core free for another thread.
void multiply_serially(ThreadState& state) {
  uint64_t value = state.result;
  for (size_t index = 0; index < 16 * kRecordCount; ++index) value = value * value + 1;
  state.result = value;
}

void hash_cached_records(ThreadState& state) {
  for (size_t index = 0; index < kRecordCount; index += kCachedRecordCount) {
    state.result =
        sort::compute_record_checksum(std::span(state.chunk).first(kCachedBytes), kRecordSize);
  }
}

void store_records(ThreadState& state) {
  for (size_t offset = 0; offset < state.records.size(); offset += kCachedBytes) {
    std::memcpy(state.records.data() + offset, state.chunk.data(), kCachedBytes);
  }
}

void load_records(ThreadState& state) {
  for (size_t offset = 0; offset < state.records.size(); offset += kCachedBytes) {
    std::memcpy(state.chunk.data(), state.records.data() + offset, kCachedBytes);
  }
}

void gather_records(ThreadState& state) {
  constexpr size_t kPrefetchDistance = 64;
  const auto get_record = [records = state.records.data()](size_t index) {
    return records + (index * (2 * index + 0x9e3779b1)) % kRecordCount * kRecordSize;
  };
  for (size_t index = 0; index < kRecordCount; ++index) {
    sort::prefetch_record(get_record(index + kPrefetchDistance), kRecordSize);
    std::memcpy(&state.chunk[index % kCachedRecordCount * kRecordSize], get_record(index),
                kRecordSize);
  }
}

void write_file(ThreadState& state) {
  state.file = open_file(state.path, O_RDWR | O_CREAT | O_EXCL).value();
  for (size_t offset = 0; offset < state.records.size(); offset += kFileChunkBytes) {
    RS_CHECK(write_fully(state.file.get(), state.chunk, offset, state.path).ok());
  }
}

void read_file(ThreadState& state) {
  for (size_t offset = 0; offset < state.records.size(); offset += kFileChunkBytes) {
    RS_CHECK(read_fully(state.file.get(), state.chunk, offset, state.path).ok());
  }
}

void delete_file(ThreadState& state) {
  RS_CHECK(::unlink(state.path.c_str()) == 0);
  state.file = FileDescriptor();
}

// Returns the time of each step in the last of two rounds; the first maps the memory.
std::vector<double> measure_steps(std::span<const Step> steps, size_t thread_count,
                                  std::string_view directory) {
  std::vector<std::chrono::steady_clock::time_point> times;
  std::barrier barrier(static_cast<ptrdiff_t>(thread_count),
                       [&]() noexcept { times.push_back(std::chrono::steady_clock::now()); });
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      ThreadState state{.path = fmt::format("{}/scaling-{}-{}", directory, getpid(), thread_index)};
      for (size_t index = 0; index < 2 * steps.size(); ++index) {
        steps[index % steps.size()].execute(state);
        barrier.arrive_and_wait();
      }
    });
  }
  threads.clear();
  std::vector<double> nanoseconds;
  for (size_t index = steps.size(); index < times.size(); ++index) {
    const std::chrono::duration<double, std::nano> duration = times[index] - times[index - 1];
    nanoseconds.push_back(duration.count() / kRecordCount);
  }
  return nanoseconds;
}

void print_table(std::string_view directory) {
  const std::vector<Step> steps = {
      {"serial", multiply_serially}, {"hash", hash_cached_records}, {"store", store_records},
      {"load", load_records},        {"gather", gather_records},    {"write", write_file},
      {"read", read_file},           {"reread", read_file},         {"delete", delete_file}};
  fmt::print("threads");
  for (const Step& step : steps) fmt::print("{:>7}", step.name);
  for (size_t count = 1; count <= std::thread::hardware_concurrency(); count *= 2) {
    fmt::print("\n{:>7}", count);
    for (const double time : measure_steps(steps, count, directory)) fmt::print("{:>7.1f}", time);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace rangesort

int main(int argument_count, char** arguments) {
  rangesort::print_table(argument_count > 1 ? arguments[1] : "/dev/shm");
}
