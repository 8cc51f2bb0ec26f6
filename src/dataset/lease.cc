// A lease is a file named TRANSACTION_ID-UNIX_MS. Storage cannot overwrite, so a renewal creates
// the next one and then deletes the others.
#include "dataset/lease.h"

#include <absl/strings/numbers.h>

#include <cstdlib>
#include <optional>

#include "base/units.h"
#include "dataset/metadata_files.h"
#include "dataset/snapshot.h"
#include "storage/posix_files.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

struct LeaseFile {
  std::string url;
  std::string transaction_id;
  int64_t unix_ms = 0;
};

Result<std::vector<LeaseFile>> list_leases(const std::string& root_url) {
  const std::string directory_url = get_metadata_url(root_url, "leases");
  std::vector<std::string> names;
  if (is_s3_url(root_url)) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
    RS_RETURN_IF_ERROR(
        storage->list_keys({.url_prefix = directory_url + '/', .is_recursive = false},
                           [&](const storage::FileInfo& file) {
                             names.push_back(file.url.substr(directory_url.size() + 1));
                             return true;
                           }));
  } else {
    RS_ASSIGN_OR_RETURN(names, storage::read_directory(directory_url));
  }
  std::vector<LeaseFile> leases;
  for (const std::string& name : names) {
    const size_t separator = name.rfind('-');
    LeaseFile lease{.url = storage::join_url(directory_url, name),
                    .transaction_id = name.substr(0, separator)};
    if (separator != std::string::npos && !name.starts_with('.') &&
        absl::SimpleAtoi(name.substr(separator + 1), &lease.unix_ms)) {
      leases.push_back(std::move(lease));
    }
  }
  return leases;
}

Status replace_lease(const std::string& root_url, const std::string& transaction_id,
                     int64_t unix_ms) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  RS_ASSIGN_OR_RETURN(const std::vector<LeaseFile> leases, list_leases(root_url));
  RS_RETURN_IF_ERROR(write_checked_file(
      get_metadata_url(root_url, fmt::format("leases/{}-{}", transaction_id, unix_ms)), ""));
  for (const LeaseFile& lease : leases) {
    if (lease.transaction_id == transaction_id && lease.unix_ms != unix_ms) {
      RS_RETURN_IF_ERROR(storage->delete_file(lease.url));
    }
  }
  return {};
}

}  // namespace

Result<std::chrono::milliseconds> get_lease_timeout() {
  const char* const text = std::getenv("RANGESORT_LEASE_TIMEOUT");
  if (text == nullptr) return std::chrono::minutes(10);
  Result<std::chrono::milliseconds> timeout = parse_duration(text);
  if (timeout.ok()) return timeout;
  return make_error(StatusCode::kInvalidArgument, "RANGESORT_LEASE_TIMEOUT: {}",
                    get_message(timeout.status()));
}

Status renew_lease(const std::string& root_url, const std::string& transaction_id) {
  return replace_lease(root_url, transaction_id, get_unix_ms());
}

Status release_lease(const std::string& root_url, const std::string& transaction_id) {
  return replace_lease(root_url, transaction_id, 0);
}

Result<bool> has_lease_expired(const std::string& root_url, const proto::Transaction& transaction) {
  RS_ASSIGN_OR_RETURN(const std::chrono::milliseconds timeout, get_lease_timeout());
  RS_ASSIGN_OR_RETURN(const std::vector<LeaseFile> leases, list_leases(root_url));
  std::optional<int64_t> renewal_unix_ms;
  for (const LeaseFile& lease : leases) {
    if (lease.transaction_id != transaction.transaction_id()) continue;
    renewal_unix_ms = std::max(renewal_unix_ms.value_or(0), lease.unix_ms);
  }
  // A clock that was far ahead must not keep the lease for that long.
  return std::abs(get_unix_ms() - renewal_unix_ms.value_or(transaction.begin_unix_ms())) >=
         timeout.count();
}

Status delete_ended_leases(Log& log) {
  // Listed first, since a lease follows its transaction's `begin`.
  RS_ASSIGN_OR_RETURN(const std::vector<LeaseFile> leases, list_leases(log.get_root_url()));
  RS_RETURN_IF_ERROR(log.refresh());
  for (const LeaseFile& lease : leases) {
    if (find_transaction(log.get_snapshot(), lease.transaction_id) != nullptr) continue;
    // Only a lease has the checksum of its name as its content.
    const Status status = read_checked_file(lease.url).status();
    RS_RETURN_IF_ERROR(status.ok() ? log.get_storage().delete_file(lease.url)
                                   : keep_outage(status));
  }
  return {};
}

}  // namespace rangesort::dataset
