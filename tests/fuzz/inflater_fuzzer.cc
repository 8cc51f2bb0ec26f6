// Compares the inflater with zlib. The first three bytes choose the buffer sizes and the options.
#include "compression/deflate/test_inflation.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size_bytes) {
  using namespace rangesort::compression;
  constexpr size_t kOptionBytes = 3;
  if (size_bytes < kOptionBytes) return 0;
  const std::string_view data(reinterpret_cast<const char*>(bytes) + kOptionBytes,
                              size_bytes - kOptionBytes);
  const InflationOptions options = {
      [&] { return 1 + bytes[0] * bytes[0]; }, [&] { return 7 + bytes[1] * bytes[1]; },
      (bytes[2] & 1) != 0 ? decode_tokens_portably : select_token_loop(), (bytes[2] & 2) != 0};
  RS_CHECK(inflate_in_pieces(data, options).matches_reference(inflate_with_zlib(data)));
  return 0;
}
