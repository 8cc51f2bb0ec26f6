#include "sync/partition_checks.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/compressed_name.h"
#include "base/parallel.h"
#include "base/shell_quoting.h"
#include "dataset/input_directories.h"
#include "dataset/partition_order.h"
#include "dataset/pending_changes.h"
#include "dataset/source_table.h"
#include "input/file_names.h"
#include "proto/input_file.h"
#include "provenance/overlap.h"
#include "storage/url.h"
#include "sync/partition_listing.h"
#include "sync/partition_request.h"
#include "sync/rebuild_plan.h"
#include "sync/series_format.h"
#include "text/text_schema.h"

namespace rangesort::sync {
namespace {

using NameGetter = std::function<std::string(std::string_view url)>;

struct RecordedFiles {
  std::map<std::string, proto::SourceFile> sources;  // The last with each name.
  std::vector<proto::InputFile> listed_files;        // They have a source's name.
  std::vector<proto::InputFile> other_files;
};

Result<RecordedFiles> list_recorded_files(const dataset::PartitionView& view,
                                          const proto::JobRequest& request,
                                          const NameGetter& get_name,
                                          const std::stop_token& stop_token) {
  RecordedFiles recorded;
  for (const proto::SourceTableInfo& info : view.partition.tables()) {
    RS_ASSIGN_OR_RETURN(const auto table,
                        dataset::read_source_table(view.root_url, info.table_id()));
    for (const proto::SourceRow& row : table.rows()) {
      if (row.record_count() > 0) recorded.sources[get_name(row.file().url())] = row.file();
    }
  }
  if (request.input_urls().empty()) return recorded;
  const auto filter_files = [&](std::vector<proto::InputFile>& files) {
    std::erase_if(files, [&](const proto::InputFile& file) {
      if (recorded.sources.contains(get_name(file.url()))) return false;
      recorded.other_files.push_back(file);
      return true;
    });
    return Status();
  };
  RS_ASSIGN_OR_RETURN(
      input::InputListing listing,
      input::inspect_inputs(request, {.stop_token = stop_token, .filter_files = filter_files}));
  recorded.listed_files = std::move(listing.files);
  return recorded;
}

std::string format_framing(const proto::JobRequest& request) {
  if (!request.has_text_format()) return fmt::format("record_size={}", request.record_size());
  const proto::TextFormat& format = request.text_format();
  const Result<text::TextSchema> schema = text::read_schema(format, request.key());
  return fmt::format("input_format={} delimiter={} no_header={} null={}",
                     schema.ok() ? text::get_format_name(schema->options.kind) : "",
                     format.delimiter(), format.no_header(), format.null_text());
}

std::string format_options(const proto::JobRequest& request) {
  const proto::InputOptions& options = request.input_options();
  return fmt::format("key={} {} header_bytes={} header_prefix={} trailer_bytes={}", request.key(),
                     format_framing(request), options.header_bytes(), options.header_prefix(),
                     options.trailer_bytes());
}

// A header of whole records leaves a file well-formed whether or not it is skipped.
Result<bool> has_same_headers(const dataset::PartitionView& view, const proto::JobRequest& request,
                              const std::stop_token& stop_token) {
  const auto get_name = [](std::string_view url) { return std::string(url); };
  RS_ASSIGN_OR_RETURN(const RecordedFiles recorded,
                      list_recorded_files(view, request, get_name, stop_token));
  return std::ranges::all_of(recorded.listed_files, [&](const proto::InputFile& file) {
    const proto::SourceFile& source = recorded.sources.at(file.url());
    return proto::get_stored_bytes(source) != proto::get_stored_bytes(file) ||
           file.header_bytes() == source.header_bytes();
  });
}

}  // namespace

Status check_same_format(const dataset::PartitionView& view, const PartitionTarget& target,
                         const std::stop_token& stop_token) {
  const std::string recorded = format_options(view.partition.request());
  proto::JobRequest given_request = target.request;
  inherit_text_format(view.partition.request(), given_request);
  const std::string given = format_options(given_request);
  if (view.partition.request().record_size() == 0 || given == recorded) return {};
  RS_ASSIGN_OR_RETURN(const auto deleted_paths, find_deleted_outputs(view));
  if (std::cmp_equal(deleted_paths.size(), view.partition.outputs_size())) return {};
  const proto::JobRequest merged = merge_requests(target, view.partition, /*keeps_format=*/true);
  if (format_options(merged) == given) {
    RS_ASSIGN_OR_RETURN(
        const bool is_same,
        has_same_headers(view, make_listing_request(target, merged, /*has_outputs=*/true),
                         stop_token));
    if (is_same) return {};
  }
  return make_error(StatusCode::kInvalidArgument, "partition={} has {}, not {}", target.name,
                    recorded, given);
}

Status check_undated_changes(const dataset::PartitionView& view, const PartitionTarget& target,
                             bool is_only_named, const std::stop_token& stop_token) {
  proto::JobRequest request = make_listing_request(
      target, merge_requests(target, view.partition, /*keeps_format=*/true), /*has_outputs=*/true);
  request.clear_input_urls();
  for (const std::string& url : target.undated_input_urls) {
    if (std::ranges::count(target.foreign_input_urls, url) == 0) request.add_input_urls(url);
  }
  if (request.input_urls().empty()) return {};
  std::vector<proto::InputFile> files;
  const auto take_files = [&](std::vector<proto::InputFile>& listed_files) {
    files = std::exchange(listed_files, {});
    return Status();
  };
  // The plan reports an input that cannot be listed.
  RS_RETURN_IF_ERROR(keep_outage(
      input::inspect_inputs(request, {.stop_token = stop_token, .filter_files = take_files})
          .status()));
  RS_ASSIGN_OR_RETURN(const auto records,
                      dataset::find_url_records<proto::InputFile>(view, request, files));
  absl::flat_hash_map<uint64_t, std::string> new_urls;  // By their hash.
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string& url = files[index].url();
    if (records[index].source_hash) continue;
    if (!records[index].has_previous_row()) {
      new_urls[dataset::hash_url(url)] = url;
    } else if (!is_only_named) {
      return make_path_error(StatusCode::kInvalidArgument, url,
                             "path={} has changed in an input without a placeholder, so it may be "
                             "the next delivery; if it corrects this partition, add --partition {}",
                             url, quote_argument(escape_glob(target.name)));
    }
  }
  const absl::flat_hash_set<std::string_view> input_urls(request.input_urls().begin(),
                                                         request.input_urls().end());
  const auto is_input = [&](const std::string& url) { return input_urls.contains(url); };
  const std::vector<const proto::Partition*> partitions =
      dataset::list_ordered_partitions(view.snapshot);
  for (auto other = partitions.rbegin(); other != partitions.rend() && !new_urls.empty(); ++other) {
    if ((*other)->name() == target.name || (*other)->series() != target.series ||
        std::ranges::none_of((*other)->request().input_urls(), is_input)) {
      continue;
    }
    for (const proto::SourceTableInfo& table : (*other)->tables()) {
      RS_ASSIGN_OR_RETURN(const auto entries,
                          dataset::read_url_index(view.root_url, table.table_id()));
      for (const dataset::UrlIndexEntry& entry : entries) {
        const auto url = new_urls.find(entry.url_hash);
        if (url == new_urls.end()) continue;
        return make_path_error(
            StatusCode::kInvalidArgument, url->second,
            "path={} had other content in partition={}; if it is a new delivery, repeat the "
            "command without --changed-files replace; if it is a correction, first run `rangesort "
            "dataset withdraw {} --partition {} --file {}`",
            url->second, (*other)->name(), quote_argument(view.root_url),
            quote_argument(escape_glob((*other)->name())),
            quote_argument(escape_glob(url->second)));
      }
    }
  }
  return {};
}

Result<InputComparison> compare_input(const dataset::PartitionView& view,
                                      const PartitionTarget& target,
                                      const std::stop_token& stop_token) {
  const auto& recorded_urls = view.partition.request().input_urls();
  const absl::flat_hash_set<std::string_view> urls(recorded_urls.begin(), recorded_urls.end());
  if (urls.empty() || view.partition.tables().empty() || target.request.input_urls().empty() ||
      std::ranges::any_of(target.request.input_urls(),
                          [&](const std::string& url) { return urls.contains(url); })) {
    return InputComparison{.is_own = true};
  }
  dataset::InputDirectories directories(view, target.request);
  if (!directories.may_be_copies(input::get_root_url(recorded_urls[0]),
                                 input::get_root_url(target.request.input_urls(0)))) {
    return InputComparison{.is_own = true};
  }
  proto::JobRequest request = make_listing_request(
      target, merge_requests(target, view.partition, /*keeps_format=*/true), /*has_outputs=*/true);
  *request.mutable_input_urls() = target.request.input_urls();
  const auto get_name = [](std::string_view url) {
    return storage::get_base_name(remove_compression_extension(url));
  };
  RS_ASSIGN_OR_RETURN(RecordedFiles recorded,
                      list_recorded_files(view, request, get_name, stop_token));
  const auto get_source = [&](const std::string& url) -> const proto::SourceFile& {
    return recorded.sources.at(get_name(url));
  };
  const std::span<proto::InputFile> files = recorded.listed_files;
  std::stable_partition(files.begin(), files.end(), [&](const proto::InputFile& file) {
    return proto::get_stored_bytes(file) == proto::get_stored_bytes(get_source(file.url()));
  });
  FileCache cache;
  RS_RETURN_IF_ERROR(read_files(files.first(std::min(files.size(), kStorageConcurrency)), request,
                                cache, stop_token));
  for (const auto& [hash, file] : cache.contents) {
    if (file.ok() && provenance::compare_sources(*file, get_source(file->url())) ==
                         provenance::Relation::kEqual) {
      return InputComparison{.is_own = true};
    }
  }
  InputComparison comparison{.has_recorded_name = !files.empty()};
  const auto add_file = [&](const proto::InputFile& file, std::string_view cause,
                            std::string_view old_directory_url) {
    comparison.ambiguous_files
        .emplace_back(dataset::make_pending_url(
            file.url(), proto::PendingFile::AMBIGUOUS,
            fmt::format("{}; {}", cause,
                        dataset::describe_declarations(view, old_directory_url,
                                                       directories.get_directory(file.url())))))
        .mutable_file()
        ->set_version(file.version());
  };
  for (const proto::InputFile& file : files) {
    const std::string& source_url = get_source(file.url()).url();
    add_file(file, fmt::format("path={} has this name", source_url),
             directories.get_directory(source_url));
  }
  for (const proto::InputFile& file : recorded.other_files) {
    if (proto::is_empty_file(file)) continue;
    add_file(file, "its directory has none of the partition's files",
             input::get_root_url(recorded_urls[0]));
  }
  return comparison;
}

}  // namespace rangesort::sync
