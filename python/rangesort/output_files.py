"""Searches and reads one output. A position is a record's index in the concatenated ranges."""

import bisect
import functools
import itertools
from collections.abc import Callable, Iterator

from rangesort.layout import RecordLayout
from rangesort.listed_file import ListedFile
from rangesort.manifest import CHECKSUM_MODULUS, locate_block_checksums, read_manifest
from rangesort.range_reader import ChecksumFileReader, RangeReader, Records, compute_record_checksum
from rangesort.storage import open_directory

# The blocks of several searches in the largest file.
MAX_CACHED_BLOCK_COUNT = 64


class OutputFiles:
    def __init__(self, url: str) -> None:
        self.directory = open_directory(url)
        self.manifest = read_manifest(self.directory)
        self.layout = RecordLayout(self.manifest.key, self.manifest.record_size)
        self._range_starts = [0, *itertools.accumulate(
            entry.record_count for entry in self.manifest.ranges)]
        self._checksum_locations = locate_block_checksums(self.manifest)
        self._get_reader = functools.cache(self._open_range)
        self._get_checksum_reader = functools.cache(self._open_checksum_file)
        self._get_block = functools.lru_cache(MAX_CACHED_BLOCK_COUNT)(self._read_block)

    def find_lower_bound(self, prefix: bytes, positions: range) -> int:
        """Returns the first of `positions` whose normalized key is at least `prefix`."""
        return self._find_first_match(lambda key: key >= prefix, positions)

    def find_prefix(self, prefix: bytes, positions: range) -> range:
        """Returns those of `positions` whose normalized keys start with `prefix`."""
        begin = self.find_lower_bound(prefix, positions)
        return range(begin, self._find_first_match(lambda key: key[:len(prefix)] > prefix,
                                                   range(begin, positions.stop)))

    def read_key(self, position: int) -> bytes:
        range_index = self._find_range_index(position)
        record_index = position - self._range_starts[range_index]
        block = self._get_reader(range_index).find_block(record_index)
        record = self._get_block(range_index, block)[record_index - block.start]
        return self.layout.extract_key(record.tobytes())

    def read_chunks(self, positions: range, chunk_bytes: int,
                    checks_last_file: bool) -> Iterator[Records]:
        """Checks at once that the files of `positions`, which is not empty, have their sizes.

        An output without block checksums has only one checksum for each file, which is checked
        before the last chunk of a file that is read in full. With `checks_last_file`, the rest of
        a file that starts in `positions` is read and checked too.
        """
        range_indexes = range(self._find_range_index(positions[0]),
                              self._find_range_index(positions[-1]) + 1)
        for range_index in range_indexes:
            self._get_reader(range_index)
        return itertools.chain.from_iterable(
            self._read_file(range_index, positions, chunk_bytes, checks_last_file)
            for range_index in range_indexes)

    def _find_first_match(self, predicate: Callable[[bytes], bool], positions: range) -> int:
        """Returns the first of `positions` whose key satisfies the monotonic `predicate`."""
        ranges = self.manifest.ranges
        index = bisect.bisect_left(ranges, True, key=lambda entry: predicate(entry.last_key))
        position = self._range_starts[index]
        if index < len(ranges) and not predicate(ranges[index].first_key):
            # Always searching the whole range makes nearby searches read the same cached blocks.
            position += bisect.bisect_left(range(position, self._range_starts[index + 1]), True,
                                           key=lambda probe: predicate(self.read_key(probe)))
        return min(max(position, positions.start), positions.stop)

    def _find_range_index(self, position: int) -> int:
        return bisect.bisect_right(self._range_starts, position) - 1

    def _open_checksum_file(self, file_index: int) -> ChecksumFileReader:
        return ChecksumFileReader(
            ListedFile(self.directory, self.manifest.checksum_files[file_index]))

    def _open_range(self, range_index: int) -> RangeReader:
        entry = self.manifest.ranges[range_index]
        checksums, first_checksum_index = None, 0
        if self.manifest.block_record_count:
            file_index, first_checksum_index = self._checksum_locations[range_index]
            checksums = self._get_checksum_reader(file_index)
        return RangeReader(self.manifest, entry, ListedFile(self.directory, entry), checksums,
                           first_checksum_index)

    def _read_block(self, range_index: int, block: range) -> Records:
        return self._get_reader(range_index).read_blocks(block)

    def _read_file(self, range_index: int, positions: range, chunk_bytes: int,
                   checks_last_file: bool) -> Iterator[Records]:
        entry, reader = self.manifest.ranges[range_index], self._get_reader(range_index)
        begin = max(positions.start - self._range_starts[range_index], 0)
        end = min(positions.stop - self._range_starts[range_index], entry.record_count)
        needs_file_checksum = (not self.manifest.block_record_count and begin == 0
                               and (checks_last_file or end == entry.record_count))
        checksum = 0
        for blocks in _divide_into_chunks(
                reader, range(begin, entry.record_count if needs_file_checksum else end),
                chunk_bytes // self.manifest.record_size):
            records = reader.read_blocks(blocks)
            if needs_file_checksum:
                checksum = (checksum + compute_record_checksum(records)) % CHECKSUM_MODULUS
                if blocks.stop == entry.record_count and checksum != entry.checksum:
                    raise reader.file.make_error(f"checksum={checksum:016x} differs from the "
                                                 f"manifest's checksum={entry.checksum:016x}")
            if blocks.start < end:
                yield records[max(begin - blocks.start, 0):end - blocks.start]


def _divide_into_chunks(reader: RangeReader, record_indexes: range,
                        max_record_count: int) -> Iterator[range]:
    """Yields the blocks that hold `record_indexes`, as many at a time as fit, and at least one."""
    begin = reader.find_block(record_indexes[0]).start
    end = reader.find_block(record_indexes[-1]).stop
    while begin < end:
        stop = end if end - begin <= max_record_count else max(
            reader.find_block(begin).stop, reader.find_block(begin + max_record_count).start)
        yield range(begin, stop)
        begin = stop
