#include "output/sources.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/file_version.h"
#include "output/input_list.h"
#include "output/pinned_url.h"
#include "proto/input_file.h"
#include "proto/output_file.h"
#include "proto/pinned_inputs.h"
#include "provenance/source_matching.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// Bounds the recursion through outputs of release 1.0: one merge a day for over a year.
constexpr int kMaxGenerationCount = 400;

class SourceReader {
 public:
  SourceReader(std::span<const RetractedSource> retracted_sources, OutputSources& sources)
      : sources_(sources) {
    for (const RetractedSource& source : retracted_sources)
      retracted_checksums_.insert(source.checksum);
  }

  Status add_output(const std::string& output_url, const Manifest& manifest, int generation) {
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
    // The files stay packed until the text of the list is freed, which takes as much as they do.
    proto::InputPacker packer;
    RS_ASSIGN_OR_RETURN(InputList list,
                        read_input_list(*storage, output_url, manifest,
                                        std::bind_front(&proto::InputPacker::add_file, &packer)));
    const proto::InputSet packed = std::move(packer).finish_set();
    const proto::PinnedInputs files(packed.packed_inputs());
    RS_RETURN_IF_ERROR(count_entry(output_url));
    sources_.group_starts.push_back(sources_.files.size());
    if (!list.provenance) return add_unmarked_files(files.copy_files(), manifest, generation);
    sources_.files.reserve(files.get_count() + list.provenance->inherited_sources_size());
    for (const proto::InputFile& file : files.get_files()) {
      if (file.sorted_output_url().empty()) RS_RETURN_IF_ERROR(add_file(file));
    }
    for (proto::SourceFile& source : *list.provenance->mutable_inherited_sources()) {
      RS_RETURN_IF_ERROR(add_source(std::move(source)));
    }
    for (const std::string& url : list.provenance->unknown_source_urls()) {
      sources_.unknown_urls.push_back(url);
    }
    return absl::OkStatus();
  }

 private:
  using Files = std::vector<const proto::InputFile*>;

  // Release 1.0 did not mark the input files that are ranges of earlier outputs.
  Status add_unmarked_files(const std::vector<proto::InputFile>& files, const Manifest& manifest,
                            int generation) {
    std::map<std::string, Files> files_by_output;
    for (const proto::InputFile& file : files) {
      if (const std::optional<std::string> url = get_range_output_url(file.url())) {
        files_by_output[*url].push_back(&file);
      } else {
        RS_RETURN_IF_ERROR(add_file(file));
      }
    }
    for (const auto& [url, range_files] : files_by_output) {
      const Result<Manifest> earlier = read_manifest(url);
      if (absl::IsUnavailable(earlier.status())) return earlier.status();
      if (earlier.ok() && generation < kMaxGenerationCount &&
          is_whole_output(url, *earlier, range_files, manifest)) {
        RS_RETURN_IF_ERROR(add_output(url, *earlier, generation + 1));
        sources_.group_starts.push_back(sources_.files.size());
        continue;
      }
      // Other programs give the same names to their files, which are then sources themselves.
      if (!absl::IsNotFound(earlier.status()) || !is_unchanged(*range_files.front())) {
        sources_.unknown_urls.push_back(url);
      }
      for (const proto::InputFile* file : range_files) {
        RS_RETURN_IF_ERROR(add_file(*file));
      }
    }
    return absl::OkStatus();
  }

  // Another job may have written an output at `url` since `files` were read.
  static bool is_whole_output(const std::string& url, const Manifest& earlier, const Files& files,
                              const Manifest& later) {
    return earlier.job_id != later.job_id && earlier.commit_unix_ms <= later.commit_unix_ms &&
           std::ranges::equal(earlier.ranges, files,
                              [&](const ManifestRange& range, const proto::InputFile* file) {
                                return file->url() == storage::join_url(url, range.path) &&
                                       file->size_bytes() == range.size_bytes;
                              });
  }

  static bool is_unchanged(const proto::InputFile& file) {
    const Result<proto::InputFile> current = storage::pin_file(file.url());
    return current.ok() && is_same_version(remove_change_time(file.version()), current->version());
  }

  Status add_file(const proto::InputFile& file) {
    return add_source(proto::make_source_file(file));
  }

  Status add_source(proto::SourceFile source) {
    RS_RETURN_IF_ERROR(count_entry(source.url()));
    if (source.size_bytes() > 0 && !retracted_checksums_.extract(source.digest().checksum()))
      sources_.files.push_back(std::move(source));
    return absl::OkStatus();
  }

  Status count_entry(std::string_view url) {
    list_bytes_ += get_list_entry_bytes(url);
    if (list_bytes_ <= kMaxInputListBytes) return absl::OkStatus();
    return make_error(StatusCode::kInvalidArgument,
                      "output={}: the list of its source files exceeds the limit of {} MiB",
                      sources_.output_url, kMaxInputListBytes / kMiB);
  }

  OutputSources& sources_;
  std::multiset<uint64_t> retracted_checksums_;  // Each stands for one source.
  uint64_t list_bytes_ = 0;
};

}  // namespace

Result<OutputSources> read_sources(const std::string& output_url, const Manifest& manifest) {
  OutputSources sources{.output_url = output_url};
  RS_RETURN_IF_ERROR(SourceReader(manifest.retracted_sources, sources)
                         .add_output(output_url, manifest, /*generation=*/0));
  return sources;
}

std::optional<std::string> get_range_output_url(std::string_view url) {
  constexpr std::string_view kPrefix = "part-";
  constexpr size_t kMinDigitCount = 5;
  const std::string_view name = url.substr(url.rfind('/') + 1);
  const auto is_in_name = [&](std::string_view text) { return name.find(text) != name.npos; };
  if (!name.starts_with(kPrefix) || std::ranges::none_of(proto::kOutputExtensions, is_in_name) ||
      name.find_first_not_of("0123456789", kPrefix.size()) < kPrefix.size() + kMinDigitCount) {
    return std::nullopt;
  }
  const std::string directory_url = storage::get_parent_url(url);
  const std::string data_url = storage::get_parent_url(directory_url);
  return data_url.ends_with("/_data") ? storage::get_parent_url(data_url) : directory_url;
}

void find_repeated_sources(std::span<const OutputSources> outputs, RefusalList& refusals,
                           const std::function<bool(std::string_view)>& allows_overlap) {
  std::vector<provenance::Source> sources;
  uint32_t group_index = 0;
  for (const OutputSources& output : outputs) {
    for (size_t index = 0; index < output.files.size(); ++index) {
      if (std::ranges::binary_search(output.group_starts, index)) ++group_index;
      sources.push_back({&output.files[index], group_index, output.output_url,
                         allows_overlap && allows_overlap(output.files[index].url())});
    }
  }
  const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
  for (size_t index = 0; index < sources.size(); ++index) {
    const auto [relation, earlier_index, second_index] = matches[index];
    if (relation == provenance::Relation::kDifferent) continue;
    if (outputs.size() == 1) {
      refusals.add_refusal(sources[index].file->url(),
                           "this source file is held twice by output={}", outputs[0].output_url);
    } else {
      provenance::refuse_duplicate(sources[index], sources[earlier_index], relation, refusals);
    }
  }
}

void refuse_unresolved_sources(std::span<const OutputSources> outputs, RefusalList& refusals) {
  for (const OutputSources& output : outputs) {
    const auto url = std::ranges::find_if(output.unknown_urls, has_pinned_version);
    if (url == output.unknown_urls.end()) continue;
    refusals.add_refusal(output.output_url,
                         "its source files cannot be compared with the other input, since the "
                         "dataset of url={} was moved or deleted, or is unreadable; pass "
                         "--duplicate-files keep if they have no file in common",
                         *url);
  }
}

std::vector<std::string> format_unknown_sources(std::span<const OutputSources> outputs) {
  std::vector<std::string> notices;
  for (const OutputSources& output : outputs) {
    if (output.unknown_urls.empty() || notices.size() == RefusalList::kMaxShownCount) continue;
    notices.push_back(fmt::format(
        "some source files of output={} are unknown, so a repeated one cannot be detected: it "
        "holds records of {}, which was deleted, replaced or read only in part",
        output.output_url, output.unknown_urls.front()));
  }
  // A file that grew between two jobs would be held twice.
  absl::flat_hash_map<std::string_view, bool> has_digest_by_url;
  for (const OutputSources& output : outputs) {
    for (const proto::SourceFile& file : output.files) {
      const auto [entry, is_new] = has_digest_by_url.try_emplace(file.url(), file.has_digest());
      if (is_new || (entry->second && file.has_digest())) continue;
      notices.push_back(
          fmt::format("two versions of source file={} cannot be compared, because rangesort 1.0 "
                      "recorded no checksums",
                      file.url()));
      return notices;
    }
  }
  return notices;
}

}  // namespace rangesort::output
