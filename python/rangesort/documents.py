"""The JSON documents of an output: its manifest and its input list."""

import contextlib
import json
import os
from collections.abc import Iterator
from typing import Any

import xxhash

from rangesort.storage import Directory

# As in the rangesort program.
MAX_DOCUMENT_BYTES = 400 * 2**20
CHECKSUM_DIGIT_COUNT = 16
CHECKSUM_TERMINATOR = b'"\n}\n'


class DataLossError(Exception):
    """The manifest is damaged, or a file that it lists is missing or differs from it."""


@contextlib.contextmanager
def open_document(directory: Directory, path: str, max_format_version: int,
                  max_size_bytes: int = MAX_DOCUMENT_BYTES,
                  ) -> Iterator[tuple[dict[str, Any], bool]]:
    """Yields the document, and whether it ends with its own checksum.

    An error from a missing or invalid member, also in the body, becomes DataLossError. Raises
    NotImplementedError for a newer format.
    """
    url = f"{directory.url}/{path}"
    size_bytes = directory.get_size(path)
    if size_bytes > max_size_bytes:
        raise DataLossError(
            f"file={url}: size_bytes={size_bytes} exceeds max_size_bytes={max_size_bytes}")
    content = directory.read_range(path, 0, size_bytes)
    try:
        document = json.loads(content)
        if document["format_version"] < 1:
            raise ValueError("format_version must be at least 1")
        if document["format_version"] > max_format_version:
            raise NotImplementedError(
                f"file={url}: format_version={document['format_version']} is newer than the "
                f"supported format_version={max_format_version}: upgrade this package")
        yield document, _has_valid_checksum(content)
    except (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError,
            ValueError) as error:
        raise DataLossError(f"file={url} is damaged: {error!r}") from error


def decode_url(value: str | dict[str, str]) -> str:
    """A URL that is not UTF-8 is decoded as the `os` module decodes paths."""
    return value if isinstance(value, str) else os.fsdecode(bytes.fromhex(value["hex"]))


def _has_valid_checksum(content: bytes) -> bool:
    prefix = memoryview(content)[:-CHECKSUM_DIGIT_COUNT - len(CHECKSUM_TERMINATOR)]
    return content.endswith(xxhash.xxh3_64_hexdigest(prefix).encode() + CHECKSUM_TERMINATOR)
