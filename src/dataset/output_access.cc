#include "dataset/output_access.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "dataset/snapshot.h"
#include "storage/posix_access.h"
#include "storage/storage.h"
#include "storage/url.h"

namespace rangesort::dataset {

void record_directory_rules(const std::string& output_url, proto::DatasetOutput& output) {
  if (is_s3_url(output_url)) return;
  const Result<storage::AccessRules> rules = storage::read_access_rules(output_url);
  if (!rules.ok() || storage::admits_everyone(*rules)) return;
  proto::DirectoryRules& recorded = *output.mutable_directory_rules();
  recorded.set_owner(rules->owner);
  recorded.set_group(rules->group);
  recorded.set_mode(rules->mode);
  for (const auto& [name, value] : rules->attributes) {
    proto::DirectoryRules::Attribute& attribute = *recorded.add_attributes();
    attribute.set_name(name);
    attribute.set_value(value);
  }
}

Status restore_output_directory(const std::string& root_url, const proto::Partition& partition,
                                const std::string& path) {
  const proto::DatasetOutput* const deleted = find_live_output(partition, path);
  const std::string url = storage::join_url(root_url, path);
  if (deleted == nullptr || is_s3_url(url) || ::access(url.c_str(), F_OK) == 0) return {};
  proto::DatasetOutput model = *deleted;
  for (const proto::DatasetOutput& other : partition.outputs()) {
    if (model.has_directory_rules()) break;
    record_directory_rules(storage::join_url(root_url, other.path()), model);
  }
  if (!model.has_directory_rules()) return {};
  const proto::DirectoryRules& recorded = model.directory_rules();
  // The log is no authority for the setuid bit. Only root can choose the owner.
  storage::AccessRules rules{.owner = ::geteuid() == 0 ? recorded.owner() : ::geteuid(),
                             .group = recorded.group(),
                             .mode = (recorded.mode() & (ACCESSPERMS | S_ISGID)) | S_IRWXU};
  for (const proto::DirectoryRules::Attribute& attribute : recorded.attributes()) {
    if (storage::is_access_attribute(attribute.name())) {
      rules.attributes[attribute.name()] = attribute.value();
    }
  }
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  RS_RETURN_IF_ERROR(storage->prepare_directory(storage::get_parent_url(url)));
  if (::mkdir(url.c_str(), S_IRWXU) != 0) {
    return errno == EEXIST ? Status() : make_errno_error(errno, "mkdir", url);
  }
  const Status status = storage::apply_access_rules(url, rules).status();
  if (status.ok()) return {};
  ::rmdir(url.c_str());
  return make_path_error(StatusCode::kInvalidArgument, url,
                         "output={} had group={} and mode={:o}, which this user cannot restore; "
                         "create that directory with the access that it should have: {}",
                         url, rules.group, rules.mode, get_message(status));
}

}  // namespace rangesort::dataset
