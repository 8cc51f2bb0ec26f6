// Input: the bytes of a connection and the sizes of its reads.
#include <fuzzer/FuzzedDataProvider.h>

#include "rpc/frame.h"

using namespace rangesort;

namespace {

class InputStream final : public net::Stream {
 public:
  InputStream(const uint8_t* data, size_t size)
      : net::Stream(FileDescriptor()), input_(data, size) {}

  Result<short> advance_handshake() override { return 0; }
  net::PeerRole get_role() const override { return net::PeerRole::kWorker; }
  Result<size_t> write_some(std::span<const std::byte>, bool) override { return 0; }
  bool is_encrypted() const override { return false; }

  Result<size_t> read_some(std::span<std::byte> buffer) override {
    RS_CHECK(!buffer.empty());
    if (input_.remaining_bytes() == 0) return absl::UnavailableError("end of input");
    const size_t limit = input_.ConsumeIntegral<uint8_t>();
    const size_t size = input_.ConsumeData(buffer.data(), std::min(buffer.size(), limit));
    read_bytes_.append(reinterpret_cast<const char*>(buffer.data()), size);
    return size;
  }

  // Returns the bytes that were read since the previous call.
  std::string take_read_bytes() { return std::exchange(read_bytes_, {}); }

 private:
  FuzzedDataProvider input_;
  std::string read_bytes_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  InputStream stream(data, size);
  rpc::FrameReader reader;
  while (true) {
    const Result<std::optional<std::string>> result = reader.read_frame(stream);
    if (!result.ok()) return 0;
    const std::optional<std::string>& payload = *result;
    if (!payload) continue;
    const uint32_t header = payload->size();
    RS_CHECK(stream.take_read_bytes() ==
             std::string(reinterpret_cast<const char*>(&header), sizeof header) + *payload);
  }
}
