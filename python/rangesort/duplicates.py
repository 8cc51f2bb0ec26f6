"""Decides by content whether two source files hold the same records, as the rangesort program
does. See "Duplicates" in docs/input.md."""

import bisect
import collections
import dataclasses
import re
from collections.abc import Callable, Hashable, Iterator, Sequence

HEAD_RECORD_COUNT = 16
# Bounds the time for each file. Only records from a small set of values exceed it.
MAX_CANDIDATE_COUNT = 256
COMPRESSION_EXTENSION = re.compile(r"\.(gz|zst)\Z", re.IGNORECASE)

IndexPairs = Iterator[tuple[int, int]]


@dataclasses.dataclass(frozen=True)
class SourceFile:
    url: str
    record_count: int
    version: str
    checksum: int | None  # Release 1.0 recorded none.
    first_record_checksum: int | None
    head_hashes: tuple[str, ...]  # Of the records after the first. Release 1.1 recorded none.
    body_hashes: str  # Identifies a file whose head is filler. Otherwise empty.
    stored_bytes: int = 0
    tail_checksum: str | None = None  # Of the last 16 records, unless they are filler.

    @property
    def has_head(self) -> bool:
        return len(self.head_hashes) + 1 == min(self.record_count, HEAD_RECORD_COUNT)

    @property
    def majority_count(self) -> int:
        """A single shared record may be a trailer, or a collision of two hashes."""
        return max(2, len(self.head_hashes) // 2 + 1)


def find_duplicates(files: Sequence[SourceFile], groups: Sequence[int]) -> dict[int, int]:
    """Returns, by index, an earlier file of another group that has or may have the same records.
    `groups` has a nondecreasing number for each of `files`, none of which is empty."""
    duplicates: dict[int, int] = {}
    for pairs in (
            _match_keys(files, _get_content_key, lambda file: True),
            _match_keys(files, _get_version_key, lambda file: file.checksum is None),
            _match_heads(files, groups),
            _match_keys(files, lambda file: _get_start_key(file, 1),
                        lambda file: file.record_count == 2),
            _match_keys(files, lambda file: _get_start_key(file, 0),
                        lambda file: not file.has_head),
            _match_keys(files, _get_body_key, lambda file: True),
            _match_keys(files, lambda file: file.tail_checksum, lambda file: True),
            _match_names(files)):
        for index, other_index in pairs:
            if groups[index] != groups[other_index]:
                duplicates.setdefault(max(index, other_index), min(index, other_index))
    return duplicates


def _get_content_key(file: SourceFile) -> Hashable:
    return None if file.checksum is None else (file.record_count, file.checksum)


def _get_version_key(file: SourceFile) -> Hashable:
    """An ETag identifies an object under any name. On POSIX only the modification time counts."""
    return ("" if file.url.startswith("s3://") else file.url, file.record_count,
            file.version.partition(":")[0])


def _get_start_key(file: SourceFile, hash_count: int) -> Hashable:
    if file.checksum is None or file.record_count == 1:
        return None
    return file.first_record_checksum, file.head_hashes[:hash_count]


def _get_body_key(file: SourceFile) -> Hashable:
    if not file.body_hashes:
        return None
    return file.first_record_checksum, file.head_hashes, file.body_hashes


def _match_keys(files: Sequence[SourceFile], get_key: Callable[[SourceFile], Hashable],
                is_selected: Callable[[SourceFile], bool]) -> IndexPairs:
    """Pairs two files if their keys are equal and not None, and either is selected."""
    first_indexes: dict[Hashable, int] = {}
    first_selected_indexes: dict[Hashable, int] = {}
    for index, file in enumerate(files):
        if (key := get_key(file)) is None:
            continue
        first_index = first_indexes.setdefault(key, index)
        if is_selected(file):
            first_selected_indexes.setdefault(key, index)
            yield index, first_index
        elif key in first_selected_indexes:
            yield index, first_selected_indexes[key]


def _match_heads(files: Sequence[SourceFile], groups: Sequence[int]) -> IndexPairs:
    indexes_by_hash: dict[str, list[int]] = collections.defaultdict(list)
    for index, file in enumerate(files):
        for head_hash in set(file.head_hashes):
            indexes_by_hash[head_hash].append(index)
    for index, file in enumerate(files):
        hashes = set(file.head_hashes)
        # A file that shares a majority is in one of the lists that remain without the longest.
        lists = sorted((indexes_by_hash[head_hash] for head_hash in hashes), key=len, reverse=True)
        begin = bisect.bisect_left(groups, groups[index])
        end = bisect.bisect_right(groups, groups[index])
        candidates = []
        for indexes in lists[file.majority_count - 1:]:
            candidates += indexes[:min(bisect.bisect_left(indexes, begin), MAX_CANDIDATE_COUNT + 1)]
            # A file with a short head needs fewer shared records, so it looks for later files too.
            if len(file.head_hashes) + 1 < HEAD_RECORD_COUNT:
                start = bisect.bisect_left(indexes, end)
                candidates += indexes[start:start + MAX_CANDIDATE_COUNT + 1]
        for count, other_index in enumerate(candidates[:MAX_CANDIDATE_COUNT + 1]):
            other = files[other_index]
            if count == MAX_CANDIDATE_COUNT or (len(hashes.intersection(other.head_hashes))
                                                >= min(file.majority_count, other.majority_count)):
                yield index, other_index


def _match_names(files: Sequence[SourceFile]) -> IndexPairs:
    """A file of one record, or with constant filler, may have grown if it starts alike under its
    name."""
    indexes_by_name: dict[Hashable, list[int]] = collections.defaultdict(list)
    for index, file in enumerate(files):
        if file.checksum is None:
            continue
        indexes = indexes_by_name[COMPRESSION_EXTENSION.sub("", file.url),
                                  file.first_record_checksum]
        for earlier_index in indexes:
            if all(left == right
                   for left, right in zip(file.head_hashes, files[earlier_index].head_hashes)):
                yield index, earlier_index
        indexes.append(index)
