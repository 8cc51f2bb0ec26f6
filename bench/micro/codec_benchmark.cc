// Usage: codec_benchmark [DISTRIBUTION]...
// Prints the compression ratio and the CPU nanoseconds per record of the column codec and of
// general-purpose codecs, on cached blocks of a sorted run.
#include <fmt/format.h>
#include <lz4.h>
#include <zstd.h>

#include <functional>
#include <memory>

#include "measurement.h"
#include "run/block_codec.h"
#include "run/block_encoder.h"

namespace rangesort {
namespace {

using Input = std::span<const std::byte>;
using Output = std::span<std::byte>;
using Bytes = std::vector<std::byte>;

struct Codec {
  std::string name;
  std::function<size_t(Input, Output)> encode;  // Returns the encoded size.
  std::function<void(Input, Output)> decode;    // The output has the decoded size.
};

Codec make_column_codec(const Chunk& chunk, double stored_byte_cost) {
  const auto workspace = std::make_shared<Bytes>(run::kCodecWorkspaceBytes);
  const size_t record_size = chunk.record_size;
  const columnar::Plan plan = columnar::learn_plan(
      {chunk.sorted_records.data(), record_size, run::kMaxBlockRecordBytes / record_size},
      stored_byte_cost);
  return {fmt::format("columns at {}", stored_byte_cost),
          [=](Input input, Output output) {
            return columnar::encode_records({input.data(), record_size, input.size() / record_size},
                                            plan.fields, output, *workspace);
          },
          [=](Input input, Output output) {
            const size_t record_count = output.size() / record_size;
            columnar::decode_records({input, record_size, record_count}, 0,
                                     {output.data(), record_size, record_count}, *workspace);
          }};
}

template <auto kFunction>
size_t call_lz4(Input input, Output output) {
  return kFunction(reinterpret_cast<const char*>(input.data()),
                   reinterpret_cast<char*>(output.data()), input.size(), output.size());
}

Codec make_zstd_codec() {
  const std::shared_ptr<ZSTD_CCtx> encoder(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> decoder(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {"zstd",
          [=](Input input, Output output) {
            return ZSTD_compressCCtx(encoder.get(), output.data(), output.size(), input.data(),
                                     input.size(), /*compressionLevel=*/1);
          },
          [=](Input input, Output output) {
            ZSTD_decompressDCtx(decoder.get(), output.data(), output.size(), input.data(),
                                input.size());
          }};
}

size_t transpose_bytes(Input input, Output output, size_t column_count) {
  const size_t row_count = input.size() / column_count;
  for (size_t column = 0; column < column_count; ++column) {
    for (size_t row = 0; row < row_count; ++row) {
      output[column * row_count + row] = input[row * column_count + column];
    }
  }
  return input.size();
}

Codec make_transpose_filter(size_t record_size) {
  return {"transpose",
          [=](Input input, Output output) { return transpose_bytes(input, output, record_size); },
          [=](Input input, Output output) {
            transpose_bytes(input, output, input.size() / record_size);
          }};
}

// XORs each record of `input` with the previous one of `records`.
size_t xor_previous_record(Input input, Output output, Input records, size_t record_size) {
  std::copy_n(input.begin(), record_size, output.begin());
  std::transform(input.begin() + record_size, input.end(), records.begin(),
                 output.begin() + record_size, std::bit_xor<>());
  return input.size();
}

Codec make_delta_filter(size_t record_size) {
  return {
      "delta",
      [=](Input input, Output output) {
        return xor_previous_record(input, output, input, record_size);
      },
      [=](Input input, Output output) { xor_previous_record(input, output, output, record_size); }};
}

// `filter` preserves the size.
Codec compose_codecs(const Codec& filter, const Codec& codec) {
  const auto buffer = std::make_shared<Bytes>(run::kMaxBlockRecordBytes);
  return {filter.name + "+" + codec.name,
          [=](Input input, Output output) {
            return codec.encode({buffer->data(), filter.encode(input, *buffer)}, output);
          },
          [=](Input input, Output output) {
            codec.decode(input, {buffer->data(), output.size()});
            filter.decode({buffer->data(), output.size()}, output);
          }};
}

void print_measurements(const Chunk& chunk, const Codec& codec, size_t block_bytes) {
  constexpr size_t kBlockCount = 100;
  const size_t record_count = divide_rounding_up(block_bytes, chunk.record_size);
  Bytes decoded(record_count * chunk.record_size);
  std::vector<Input> blocks;
  std::vector<Bytes> payloads;
  Bytes buffer(4 * run::kMaxBlockRecordBytes);
  double payload_bytes = 0;
  for (size_t index = 0; index < kBlockCount; ++index) {
    const Input block = chunk.sorted_records.get_span().subspan(
        chunk.record_count / kBlockCount * index * chunk.record_size, decoded.size());
    blocks.push_back(block);
    payloads.emplace_back(buffer.data(), buffer.data() + codec.encode(block, buffer));
    payload_bytes += payloads.back().size();
    codec.decode(payloads.back(), decoded);
    RS_CHECK(std::ranges::equal(decoded, block));
  }
  // The copy stands for the gather, which leaves a block in the cache.
  const double encode_time = measure_nanoseconds(kBlockCount * record_count, [&] {
    for (const Input block : blocks) {
      std::ranges::copy(block, decoded.begin());
      codec.encode(decoded, buffer);
    }
  });
  const double decode_time = measure_nanoseconds(kBlockCount * record_count, [&] {
    for (const Bytes& payload : payloads) codec.decode(payload, decoded);
  });
  fmt::print(" |{:>6.2f}x{:>7.1f}{:>7.1f}", kBlockCount * decoded.size() / payload_bytes,
             encode_time, decode_time);
}

void print_table(const tools::Distribution& distribution) {
  const Chunk chunk(distribution);
  const Codec lz4 = {"lz4", call_lz4<LZ4_compress_default>, call_lz4<LZ4_decompress_safe>};
  const Codec zstd = make_zstd_codec();
  const Codec transpose = make_transpose_filter(chunk.record_size);
  const Codec delta = make_delta_filter(chunk.record_size);
  fmt::print("{}: ratio, encode and decode ns/record for blocks of 4, 20 and 60 KB\n",
             distribution.name);
  for (const Codec& codec : {make_column_codec(chunk, run::kInMemoryStoredByteCost),
                             make_column_codec(chunk, run::kDefaultStoredByteCost), lz4, zstd,
                             compose_codecs(transpose, lz4), compose_codecs(transpose, zstd),
                             compose_codecs(delta, lz4), compose_codecs(delta, zstd)}) {
    fmt::print("{:<15}", codec.name);
    for (const size_t block_bytes : {4'000, 20'000, 60'000}) {
      print_measurements(chunk, codec, block_bytes);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace rangesort

int main(int argument_count, char** arguments) {
  for (const auto& distribution : rangesort::select_distributions(argument_count, arguments)) {
    rangesort::print_table(distribution);
  }
}
