// Writes 100-byte lines of random printable ASCII that end in CRLF, the format in which Spark and
// DuckDB sort fastest.
// Usage: generate_text DIRECTORY SIZE_BYTES SEED

#include <array>
#include <fstream>
#include <random>

#include "common.h"

namespace {

constexpr uint64_t kRecordSize = 100;
constexpr uint64_t kFileCount = 40;

void write_lines(const std::string& path, uint64_t line_count, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::ofstream file(path, std::ios::binary);
  std::array<char, kRecordSize> line{};
  line[kRecordSize - 2] = '\r';
  line[kRecordSize - 1] = '\n';
  for (uint64_t line_index = 0; line_index < line_count; ++line_index) {
    uint64_t bits = 0;
    for (size_t index = 0; index < kRecordSize - 2; ++index, bits /= 94) {
      if (index % 7 == 0) bits = generator();
      line[index] = static_cast<char>('!' + bits % 94);
    }
    file.write(line.data(), line.size());
  }
  file.close();
  check_call(file.good(), path);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const uint64_t record_count = std::stoull(arguments.at(1)) / kRecordSize;
  const uint64_t seed = std::stoull(arguments.at(2));
  std::filesystem::create_directories(arguments[0]);
  run_in_parallel(kFileCount, get_core_count(), [&](size_t index) {
    write_lines(arguments[0] + "/lines-" + std::to_string(100 + index) + ".dat",
                (record_count + index) / kFileCount, seed * kFileCount + index);
  });
}
