// The stored format of _inputs.json.
//
// - `format_version`: 1.
// - `record_terminator`, `header_bytes`, `header_prefix`, `duplicate_files`, `max_bad_files`,
//   `include`, `allow_overlap`, `exclude`, `trailer_bytes`, `require_checksums`: The job's options;
//   the last two are absent if 0 or false.
// - `output`: The URL at which the output was published.
// - `files[].url`, `size_bytes`, `version`: In input order, with the stored size. `version` is the
//   ETag or `MTIME:INODE:CTIME`.
// - `files[].compression`, `decompressed_bytes`: Only for a `gzip` or `zstd` file. Inherited
//   sources have only the second.
// - `files[].header_bytes`, `trailer_bytes`: Absent if 0. Sizes include both; checksums do not.
// - `files[].sha256`, `md5` and so on: The hash from a checksum file that the job has confirmed, in
//   hexadecimal.
// - `files[].checksum`, `first_record_checksum`: The manifest's kind of checksum, of the file and
//   of its first record. Absent if unknown.
// - `files[].record_count`, `identity_checksum`; `max_bad_records`: Only for text. The second is
//   like `checksum`, with the rejected records, and with LF for CR LF.
// - `files[].sketch`, `segment_hashes`: Samples for the overlap rule: little-endian 32-bit values
//   in base64, defined below.
// - `files[].window_hashes`, `window_size_bits`: Likewise. Absent for under 4 windows, and if the
//   list would exceed 384 MiB with them.
// - `files[].head_hashes`, `body_hashes`: Instead of those in a file of at most 16 records, and in
//   a list of over 300,000 sources. The `segment_hashes` of the records at indexes 1 to 15, and
//   after filler of those at 16, 32, 64 and so on, as 8 hex digits each.
// - `files[].tail_checksum`: XXH3-64 of the little-endian 32-bit hashes of the last 16 records.
//   Only if at least 9 of them are distinct.
// - `files[].ordered_checksum`: Depends on the order of the records too.
// - `files[].unquoted_difference`: Only of CSV or TSV with quote characters. What
//   `identity_checksum` gains if the records lose them.
// - `files[].unquoted_sketch`: Likewise, the first 64 entries that `sketch` would then have. Absent
//   if the list would exceed 384 MiB with them and the windows.
// - `files[].output`: The earlier output whose range this is. Such a file is no source.
// - `inherited_sources`: The earlier outputs' sources, in the form of `files`.
// - `unknown_sources`: URLs of earlier outputs whose sources are unknown, or that were read only in
//   part. A pinned URL with a version refers to its dataset's tables.
// - `skipped_files[].url`, `reason`: `hidden`, `checksums`, `excluded`, `unlisted`, `duplicate` or
//   `recorded` (with its `version`; the dataset's log has the cause).
// - `list_checksum`: Computed like `manifest_checksum`.
//
// A record's hash is its XXH3-64. Let `round(x, b)` be `(s << b) + (x >> s)`, where `s` is the
// number of bits of `x` beyond `b + 1`.
//
// - `sketch` has the 64 smallest distinct values of `round(hash rotated by 32 bits, 25)`, in order,
//   or up to 4,096 in a file that is large for its job. Each is doubled, and 1 is added if it
//   occurs more than once.
// - `segment_hashes` has, for each segment, the smallest low half of its records' hashes. The
//   record at index `i` is in segment `round(i, 3)`. From 16 on, a segment whose number is a
//   multiple of 8 has only its first record, and the next segment has the others. In text, a record
//   after the first 16 has its offset from the header's end as its index, and a segment without a
//   record has 2^32 - 1.
// - `window_hashes` has, for each 2^`window_size_bits` bytes of records, the smallest `round(hash ^
//   (previous record's hash << 32), 26)` of those that start there, or 2^32 - 1.
#include "output/input_list.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <endian.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash_algorithms.h"
#include "output/json_document.h"
#include "proto/input_file.h"
#include "proto/pinned_inputs.h"
#include "provenance/content_digest.h"
#include "provenance/legacy_digest.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

constexpr uint32_t kInputListFormatVersion = 1;
constexpr const char* kChecksumName = "list_checksum";
constexpr uint64_t kMaxElementCount = kMaxInputListBytes / get_list_entry_bytes("");
// get_list_entry_bytes leaves out the samples of a digest: up to 253 bytes for a legacy one.
constexpr uint64_t kMaxListDocumentBytes = kMaxDocumentBytes + kMaxElementCount * 253;
// Other samples take 1,400 bytes for 100 million records, so a longer list has only legacy digests.
constexpr uint64_t kMaxSketchCount = 300'000;
// A merge inherits the extra entries of each night's sketches. These take 45 MB.
constexpr uint64_t kMaxExtraEntryCount = 8 << 20;

// The samples that a list has room for.
struct Samples {
  bool has_sketches = false;
  bool has_extra_entries = false;
  bool has_windows = false;
};

// By the values of RecordTerminator, SkippedFile::Reason and DuplicatePolicy.
constexpr std::array<std::string_view, 4> kTerminatorNames = {"auto", "lf", "crlf", "none"};
constexpr std::array<std::string_view, 8> kSkipReasonNames = {
    "hidden", "excluded", "unlisted", "sorted", "duplicate", "unfinished", "checksums", "recorded"};
constexpr std::array<std::string_view, 3> kDuplicatePolicyNames = {"refuse", "skip", "keep"};

using Strings = google::protobuf::RepeatedPtrField<std::string>;

using HashList = google::protobuf::RepeatedField<uint32_t>;

std::string encode_base64_hashes(std::span<const uint32_t> hashes) {
  return absl::Base64Escape(
      {reinterpret_cast<const char*>(hashes.data()), hashes.size() * sizeof(uint32_t)});
}

void encode_digest(const proto::ContentDigest& digest, Samples samples, ObjectWriter& element) {
  element.add_bytes("checksum", format_checksum(digest.checksum()));
  if (digest.record_count() > 0) {
    element.add_number("record_count", digest.record_count());
    element.add_bytes("identity_checksum", format_checksum(digest.identity_checksum()));
  }
  if (digest.unquoted_difference() != 0) {
    element.add_bytes("unquoted_difference", format_checksum(digest.unquoted_difference()));
  }
  element.add_bytes("ordered_checksum", format_checksum(digest.ordered_checksum()));
  element.add_bytes("first_record_checksum", format_checksum(digest.first_record_checksum()));
  if (!provenance::is_legacy_digest(digest)) {
    element.add_bytes("sketch", encode_base64_hashes(samples.has_extra_entries
                                                         ? provenance::make_span(digest.sketch())
                                                         : provenance::get_base_sketch(digest)));
    element.add_bytes("segment_hashes",
                      encode_base64_hashes(provenance::make_span(digest.segment_hashes())));
    if (samples.has_windows && !digest.unquoted_sketch().empty()) {
      element.add_bytes("unquoted_sketch",
                        encode_base64_hashes(provenance::get_unquoted_sketch(digest)));
    }
    if (samples.has_windows && digest.has_windows()) {
      element.add_number("window_size_bits", digest.windows().size_bits());
      element.add_bytes("window_hashes",
                        encode_base64_hashes(provenance::make_span(digest.windows().hashes())));
    }
  } else if (!digest.head_hashes().empty()) {
    element.add_bytes("head_hashes", fmt::format("{:08x}", fmt::join(digest.head_hashes(), "")));
  }
  if (const auto body = provenance::get_identifying_body(digest); !body.empty()) {
    element.add_bytes("body_hashes", fmt::format("{:08x}", fmt::join(body, "")));
  }
  if (const uint64_t checksum = provenance::get_tail_checksum(digest); checksum != 0) {
    element.add_bytes("tail_checksum", format_checksum(checksum));
  }
}

template <typename File>
ObjectWriter encode_file(const File& file, Samples samples) {
  ObjectWriter element;
  element.add_bytes("url", file.url());
  element.add_number("size_bytes", proto::get_stored_bytes(file));
  element.add_bytes("version", file.version());
  if (file.compressed_bytes() > 0) {
    element.add_number("decompressed_bytes",
                       file.header_bytes() + file.size_bytes() + file.trailer_bytes());
  }
  if (file.header_bytes() > 0) element.add_number("header_bytes", file.header_bytes());
  if (file.trailer_bytes() > 0) element.add_number("trailer_bytes", file.trailer_bytes());
  OutputJson hashes;  // Keeps one for each algorithm.
  for (const std::string& hash : file.expected_hashes()) {
    hashes[std::string(get_expected_hash_name(hash.size()))] = absl::BytesToHexString(hash);
  }
  for (const auto& [name, hash] : hashes.items()) element.add_bytes(name, hash);
  if (!file.has_digest()) return element;
  if (samples.has_sketches) {
    encode_digest(file.digest(), samples, element);
  } else {
    encode_digest(provenance::convert_to_legacy_digest(file.digest()), samples, element);
  }
  return element;
}

void decode_base64_hashes(const JsonField& field, HashList& hashes) {
  const std::string bytes = field.get_base64_bytes();
  hashes.Resize(static_cast<int>(bytes.size() / sizeof(uint32_t)), 0);
  std::copy_n(bytes.data(), hashes.size() * sizeof(uint32_t),
              reinterpret_cast<char*>(hashes.mutable_data()));
}

void decode_hex_hashes(const JsonField& field, HashList& hashes) {
  const std::string bytes = field.get_hex_bytes();
  for (size_t offset = 0; offset + sizeof(uint32_t) <= bytes.size() &&
                          offset < (provenance::kHeadRecordCount - 1) * sizeof(uint32_t);
       offset += sizeof(uint32_t)) {
    uint32_t hash = 0;
    std::memcpy(&hash, &bytes[offset], sizeof(hash));
    hashes.Add(be32toh(hash));
  }
}

template <typename File>
void decode_file(const JsonField& element, File& file) {
  file.set_url(element["url"].get_bytes());
  uint64_t size_bytes = element["size_bytes"].get_unsigned();
  if (element.has_member("decompressed_bytes")) {
    file.set_compressed_bytes(size_bytes);
    size_bytes = element["decompressed_bytes"].get_unsigned();
  }
  file.set_header_bytes(element.get_optional("header_bytes").get_unsigned(size_bytes));
  size_bytes -= file.header_bytes();
  file.set_trailer_bytes(element.get_optional("trailer_bytes").get_unsigned(size_bytes));
  file.set_size_bytes(size_bytes - file.trailer_bytes());
  const auto add_hash = [&](const HashAlgorithm& algorithm) {
    const char* const name = algorithm.name.data();
    if (element.has_member(name) && element[name].get_hex_bytes().size() == algorithm.size_bytes) {
      file.add_expected_hashes(element[name].get_hex_bytes());
    }
  };
  std::ranges::for_each(kHashAlgorithms, add_hash);
  add_hash(kHadoopHash);
  std::ranges::sort(*file.mutable_expected_hashes());
  file.set_version(element["version"].get_bytes());
  if (!element.has_member("checksum")) return;
  proto::ContentDigest& digest = *file.mutable_digest();
  digest.set_checksum(element["checksum"].get_checksum());
  digest.set_record_count(element.get_optional("record_count").get_unsigned());
  digest.set_identity_checksum(element.get_optional("identity_checksum").get_checksum());
  digest.set_unquoted_difference(element.get_optional("unquoted_difference").get_checksum());
  digest.set_ordered_checksum(element["ordered_checksum"].get_checksum());
  digest.set_first_record_checksum(element["first_record_checksum"].get_checksum());
  decode_base64_hashes(element.get_optional("sketch"), *digest.mutable_sketch());
  decode_base64_hashes(element.get_optional("unquoted_sketch"), *digest.mutable_unquoted_sketch());
  decode_base64_hashes(element.get_optional("segment_hashes"), *digest.mutable_segment_hashes());
  if (element.has_member("window_hashes")) {
    proto::WindowSamples& windows = *digest.mutable_windows();
    windows.set_size_bits(element["window_size_bits"].get_unsigned(63));
    decode_base64_hashes(element["window_hashes"], *windows.mutable_hashes());
  }
  decode_hex_hashes(element.get_optional("head_hashes"), *digest.mutable_head_hashes());
  decode_hex_hashes(element.get_optional("body_hashes"), *digest.mutable_body_hashes());
  digest.set_tail_checksum(element.get_optional("tail_checksum").get_checksum());
}

void add_strings(std::string_view name, const Strings& strings, DocumentWriter& writer) {
  writer.add_array(name, strings.size(),
                   [&](size_t index) { return encode_bytes(strings[static_cast<int>(index)]); });
}

StreamedArray stream_strings(std::string_view name, Strings& strings) {
  return {name, kMaxElementCount,
          [&strings](const JsonField& element) { strings.Add(element.get_bytes()); }};
}

void add_provenance(const proto::Provenance& provenance, Samples samples, DocumentWriter& writer) {
  writer.add_encoded_array(
      "inherited_sources", provenance.inherited_sources_size(), [&](size_t index) {
        return encode_file(provenance.inherited_sources(static_cast<int>(index)), samples)
            .finish_object();
      });
  add_strings("unknown_sources", provenance.unknown_source_urls(), writer);
  writer.add_array(
      "skipped_files", provenance.skipped_files_size(), [&](size_t index) -> OutputJson {
        const proto::SkippedFile& file = provenance.skipped_files(static_cast<int>(index));
        OutputJson element = {{"url", encode_bytes(file.url())},
                              {"reason", kSkipReasonNames.at(file.reason())}};
        if (!file.version().empty()) element["version"] = encode_bytes(file.version());
        return element;
      });
  if (provenance.skipped_copies().empty()) return;
  writer.add_encoded_array("skipped_copies", provenance.skipped_copies_size(), [&](size_t index) {
    const proto::SkippedCopy& copy = provenance.skipped_copies(static_cast<int>(index));
    ObjectWriter element = encode_file(copy.file(), samples);
    element.add_bytes("output", copy.output_url());
    return std::move(element).finish_object();
  });
}

// A list has only the URLs of the copies of its own night, and up to release 1.2 of all copies.
void derive_skipped_copies(proto::Provenance& provenance) {
  absl::flat_hash_set<std::string_view> urls;
  for (const proto::SkippedCopy& copy : provenance.skipped_copies()) urls.insert(copy.file().url());
  for (const proto::SkippedFile& file : provenance.skipped_files()) {
    const bool is_copy = file.reason() == proto::SkippedFile::SORTED ||
                         file.reason() == proto::SkippedFile::DUPLICATE;
    if (is_copy && !urls.contains(file.url()))
      provenance.add_skipped_copies()->mutable_file()->set_url(file.url());
  }
}

// A reason from a later release counts as an exclusion.
void decode_skipped_file(const JsonField& element, proto::SkippedFile& file) {
  file.set_url(element["url"].get_bytes());
  file.set_version(element.get_optional("version").get_bytes());
  const auto name = std::ranges::find(kSkipReasonNames, element["reason"].get_string());
  file.set_reason(name == kSkipReasonNames.end()
                      ? proto::SkippedFile::EXCLUDED
                      : static_cast<proto::SkippedFile::Reason>(name - kSkipReasonNames.begin()));
}

Samples select_samples(const auto& files, const proto::Provenance& provenance) {
  if (files.size() + provenance.inherited_sources_size() > kMaxSketchCount) return {};
  uint64_t extra_count = 0;
  uint64_t list_bytes = 0;  // The windows, in base64, take the room that the entries leave.
  const auto add_file = [&](const auto& file) {
    extra_count += std::max(file.digest().sketch_size() - provenance::kSketchSize, 0);
    list_bytes +=
        get_list_entry_bytes(file.url()) + uint64_t{6} * (file.digest().windows().hashes_size() +
                                                          file.digest().unquoted_sketch_size());
  };
  for (const proto::InputFile& file : files) add_file(file);
  for (const proto::SourceFile& file : provenance.inherited_sources()) add_file(file);
  return {.has_sketches = true,
          .has_extra_entries = extra_count <= kMaxExtraEntryCount,
          .has_windows = list_bytes <= kMaxInputListBytes};
}

std::string serialize_files(const auto& files, const proto::InputOptions& options,
                            const proto::Provenance* provenance, const std::string& output_url) {
  DocumentWriter writer;
  writer.add_member("format_version", kInputListFormatVersion);
  writer.add_member("output", encode_bytes(output_url));
  writer.add_member("record_terminator", get_terminator_name(options.record_terminator()));
  writer.add_member("header_bytes", options.header_bytes());
  if (options.trailer_bytes() > 0) writer.add_member("trailer_bytes", options.trailer_bytes());
  if (options.requires_checksums()) writer.add_member("require_checksums", true);
  writer.add_member("header_prefix", encode_bytes(options.header_prefix()));
  writer.add_member("duplicate_files", kDuplicatePolicyNames.at(options.duplicate_files()));
  writer.add_member("max_bad_files", options.max_bad_file_count());
  if (options.max_bad_record_count() > 0) {
    writer.add_member("max_bad_records", options.max_bad_record_count());
  }
  add_strings("include", options.include_patterns(), writer);
  add_strings("allow_overlap", options.overlap_patterns(), writer);
  add_strings("exclude", options.exclude_patterns(), writer);
  if (!options.excluded_output_urls().empty()) {
    add_strings("transient_exclude", options.transient_exclude_patterns(), writer);
    add_strings("exclude_sorted", options.excluded_output_urls(), writer);
  }
  const Samples samples = select_samples(
      files, provenance != nullptr ? *provenance : proto::Provenance::default_instance());
  writer.add_encoded_array("files", files.size(), [&](size_t index) {
    const proto::InputFile& file = *(files.begin() + static_cast<std::ptrdiff_t>(index));
    ObjectWriter element = encode_file(file, samples);
    if (proto::is_compressed(file)) {
      element.add_bytes("compression",
                        file.compression() == proto::COMPRESSION_GZIP ? "gzip" : "zstd");
    }
    if (!file.sorted_output_url().empty()) {
      element.add_bytes("output", file.sorted_output_url());
    }
    return std::move(element).finish_object();
  });
  if (provenance != nullptr) add_provenance(*provenance, samples, writer);
  return std::move(writer).finish_with_checksum(kChecksumName);
}

template <typename Enum>
Result<Enum> parse_enum_name(std::span<const std::string_view> names, std::string_view name) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (absl::EqualsIgnoreCase(std::string(name), std::string(names[index]))) {
      return static_cast<Enum>(index);
    }
  }
  return make_error(StatusCode::kInvalidArgument, "\"{}\" is not {} or {}", name,
                    fmt::join(names.first(names.size() - 1), ", "), names.back());
}

}  // namespace

uint64_t compute_encoded_entry_bytes(const std::string& url) {
  if (needs_no_escapes(url)) return get_list_entry_bytes(url);
  const uint64_t quote_bytes = 2;
  return get_list_entry_bytes(encode_bytes(url).dump()) - quote_bytes;
}

Status check_input_list_size(uint64_t size_bytes) {
  if (size_bytes <= kMaxListDocumentBytes) return absl::OkStatus();
  return make_error(StatusCode::kInvalidArgument,
                    "the input list of size_bytes={} would exceed its readers' max_size_bytes={}: "
                    "use shorter paths, or concatenate small files",
                    size_bytes, kMaxListDocumentBytes);
}

std::string_view get_terminator_name(proto::RecordTerminator terminator) {
  return kTerminatorNames.at(terminator);
}

Result<proto::RecordTerminator> parse_terminator_name(std::string_view name) {
  return parse_enum_name<proto::RecordTerminator>(kTerminatorNames, name);
}

Result<proto::DuplicatePolicy> parse_duplicate_policy(std::string_view name) {
  return parse_enum_name<proto::DuplicatePolicy>(kDuplicatePolicyNames, name);
}

std::string serialize_input_list(const InputList& list) {
  return serialize_files(list.files, list.options, list.provenance ? &*list.provenance : nullptr,
                         list.output_url);
}

std::string serialize_job_inputs(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  return serialize_files(inputs.get_files(), job.request().input_options(),
                         job.has_provenance() ? &job.provenance() : nullptr,
                         job.request().output_url());
}

Result<InputList> parse_input_list(std::string_view content, const FileConsumer& consume_file) {
  InputList list;
  proto::Provenance provenance;
  const auto add_file = [&](const JsonField& element) {
    proto::InputFile file;
    decode_file(element, file);
    if (file.compressed_bytes() > 0) {
      file.set_compression(element["compression"].get_string() == "gzip" ? proto::COMPRESSION_GZIP
                                                                         : proto::COMPRESSION_ZSTD);
    }
    if (element.has_member("output")) file.set_sorted_output_url(element["output"].get_bytes());
    consume_file ? consume_file(std::move(file)) : list.files.push_back(std::move(file));
  };
  const auto add_source = [&](const JsonField& element) {
    decode_file(element, *provenance.add_inherited_sources());
  };
  const auto add_skipped_file = [&](const JsonField& element) {
    decode_skipped_file(element, *provenance.add_skipped_files());
  };
  const auto add_skipped_copy = [&](const JsonField& element) {
    proto::SkippedCopy& copy = *provenance.add_skipped_copies();
    decode_file(element, *copy.mutable_file());
    copy.set_output_url(element["output"].get_bytes());
  };
  // Without a consumer, the elements would stay in the document.
  const auto skip_element = [](const JsonField&) {};
  const std::array<StreamedArray, 13> arrays = {
      {{"files", kMaxElementCount, add_file},
       {"inherited_sources", kMaxElementCount, add_source},
       {"origins", kMaxElementCount, skip_element},
       {"exclusions", kMaxElementCount, skip_element},
       {"skipped_files", kMaxElementCount, add_skipped_file},
       {"skipped_copies", kMaxElementCount, add_skipped_copy},
       {"earlier_job_ids", kMaxElementCount, skip_element},
       stream_strings("unknown_sources", *provenance.mutable_unknown_source_urls()),
       stream_strings("include", *list.options.mutable_include_patterns()),
       stream_strings("allow_overlap", *list.options.mutable_overlap_patterns()),
       stream_strings("exclude", *list.options.mutable_exclude_patterns()),
       stream_strings("transient_exclude", *list.options.mutable_transient_exclude_patterns()),
       stream_strings("exclude_sorted", *list.options.mutable_excluded_output_urls())}};
  Status error;
  RS_ASSIGN_OR_RETURN(const InputJson document, parse_document(content, arrays, error));
  RS_RETURN_IF_ERROR(check_format_version(document, kInputListFormatVersion));
  const JsonField root(document, "", error);
  if (root.has_member(kChecksumName) || root.has_member("inherited_sources")) {
    RS_RETURN_IF_ERROR(check_document_checksum(content, kChecksumName));
  }
  root["files"].require_array();
  if (root.has_member("inherited_sources")) {
    root["inherited_sources"].require_array();
    root["unknown_sources"].require_array();
    derive_skipped_copies(provenance);
    list.provenance = std::move(provenance);
  }
  list.marks_transient_patterns = root.has_member("transient_exclude");
  list.output_url = root.get_optional("output").get_bytes();
  list.options.set_header_bytes(root.get_optional("header_bytes").get_unsigned());
  list.options.set_trailer_bytes(root.get_optional("trailer_bytes").get_unsigned());
  list.options.set_max_bad_record_count(root.get_optional("max_bad_records").get_unsigned());
  list.options.set_requires_checksums(root.has_member("require_checksums"));
  if (root.has_member("record_terminator")) {
    const auto terminator = parse_terminator_name(root["record_terminator"].get_string());
    if (!terminator.ok()) return absl::DataLossError(terminator.status().message());
    list.options.set_record_terminator(*terminator);
  }
  if (root.has_member("duplicate_files")) {
    const auto policy = parse_duplicate_policy(root["duplicate_files"].get_string());
    if (!policy.ok()) return absl::DataLossError(policy.status().message());
    list.options.set_duplicate_files(*policy);
    list.options.set_header_prefix(root["header_prefix"].get_bytes());
    list.options.set_max_bad_file_count(root["max_bad_files"].get_unsigned(UINT32_MAX));
  }
  RS_RETURN_IF_ERROR(error);
  return list;
}

Result<InputList> read_input_list(storage::Storage& storage, const std::string& output_url,
                                  const Manifest& manifest, const FileConsumer& consume_file) {
  const std::string url = storage::join_url(output_url, manifest.input_list_path);
  RS_ASSIGN_OR_RETURN(const std::string content, storage.read_file(url, kMaxListDocumentBytes));
  uint64_t checksum = -manifest.retracted_input.checksum - manifest.get_dropped().checksum;
  bool has_all_digests = true;
  Result<InputList> list = parse_input_list(content, [&](proto::InputFile file) {
    checksum += file.digest().checksum();
    has_all_digests = has_all_digests && file.has_digest();
    consume_file(std::move(file));
  });
  if (list.ok() && has_all_digests && checksum != manifest.checksum) {
    list = make_error(StatusCode::kDataLoss,
                      "its files have checksum={:016x}, but the manifest has checksum={:016x}",
                      checksum, manifest.checksum);
  }
  if (list.ok()) return list;
  return make_path_error(list.status().code(), url, "file={}: {}", url, get_message(list.status()));
}

Result<InputList> read_input_list(const std::string& output_url, const Manifest& manifest) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  std::vector<proto::InputFile> files;
  const auto add_file = [&](proto::InputFile file) { files.push_back(std::move(file)); };
  RS_ASSIGN_OR_RETURN(InputList list, read_input_list(*storage, output_url, manifest, add_file));
  list.files = std::move(files);
  return list;
}

}  // namespace rangesort::output
