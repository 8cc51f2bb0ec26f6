// Input: a manifest or a list of input files.
#include "output/manifest.h"

using namespace rangesort;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view content(reinterpret_cast<const char*>(data), size);
  if (const Result<Manifest> manifest = parse_manifest(content); manifest.ok()) {
    RS_CHECK(parse_manifest(serialize_manifest(*manifest)).value() == *manifest);
  }
  if (const auto files = parse_input_list(content); files.ok()) {
    const std::string list = serialize_input_list(*files);
    RS_CHECK(serialize_input_list(parse_input_list(list).value()) == list);
  }
  return 0;
}
