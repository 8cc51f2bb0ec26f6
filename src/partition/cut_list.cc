#include "partition/cut_list.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <string_view>

namespace rangesort::partition {

std::string encode_cuts(std::span<const sort::Cut> cuts, uint32_t key_size) {
  std::string bytes;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  std::string_view previous_key;
  for (const sort::Cut& cut : cuts) {
    std::string_view key = cut.key;
    if (key_size != sort::kVariableKeySize) key = key.substr(0, key.find_last_not_of('\0') + 1);
    const size_t shared_size = std::ranges::mismatch(key, previous_key).in1 - key.begin();
    output.WriteVarint32(shared_size);
    const bool is_within_key = cut.run_id != 0 || cut.ordinal != 0;
    output.WriteVarint32(2 * (key.size() - shared_size) + (is_within_key ? 1 : 0));
    output.WriteRaw(key.data() + shared_size, static_cast<int>(key.size() - shared_size));
    if (is_within_key) {
      output.WriteVarint32(cut.run_id);
      output.WriteVarint64(cut.ordinal);
    }
    previous_key = key;
  }
  output.Trim();
  return bytes;
}

bool CutDecoder::read_cuts(uint64_t max_count, std::vector<sort::Cut>& cuts) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes_.data()) + offset_,
      static_cast<int>(bytes_.size() - offset_));
  // The position after a truncated key has one more byte.
  const uint32_t max_key_size =
      key_size_ == sort::kVariableKeySize ? sort::kMaxCutKeySize + 1 : key_size_;
  for (const size_t start = offset_; max_count > 0 && !is_at_end(); --max_count) {
    uint32_t shared_size = 0;
    uint32_t suffix_tag = 0;
    sort::Cut cut;
    if (!input.ReadVarint32(&shared_size) || !input.ReadVarint32(&suffix_tag)) return false;
    const uint32_t suffix_size = suffix_tag / 2;
    const bool is_within_key = suffix_tag % 2 != 0;
    if (shared_size > key_.size() || suffix_size > max_key_size - shared_size) return false;
    key_.resize(shared_size + suffix_size);
    if (!input.ReadRaw(key_.data() + shared_size, static_cast<int>(suffix_size)) ||
        (is_within_key &&
         (!input.ReadVarint32(&cut.run_id) || !input.ReadVarint64(&cut.ordinal)))) {
      return false;
    }
    if (key_size_ != sort::kVariableKeySize) key_.resize(key_size_, '\0');
    cut.key = key_;
    cuts.push_back(std::move(cut));
    offset_ = start + input.CurrentPosition();
  }
  return true;
}

}  // namespace rangesort::partition
