#include "dataset/file_repair.h"

#include "base/upload_name.h"
#include "input/readable_head.h"

namespace rangesort::dataset {

bool is_repair(const proto::PendingFile& pending, const proto::SourceFile& file, bool is_alias) {
  if (!pending.has_readable_head() || !file.expected_hashes().empty()) return true;
  if (file.version() == pending.file().version()) return true;  // The options were wrong.
  const proto::ReadableHead& head = pending.readable_head();
  if (head.record_hashes().empty()) {
    return !is_alias && remove_upload_suffix(pending.file().url()) != pending.file().url();
  }
  auto hashes = file.digest().segment_hashes();
  if (hashes.empty() && file.size_bytes() > 0) {  // The digest of a small file has the legacy form.
    hashes.Add(static_cast<uint32_t>(file.digest().first_record_checksum()));
    hashes.MergeFrom(file.digest().head_hashes());
  }
  return input::starts_with_head(hashes, head);
}

}  // namespace rangesort::dataset
