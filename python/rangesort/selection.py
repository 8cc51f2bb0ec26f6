"""Finds the records of one or more outputs that a read selects."""

import dataclasses
import operator
from collections.abc import Iterable, Iterator, Sequence

from rangesort.documents import DataLossError
from rangesort.layout import Key, KeyField, KeyPattern, RecordLayout
from rangesort.output_files import OutputFiles
from rangesort.output_urls import is_late_output_url


@dataclasses.dataclass(frozen=True)
class Selection:
    """The conditions of SortedOutput.read_records."""

    from_key: Key | None
    to_key: Key | None
    prefix: Key | None
    key: Key | None
    shard: tuple[int, int] | None

    @property
    def has_key(self) -> bool:
        return any(key is not None for key in (self.from_key, self.to_key, self.prefix, self.key))


@dataclasses.dataclass(frozen=True)
class Interval:
    output: OutputFiles
    positions: range


@dataclasses.dataclass(frozen=True)
class KeyCondition:
    """Selects records by how their leading key fields compare with a pattern."""

    pattern: KeyPattern
    selects_earlier: bool = False
    selects_equal: bool = False
    selects_later: bool = False


def count_records(intervals: Sequence[Interval]) -> int:
    return sum(len(interval.positions) for interval in intervals)


def locate_selection(selection: Selection, outputs: Sequence[OutputFiles]) -> list[Interval]:
    """Returns nonempty intervals in order of output."""
    if selection.shard is not None and not 0 <= selection.shard[0] < selection.shard[1]:
        raise ValueError(f"shard={selection.shard} must be (index, count) with 0 <= index < count")
    intervals = list(_locate_keys(selection, outputs))
    if selection.shard is None:
        return intervals
    # NumPy integers could overflow.
    shard_index, shard_count = int(selection.shard[0]), operator.index(selection.shard[1])
    deciding_outputs = _list_deciding_outputs(outputs)
    begins, ends = (_locate_shard_start(intervals, deciding_outputs, index, shard_count)
                    for index in (shard_index, shard_index + 1))
    return [Interval(interval.output, range(begin, end))
            for interval, begin, end in zip(intervals, begins, ends) if begin < end]


def _list_deciding_outputs(outputs: Sequence[OutputFiles]) -> Sequence[OutputFiles]:
    """Empty outputs give no boundaries for shards. If all first outputs are empty, the oldest late
    one with records stands in, so that later ones still move no record."""
    first_outputs = [output for output in outputs
                     if not is_late_output_url(output.directory.url)
                     and not any(map(is_late_output_url, output.directory.link_urls))] or outputs
    if any(output.manifest.record_count for output in first_outputs):
        return first_outputs
    return [min(outputs, key=lambda output: (output.manifest.record_count == 0,
                                             output.manifest.commit_time))]


def _locate_keys(selection: Selection, outputs: Sequence[OutputFiles]) -> Iterator[Interval]:
    layout = outputs[0].layout
    conditions = [
        KeyCondition(layout.encode_key_pattern(key, is_prefix), **selected)
        for key, is_prefix, selected in [
            (selection.key, False, {"selects_equal": True}),
            (selection.prefix, True, {"selects_equal": True}),
            (selection.from_key, True, {"selects_equal": True, "selects_later": True}),
            (selection.to_key, True, {"selects_earlier": True})] if key is not None]
    if selection.from_key is not None and selection.to_key is not None:
        from_key, to_key = (b"".join(values[0] for values in condition.pattern)
                            for condition in conditions[-2:])
        if from_key > to_key:
            raise ValueError(
                f"from_key={selection.from_key!r} is after to_key={selection.to_key!r} in the "
                f"order of key={outputs[0].manifest.key}: "
                f"{_explain_reversed_bounds(layout, from_key, to_key)}")
    for output in outputs:
        matches = [range(output.manifest.record_count)]
        for condition in conditions:
            matches = _join_adjacent(match for positions in matches
                                     for match in _find_matches(output, condition, positions))
        yield from (Interval(output, positions) for positions in matches if positions)


def _join_adjacent(parts: Iterable[range]) -> list[range]:
    joined: list[range] = []
    for part in filter(None, parts):
        start = joined.pop().start if joined and joined[-1].stop == part.start else part.start
        joined.append(range(start, part.stop))
    return joined


def _explain_reversed_bounds(layout: RecordLayout, from_key: bytes, to_key: bytes) -> str:
    if from_key.startswith(to_key):
        return "to_key excludes every key that starts with it"
    field_end = 0
    for field in layout.fields:
        field_end += field.length
        if from_key[:field_end] != to_key[:field_end]:
            break
    if field.is_descending:
        return "the bounds differ in a desc field, so from_key takes the larger value"
    return "the first bound must not be the later one"


def _find_matches(output: OutputFiles, condition: KeyCondition, positions: range,
                  part_index: int = 0, prefix: bytes = b"") -> Iterator[range]:
    """Yields the parts of `positions` that `condition` selects. Their keys start with `prefix`,
    which matches the parts before `part_index`. A value that matches no alternative of its part
    is compared with the first, which is a NUL byte in padding."""
    if positions and part_index < len(condition.pattern) and len(condition.pattern[part_index]) > 1:
        # Padding that the first and the last key share needs no search.
        first_key, last_key = output.read_key(positions[0]), output.read_key(positions[-1])
        for values in condition.pattern[part_index:]:
            value = first_key[len(prefix):len(prefix) + len(values[0])]
            if value not in values or not last_key.startswith(prefix + value):
                break
            part_index, prefix = part_index + 1, prefix + value
    if not positions or part_index == len(condition.pattern):
        if condition.selects_equal:
            yield positions
        return
    values = condition.pattern[part_index]
    needs_upper_bound = (part_index + 1 < len(condition.pattern)
                         or condition.selects_equal != condition.selects_later)
    for value in sorted(values):
        begin = output.find_lower_bound(prefix + value, positions)
        if condition.selects_earlier if value <= values[0] else condition.selects_later:
            yield range(positions.start, begin)
        positions = range(begin, positions.stop)
        if not needs_upper_bound:
            break
        equal = output.find_prefix(prefix + value, positions)
        yield from _find_matches(output, condition, equal, part_index + 1, prefix + value)
        positions = range(equal.stop, positions.stop)
    if condition.selects_later:
        yield positions


def _locate_shard_start(intervals: list[Interval], deciding_outputs: Sequence[OutputFiles],
                        shard_index: int, shard_count: int) -> list[int]:
    """Returns one position in each of `intervals`. Shards that run before and after a late output
    appears must agree, so the other outputs alone decide at which first field value one starts."""
    deciding = [interval for interval in intervals if interval.output in deciding_outputs]
    boundary = _find_field_boundary(deciding, count_records(deciding) * shard_index // shard_count)
    if shard_index == 0:
        return [interval.positions.start for interval in intervals]
    field = deciding_outputs[0].layout.fields[0]
    values = [interval.output.read_key(position)[:field.length]
              for interval, position in zip(deciding, boundary) if position in interval.positions]
    if not values:
        return [interval.positions.stop for interval in intervals]
    value = min(values)
    first_value = _get_first_padding(field, value)
    while value != first_value:
        preceding = _find_preceding_value(value, deciding)
        # Another shard may start at a further value between two paddings.
        if preceding >= value or (preceding > first_value
                                  and _get_first_padding(field, preceding) != first_value):
            break
        value = max(preceding, first_value)
    return [interval.output.find_lower_bound(value, interval.positions) for interval in intervals]


def _find_preceding_value(value: bytes, intervals: list[Interval]) -> bytes:
    """Returns the greatest first key field below `value` in `intervals`, or b""."""
    ends = [interval.output.find_lower_bound(value, interval.positions) for interval in intervals]
    return max((interval.output.read_key(end - 1)[:len(value)]
                for interval, end in zip(intervals, ends) if end > interval.positions.start),
               default=b"")


def _get_first_padding(field: KeyField, value: bytes) -> bytes:
    """`key` and text columns take a text for one value, whether spaces or NUL bytes pad it. Returns
    the normalized `value` with the padding that sorts first, or as it is if it is no such text."""
    mask, first_padding = (0xff, b" ") if field.is_descending else (0, b"\0")
    text = bytes(byte ^ mask for byte in value).rstrip(b" \0")
    if field.is_integer or any(byte < ord(" ") for byte in text):
        return value
    return bytes(byte ^ mask for byte in text.ljust(len(value), first_padding))


def _find_field_boundary(candidates: list[Interval], rank: int) -> list[int]:
    """Returns one position in each of `candidates`: the change of the first key field that is
    nearest to `rank` in their merged order, the lower one in a tie."""
    # `rank` is relative to the start of `candidates`, whose ends are changes of the field.
    while 0 < rank < (record_count := count_records(candidates)):
        # The pivot is exact for one interval, and close if all have their keys distributed alike.
        largest = max(candidates, key=lambda interval: len(interval.positions))
        pivot = largest.positions[rank * len(largest.positions) // record_count]
        value = largest.output.read_key(pivot)[:largest.output.layout.fields[0].length]
        below, above = [], []
        for interval in candidates:
            equal = interval.output.find_prefix(value, interval.positions)
            below.append(Interval(interval.output, range(interval.positions.start, equal.start)))
            above.append(Interval(interval.output, range(equal.stop, interval.positions.stop)))
        lower_rank, upper_rank = count_records(below), record_count - count_records(above)
        if lower_rank == upper_rank:
            raise DataLossError(f"output={largest.output.directory.url}: the records near "
                                f"record_index={pivot} are out of order")
        if lower_rank <= rank < upper_rank:
            rank = lower_rank if rank - lower_rank <= upper_rank - rank else upper_rank
        candidates, rank = (below, rank) if rank <= lower_rank else (above, rank - upper_rank)
    return [interval.positions.stop if rank else interval.positions.start
            for interval in candidates]
