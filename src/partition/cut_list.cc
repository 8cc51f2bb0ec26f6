#include "partition/cut_list.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <string_view>

namespace rangesort::partition {

std::string encode_cuts(std::span<const sort::Cut> cuts) {
  std::string bytes;
  google::protobuf::io::StringOutputStream stream(&bytes);
  google::protobuf::io::CodedOutputStream output(&stream);
  std::string_view previous_key;
  for (const sort::Cut& cut : cuts) {
    const std::string_view key(cut.key.data(), cut.key.find_last_not_of('\0') + 1);
    const size_t shared_size = std::ranges::mismatch(key, previous_key).in1 - key.begin();
    output.WriteVarint32(shared_size);
    output.WriteVarint32(key.size() - shared_size);
    output.WriteRaw(key.data() + shared_size, static_cast<int>(key.size() - shared_size));
    output.WriteVarint32(cut.run_id);
    output.WriteVarint64(cut.ordinal);
    previous_key = key;
  }
  output.Trim();
  return bytes;
}

bool CutDecoder::read_cuts(uint64_t max_count, std::vector<sort::Cut>& cuts) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes_.data()) + offset_,
      static_cast<int>(bytes_.size() - offset_));
  for (const size_t start = offset_; max_count > 0 && !is_at_end(); --max_count) {
    uint32_t shared_size = 0;
    uint32_t suffix_size = 0;
    sort::Cut cut;
    if (!input.ReadVarint32(&shared_size) || !input.ReadVarint32(&suffix_size) ||
        uint64_t{shared_size} + suffix_size > key_.size() ||
        !input.ReadRaw(key_.data() + shared_size, static_cast<int>(suffix_size)) ||
        !input.ReadVarint32(&cut.run_id) || !input.ReadVarint64(&cut.ordinal)) {
      return false;
    }
    std::fill(key_.begin() + shared_size + suffix_size, key_.end(), '\0');
    cut.key = key_;
    cuts.push_back(std::move(cut));
    offset_ = start + input.CurrentPosition();
  }
  return true;
}

}  // namespace rangesort::partition
