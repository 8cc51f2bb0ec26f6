"""The public reader of one version of a dataset, of a sorted output, or of the merge of several."""

import itertools
import operator
import os
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast

import numpy as np
import numpy.typing

from rangesort.layout import Field, Key as FixedKey, format_key, make_record_dtype
from rangesort.manifest import Manifest, convert_manifest, decode_text
from rangesort.process import DataLossError, ReadProcess
from rangesort.text import TextKey as Key, convert_text_format

if TYPE_CHECKING:
    import pyarrow

    from rangesort.table import Table

MAX_ARRAY_BYTES = 8 * 2**20

Url = str | os.PathLike[str]


class OutputWarning(UserWarning):
    """The outputs may lack input records, or have no block checksums."""


class _FoundUrl(str):
    """An output's URL, which SortedOutput reads in the dataset version in which it was found."""

    pinned_url: str
    is_shardable: bool  # False if another process may find another version.


def find_outputs(glob: Url, *, partition: str | None = None,
                 as_of: int | str | None = None) -> list[str]:
    """Returns the URLs of the outputs that a glob or a dataset's root selects, in merge order.

    Issues OutputWarning for an output that is left out. Raises FileNotFoundError if none matches.
    """
    events = _list_outputs(["--match-only", *_format_dataset_options(partition, as_of)], [glob])
    urls = []
    for match in events["outputs"]:
        urls.append(url := _FoundUrl(decode_text(match["url"])))
        url.pinned_url = decode_text(match["pinned_url"])
        url.is_shardable = events["is_shardable"] or url.pinned_url == url
    return list(urls)


class SortedOutput:
    """The records that `rangesort read` returns for `url` and `more_urls`, which are paths or
    `s3://bucket/prefix`. The keyword arguments are its options of the same names.

    Every read returns the outputs and the dataset version that were selected here. Other processes
    may select others, so a shard of a dataset or of a glob needs `as_of`, or a SortedOutput of the
    same `pinned_urls`. docs/billing.md lists the exceptions and the warnings.
    """

    def __init__(self, url: Url, *more_urls: Url, duplicate_files: str = "refuse",
                 partition: str | None = None, as_of: int | str | None = None,
                 memory: int | str | None = None) -> None:
        if duplicate_files not in ("refuse", "keep"):
            raise ValueError(f'duplicate_files={duplicate_files!r} is not "refuse" or "keep"')
        self._memory_options = [] if memory is None else [f"--memory={memory}"]
        events = _list_outputs([f"--duplicate-files={duplicate_files}", *self._memory_options,
                                *_format_dataset_options(partition, as_of)], [url, *more_urls])
        self._pinned_urls = [decode_text(output["pinned_url"]) for output in events["outputs"]]
        self.url = os.fsdecode(url).partition("#job_id=")[0]
        self.manifests = tuple(convert_manifest(output["manifest"]) for output in events["outputs"])
        # None unless the outputs are of exactly one dataset.
        self.version: int | None = events["version"]
        self._is_shardable = events["is_shardable"] and (as_of is not None or all(
            item.is_shardable for item in (url, *more_urls) if isinstance(item, _FoundUrl)))
        self._record_size = self.manifests[0].record_size
        self._key_fields = [Field(**field) for field in events.get("key_fields", [])]
        self._text = convert_text_format(events["text_format"]) if "text_format" in events else None

    @property
    def manifest(self) -> Manifest:
        """The manifest of the only output."""
        if len(self.manifests) > 1:
            raise AttributeError(f"output_count={len(self.manifests)} outputs have no single "
                                 "manifest: use `manifests`")
        return self.manifests[0]

    @property
    def pinned_urls(self) -> list[str]:
        """URLs that open exactly these outputs, or raise an exception."""
        return list(self._pinned_urls)

    @property
    def field_names(self) -> list[str]:
        """The names of the key fields in key order; `field_INDEX` for an unnamed one."""
        if self._text:
            return [field.name for field in self._text.key_fields]
        return [field.name for field in self._key_fields]

    @property
    def header(self) -> bytes:
        """The header of CSV or TSV, with its terminator. Empty if there is none."""
        return self._text.header if self._text else b""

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

        A text record has its terminator, and the header is no record. Its key values are compared
        by type, and only `prefix` takes the start of a text. None in a tuple is null.
        """
        if self._text:
            _, chunks = self._start_read(
                self._format_selection(from_key, to_key, prefix, key, shard))
            return itertools.chain.from_iterable(self._text.split_records(chunks))
        arrays = self.read_arrays(from_key=from_key, to_key=to_key, prefix=prefix, key=key,
                                  shard=shard, dtype=f"V{self._record_size}")
        return itertools.chain.from_iterable(array.tolist() for array in arrays)

    def read_arrays(self, *, from_key: Key | None = None, to_key: Key | None = None,
                    prefix: Key | None = None, key: Key | None = None,
                    shard: tuple[int, int] | None = None,
                    dtype: numpy.typing.DTypeLike = None) -> Iterator[np.ndarray]:
        """Yields the records of read_records() as nonempty, read-only arrays of at most 8 MiB.

        `dtype` describes one record; the default has the key fields. A value of the first key field
        may continue in the next array.
        """
        if self._text:
            raise ValueError(f"records of format={self._text.name} have no fixed width: use "
                             "read_records or read_batches")
        record_dtype = np.dtype(dtype) if dtype is not None else make_record_dtype(
            self._key_fields, [field.numpy_format for field in self._key_fields], self._record_size)
        if record_dtype.itemsize != self._record_size:
            raise ValueError(f"dtype has itemsize={record_dtype.itemsize}, not "
                             f"record_size={self._record_size}")
        _, chunks = self._start_read(self._format_selection(from_key, to_key, prefix, key, shard))
        return (np.frombuffer(chunk, record_dtype) for chunk in chunks)

    def read_batches(self, *, from_key: Key | None = None, to_key: Key | None = None,
                     prefix: Key | None = None, key: Key | None = None,
                     shard: tuple[int, int] | None = None,
                     columns: str | None = None,
                     column_types: "Mapping[str, pyarrow.DataType] | None" = None
                     ) -> "pyarrow.RecordBatchReader":
        """Returns the records of read_records() as a table of the key fields and the columns.

        `columns` is in the syntax of `--columns`; the default is that of the job. Needs pyarrow.

        CSV and TSV give all their columns: int64 or float64 for such key fields, otherwise strings,
        unless `column_types` has another type. JSON Lines gives the members in `column_types`, or
        without it the column `record`. Lines give the column `line`.
        """
        # The optional dependency `arrow`.
        from rangesort.arrow import make_batch_reader
        from rangesort.text_arrow import make_text_reader

        options = self._format_selection(from_key, to_key, prefix, key, shard)
        if self._text:
            if columns is not None:
                raise ValueError(f"columns does not apply to format={self._text.name}")
            _, chunks = self._start_read(options)
            return make_text_reader(self._text, column_types, self._text.split_records(chunks))
        if column_types is not None:
            raise ValueError("column_types does not apply to records of fixed width: use columns")
        if columns != "":
            options += ["--report-table", *([] if columns is None else [f"--columns={columns}"])]
        events, chunks = self._start_read(options)
        fields = [Field(**field) for field in events.get("table_fields", events["key_fields"])]
        return make_batch_reader(fields, self._record_size, chunks)

    def open_table(self, *, from_key: Key | None = None, to_key: Key | None = None,
                   prefix: Key | None = None, key: Key | None = None,
                   shard: tuple[int, int] | None = None, columns: str | None = None,
                   column_types: "Mapping[str, pyarrow.DataType] | None" = None) -> "Table":
        """Returns the table of read_batches() for a query engine, which may scan it repeatedly."""
        from rangesort.table import Table  # The optional dependency `arrow`.

        return Table(lambda: self.read_batches(from_key=from_key, to_key=to_key, prefix=prefix,
                                               key=key, shard=shard, columns=columns,
                                               column_types=column_types))

    def _format_selection(self, from_key: Key | None, to_key: Key | None, prefix: Key | None,
                          key: Key | None, shard: tuple[int, int] | None) -> list[str]:
        keys = {"from": from_key, "to": to_key, "prefix": prefix, "key": key}
        options = [f"--{name}={self._format_key(value)}"
                   for name, value in keys.items() if value is not None]
        if shard is not None:
            index, count = map(operator.index, shard)
            if count > 1 and not self._is_shardable:
                raise ValueError(
                    f"shard={shard}: url={self.url} may select other outputs for another shard: "
                    "open it once, and read every shard from SortedOutput(*output.pinned_urls), or "
                    "give all the same `as_of`")
            options.append(f"--shard={index}/{count}")
        return options

    def _format_key(self, key: Key) -> str:
        if self._text:
            return self._text.format_key(key)
        return format_key(self._key_fields, cast(FixedKey, key))  # It checks the types.

    def _start_read(self, options: list[str]) -> tuple[dict[str, Any], Iterator[bytes]]:
        """The constructor has compared the outputs' sources, and has issued their warnings."""
        process = ReadProcess(["--duplicate-files=keep", "--no-warnings", "--pad-hex",
                               "--no-header", *self._memory_options, *options], self._pinned_urls)
        unit_size = max(self._record_size, 1)
        try:
            chunks = process.read_chunks(MAX_ARRAY_BYTES // unit_size * unit_size)
        except FileNotFoundError as error:
            raise DataLossError(f"an output was deleted after it was opened: {error}") from None
        return process.get_events(), chunks


def _format_dataset_options(partition: str | None, as_of: int | str | None) -> list[str]:
    return [*([] if partition is None else [f"--partition={partition}"]),
            *([] if as_of is None else [f"--as-of={as_of}"])]


def _list_outputs(options: list[str], urls: Sequence[Url]) -> dict[str, Any]:
    """Returns the status events, and issues the warnings for the caller's caller."""
    process = ReadProcess(["--list-outputs", "--json", *options],
                          [url.pinned_url if isinstance(url, _FoundUrl) else os.fsdecode(url)
                           for url in urls])
    for _ in process.read_chunks(MAX_ARRAY_BYTES):
        pass  # The events have the same URLs, also if they are not UTF-8.
    events = process.get_events()
    for message in events["warnings"]:
        warnings.warn(message, OutputWarning, stacklevel=3)
    return events
