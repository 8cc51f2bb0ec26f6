"""Checked access to the records of one range file. See docs/formats.md."""

import functools

import numpy as np
import numpy.typing
import xxhash

from rangesort.frame_reader import FrameReader
from rangesort.listed_file import ListedFile
from rangesort.manifest import BLOCK_CHECKSUM_BYTES, CHECKSUM_MODULUS, Manifest, Range

# One row of bytes for each record.
Records = numpy.typing.NDArray[np.uint8]

# Without block checksums, a search reads this much at a time, at least one record.
UNCHECKED_BLOCK_BYTES = 2**16
# 32 KiB, which cover 1 GiB of records.
PAGE_CHECKSUM_COUNT = 4096
# More than the probes of one key lookup.
MAX_CACHED_PAGE_COUNT = 32


class ChecksumFileReader:
    """Reads a checksum file in pages, and caches a few."""

    def __init__(self, file: ListedFile) -> None:
        self.file = file
        self._get_page = functools.lru_cache(MAX_CACHED_PAGE_COUNT)(self._read_page)

    def read_checksum(self, checksum_index: int) -> int:
        page_index, index = divmod(checksum_index, PAGE_CHECKSUM_COUNT)
        return int(self._get_page(page_index)[index])

    def _read_page(self, page_index: int) -> numpy.typing.NDArray[np.uint64]:
        page_bytes = PAGE_CHECKSUM_COUNT * BLOCK_CHECKSUM_BYTES
        offset_bytes = page_index * page_bytes
        size_bytes = min(page_bytes, self.file.size_bytes - offset_bytes)
        return np.frombuffer(self.file.read_range(offset_bytes, size_bytes), "<u8")


class RangeReader:
    """Reads a raw or compressed range. A block is the smallest part that can be checked.

    `checksums` is None, so that nothing is checked, only if the manifest has none.
    """

    def __init__(self, manifest: Manifest, entry: Range, file: ListedFile,
                 checksums: ChecksumFileReader | None, first_checksum_index: int) -> None:
        self.file = file
        self._entry = entry
        self._record_size = manifest.record_size
        self._block_record_count = (manifest.block_record_count
                                    or UNCHECKED_BLOCK_BYTES // manifest.record_size)
        self._checksums = checksums
        self._first_checksum_index = first_checksum_index
        self._content: ListedFile | FrameReader = file
        if manifest.is_compressed:
            self._content = FrameReader(file, entry.record_count * self._record_size,
                                        self._block_record_count * self._record_size)

    def find_block(self, record_index: int) -> range:
        """Returns the record indexes of the block that holds the record."""
        begin = record_index - record_index % self._block_record_count
        return range(begin, min(begin + self._block_record_count, self._entry.record_count))

    def read_blocks(self, record_indexes: range) -> Records:
        """Returns one or more whole blocks. Raises DataLossError if one is corrupt."""
        content = self._content.read_range(record_indexes.start * self._record_size,
                                           len(record_indexes) * self._record_size)
        if self._checksums:
            self._check_blocks(self._checksums, record_indexes.start // self._block_record_count,
                               memoryview(content))
        return np.frombuffer(content, np.uint8).reshape(-1, self._record_size)

    def _check_blocks(self, checksums: ChecksumFileReader, first_block_index: int,
                      content: memoryview) -> None:
        block_bytes = self._block_record_count * self._record_size
        for block_index, offset in enumerate(range(0, len(content), block_bytes),
                                             first_block_index):
            checksum = (xxhash.xxh3_64_intdigest(content[offset:offset + block_bytes])
                        + block_index + self._entry.block_digest) % CHECKSUM_MODULUS
            expected_checksum = checksums.read_checksum(self._first_checksum_index + block_index)
            if checksum != expected_checksum:
                raise self.file.make_error(
                    f"the block at offset_bytes={block_index * block_bytes} has "
                    f"checksum={checksum:016x}, but checksum_file={checksums.file.url} has "
                    f"checksum={expected_checksum:016x}")


def split_records(records: Records) -> list[bytes]:
    return records.view(f"V{records.shape[1]}").ravel().tolist()


def compute_record_checksum(records: Records) -> int:
    return sum(map(xxhash.xxh3_64_intdigest, split_records(records))) % CHECKSUM_MODULUS
