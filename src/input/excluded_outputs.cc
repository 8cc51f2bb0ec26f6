#include "input/excluded_outputs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <utility>

#include "base/file_version.h"
#include "base/late_output.h"
#include "base/s3_url.h"
#include "input/file_names.h"
#include "input/input_selection.h"
#include "input/late_outputs.h"
#include "input/series_holders.h"
#include "sort/byte_hash.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// A directory without a manifest is an unfinished output, unless a symbolic link has lost its
// target.
Status check_unfinished_output(const std::string& url, const proto::JobRequest& request) {
  if (is_s3_url(url)) return {};
  std::error_code error;
  const std::string manifest_url = storage::join_url(url, output::kManifestName);
  if (std::filesystem::is_symlink(manifest_url, error) &&
      !std::filesystem::exists(manifest_url, error))
    return make_error(StatusCode::kNotFound, "{} is a broken symbolic link", manifest_url);
  if (std::filesystem::is_symlink(url, error) && std::filesystem::is_empty(url, error) &&
      !std::filesystem::equivalent(url, request.output_url(), error))
    return absl::NotFoundError("it is a symbolic link to an empty directory or mount point");
  return {};
}

// Identifies a source of release 1.0, which has no digest.
uint32_t hash_source_version(const proto::SourceFile& source) {
  const std::string text = fmt::format("{} {} {}", source.url(), source.size_bytes(),
                                       get_version_time_or_etag(source.version()));
  return static_cast<uint32_t>(sort::hash_bytes(std::as_bytes(std::span(text))));
}

Result<std::vector<ListedOutput>> read_adjacent_late_outputs(const std::string& output_url,
                                                             const proto::JobRequest& request,
                                                             bool allows_denied_listing) {
  const std::string prefix = storage::get_base_name(output_url).append(kLateOutputInfix);
  const std::string parent_url = storage::get_parent_url(output_url);
  std::vector<ListedOutput> outputs;
  if (parent_url == output_url) return outputs;
  ListingBudget budget;
  RS_ASSIGN_OR_RETURN(const auto reader, DirectoryReader::create(output_url, budget));
  const Result<Entries> entries = reader->read_entries(
      parent_url, {prefix, [&](const std::string& name) { return name.starts_with(prefix); },
                   /*is_shallow=*/true});
  if (absl::IsPermissionDenied(entries.status())) {
    if (allows_denied_listing ||
        request.input_options().duplicate_files() == proto::DUPLICATES_KEEP) {
      return outputs;
    }
    return make_error(StatusCode::kInvalidArgument,
                      "--exclude-sorted must list {}*, unless --duplicate-files is keep: {}",
                      storage::join_url(parent_url, prefix), get_message(entries.status()));
  }
  RS_RETURN_IF_ERROR(entries.status());
  for (const Entry& entry : *entries) {
    Status error = entry.type == Entry::Type::kUnknown ? entry.error : Status();
    if (entry.type == Entry::Type::kDirectory) {
      Result<output::Manifest> manifest = output::read_manifest(entry.file.url);
      if (absl::IsNotFound(manifest.status())) {
        error = check_unfinished_output(entry.file.url, request);
      } else {
        RS_RETURN_IF_ERROR(manifest.status());
        outputs.push_back({entry.file.url, *std::move(manifest)});
      }
    }
    if (absl::IsUnavailable(error)) return error;
    if (error.ok()) continue;
    return make_path_error(StatusCode::kInvalidArgument, entry.file.url,
                           "--exclude-sorted {} covers output={}, which cannot be read; restore "
                           "access to it, or remove it: {}",
                           output_url, entry.file.url, get_message(error));
  }
  return outputs;
}

}  // namespace

uint32_t hash_source(const proto::SourceFile& source) {
  return source.has_digest() ? static_cast<uint32_t>(source.digest().checksum())
                             : hash_source_version(source);
}

std::string hash_pin(const output::Manifest& manifest) {
  return fmt::format("{:016x}", sort::hash_bytes(std::as_bytes(std::span(manifest.job_id)),
                                                 manifest.commit_unix_ms));
}

Result<std::vector<ListedOutput>> find_late_outputs(const std::string& output_url,
                                                    const proto::JobRequest& request) {
  std::vector<ListedOutput> outputs;
  absl::flat_hash_set<std::string> target_urls;
  for (const std::string& path : list_output_paths(output_url, request)) {
    // The client has listed the other paths, which may be in its private directory.
    RS_ASSIGN_OR_RETURN(
        auto adjacent_outputs,
        read_adjacent_late_outputs(path, request, /*allows_denied_listing=*/path != output_url));
    for (ListedOutput& output : adjacent_outputs) {
      RS_ASSIGN_OR_RETURN(std::string target_url, storage::normalize_url(output.url));
      if (!target_urls.insert(target_url).second) continue;
      // As the client names it.
      if (path != output_url) output.url = std::move(target_url);
      outputs.push_back(std::move(output));
    }
  }
  return outputs;
}

namespace {

class ExcludedOutputReader {
 public:
  ExcludedOutputReader(const proto::JobRequest& request, std::vector<std::string>& notices)
      : request_(request),
        input_matcher_(request),
        notices_(notices),
        urls_({request.output_url()}) {}

  Result<ExcludedOutputs> read_outputs(const proto::PinnedInputs& files,
                                       const ListingContext& context) && {
    for (const std::string& url : request_.input_options().excluded_output_urls()) {
      if (urls_.contains(url)) continue;
      Result<output::Manifest> manifest = output::read_required_manifest(url);
      if (absl::IsUnavailable(manifest.status())) return manifest.status();
      if (manifest.ok()) {
        RS_RETURN_IF_ERROR(add_output({url, *std::move(manifest)}));
      } else {
        refusals_.add_error(make_path_error(StatusCode::kInvalidArgument, url,
                                            "--exclude-sorted: {}",
                                            get_message(manifest.status())));
      }
    }
    for (size_t index = 0, count = excluded_.outputs.size(); index < count; ++index) {
      RS_RETURN_IF_ERROR(add_late_outputs(excluded_.outputs[index].output_url));
    }
    excluded_.named_output_count = excluded_.outputs.size();
    for (size_t index = 0; index < excluded_.named_output_count; ++index) {
      RS_RETURN_IF_ERROR(add_holders(index));
    }
    RS_RETURN_IF_ERROR(add_series_holders(files, context));
    RS_RETURN_IF_ERROR(refusals_.get_status());
    return std::move(excluded_);
  }

 private:
  // No input list holds the sources of excluded outputs, so they share no limit.
  Status add_output(const ListedOutput& output) {
    urls_.insert(output.url);
    RS_ASSIGN_OR_RETURN(std::vector<output::OutputSources> all_sources,
                        read_all_sources({&output, 1}, request_.record_size(), refusals_));
    const auto& sources = excluded_.outputs.emplace_back(std::move(all_sources.front()));
    excluded_.listed_outputs.push_back(output);
    if (sources.unknown_urls.empty()) return {};
    refusals_.add_refusal(output.url,
                          "--exclude-sorted needs its source files, but some are unknown: it holds "
                          "records of {}, which was deleted, replaced or read only in part",
                          sources.unknown_urls.front());
    return {};
  }

  Status add_late_outputs(std::string_view url) {
    const std::string output_url(url);  // add_output invalidates `url`.
    RS_ASSIGN_OR_RETURN(const std::vector<ListedOutput> outputs,
                        find_late_outputs(output_url, request_));
    for (const ListedOutput& output : outputs) {
      if (urls_.contains(output.url)) continue;
      notices_.push_back(fmt::format("--exclude-sorted {} also covers its late files in output={}",
                                     output_url, output.url));
      RS_RETURN_IF_ERROR(add_output(output));
    }
    return {};
  }

  // The copies in another night's input are left to that night. Otherwise a file that is sent every
  // day would stop each night that follows the deletion of its holder.
  Status add_holders(size_t output_index) {
    output::OutputSources orphans{.output_url = excluded_.outputs[output_index].output_url};
    const bool has_same_input =
        get_first_output_url(orphans.output_url) == get_first_output_url(request_.output_url());
    const output::Relocation relocation = excluded_.outputs[output_index].relocation;
    if (has_same_input) {
      // A night's late job must not sort the files that the night left to other outputs.
      const std::vector<proto::Exclusion> exclusions = excluded_.outputs[output_index].exclusions;
      absl::flat_hash_set<std::string> recorded_urls;  // The loop below adds these.
      for (const proto::SkippedCopy& copy : excluded_.outputs[output_index].skipped_copies) {
        recorded_urls.insert(copy.output_url());
      }
      for (const proto::Exclusion& exclusion : exclusions) {
        if (exclusion.shares_input() && !recorded_urls.contains(exclusion.output_url()))
          RS_RETURN_IF_ERROR(add_holder(relocation.relocate_url(exclusion.output_url())));
      }
    }
    std::vector<proto::SkippedCopy> copies = excluded_.outputs[output_index].skipped_copies;
    for (proto::SkippedCopy& copy : copies) {
      if (copy.output_url().empty() ||
          !(has_same_input || input_matcher_.is_selected(copy.file().url())) ||
          is_held(copy.file()))
        continue;
      copy.set_output_url(relocation.relocate_url(copy.output_url()));
      RS_RETURN_IF_ERROR(add_copy_holder(copy, orphans));
    }
    if (!orphans.files.empty()) excluded_.orphaned_copies.push_back(std::move(orphans));
    return {};
  }

  Status add_series_holders(const proto::PinnedInputs& files, const ListingContext& context) {
    std::vector<std::string> urls;
    // A holder's own records have not been followed, so only the named outputs are left out.
    const auto named_outputs =
        std::span(excluded_.listed_outputs).first(excluded_.named_output_count);
    for (const std::string& url : request_.input_options().series_output_urls()) {
      if (std::ranges::count(named_outputs, url, &ListedOutput::url) == 0) urls.push_back(url);
    }
    RS_ASSIGN_OR_RETURN(const std::vector<output::OutputSources> outputs,
                        find_series_holders(urls, request_, files,
                                            std::bind_front(&ExcludedOutputReader::is_held, this),
                                            context, notices_));
    for (const output::OutputSources& output : outputs) {
      output::OutputSources orphans{.output_url = output.output_url};
      for (const proto::SkippedCopy& copy : output.skipped_copies) {
        if (!is_held(copy.file())) RS_RETURN_IF_ERROR(add_copy_holder(copy, orphans));
      }
      if (!orphans.files.empty()) excluded_.orphaned_copies.push_back(std::move(orphans));
    }
    return {};
  }

  // Adds the file of `copy` to `orphans` if its holder no longer has it, unless it is released.
  Status add_copy_holder(const proto::SkippedCopy& copy, output::OutputSources& orphans) {
    RS_RETURN_IF_ERROR(add_recorded_holder(copy.output_url()));
    // A night that was sorted again has only its first output.
    const std::string first_url(get_first_output_url(copy.output_url()));
    RS_RETURN_IF_ERROR(add_recorded_holder(first_url));
    if (is_held(copy.file())) return {};
    if (!damaged_first_urls_.contains(first_url) && is_holder_sorted_again(copy)) {
      excluded_.released_copy_urls.insert(copy.file().url());
    } else {
      orphans.files.push_back(copy.file());
    }
    return {};
  }

  // Neither an output at the holder's URL nor a source's name proves anything: after the night was
  // merged and deleted, a late file gets both.
  bool is_holder_sorted_again(const proto::SkippedCopy& copy) {
    const std::string_view url = get_first_output_url(copy.output_url());
    if (url == request_.output_url()) return true;
    const auto output = std::ranges::find(excluded_.listed_outputs, url, &ListedOutput::url);
    if (output == excluded_.listed_outputs.end() ||
        hash_pin(output->manifest) == copy.first_pin_hash())
      return false;
    const size_t index = output - excluded_.listed_outputs.begin();
    absl::flat_hash_set<uint32_t>& hashes = source_hashes_[index];
    if (hashes.empty()) {
      for (const auto& source : excluded_.outputs[index].files)
        hashes.insert({hash_source(source), hash_source_version(source)});
    }
    return std::ranges::any_of(copy.source_hashes(),
                               [&](uint32_t hash) { return hashes.contains(hash); });
  }

  bool is_held(const proto::SourceFile& file) {
    for (; indexed_output_count_ < excluded_.outputs.size(); ++indexed_output_count_) {
      for (const proto::SourceFile& source : excluded_.outputs[indexed_output_count_].files) {
        held_checksums_.insert(source.digest().checksum());
      }
    }
    return file.has_digest() && held_checksums_.contains(file.digest().checksum());
  }

  // A damaged holder counts as missing, which refuses only its recorded copies. `keep` would sort
  // those, so the job is then refused.
  Status add_recorded_holder(const std::string& url) {
    if (request_.input_options().duplicate_files() == proto::DUPLICATES_KEEP)
      return add_holder(url);
    RefusalList earlier_refusals = std::exchange(refusals_, {});
    Status status = add_holder(url);
    if (status.ok()) status = refusals_.get_status();
    refusals_ = std::move(earlier_refusals);
    if (status.ok() || absl::IsUnavailable(status)) return status;
    notices_.push_back(fmt::format("output={} counts as missing: {}", url, get_message(status)));
    absent_urls_.insert(url);
    damaged_first_urls_.emplace(get_first_output_url(url));
    return {};
  }

  // Ignores an absent output, and one of another record size, which has reused the URL.
  Status add_holder(const std::string& url) {
    if (absent_urls_.contains(url) || urls_.contains(url)) return {};
    Result<output::Manifest> manifest = output::read_manifest(url);
    if (manifest.ok() ? manifest->record_size != request_.record_size()
                      : absl::IsNotFound(manifest.status())) {
      absent_urls_.insert(url);
      return {};
    }
    RS_RETURN_IF_ERROR(manifest.status());
    notices_.push_back(fmt::format(
        "--exclude-sorted also covers output={}, for which a file of this input was skipped", url));
    RS_RETURN_IF_ERROR(add_output({url, *std::move(manifest)}));
    return add_late_outputs(url);
  }

  const proto::JobRequest& request_;
  const InputMatcher input_matcher_;
  std::vector<std::string>& notices_;
  // Includes the job's own output, which a shell pattern matches when the command is repeated.
  absl::flat_hash_set<std::string> urls_;
  absl::flat_hash_set<std::string> absent_urls_;
  absl::flat_hash_set<std::string> damaged_first_urls_;  // Of the nights with a damaged holder.
  ExcludedOutputs excluded_;
  absl::flat_hash_set<uint64_t> held_checksums_;  // Of the first indexed_output_count_ outputs.
  size_t indexed_output_count_ = 0;
  std::map<size_t, absl::flat_hash_set<uint32_t>> source_hashes_;  // By output index.
  RefusalList refusals_;
};

}  // namespace

Result<ExcludedOutputs> read_excluded_outputs(const proto::JobRequest& request,
                                              const proto::PinnedInputs& files,
                                              const ListingContext& context,
                                              std::vector<std::string>& notices) {
  return ExcludedOutputReader(request, notices).read_outputs(files, context);
}

}  // namespace rangesort::input
