#include "output/sources.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/compressed_name.h"
#include "base/file_version.h"
#include "output/input_list.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

// Bounds the recursion through outputs of release 1.0: one merge a day for over a year.
constexpr int kMaxGenerationCount = 400;

class SourceReader {
 public:
  explicit SourceReader(OutputSources& sources) : sources_(sources) {}

  Status add_output(const std::string& output_url, const Manifest& manifest, int generation) {
    RS_ASSIGN_OR_RETURN(InputList list, read_input_list(output_url, manifest));
    RS_RETURN_IF_ERROR(count_entry(output_url));
    add_origins(manifest, list);
    sources_.has_earlier_output |=
        generation > 0 || (list.provenance && !list.provenance->inherited_sources().empty());
    if (!list.provenance) return add_unmarked_files(list.files, manifest, generation);
    for (size_t index = 0; index < list.files.size(); ++index) {
      if (!list.files[index].sorted_output_url().empty()) continue;
      RS_RETURN_IF_ERROR(add_file(list.files[index], list.digests[index]));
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

  void add_origins(const Manifest& manifest, const InputList& list) {
    if (list.provenance) {
      std::ranges::copy(list.provenance->origins(), std::back_inserter(sources_.origins));
    }
    // An output of late files is not meant to hold all of its input.
    if (!list.options.excluded_output_urls().empty()) return;
    absl::flat_hash_set<std::string_view> urls(manifest.input_urls.begin(),
                                               manifest.input_urls.end());
    for (const proto::InputFile& file : list.files) {
      urls.erase(file.url());
      urls.erase(file.sorted_output_url());
    }
    for (const std::string& url : manifest.input_urls) {
      if (!urls.contains(url)) continue;
      proto::Origin& origin = sources_.origins.emplace_back();
      origin.set_url(url);
      origin.set_header_bytes(list.options.header_bytes());
      *origin.mutable_exclude_patterns() = list.options.exclude_patterns();
    }
  }

  // Release 1.0 did not mark the input files that are ranges of earlier outputs.
  Status add_unmarked_files(const std::vector<proto::InputFile>& files, const Manifest& manifest,
                            int generation) {
    std::map<std::string, Files> files_by_output;
    for (const proto::InputFile& file : files) {
      if (const std::optional<std::string> url = get_range_output_url(file.url())) {
        files_by_output[*url].push_back(&file);
      } else {
        RS_RETURN_IF_ERROR(add_file(file, std::nullopt));
      }
    }
    for (const auto& [url, range_files] : files_by_output) {
      const Result<Manifest> earlier = read_manifest(url);
      if (absl::IsUnavailable(earlier.status())) return earlier.status();
      if (earlier.ok() && generation < kMaxGenerationCount &&
          is_whole_output(url, *earlier, range_files, manifest)) {
        RS_RETURN_IF_ERROR(add_output(url, *earlier, generation + 1));
        continue;
      }
      // Other programs give the same names to their files, which are then sources themselves.
      if (!absl::IsNotFound(earlier.status()) || !is_unchanged(*range_files.front())) {
        sources_.unknown_urls.push_back(url);
      }
      for (const proto::InputFile* file : range_files) {
        RS_RETURN_IF_ERROR(add_file(*file, std::nullopt));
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

  Status add_file(const proto::InputFile& file, const std::optional<proto::ContentDigest>& digest) {
    proto::SourceFile source;
    source.set_url(file.url());
    source.set_size_bytes(file.size_bytes());
    source.set_header_bytes(file.header_bytes());
    source.set_compressed_bytes(file.compressed_bytes());
    source.set_version(file.version());
    if (digest) *source.mutable_digest() = *digest;
    return add_source(std::move(source));
  }

  Status add_source(proto::SourceFile source) {
    RS_RETURN_IF_ERROR(count_entry(source.url()));
    if (source.size_bytes() > 0) sources_.files.push_back(std::move(source));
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
  uint64_t list_bytes_ = 0;
};

struct HeldSource {
  const proto::SourceFile* file = nullptr;
  const OutputSources* output = nullptr;
};

// Finds, among the sources added so far, one that is the same file as another source.
class SourceIndex {
 public:
  // Returns an earlier source that is the same file as `source`, if any.
  std::optional<HeldSource> add_source(const HeldSource& source) {
    const proto::SourceFile& file = *source.file;
    std::optional<HeldSource> match;
    const std::string_view url = remove_compression_extension(file.url());
    const auto is_repeated = [&](const HeldSource& earlier) {
      return earlier.output != source.output || earlier.file->url() == file.url();
    };
    const std::string_view version = get_version_time_or_etag(file.version());
    const auto [named, is_new] =
        by_version_.try_emplace({is_s3_url(url) ? "" : url, file.size_bytes(), version}, source);
    const HeldSource& earlier = named->second;
    if (!is_new && !(file.has_digest() && earlier.file->has_digest()) && is_repeated(earlier)) {
      match = earlier;
    }
    if (!file.has_digest()) return match;
    // Two files of one job may have equal content.
    const HeldSource& same_content =
        by_content_.try_emplace({file.size_bytes(), file.digest().checksum()}, source)
            .first->second;
    if (same_content.output != source.output) match = same_content;
    const auto [started, is_new_start] =
        by_first_record_.try_emplace({url, file.digest().first_record_checksum()}, source);
    if (!is_new_start && is_repeated(started->second)) match = started->second;
    return match;
  }

 private:
  // An ETag identifies an object under any name, so the URL is empty on S3.
  absl::flat_hash_map<std::tuple<std::string_view, uint64_t, std::string_view>, HeldSource>
      by_version_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, HeldSource> by_content_;
  // A file that was appended to or corrected keeps its first record; a reused name does not.
  absl::flat_hash_map<std::pair<std::string_view, uint64_t>, HeldSource> by_first_record_;
};

}  // namespace

Result<OutputSources> read_sources(const std::string& output_url, const Manifest& manifest) {
  OutputSources sources{.output_url = output_url};
  RS_RETURN_IF_ERROR(SourceReader(sources).add_output(output_url, manifest, /*generation=*/0));
  return sources;
}

std::optional<std::string> get_range_output_url(std::string_view url) {
  constexpr std::string_view kPrefix = "part-";
  constexpr size_t kMinDigitCount = 5;
  const std::string_view name = url.substr(url.rfind('/') + 1);
  if (!name.starts_with(kPrefix) || name.find(".dat") == std::string_view::npos ||
      name.find_first_not_of("0123456789", kPrefix.size()) < kPrefix.size() + kMinDigitCount) {
    return std::nullopt;
  }
  const std::string directory_url = storage::get_parent_url(url);
  const std::string data_url = storage::get_parent_url(directory_url);
  return data_url.ends_with("/_data") ? storage::get_parent_url(data_url) : directory_url;
}

void find_repeated_sources(std::span<const OutputSources> outputs, RefusalList& refusals) {
  SourceIndex index;
  for (const OutputSources& output : outputs) {
    for (const proto::SourceFile& file : output.files) {
      const std::optional<HeldSource> match = index.add_source({&file, &output});
      if (!match) continue;
      if (match->output == &output) {
        refusals.add_refusal(file.url(), "this source file is held twice by output={}",
                             output.output_url);
        continue;
      }
      refusals.add_refusal(
          file.url(), "this source file would be held twice: by output={}, and{} by output={}",
          output.output_url, match->file->url() == file.url() ? "" : " as " + match->file->url(),
          match->output->output_url);
    }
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
  return notices;
}

}  // namespace rangesort::output
