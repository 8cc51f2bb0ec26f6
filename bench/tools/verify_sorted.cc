// Checks that the output holds the input's records in key order. With `stable`, also checks the
// order of equal keys for a sample: one key in 64, and the keys of the input's first records,
// which include any dominant key.
// Usage: verify_sorted INPUT_DIRECTORY OUTPUT_DIRECTORY RECORD_SIZE stable|unstable KEY_BYTE...
// A KEY_BYTE is OFFSET:MASK, for a byte of the record and the value that it is XORed with.

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <fstream>
#include <iostream>
#include <unordered_map>
#include <unordered_set>

#include "common.h"

namespace {

constexpr uint64_t kExtentBytes = 8 << 20;
constexpr uint64_t kSamplingInterval = 64;

// A polynomial hash of a sequence, which can be computed in pieces.
struct SequenceHash {
  uint64_t value = 0;
  uint64_t multiplier = 0x9e3779b97f4a7c15;

  void append(const SequenceHash& suffix) {
    value = value * suffix.multiplier + suffix.value;
    multiplier *= suffix.multiplier;
  }
  bool operator==(const SequenceHash&) const = default;
};

struct Summary {
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  uint64_t inversion_count = 0;
  std::string first_key;
  std::string last_key;
  std::unordered_map<uint64_t, SequenceHash> sequences;  // By hash of the key.

  void append_sequence(uint64_t key_hash, const SequenceHash& sequence) {
    const auto [entry, is_new] = sequences.try_emplace(key_hash, sequence);
    if (!is_new) entry->second.append(sequence);
  }
};

struct Format {
  uint64_t record_size = 0;
  std::vector<std::pair<size_t, char>> key_bytes;
  std::unordered_set<uint64_t> extra_key_hashes;

  // Writes the normalized key to `key` and returns its hash.
  uint64_t extract_key(const char* record, std::string& key) const {
    key.resize(key_bytes.size());
    for (size_t index = 0; index < key.size(); ++index) {
      key[index] = static_cast<char>(record[key_bytes[index].first] ^ key_bytes[index].second);
    }
    return XXH3_64bits(key.data(), key.size());
  }
};

const std::string& read_extent(const Extent& extent, const Format& format) {
  thread_local std::string content;
  content.resize(extent.size_bytes);
  std::ifstream file(extent.path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(extent.offset_bytes));
  file.read(content.data(), static_cast<std::streamsize>(content.size()));
  check_call(file.good() && content.size() % format.record_size == 0,
             extent.path + ": cannot read whole records");
  return content;
}

Summary summarize_extent(const Extent& extent, const Format& format) {
  const std::string& content = read_extent(extent, format);
  Summary summary;
  std::string key;
  for (size_t offset = 0; offset < content.size(); offset += format.record_size) {
    const uint64_t record_hash = XXH3_64bits(&content[offset], format.record_size);
    const uint64_t key_hash = format.extract_key(&content[offset], key);
    if (summary.record_count++ == 0) summary.first_key = key;
    summary.checksum += record_hash;
    summary.inversion_count += key < summary.last_key;
    if (key_hash % kSamplingInterval == 0 || format.extra_key_hashes.contains(key_hash)) {
      summary.append_sequence(key_hash, {.value = record_hash});
    }
    summary.last_key.swap(key);
  }
  return summary;
}

Summary summarize_directory(const std::string& directory, const Format& format) {
  const std::vector<Extent> extents =
      list_extents(directory, kExtentBytes / format.record_size * format.record_size);
  std::vector<Summary> parts(extents.size());
  run_in_parallel(extents.size(), get_core_count(),
                  [&](size_t index) { parts[index] = summarize_extent(extents[index], format); });
  Summary total;
  for (const Summary& part : parts) {
    total.record_count += part.record_count;
    total.checksum += part.checksum;
    total.inversion_count += part.inversion_count + (part.first_key < total.last_key);
    total.last_key = part.last_key;
    for (const auto& [key_hash, sequence] : part.sequences) {
      total.append_sequence(key_hash, sequence);
    }
  }
  return total;
}

Format parse_format(const std::vector<std::string>& arguments) {
  Format format;
  format.record_size = std::stoull(arguments.at(2));
  for (size_t index = 4; index < arguments.size(); ++index) {
    const std::string& text = arguments[index];
    format.key_bytes.emplace_back(std::stoull(text), std::stoi(text.substr(text.find(':') + 1)));
  }
  Extent head = list_extents(arguments[0], UINT64_MAX).at(0);
  head.size_bytes = std::min(head.size_bytes, kSamplingInterval * format.record_size);
  const std::string& content = read_extent(head, format);
  std::string key;
  for (size_t offset = 0; offset < content.size(); offset += format.record_size) {
    format.extra_key_hashes.insert(format.extract_key(&content[offset], key));
  }
  return format;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const Format format = parse_format(arguments);
  const Summary input = summarize_directory(arguments[0], format);
  const Summary output = summarize_directory(arguments[1], format);
  const bool has_stable_order = input.sequences == output.sequences;
  if (input.record_count == output.record_count && input.checksum == output.checksum &&
      output.inversion_count == 0 && (has_stable_order || arguments.at(3) == "unstable")) {
    return 0;
  }
  std::cerr << "wrong output: record_count=" << output.record_count << " (input "
            << input.record_count << ") checksum=" << output.checksum << " (input "
            << input.checksum << ") inversion_count=" << output.inversion_count
            << " has_stable_order=" << has_stable_order << '\n';
  return 1;
}
