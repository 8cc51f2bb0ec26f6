// A store that replaces an entry may also replace its receipt, so there the checksum is a part of
// the name. On a file system it is the content, because a listing would read the whole directory.
#include "dataset/receipts.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "dataset/metadata_files.h"
#include "storage/storage.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

std::string get_receipt_url(std::string_view root_url, uint64_t version) {
  return get_metadata_url(root_url, fmt::format("receipts/{:020}", version));
}

std::optional<uint64_t> parse_checksum(const std::string& text) {
  uint64_t checksum = 0;
  return absl::SimpleHexAtoi(text, &checksum) ? std::optional(checksum) : std::nullopt;
}

Result<std::vector<Receipt>> list_receipts(const std::string& root_url, uint64_t version) {
  const std::string urls[] = {get_receipt_url(root_url, version),
                              get_receipt_url(root_url, version + 1)};
  const std::string url_prefix(urls[0].begin(), std::ranges::mismatch(urls[0], urls[1]).in1);
  std::vector<Receipt> receipts;
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  const Status status = storage->list_keys({url_prefix}, [&](const storage::FileInfo& file) {
    for (const size_t index : {0, 1}) {
      if (!file.url.starts_with(urls[index])) continue;
      const size_t checksum_offset = std::min(file.url.size(), urls[index].size() + 1);
      receipts.push_back(
          {file.url, version + index, parse_checksum(file.url.substr(checksum_offset))});
    }
    return true;
  });
  RS_RETURN_IF_ERROR(keep_outage(status));
  return receipts;
}

}  // namespace

Status write_receipt(const std::string& root_url, uint64_t version, uint64_t entry_checksum) {
  const std::string url = get_receipt_url(root_url, version);
  const std::string checksum = fmt::format("{:016x}", entry_checksum);
  return write_checked_file(is_s3_url(url) ? url + '-' + checksum : url, checksum);
}

Result<std::vector<Receipt>> read_receipts(const std::string& root_url, uint64_t version) {
  if (is_s3_url(root_url)) return list_receipts(root_url, version);
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  std::vector<Receipt> receipts;
  for (const uint64_t receipt_version : {version, version + 1}) {
    const std::string url = get_receipt_url(root_url, receipt_version);
    const Status status = storage->get_file_info(url).status();
    RS_RETURN_IF_ERROR(keep_outage(status));
    if (!status.ok()) continue;
    const Result<std::string> content = read_checked_file(url);
    RS_RETURN_IF_ERROR(keep_outage(content.status()));
    receipts.push_back({url, receipt_version, parse_checksum(content.value_or(""))});
  }
  return receipts;
}

}  // namespace rangesort::dataset
