// The JSON lines that `read --status-fd` writes for a client program, such as the Python package.
// See "Status events" in docs/commands.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/output_urls.h"
#include "output/output_reader.h"

namespace rangesort::cli {

// Without a descriptor, every call does nothing.
class StatusEvents {
 public:
  explicit StatusEvents(std::optional<int> descriptor) : descriptor_(descriptor) {}

  Status write_warnings(std::span<const std::string> warnings) const;
  Status write_syntax(const text::RecordSyntax& syntax) const;
  Status write_fields(const std::string& name, std::span<const sort::KeyField> fields) const;
  // Without `reader`, the outputs have no manifests.
  Status write_outputs(const client::OutputUrls& urls, const output::OutputReader* reader) const;
  Status write_since_version(uint64_t version) const;
  // The last event.
  Status write_result(const Status& result) const;

 private:
  Status write_event(const nlohmann::ordered_json& event) const;

  std::optional<int> descriptor_;
};

}  // namespace rangesort::cli
