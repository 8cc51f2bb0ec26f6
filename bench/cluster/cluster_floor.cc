// Measures one host's share of the three transfers that any sort through an object store needs:
// GET, all-to-all exchange and PUT. Run it on all hosts at once with the same --start-time.

#include <CLI/CLI.hpp>
#include <atomic>
#include <utility>

#include <boost/asio.hpp>
#include <chrono>
#include <random>
#include <thread>

#include "base/parallel.h"
#include "base/sizes.h"
#include "storage/storage.h"

namespace rangesort {
namespace {

using Clock = std::chrono::system_clock;
using boost::asio::ip::tcp;

constexpr size_t kObjectBytes = 64 * kMiB;
constexpr size_t kReadBytes = 32 * kMiB;
constexpr size_t kMessageBytes = 256 * kKiB;
constexpr uint16_t kExchangePort = 7500;

struct Options {
  std::string action;
  std::string url;
  std::vector<std::string> hosts;
  size_t host_index = 0;
  size_t stream_count = 8;
  int64_t start_unix_seconds = 0;
  int64_t duration_seconds = 12;
};

void check_status(const Status& status) {
  if (!status.ok()) throw std::runtime_error(get_message(status));
}

// Repeats `transfer`, which returns its size in bytes, on each stream, and prints the throughput.
void measure_transfers(const Options& options,
                       const std::function<size_t(size_t sequence, size_t stream)>& transfer) {
  const Clock::time_point start_time = Clock::from_time_t(options.start_unix_seconds);
  if (Clock::now() > start_time) throw std::runtime_error("--start-time has passed");
  std::this_thread::sleep_until(start_time);
  std::atomic<size_t> sequence = 0;
  std::atomic<uint64_t> total_bytes = 0;
  check_status(
      run_in_parallel(options.stream_count, options.stream_count, [&](size_t stream, size_t) {
        while (Clock::now() - start_time < std::chrono::seconds(options.duration_seconds)) {
          total_bytes += transfer(sequence++, stream);
        }
        return Status();
      }));
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  fmt::print("{}_mb_per_second={:.1f}\n", options.action,
             static_cast<double>(total_bytes) / 1e6 / elapsed.count());
}

void measure_put(const Options& options, storage::Storage& storage) {
  std::vector<std::byte> buffer(8 * kMiB);
  std::minstd_rand random(options.host_index + 1);
  for (std::byte& value : buffer) value = static_cast<std::byte>(random() >> 8);
  measure_transfers(options, [&](size_t sequence, size_t) {
    const std::string url = fmt::format("{}/{}-{}", options.url, options.host_index, sequence);
    const auto file = storage.create_pending_file(url, kObjectBytes, buffer).value();
    check_status(
        file->append_segment({kObjectBytes, [](uint64_t offset_bytes, std::span<std::byte> space) {
                                return std::min(space.size(), kObjectBytes - offset_bytes);
                              }}));
    check_status(file->finish());
    return kObjectBytes;
  });
}

void measure_get(const Options& options, storage::Storage& storage) {
  // Every host's first objects exist, whatever its PUT throughput was.
  std::vector<storage::FileInfo> files;
  files.reserve(options.stream_count);
  for (size_t stream = 0; stream < options.stream_count; ++stream) {
    files.push_back(
        storage.get_file_info(fmt::format("{}/{}-{}", options.url, options.host_index, stream))
            .value());
  }
  std::vector<std::vector<std::byte>> buffers(options.stream_count,
                                              std::vector<std::byte>(kReadBytes));
  measure_transfers(options, [&](size_t sequence, size_t stream) {
    check_status(
        storage.read_range(files[stream], sequence * kReadBytes % kObjectBytes, buffers[stream]));
    return buffers[stream].size();
  });
}

void measure_exchange(const Options& options) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {tcp::v4(), kExchangePort});
  const std::jthread server([&] {
    std::vector<std::jthread> receivers;
    while (receivers.size() + 1 < options.hosts.size()) {
      receivers.emplace_back([socket = acceptor.accept()]() mutable {
        std::vector<char> buffer(kMessageBytes);
        for (boost::system::error_code error; !error;)
          socket.read_some(boost::asio::buffer(buffer), error);
      });
    }
  });
  std::vector<tcp::socket> sockets;
  for (size_t distance = 1; distance < options.hosts.size(); ++distance) {
    const std::string& host = options.hosts[(options.host_index + distance) % options.hosts.size()];
    const auto endpoints = tcp::resolver(context).resolve(host, std::to_string(kExchangePort));
    tcp::socket& socket = sockets.emplace_back(context);
    boost::system::error_code error;
    while (boost::asio::connect(socket, endpoints, error), error) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
  const std::vector<char> message(kMessageBytes);
  measure_transfers(options, [&](size_t sequence, size_t) {
    return boost::asio::write(sockets[sequence % sockets.size()], boost::asio::buffer(message));
  });
}

}  // namespace
}  // namespace rangesort

int main(int argc, char** argv) try {
  using namespace rangesort;
  ::setenv("AWS_EC2_METADATA_DISABLED", "true", /*overwrite=*/1);
  Options options;
  CLI::App app("Measures this host's throughput to the store and to all other hosts");
  app.add_option("action", options.action, "get reads what put wrote")
      ->required()
      ->check(CLI::IsMember({"put", "get", "exchange"}));
  app.add_option("hosts", options.hosts, "For exchange: all hosts, this one included");
  app.add_option("--url", options.url);
  app.add_option("--host-index", options.host_index);
  app.add_option("--streams", options.stream_count);
  app.add_option("--start-time", options.start_unix_seconds, "Unix time in seconds");
  app.add_option("--seconds", options.duration_seconds);
  CLI11_PARSE(app, argc, argv);
  if (options.action == "exchange") measure_exchange(options);
  if (options.action == "put") measure_put(options, *storage::get_storage(options.url).value());
  if (options.action == "get") measure_get(options, *storage::get_storage(options.url).value());
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
