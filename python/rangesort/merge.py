"""Merges sorted streams of record chunks."""

import bisect
import itertools
from collections.abc import Iterator

import numpy as np

from rangesort.layout import RecordLayout
from rangesort.range_reader import Records

# Inserting one record into a chunk costs about as much as sorting this many.
MIN_RECORDS_PER_INSERTION = 64
# Of the largest array. Handling an array of this size costs less than copying it.
MIN_UNGROUPED_FRACTION = 1 / 8


def merge_streams(layout: RecordLayout, streams: list[Iterator[Records]]) -> Iterator[Records]:
    """Equal keys are in the order of `streams`, whose chunks are not empty. Long sequences from
    one stream are not copied, so a result may be short or empty."""
    pending = [(chunk, stream) for stream in streams
               for chunk in itertools.islice(stream, 1)]
    while len(pending) > 1:
        # No unread record precedes the end of the chunk that ends first.
        bound, bound_index = min((layout.extract_key(chunk[-1].tobytes()), index)
                                 for index, (chunk, _) in enumerate(pending))
        counts = [_count_preceding(layout, chunk, bound, is_inclusive=index <= bound_index)
                  for index, (chunk, _) in enumerate(pending)]
        yield from _merge_parts(layout, [chunk[:count]
                                         for (chunk, _), count in zip(pending, counts) if count])
        pending = [(rest, stream) for (chunk, stream), count in zip(pending, counts)
                   for rest in ([chunk[count:]] if count < len(chunk)
                                else itertools.islice(stream, 1))]
    for chunk, stream in pending:
        yield chunk
        yield from stream


def group_records(pieces: Iterator[Records], max_record_count: int) -> Iterator[list[Records]]:
    """Yields nonempty groups of consecutive records. Only a piece above the limit is divided."""
    group: list[Records] = []
    record_count = 0
    for piece in pieces:
        for begin in range(0, len(piece), max_record_count):
            part = piece[begin:begin + max_record_count]
            is_large = len(part) >= MIN_UNGROUPED_FRACTION * max_record_count
            if group and (is_large or record_count + len(part) > max_record_count):
                yield group
                group, record_count = [], 0
            if is_large:
                yield [part]
            else:
                group.append(part)
                record_count += len(part)
    if group:
        yield group


def _count_preceding(layout: RecordLayout, records: Records, key: bytes, is_inclusive: bool) -> int:
    search = bisect.bisect_right if is_inclusive else bisect.bisect_left
    return search(range(len(records)), key,
                  key=lambda index: layout.extract_key(records[index].tobytes()))


def _merge_parts(layout: RecordLayout, parts: list[Records]) -> list[Records]:
    if len(parts) == 1:
        return parts
    largest_index = max(range(len(parts)), key=lambda index: len(parts[index]))
    largest = parts[largest_index]
    if (sum(map(len, parts)) - len(largest)) * MIN_RECORDS_PER_INSERTION > len(largest):
        records = np.concatenate(parts)
        return [records.take(np.argsort(layout.extract_keys(records), kind="stable"), axis=0)]
    others = np.concatenate(parts[:largest_index] + parts[largest_index + 1:])
    keys = layout.extract_keys(others)
    order = np.argsort(keys, kind="stable")
    follows_ties = order >= sum(map(len, parts[:largest_index]))
    indexes = _find_insertion_indexes(layout, largest, keys[order], follows_ties).tolist()
    pieces = [largest[:indexes[0]]]
    for other_index, begin, end in zip(order.tolist(), indexes, [*indexes[1:], len(largest)]):
        pieces += [others[other_index:other_index + 1], largest[begin:end]]
    return pieces


def _find_insertion_indexes(layout: RecordLayout, records: Records, keys: np.ndarray,
                            follows_ties: np.ndarray) -> np.ndarray:
    """Searches for all `keys` at once, and normalizes only the keys that it probes."""
    indexes = np.zeros(len(keys), np.intp)
    for bit_index in reversed(range(len(records).bit_length())):
        candidates = np.minimum(indexes + 2**bit_index, len(records))
        probes = layout.extract_keys(records.take(candidates - 1, axis=0))
        indexes = np.where(np.where(follows_ties, probes <= keys, probes < keys), candidates,
                           indexes)
    return indexes
