#pragma once

#include "net/stream.h"

namespace rangesort::net {

// A stream without a handshake, encryption or authentication.
class PlainStream : public Stream {
 public:
  explicit PlainStream(FileDescriptor socket) : Stream(std::move(socket)) {}

  Result<short> advance_handshake() override { return 0; }
  Result<size_t> read_some(std::span<std::byte> buffer) override;
  Result<size_t> write_some(std::span<const std::byte> bytes, bool has_more) override;
  bool is_encrypted() const override { return false; }
};

}  // namespace rangesort::net
