#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace rangesort::net {

struct SecretFile {
  std::string path;
  std::string content;
};

// Reads the file `path`. If `path` is empty, reads the per-user file `default_name`, which is
// created with random text and mode 0600 on first use. Errors are kInvalidArgument.
Result<SecretFile> load_secret_file(const std::string& path, std::string_view default_name);

}  // namespace rangesort::net
