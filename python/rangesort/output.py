"""Selection and reading of records. A position is a record's index in the concatenated ranges."""

import bisect
import itertools
import os
from collections.abc import Callable, Iterator

import numpy as np
import numpy.typing
import xxhash

from rangesort.layout import Key, RecordLayout
from rangesort.manifest import CHECKSUM_MODULUS, MANIFEST_NAME, DataLossError, Range, parse_manifest
from rangesort.storage import open_directory

CHUNK_BYTES = 8 * 2**20


class SortedOutput:
    """The output of a finished job at `url`, a path or `s3://bucket/prefix`.

    Raises FileNotFoundError if `url` holds no manifest. Open it again in each process.
    """

    def __init__(self, url: str | os.PathLike[str]) -> None:
        self.url = os.fspath(url)
        self._directory = open_directory(self.url)
        manifest_size = self._directory.get_size(MANIFEST_NAME)
        self.manifest = parse_manifest(self._directory.read_range(MANIFEST_NAME, 0, manifest_size),
                                       os.path.join(self.url, MANIFEST_NAME))
        self._layout = RecordLayout(self.manifest.key, self.manifest.record_size)
        self._range_starts = [0, *itertools.accumulate(
            entry.record_count for entry in self.manifest.ranges)]
        self._checked_paths: set[str] = set()

    @property
    def field_names(self) -> list[str]:
        """The names of the key fields in key order; `field_INDEX` for an unnamed one."""
        return [field.name for field in self._layout.fields]

    def read_records(self, *, from_key: Key | None = None, to_key: Key | None = None,
                     prefix: Key | None = None,
                     shard: tuple[int, int] | None = None) -> Iterator[bytes]:
        """Yields, in order, the records that meet all given conditions.

        `from_key` is inclusive and `to_key` exclusive. `shard` is (index, count): one of `count`
        consecutive parts of the selected records, which never divide a value of the first key
        field. Raises DataLossError at once if a needed file is missing or has the wrong size, and
        before the last records of a file that is read in full if its checksum is wrong. A shard of
        the whole output ends by checking the rest of a file that starts in it, so all shards
        together check every file.
        """
        chunks = self._read_selection(from_key, to_key, prefix, shard)
        return itertools.chain.from_iterable(map(self._split_records, chunks))

    def read_arrays(self, *, from_key: Key | None = None, to_key: Key | None = None,
                    prefix: Key | None = None, shard: tuple[int, int] | None = None,
                    dtype: numpy.typing.DTypeLike = None) -> Iterator[np.ndarray]:
        """Yields the records of read_records() as nonempty, read-only arrays of at most 8 MiB.

        `dtype` describes one record; the default has the key fields. A value of the first key field
        may continue in the next array.
        """
        record_dtype = self._layout.dtype if dtype is None else np.dtype(dtype)
        if record_dtype.itemsize != self.manifest.record_size:
            raise ValueError(f"dtype has itemsize={record_dtype.itemsize}, not "
                             f"record_size={self.manifest.record_size}")
        chunks = self._read_selection(from_key, to_key, prefix, shard)
        return (np.frombuffer(chunk, record_dtype) for chunk in chunks)

    def _read_selection(self, from_key: Key | None, to_key: Key | None, prefix: Key | None,
                        shard: tuple[int, int] | None) -> Iterator[bytes]:
        return self._read_chunks(self._select_positions(from_key, to_key, prefix, shard),
                                 checks_remainder=(from_key, to_key, prefix) == (None, None, None))

    def _select_positions(self, from_key: Key | None, to_key: Key | None, prefix: Key | None,
                          shard: tuple[int, int] | None) -> range:
        begin, end = 0, self.manifest.record_count
        if prefix is not None:
            begin, end = self._find_prefix(self._layout.encode_key_prefix(prefix))
        if from_key is not None:
            begin = max(begin, self._find_lower_bound(self._layout.encode_key_prefix(from_key)))
        if to_key is not None:
            end = min(end, self._find_lower_bound(self._layout.encode_key_prefix(to_key)))
        positions = range(begin, max(begin, end))
        if shard is None:
            return positions
        shard_index, shard_count = shard
        if not 0 <= shard_index < shard_count:
            raise ValueError(f"shard={shard} must be (index, count) with 0 <= index < count")
        return range(self._find_shard_start(positions, shard_index, shard_count),
                     self._find_shard_start(positions, shard_index + 1, shard_count))

    def _find_shard_start(self, positions: range, shard_index: int, shard_count: int) -> int:
        """Returns the change of the first key field that is nearest to an equal division."""
        position = positions.start + len(positions) * shard_index // shard_count
        if position in (positions.start, positions.stop):
            return position
        lower, upper = self._find_prefix(self._read_key(position)[:self._layout.fields[0].length])
        lower, upper = max(lower, positions.start), min(upper, positions.stop)
        return lower if position - lower <= upper - position else upper

    def _find_prefix(self, prefix: bytes) -> tuple[int, int]:
        return (self._find_lower_bound(prefix),
                self._find_first_match(lambda key: key[:len(prefix)] > prefix))

    def _find_lower_bound(self, prefix: bytes) -> int:
        return self._find_first_match(lambda key: key >= prefix)

    def _find_first_match(self, predicate: Callable[[bytes], bool]) -> int:
        """Returns the first position whose normalized key satisfies the monotonic `predicate`."""
        ranges = self.manifest.ranges
        index = bisect.bisect_left(ranges, True, key=lambda entry: predicate(entry.last_key))
        start = self._range_starts[index]
        if index == len(ranges) or predicate(ranges[index].first_key):
            return start
        return start + bisect.bisect_left(range(start, self._range_starts[index + 1]), True,
                                          key=lambda position: predicate(self._read_key(position)))

    def _find_range_index(self, position: int) -> int:
        return bisect.bisect_right(self._range_starts, position) - 1

    def _read_key(self, position: int) -> bytes:
        return self._layout.extract_key(next(self._read_chunks(range(position, position + 1))))

    def _read_chunks(self, positions: range, checks_remainder: bool = False) -> Iterator[bytes]:
        if not positions:
            return iter(())
        readers = []
        for index in range(self._find_range_index(positions[0]),
                           self._find_range_index(positions[-1]) + 1):
            entry, start = self.manifest.ranges[index], self._range_starts[index]
            self._check_size(entry)
            readers.append(self._read_file(entry, max(positions.start - start, 0),
                                           min(positions.stop - start, entry.record_count),
                                           checks_remainder))
        return itertools.chain.from_iterable(readers)

    def _check_size(self, entry: Range) -> None:
        if entry.path in self._checked_paths:
            return
        try:
            size_bytes = self._directory.get_size(entry.path)
        except FileNotFoundError as error:
            raise self._make_error(entry, "it is in the manifest but is missing") from error
        if size_bytes != entry.size_bytes:
            raise self._make_error(entry, f"size_bytes={size_bytes} differs from the manifest's "
                                          f"size_bytes={entry.size_bytes}")
        self._checked_paths.add(entry.path)

    def _read_file(self, entry: Range, begin_index: int, end_index: int,
                   checks_remainder: bool) -> Iterator[bytes]:
        record_size = self.manifest.record_size
        chunk_record_count = CHUNK_BYTES // record_size
        checksum = 0
        read_end_index = entry.record_count if checks_remainder and begin_index == 0 else end_index
        for index in range(begin_index, read_end_index, chunk_record_count):
            size_bytes = min(chunk_record_count, read_end_index - index) * record_size
            chunk = self._directory.read_range(entry.path, index * record_size, size_bytes)
            if len(chunk) != size_bytes:
                raise self._make_error(entry, "it was truncated during the read")
            if read_end_index - begin_index == entry.record_count:
                checksum += sum(map(xxhash.xxh3_64_intdigest, self._split_records(chunk)))
                checksum %= CHECKSUM_MODULUS
                if index + chunk_record_count >= read_end_index and checksum != entry.checksum:
                    raise self._make_error(entry, f"checksum={checksum:016x} differs from the "
                                                  f"manifest's checksum={entry.checksum:016x}")
            if index < end_index:
                yield chunk[:(end_index - index) * record_size]

    def _split_records(self, chunk: bytes) -> list[bytes]:
        return np.frombuffer(chunk, f"V{self.manifest.record_size}").tolist()

    def _make_error(self, entry: Range, cause: str) -> DataLossError:
        return DataLossError(f"file={os.path.join(self.url, entry.path)}: {cause}")
