"""The public reader of one sorted output, or of the merge of several."""

import dataclasses
import itertools
import os
import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np
import numpy.typing

from rangesort.layout import Key
from rangesort.manifest import Manifest, OutputWarning, get_manifest_warnings
from rangesort.merge import group_records, merge_streams
from rangesort.merged_outputs import check_merged_outputs
from rangesort.output_files import OutputFiles
from rangesort.output_urls import check_late_outputs, split_pinned_url
from rangesort.range_reader import Records, split_records
from rangesort.selection import Selection, count_records, locate_selection
from rangesort.storage import share_s3_client

if TYPE_CHECKING:
    import pyarrow

    from rangesort.table import Table

MAX_ARRAY_BYTES = 8 * 2**20
# Merged outputs share MAX_ARRAY_BYTES in proportion to their sizes, but each reads this much.
MIN_CHUNK_BYTES = 2**20


class SortedOutput:
    """The output of a finished job at `url`, a path or `s3://bucket/prefix`, merged with those at
    `more_urls`. Equal keys are in the order of the arguments.

    Raises FileNotFoundError if a URL holds no manifest, and ValueError if the outputs differ in
    key or record size, or hold a source file twice and `duplicate_files` is not "keep". Issues
    OutputWarning if their manifests or late outputs show that they may lack input records. Open it
    again in each process, with its `pinned_urls`.
    """

    def __init__(self, url: str | os.PathLike[str], *more_urls: str | os.PathLike[str],
                 duplicate_files: str = "refuse") -> None:
        if duplicate_files not in ("refuse", "keep"):
            raise ValueError(f'duplicate_files={duplicate_files!r} is not "refuse" or "keep"')
        self.url = split_pinned_url(os.fspath(url))[0]
        with share_s3_client():
            self._outputs = [_open_output(os.fspath(item)) for item in (url, *more_urls)]
            self.manifests = tuple(output.manifest for output in self._outputs)
            self._layout = self._outputs[0].layout
            for output in self._outputs[1:]:
                _check_same_order(self._outputs[0], output)
            messages = (check_merged_outputs(self._outputs, duplicate_files) if more_urls
                        else get_manifest_warnings(self.url, self.manifest))
            messages += check_late_outputs(list(dict.fromkeys(
                [output.directory.url for output in self._outputs]
                + [url for output in self._outputs for url in output.directory.link_urls])))
        for message in messages:
            warnings.warn(message, OutputWarning, stacklevel=2)

    @property
    def manifest(self) -> Manifest:
        """The manifest of the only output."""
        if len(self.manifests) > 1:
            raise AttributeError(f"output_count={len(self.manifests)} outputs have no single "
                                 "manifest: use `manifests`")
        return self.manifests[0]

    @property
    def pinned_urls(self) -> list[str]:
        """URLs that open exactly these outputs, and raise ValueError once one is replaced."""
        return [f"{output.directory.url}#job_id={_format_pin(output.manifest)}"
                for output in self._outputs]

    @property
    def field_names(self) -> list[str]:
        """The names of the key fields in key order; `field_INDEX` for an unnamed one."""
        return [field.name for field in self._layout.fields]

    def read_records(self, *, from_key: Key | None = None, to_key: Key | None = None,
                     prefix: Key | None = None, key: Key | None = None,
                     shard: tuple[int, int] | None = None) -> Iterator[bytes]:
        """Yields, in order, the records that meet all given conditions.

        `from_key` is inclusive and `to_key` exclusive. `key` equals the leading key fields. A short
        value matches that value padded with spaces or NUL bytes; the last one is a prefix instead,
        except in `key`. `shard` is (index, count): one of `count` consecutive parts of the selected
        records, which never divide a value of the first key field. Raises DataLossError at once if
        a needed file is missing or has the wrong size, and instead of yielding a record of a
        corrupt block.
        """
        groups = self._read_selection(Selection(from_key, to_key, prefix, key, shard))
        return itertools.chain.from_iterable(
            split_records(records) for group in groups for records in group)

    def read_arrays(self, *, from_key: Key | None = None, to_key: Key | None = None,
                    prefix: Key | None = None, key: Key | None = None,
                    shard: tuple[int, int] | None = None,
                    dtype: numpy.typing.DTypeLike = None) -> Iterator[np.ndarray]:
        """Yields the records of read_records() as nonempty, read-only arrays of at most 8 MiB.

        `dtype` describes one record; the default has the key fields. A value of the first key field
        may continue in the next array.
        """
        record_dtype = self._layout.dtype if dtype is None else np.dtype(dtype)
        if record_dtype.itemsize != self._layout.record_size:
            raise ValueError(f"dtype has itemsize={record_dtype.itemsize}, not "
                             f"record_size={self._layout.record_size}")
        groups = self._read_selection(Selection(from_key, to_key, prefix, key, shard))
        chunks = (group[0] if len(group) == 1 else np.concatenate(group) for group in groups)
        return (np.frombuffer(chunk.data.toreadonly(), record_dtype) for chunk in chunks)

    def read_batches(self, *, from_key: Key | None = None, to_key: Key | None = None,
                     prefix: Key | None = None, key: Key | None = None,
                     shard: tuple[int, int] | None = None,
                     columns: str | None = None) -> "pyarrow.RecordBatchReader":
        """Returns the records of read_records() as a table of the key fields and the columns.

        `columns` is in the syntax of `--columns`; the default is that of the job. Needs pyarrow.
        """
        from rangesort.arrow import make_batch_reader  # The optional dependency `arrow`.

        if columns is None:
            choices = {manifest.columns for manifest in self.manifests} - {""}
            if len(choices) > 1:
                raise ValueError(f"the outputs have different columns={sorted(choices)}: choose "
                                 "with the argument `columns`")
            columns = "".join(choices)
        fields = self._layout.list_table_fields(columns)
        return make_batch_reader(
            fields, self._read_selection(Selection(from_key, to_key, prefix, key, shard)))

    def open_table(self, *, from_key: Key | None = None, to_key: Key | None = None,
                   prefix: Key | None = None, key: Key | None = None,
                   shard: tuple[int, int] | None = None, columns: str | None = None) -> "Table":
        """Returns the table of read_batches() for a query engine, which may scan it repeatedly."""
        from rangesort.table import Table  # The optional dependency `arrow`.

        return Table(lambda: self.read_batches(from_key=from_key, to_key=to_key, prefix=prefix,
                                               key=key, shard=shard, columns=columns))

    def _read_selection(self, selection: Selection) -> Iterator[list[Records]]:
        intervals = locate_selection(selection, self._outputs)
        record_count = count_records(intervals)
        streams = [interval.output.read_chunks(
            interval.positions,
            max(MAX_ARRAY_BYTES * len(interval.positions) // record_count, MIN_CHUNK_BYTES),
            checks_last_file=not selection.has_key) for interval in intervals]
        return group_records(merge_streams(self._layout, streams),
                             MAX_ARRAY_BYTES // self._layout.record_size)


def _format_pin(manifest: Manifest) -> str:
    """After a restore of the state, one job can publish a second output."""
    return f"{manifest.job_id}@{manifest.commit_time}"


def _open_output(argument: str) -> OutputFiles:
    url, expected_pin = split_pinned_url(argument)
    output = OutputFiles(url)
    pin = _format_pin(output.manifest)
    if expected_pin not in ("", pin):
        raise ValueError(f"output={url} was replaced: it has job_id={pin}, not "
                         f"job_id={expected_pin}; discard the results of all shards, and list the "
                         "outputs again")
    return output


def _check_same_order(first: OutputFiles, other: OutputFiles) -> None:
    # Field names have no effect on order, so they may differ.
    first_order, other_order = (
        (layout.record_size, [dataclasses.replace(field, name="") for field in layout.fields])
        for layout in (first.layout, other.layout))
    if first_order != other_order:
        raise ValueError(", but ".join(
            f"output={output.directory.url} has key={output.manifest.key} and "
            f"record_size={output.manifest.record_size}" for output in (other, first))
            + ": they cannot be merged")
