// Input: a manifest or a list of input files.
#include "output/input_list.h"
#include "output/manifest.h"

using namespace rangesort;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view content(reinterpret_cast<const char*>(data), size);
  if (const Result<output::Manifest> manifest = output::parse_manifest(content); manifest.ok()) {
    RS_CHECK(output::parse_manifest(output::serialize_manifest(*manifest)).value() == *manifest);
  }
  if (const auto files = output::parse_input_list(content); files.ok()) {
    const std::string list = output::serialize_input_list(*files);
    RS_CHECK(output::serialize_input_list(output::parse_input_list(list).value()) == list);
  }
  return 0;
}
