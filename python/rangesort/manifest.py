"""The manifest of a sorted output. See docs/formats.md."""

import dataclasses
import json
from typing import Any

FORMAT_VERSION = 1
MANIFEST_NAME = "_manifest.json"
CHECKSUM_MODULUS = 2**64


class DataLossError(Exception):
    """The manifest is damaged, or a file that it lists is missing or differs from it."""


@dataclasses.dataclass(frozen=True)
class Range:
    path: str
    record_count: int
    size_bytes: int
    checksum: int
    first_key: bytes
    last_key: bytes
    continues_previous: bool


@dataclasses.dataclass(frozen=True)
class Manifest:
    job_id: str
    record_size: int
    key: str
    stable: bool
    record_count: int
    checksum: int
    ranges: tuple[Range, ...]


def parse_manifest(content: bytes, url: str) -> Manifest:
    """Raises DataLossError if `content` is invalid, and NotImplementedError for a newer format."""
    try:
        document = json.loads(content)
        if document["format_version"] != FORMAT_VERSION:
            raise NotImplementedError(
                f"file={url}: format_version={document['format_version']} is not the supported "
                f"format_version={FORMAT_VERSION}: upgrade this package")
        manifest = Manifest(
            document["job_id"], document["record_size"], document["key"], document["stable"],
            document["record_count"], int(document["checksum"], 16),
            tuple(_parse_range(entry, document["record_size"]) for entry in document["ranges"]))
        _check_ranges(manifest)
    except (KeyError, TypeError, ValueError) as error:
        raise DataLossError(f"file={url} is not a valid manifest: {error!r}") from error
    return manifest


def _parse_range(entry: dict[str, Any], record_size: int) -> Range:
    path = entry["path"]
    if {"", ".", ".."} & set(str.split(path, "/")):
        raise ValueError(f"path={path} must be relative, without '.' or '..' components")
    if not 0 < entry["size_bytes"] == entry["record_count"] * record_size:
        raise ValueError(f"path={path}: size_bytes must equal record_count times record_size")
    return Range(path, entry["record_count"], entry["size_bytes"], int(entry["checksum"], 16),
                 bytes.fromhex(entry["first_key"]), bytes.fromhex(entry["last_key"]),
                 entry["continues_previous"])


def _check_ranges(manifest: Manifest) -> None:
    keys = [key for entry in manifest.ranges for key in (entry.first_key, entry.last_key)]
    if keys != sorted(keys):
        raise ValueError("the ranges are not in key order")
    record_count = sum(entry.record_count for entry in manifest.ranges)
    checksum = sum(entry.checksum for entry in manifest.ranges) % CHECKSUM_MODULUS
    if (record_count, checksum) != (manifest.record_count, manifest.checksum):
        raise ValueError("record_count and checksum differ from the sums over the ranges")
