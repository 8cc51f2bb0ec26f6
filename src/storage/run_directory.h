// The directory of one job in run storage.
#pragma once

#include <string>

#include "base/status.h"

namespace rangesort::storage {

// Returns an error that only an operator can end, such as an absent bucket or a denied access.
Status check_run_storage(const std::string& url);

// On POSIX, creates the directory and its parents. Only its owner can enter it. Returns
// kPermissionDenied if a link or another user's entry has its name.
Status create_run_directory(const std::string& url);

// Deletes the directory with its files. Succeeds if it is absent. Keeps a link or another user's
// entry, and follows no link.
Status delete_run_directory(const std::string& url);

}  // namespace rangesort::storage
