#include "client/inherited_options.h"

#include <algorithm>

#include "output/input_list.h"
#include "output/manifest.h"
#include "storage/storage.h"

namespace rangesort::client {
namespace {

using Patterns = google::protobuf::RepeatedPtrField<std::string>;

void add_patterns(const Patterns& source, Patterns& target) {
  for (const std::string& pattern : source) {
    if (std::ranges::count(target, pattern) == 0) *target.Add() = pattern;
  }
}

}  // namespace

Status inherit_options(const std::string& output_url, proto::JobRequest& request) {
  RS_ASSIGN_OR_RETURN(const output::Manifest manifest, output::read_required_manifest(output_url));
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  RS_ASSIGN_OR_RETURN(
      const output::InputList list,
      output::read_input_list(*storage, output_url, manifest, [](const proto::InputFile&) {}));
  request.set_record_size(manifest.record_size);
  request.set_key(manifest.key);
  request.set_columns(manifest.columns);
  request.set_stable(manifest.stable);

  proto::InputOptions& options = *request.mutable_input_options();
  add_patterns(list.options.exclude_patterns(), *options.mutable_exclude_patterns());
  add_patterns(list.options.include_patterns(), *options.mutable_include_patterns());
  options.set_record_terminator(list.options.record_terminator());
  // A prefix affects only the files that start with it, which that job may have omitted as bad.
  if (list.options.header_bytes() > 0 || options.header_prefix().empty()) {
    options.set_header_bytes(list.options.header_bytes());
    options.set_header_prefix(list.options.header_prefix());
  }
  // `keep` would sort a changed file again, so it is never inherited.
  if (options.duplicate_files() == proto::DUPLICATES_KEEP) {
    options.set_duplicate_files(list.options.duplicate_files());
  }
  return {};
}

}  // namespace rangesort::client
