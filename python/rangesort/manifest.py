"""The manifest of a sorted output. See docs/formats.md."""

import dataclasses
import os
from typing import Any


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
    content_bytes: int = 0  # Only of text: decompressed, with any header.


@dataclasses.dataclass(frozen=True)
class ChecksumFile:
    """Holds the block checksums of the next `range_count` ranges."""

    path: str
    size_bytes: int
    range_count: int


@dataclasses.dataclass(frozen=True)
class Manifest:
    job_id: str
    record_size: int  # 0 for text.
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
    format: str = "fixed"  # Or lines, csv, tsv or jsonl.
    rejected_record_count: int = 0
    unique: str = ""  # These three are the job's options of the same names.
    keep: str = "first"
    duplicate_records: str = "keep"
    dropped_record_count: int = 0

    @property
    def is_compressed(self) -> bool:
        return self.compression != "none"


def convert_manifest(document: dict[str, Any]) -> Manifest:
    """`document` is a manifest that the program has validated, in the present format."""
    def decode_texts(name: str) -> tuple[str, ...]:
        return tuple(map(decode_text, document[name]))

    deduplication = document.get("deduplication", {})
    return Manifest(
        document["job_id"], document.get("record_size", 0), decode_text(document["key"]),
        document["stable"], document["record_count"], int(document["checksum"], 16),
        tuple(map(_convert_range, document["ranges"])),
        columns=document.get("columns", ""),
        submit_time=document["submit_time"], commit_time=document["commit_time"],
        input_list=document["input_list"],
        late_files=decode_texts("late_files"), changed_files=decode_texts("changed_files"),
        omitted_files=tuple(decode_text(entry["url"]) for entry in document["omitted_files"]),
        removed_sources=decode_texts("removed_sources"),
        input_warning=decode_text(document["input_warning"]),
        block_record_count=document.get("block_record_count", document.get("block_bytes", 0)),
        checksum_files=tuple(ChecksumFile(entry["path"], entry["size_bytes"], entry["range_count"])
                             for entry in document["checksum_files"]),
        compression=document.get("compression", "none"), input_urls=decode_texts("input_urls"),
        format=document.get("format", {}).get("name", "fixed"),
        rejected_record_count=document.get("rejected", {}).get("record_count", 0),
        unique=decode_text(deduplication.get("unique", "")),
        keep="last" if deduplication.get("keep_last") else "first",
        duplicate_records="skip" if deduplication else "keep",
        dropped_record_count=deduplication.get("dropped_record_count", 0))


def decode_text(value: str | dict[str, str]) -> str:
    """Text that is not UTF-8 is decoded as the `os` module decodes paths."""
    return value if isinstance(value, str) else os.fsdecode(bytes.fromhex(value["hex"]))


def _convert_range(entry: dict[str, Any]) -> Range:
    return Range(entry["path"], entry["record_count"], entry["size_bytes"],
                 int(entry["checksum"], 16), bytes.fromhex(entry["first_key"]),
                 bytes.fromhex(entry["last_key"]), entry["continues_previous"],
                 int(entry.get("block_digest", "0"), 16), entry.get("content_bytes", 0))
