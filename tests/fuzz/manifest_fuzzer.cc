// Input: a manifest, a list of input files or a staged file of block checksums. A document is also
// parsed with its checksum corrected.
#include "output/block_checksums.h"
#include "output/input_list.h"
#include "output/json_document.h"
#include "output/manifest.h"
#include "sort/byte_hash.h"

using namespace rangesort;

namespace {

void check_round_trip(std::string_view content) {
  if (const Result<output::Manifest> manifest = output::parse_manifest(content); manifest.ok()) {
    RS_CHECK(output::parse_manifest(output::serialize_manifest(*manifest)).value() == *manifest);
  }
  if (const auto files = output::parse_input_list(content); files.ok()) {
    const std::string list = output::serialize_input_list(*files);
    RS_CHECK(output::serialize_input_list(output::parse_input_list(list).value()) == list);
  }
}

std::string correct_checksum(std::string_view content) {
  const auto format_suffix = [](uint64_t checksum) {
    return fmt::format("{:016x}\"\n}}\n", checksum);
  };
  content.remove_suffix(std::min(content.size(), format_suffix(0).size()));
  std::string corrected =
      std::string(content) + format_suffix(sort::hash_bytes(std::as_bytes(std::span(content))));
  RS_CHECK(content.empty() || output::check_document_checksum(corrected, "checksum").ok());
  return corrected;
}

void check_block_checksums(std::string_view content) {
  output::BlockHasher hasher(/*block_bytes=*/100);
  hasher.add_bytes(std::as_bytes(std::span(content)));
  const std::string checksums = hasher.serialize_checksums();
  RS_CHECK(output::matches_block_digest(checksums, hasher.compute_digest()));
  RS_CHECK(output::matches_block_digest(content, hasher.compute_digest()) ==
           (content == checksums));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view content(reinterpret_cast<const char*>(data), size);
  check_round_trip(content);
  check_round_trip(correct_checksum(content));
  check_block_checksums(content);
  return 0;
}
