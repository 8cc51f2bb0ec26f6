#include "compression/deflate/inflater.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "compression/decoder.h"
#include "compression/deflate/test_inflation.h"

namespace rangesort::compression {
namespace {

using Outcome = Inflation::Outcome;

// Writes valid streams that no compressor would: any code shape, length and distance.
class RandomStreamWriter {
 public:
  explicit RandomStreamWriter(uint32_t seed) : random_(seed) {}

  std::string write_stream(size_t block_count, size_t max_token_count) {
    while (block_count-- > 0) {
      write_bits(block_count == 0 ? 1 : 0, 1);
      if (draw_number(5) == 0) {
        write_stored_block(draw_number(max_token_count));
      } else {
        write_dynamic_block(draw_number(max_token_count));
      }
    }
    return data_;
  }

 private:
  struct Code {
    std::vector<uint32_t> symbols;  // Those with a codeword.
    std::vector<uint32_t> bit_counts;
    std::vector<uint32_t> codewords;
  };

  size_t draw_number(size_t end) { return random_() % end; }

  void write_bits(size_t value, size_t bit_count) {
    for (size_t index = 0; index < bit_count; ++index, ++bit_offset_) {
      if (bit_offset_ % 8 == 0) data_ += '\0';
      data_.back() = static_cast<char>(data_.back() | (value >> index & 1) << bit_offset_ % 8);
    }
  }

  void write_symbol(const Code& code, uint32_t symbol) {
    for (uint32_t index = code.bit_counts[symbol]; index-- > 0;) {
      write_bits(code.codewords[symbol] >> index, 1);
    }
  }

  // Splits random leaves of a tree. The first `required_count` from `first_symbol` get a codeword.
  Code make_code(uint32_t symbol_count, uint32_t max_bits, uint32_t first_symbol,
                 uint32_t required_count) {
    Code code{std::vector<uint32_t>(symbol_count), std::vector<uint32_t>(symbol_count),
              std::vector<uint32_t>(symbol_count)};
    std::iota(code.symbols.begin(), code.symbols.end(), 0);
    std::rotate(code.symbols.begin(), code.symbols.begin() + first_symbol, code.symbols.end());
    std::shuffle(code.symbols.begin() + required_count, code.symbols.end(), random_);
    code.symbols.resize(required_count + draw_number(symbol_count - required_count + 1));
    std::vector<uint32_t> depths = {1, 1};
    const size_t skew = draw_number(4);
    while (depths.size() < code.symbols.size()) {
      const size_t index = draw_number(4) < skew && depths.back() < max_bits
                               ? depths.size() - 1
                               : draw_number(depths.size());
      if (depths[index] < max_bits) depths.push_back(++depths[index]);
    }
    std::ranges::shuffle(depths, random_);
    for (size_t index = 0; index < code.symbols.size(); ++index) {
      code.bit_counts[code.symbols[index]] = depths[index];
    }
    for (uint32_t bit_count = 1, codeword = 0; bit_count <= max_bits; ++bit_count, codeword *= 2) {
      for (uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
        if (code.bit_counts[symbol] == bit_count) code.codewords[symbol] = codeword++;
      }
    }
    return code;
  }

  // Half of the draws prefer short codewords, as real data does.
  uint32_t draw_symbol(const Code& code) {
    uint32_t symbol = code.symbols[draw_number(code.symbols.size())];
    for (size_t count = draw_number(2) * 30; count > 0; --count) {
      const uint32_t other = code.symbols[draw_number(code.symbols.size())];
      if (code.bit_counts[other] < code.bit_counts[symbol]) symbol = other;
    }
    return symbol;
  }

  void write_stored_block(size_t size_bytes) {
    write_bits(0, 2);
    write_bits(0, -bit_offset_ % 8);
    write_bits(size_bytes, 16);
    write_bits(~size_bytes, 16);
    for (size_t index = 0; index < size_bytes; ++index) write_bits(random_(), 8);
    content_bytes_ += size_bytes;
  }

  void write_dynamic_block(size_t token_count) {
    const Code literals = make_code(286, 15, kEndOfBlockSymbol, draw_number(2) * 20 + 1);
    const Code distances = make_code(30, 15, 0, 0);
    const Code lengths = make_code(19, 7, 0, 16);
    write_bits(2, 2);
    write_bits(286 - 257, 5);
    write_bits(30 - 1, 5);
    write_bits(19 - 4, 4);
    for (const int symbol : {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}) {
      write_bits(lengths.bit_counts[symbol], 3);
    }
    for (const uint32_t bit_count : literals.bit_counts) write_symbol(lengths, bit_count);
    for (const uint32_t bit_count : distances.bit_counts) write_symbol(lengths, bit_count);
    while (token_count-- > 0) write_token(literals, distances);
    write_symbol(literals, kEndOfBlockSymbol);
  }

  void write_token(const Code& literals, const Code& distances) {
    const uint32_t symbol = draw_symbol(literals);
    if (symbol < kEndOfBlockSymbol) {
      write_symbol(literals, symbol);
      ++content_bytes_;
    }
    if (symbol <= kEndOfBlockSymbol || distances.symbols.empty()) return;
    const uint32_t distance_symbol = draw_symbol(distances);
    const SymbolRange distance = kDistanceRanges[distance_symbol];
    if (distance.base > content_bytes_) return;
    const SymbolRange length = kLengthRanges[symbol - kEndOfBlockSymbol - 1];
    const size_t extra_length = draw_number(1U << length.extra_bit_count);
    const size_t max_extra_distance =
        std::min<size_t>((1U << distance.extra_bit_count) - 1, content_bytes_ - distance.base);
    write_symbol(literals, symbol);
    write_bits(extra_length, length.extra_bit_count);
    write_symbol(distances, distance_symbol);
    write_bits(draw_number(8) == 0 ? max_extra_distance : draw_number(max_extra_distance + 1),
               distance.extra_bit_count);
    content_bytes_ += length.base + extra_length;
  }

  std::mt19937 random_;
  std::string data_;
  size_t bit_offset_ = 0;
  size_t content_bytes_ = 0;
};

// Returns literals, runs and repetitions of earlier content.
std::string make_content(std::mt19937& random, size_t size_bytes) {
  const uint32_t alphabet_size = 2U << random() % 8;
  const uint32_t max_length = 4U << random() % 8;
  std::string content = "x";
  while (content.size() < size_bytes) {
    for (size_t count = random() % 9; count > 0; --count) {
      content += static_cast<char>(random() % alphabet_size);
    }
    const size_t distance = 1 + random() % std::min(content.size(), size_t{1} << random() % 17);
    for (size_t count = random() % max_length; count > 0; --count) {
      content += content[content.size() - distance];
    }
  }
  return content.substr(0, size_bytes);
}

// Flushes in a random way after each `piece_bytes`. A `header` makes it a gzip member.
std::string deflate_with_zlib(std::string_view content, int level, int strategy, size_t piece_bytes,
                              std::mt19937& random, gz_header* header = nullptr) {
  z_stream stream{};
  RS_CHECK(deflateInit2(&stream, level, Z_DEFLATED, header != nullptr ? MAX_WBITS + 16 : -MAX_WBITS,
                        static_cast<int>(1 + random() % MAX_MEM_LEVEL), strategy) == Z_OK);
  if (header != nullptr) deflateSetHeader(&stream, header);
  std::string data(2 * content.size() + 16 * (content.size() / piece_bytes) + 1000, '\0');
  stream.next_out = reinterpret_cast<Bytef*>(data.data());
  stream.avail_out = data.size();
  stream.next_in = reinterpret_cast<const Bytef*>(content.data());
  while (content.size() - stream.total_in > piece_bytes) {
    stream.avail_in = piece_bytes;
    deflate(&stream,
            std::array{Z_PARTIAL_FLUSH, Z_SYNC_FLUSH, Z_FULL_FLUSH, Z_BLOCK}[random() % 4]);
  }
  stream.avail_in = content.size() - stream.total_in;
  RS_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  data.resize(stream.total_out);
  deflateEnd(&stream);
  return data;
}

InflationOptions draw_options(std::mt19937& random) {
  const auto make_sizes = [&] {
    return [&random, max_bytes = size_t{8} << random() % 16] { return 1 + random() % max_bytes; };
  };
  return {make_sizes(), make_sizes(),
          random() % 2 == 0 ? decode_tokens_portably : select_token_loop(), random() % 2 == 0};
}

std::vector<std::string> make_small_streams() {
  std::vector<std::string> streams;
  for (uint32_t seed = 0; seed < 3; ++seed) {
    std::mt19937 random(seed);
    streams.push_back(RandomStreamWriter(seed).write_stream(2, 200));
    for (const int strategy : {Z_DEFAULT_STRATEGY, Z_FIXED}) {
      streams.push_back(deflate_with_zlib(make_content(random, 2500), 6, strategy, 1500, random));
    }
  }
  return streams;
}

TEST(InflaterTest, RestoresWhatZlibCompressesWithEveryLevelAndStrategy) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const std::string content = make_content(random, random() % (size_t{8} << seed % 17));
    const std::string data =
        deflate_with_zlib(content, static_cast<int>(seed % 10), static_cast<int>(seed / 10 % 5),
                          size_t{100} << random() % 14, random);
    const Inflation result = inflate_in_pieces(data + "following bytes", draw_options(random));
    EXPECT_TRUE(result.outcome == Outcome::kEnded && result.content == content &&
                result.read_bytes == data.size())
        << "seed=" << seed;
  }
}

TEST(InflaterTest, MatchesZlibOnRandomCodes) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const std::string data = RandomStreamWriter(seed).write_stream(1 + seed % 9, 4000);
    const Inflation expected = inflate_with_zlib(data);
    ASSERT_EQ(expected.outcome, Outcome::kEnded) << "seed=" << seed;
    for (int repetition = 0; repetition < 3; ++repetition) {
      EXPECT_TRUE(inflate_in_pieces(data, draw_options(random)).matches_reference(expected))
          << "seed=" << seed;
    }
  }
}

TEST(InflaterTest, MatchesZlibAtEverySplitPointAndTruncation) {
  for (const std::string& data : make_small_streams()) {
    const Inflation expected = inflate_with_zlib(data);
    const auto get_all = [&] { return expected.content.size() + data.size(); };
    const auto split_at = [&](size_t offset) {
      return [offset, &get_all]() mutable { return std::exchange(offset, get_all()); };
    };
    for (size_t offset = 1; offset < data.size(); ++offset) {
      ASSERT_TRUE(inflate_in_pieces(data, {split_at(offset), get_all}).matches_reference(expected));
      const Inflation head = inflate_in_pieces(data.substr(0, offset), {get_all, get_all});
      ASSERT_EQ(head.outcome, Outcome::kTruncated);
      ASSERT_TRUE(head.matches_reference(inflate_with_zlib(data.substr(0, offset))));
    }
    for (size_t offset = 1; offset < expected.content.size(); ++offset) {
      ASSERT_TRUE(inflate_in_pieces(data, {get_all, split_at(offset)}).matches_reference(expected));
    }
  }
}

TEST(InflaterTest, MatchesZlibAfterEveryFlippedBit) {
  std::array<size_t, 3> outcome_counts{};
  for (const std::string& data : make_small_streams()) {
    for (size_t bit_offset = 0; bit_offset < 8 * data.size(); ++bit_offset) {
      std::string damaged = data;
      damaged[bit_offset / 8] = static_cast<char>(damaged[bit_offset / 8] ^ 1 << bit_offset % 8);
      const auto get_size = [&] { return bit_offset % 3 == 0 ? 100 : 4000; };
      const Inflation result = inflate_in_pieces(damaged, {get_size, get_size});
      ASSERT_TRUE(result.matches_reference(inflate_with_zlib(damaged))) << bit_offset;
      ++outcome_counts[static_cast<size_t>(result.outcome)];
    }
  }
  EXPECT_GT(std::ranges::min(outcome_counts), 10U);
}

TEST(GzipDecoderTest, MatchesZlibForEveryHeaderFieldAndFlippedBit) {
  const auto decode_member = [](const std::string& data, size_t piece_bytes) {
    const std::unique_ptr<Decoder> decoder = make_gzip_decoder();
    std::array<std::byte, 10'000> buffer{};
    std::span<std::byte> output = buffer;
    Inflation result;
    while (result.outcome == Outcome::kTruncated && result.read_bytes < data.size()) {
      const std::string_view piece = std::string_view(data).substr(result.read_bytes, piece_bytes);
      std::span<const std::byte> input = std::as_bytes(std::span(piece));
      if (!decoder->decode(input, output).ok()) return Inflation{Outcome::kInvalid};
      result.read_bytes += piece.size() - input.size();
      if (decoder->is_at_boundary()) result.outcome = Outcome::kEnded;
    }
    result.content.assign(reinterpret_cast<char*>(buffer.data()), buffer.size() - output.size());
    return result;
  };
  std::array<Bytef, 8> field = {'f', 'i', 'e', 'l', 'd'};
  for (uint32_t flags = 0; flags < 32; ++flags) {
    std::mt19937 random(flags);
    const auto get_field = [&](uint32_t flag) {
      return (flags & flag) != 0 ? field.data() : nullptr;
    };
    gz_header header = {.extra = get_field(1),
                        .extra_len = flags / 16 * 8,
                        .name = get_field(2),
                        .comment = get_field(4),
                        .hcrc = static_cast<int>(flags & 8)};
    const std::string data = deflate_with_zlib("content", 6, Z_FIXED, 100, random, &header);
    for (size_t piece_bytes = 1; piece_bytes <= data.size(); ++piece_bytes) {
      const Inflation result = decode_member(data, piece_bytes);
      ASSERT_TRUE(result.outcome == Outcome::kEnded && result.content == "content") << flags;
    }
    for (size_t bit_offset = 0; bit_offset < 8 * data.size(); ++bit_offset) {
      std::string damaged = data;
      damaged[bit_offset / 8] = static_cast<char>(damaged[bit_offset / 8] ^ 1 << bit_offset % 8);
      ASSERT_TRUE(decode_member(damaged, 1 + bit_offset % 7)
                      .matches_reference(inflate_with_zlib(damaged, MAX_WBITS + 16)))
          << "flags=" << flags << " bit_offset=" << bit_offset;
    }
  }
}

}  // namespace
}  // namespace rangesort::compression
