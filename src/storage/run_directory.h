// The directory of one job in run storage.
#pragma once

#include <string>

#include "base/status.h"

namespace rangesort::storage {

// On POSIX, creates the directory and its parents. Only its owner can enter it.
Status create_run_directory(const std::string& url);

// Deletes the directory with its files. Succeeds if it is absent.
Status delete_run_directory(const std::string& url);

}  // namespace rangesort::storage
