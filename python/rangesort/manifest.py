"""The manifest of a sorted output. See docs/formats.md."""

import dataclasses
import re
from typing import Any

from rangesort.documents import decode_url, open_document
from rangesort.storage import Directory

FORMAT_VERSION = 2
# By format_version.
COMPRESSIONS = {1: "none", 2: "zstd"}
MANIFEST_NAME = "_manifest.json"
CHECKSUM_MODULUS = 2**64
BLOCK_CHECKSUM_BYTES = 8
# The only version whose manifests have no checksum. Any other has lost it.
UNCHECKED_PROGRAM_VERSION = "1.0.0"
# As in the program's diagnostics: controls, bidirectional overrides and bytes that are not UTF-8.
UNPRINTABLE_TEXT = re.compile("[\x00-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\udc80-\udcff]+")


class OutputWarning(UserWarning):
    """An output may lack input records, or has no block checksums."""

    def __init__(self, message: str) -> None:
        super().__init__(UNPRINTABLE_TEXT.sub(
            lambda match: "".join(f"\\x{byte:02x}"
                                  for byte in match[0].encode(errors="surrogateescape")),
            message))


@dataclasses.dataclass(frozen=True)
class Range:
    path: str
    record_count: int
    size_bytes: int  # As stored.
    checksum: int
    first_key: bytes
    last_key: bytes
    continues_previous: bool
    block_digest: int = 0


@dataclasses.dataclass(frozen=True)
class ChecksumFile:
    """Holds the block checksums of the next `range_count` ranges."""

    path: str
    size_bytes: int
    range_count: int


@dataclasses.dataclass(frozen=True)
class LateFile:
    url: str
    size_bytes: int = 0  # As stored.
    version: str = ""  # Empty if unknown.
    output_url: str = ""  # The earlier output that lacked it, if known.
    is_copy: bool = False  # It equals a source, so the output lacks no record of it.
    job_id: str = ""  # Of output_url, if known.


@dataclasses.dataclass(frozen=True)
class Manifest:
    job_id: str
    record_size: int
    key: str
    stable: bool
    record_count: int
    checksum: int
    ranges: tuple[Range, ...]
    columns: str = ""
    submit_time: str = ""  # RFC 3339 in UTC, so text order is time order.
    commit_time: str = ""
    input_list: str = ""
    # Input that appeared or changed after the job listed it, as known at the commit.
    late_files: tuple[str, ...] = ()
    changed_files: tuple[str, ...] = ()
    omitted_files: tuple[str, ...] = ()  # URLs of the malformed or unreadable input files.
    removed_sources: tuple[str, ...] = ()
    input_warning: str = ""  # Reports removed_sources, or why the lists may be incomplete.
    block_record_count: int = 0  # 0 if there are no block checksums.
    checksum_files: tuple[ChecksumFile, ...] = ()
    compression: str = "none"
    input_urls: tuple[str, ...] = ()
    # For each of omitted_files, the URL and job id of the earlier output that omitted it, if any.
    omitting_outputs: tuple[tuple[str, str], ...] = ()
    late_file_details: tuple[LateFile, ...] = ()  # Any number for each of late_files.

    @property
    def is_compressed(self) -> bool:
        return self.compression != "none"


def read_manifest(directory: Directory) -> Manifest:
    """Raises DataLossError if it is invalid or altered, NotImplementedError for a newer format."""
    with open_document(directory, MANIFEST_NAME, FORMAT_VERSION) as (document, has_valid_checksum):
        if not has_valid_checksum and ("manifest_checksum" in document
                                       or document["program_version"] != UNCHECKED_PROGRAM_VERSION):
            raise ValueError("manifest_checksum is missing or does not match the content: the file "
                             "was damaged, edited or reformatted")
        manifest = Manifest(
            document["job_id"], document["record_size"], document["key"], document["stable"],
            document["record_count"], int(document["checksum"], 16),
            tuple(map(_parse_range, document["ranges"])),
            columns=document.get("columns", ""),
            submit_time=document["submit_time"], commit_time=document["commit_time"],
            input_list=_parse_path(document["input_list"]),
            late_files=tuple(map(decode_url, document.get("late_files", ()))),
            changed_files=tuple(map(decode_url, document.get("changed_files", ()))),
            omitted_files=tuple(decode_url(entry["url"])
                                for entry in document.get("omitted_files", ())),
            removed_sources=tuple(map(decode_url, document.get("removed_sources", ()))),
            input_warning=decode_url(document.get("input_warning", "")),
            block_record_count=document.get("block_record_count", 0),
            checksum_files=tuple(
                ChecksumFile(_parse_path(entry["path"]), entry["size_bytes"], entry["range_count"])
                for entry in document.get("checksum_files", ())),
            compression=document.get("compression", "none"),
            input_urls=tuple(map(decode_url, document["input_urls"])),
            omitting_outputs=tuple((decode_url(entry.get("output", "")), entry.get("job_id", ""))
                                   for entry in document.get("omitted_files", ())),
            late_file_details=tuple(
                LateFile(decode_url(entry["url"]), entry["size_bytes"],
                         decode_url(entry["version"]), decode_url(entry["output"]),
                         entry.get("is_copy", False), entry.get("job_id", ""))
                for entry in document.get("late_file_details", ())))
        if manifest.compression != COMPRESSIONS.get(document["format_version"]):
            raise ValueError(f"compression={manifest.compression} contradicts format_version")
        _check_ranges(manifest)
        if len(locate_block_checksums(manifest)) != (manifest.block_record_count
                                                     and len(manifest.ranges)):
            raise ValueError("checksum_files do not cover the ranges")
    return manifest


def locate_block_checksums(manifest: Manifest) -> list[tuple[int, int]]:
    """Returns, for each range, the index of its checksum file and of its first checksum there."""
    locations: list[tuple[int, int]] = []
    for file_index, file in enumerate(manifest.checksum_files):
        checksum_count = 0
        for entry in manifest.ranges[len(locations):len(locations) + file.range_count]:
            locations.append((file_index, checksum_count))
            checksum_count += -(-entry.record_count // manifest.block_record_count)
        if checksum_count * BLOCK_CHECKSUM_BYTES != file.size_bytes:
            raise ValueError(f"path={file.path}: size_bytes contradicts its ranges")
    return locations


def list_late_files(manifest: Manifest) -> list[LateFile]:
    """Returns late_file_details without the copies, and an entry with only the URL for each one of
    late_files that has no details."""
    urls = {file.url for file in manifest.late_file_details}
    return [*(file for file in manifest.late_file_details if not file.is_copy),
            *(LateFile(url) for url in manifest.late_files if url not in urls)]


def get_manifest_warnings(output_url: str, manifest: Manifest) -> list[str]:
    messages = []
    if late_urls := [file.url for file in list_late_files(manifest)]:
        messages.append(f"lacks the records of late_files: file_count={len(set(late_urls))} "
                        f"arrived after the job listed its input, first file={late_urls[0]}")
    if manifest.omitted_files:
        messages.append(f"lacks the records of omitted_files: "
                        f"file_count={len(manifest.omitted_files)} were malformed or unreadable, "
                        f"first file={manifest.omitted_files[0]}")
    if manifest.changed_files:
        messages.append(f"has the earlier content of changed_files: "
                        f"file_count={len(manifest.changed_files)} changed after the job read "
                        f"them, first file={manifest.changed_files[0]}")
    if manifest.input_warning:
        messages.append(f"may be incomplete: {manifest.input_warning}")
    if manifest.ranges and not manifest.block_record_count:
        messages.append("has no block checksums, because rangesort 1.0 wrote it: a read checks "
                        "only whole files, at their end; sort it again to add them")
    return [f"output={output_url} {message}" for message in messages]


def _parse_path(path: str) -> str:
    if {"", ".", ".."} & set(path.split("/")):
        raise ValueError(f"path={path} must be relative, without '.' or '..' components")
    return path


def _parse_range(entry: dict[str, Any]) -> Range:
    path = _parse_path(entry["path"])
    if min(entry["size_bytes"], entry["record_count"]) <= 0:
        raise ValueError(f"path={path}: size_bytes and record_count must be positive")
    return Range(path, entry["record_count"], entry["size_bytes"], int(entry["checksum"], 16),
                 bytes.fromhex(entry["first_key"]), bytes.fromhex(entry["last_key"]),
                 entry["continues_previous"], int(entry.get("block_digest", "0"), 16))


def _check_ranges(manifest: Manifest) -> None:
    for entry in manifest.ranges:
        if manifest.is_compressed:
            if not manifest.block_record_count:
                raise ValueError("block_record_count must be positive in a compressed output")
        elif entry.size_bytes != entry.record_count * manifest.record_size:
            raise ValueError(
                f"path={entry.path}: size_bytes must equal record_count times record_size")
    keys = [key for entry in manifest.ranges for key in (entry.first_key, entry.last_key)]
    if keys != sorted(keys):
        raise ValueError("the ranges are not in key order")
    record_count = sum(entry.record_count for entry in manifest.ranges)
    checksum = sum(entry.checksum for entry in manifest.ranges) % CHECKSUM_MODULUS
    if (record_count, checksum) != (manifest.record_count, manifest.checksum):
        raise ValueError("record_count and checksum differ from the sums over the ranges")
