"""The public reader of one version of a dataset, of a sorted output, or of the merge of several."""

import codecs
import dataclasses
import functools
import io
import itertools
import operator
import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast

import numpy as np
import numpy.typing

from rangesort.layout import (CHANGE_BYTES, Field, Key as FixedKey, add_change_field,
                              add_change_format, format_key, make_record_dtype)
from rangesort.manifest import Manifest, convert_manifest, decode_text
from rangesort.process import DataLossError, ReadProcess
from rangesort.text import TextKey as Key, convert_text_format

if TYPE_CHECKING:
    import pyarrow

    from rangesort.key_filter import KeyColumn
    from rangesort.table import Table

MAX_ARRAY_BYTES = 8 * 2**20

Url = str | os.PathLike[str]
Version = int | str  # A number or a tag.


class OutputWarning(UserWarning):
    """The outputs may lack input records, or have no block checksums."""


class _FoundUrl(str):
    """An output's URL, which SortedOutput reads in the dataset version in which it was found."""

    pinned_url: str
    is_shardable: bool  # False if another process may find another version.


@dataclasses.dataclass(frozen=True)
class _Selection:
    from_key: Key | None = None
    to_key: Key | None = None
    prefix: Key | None = None
    key: Key | None = None
    key_list: Iterable[Key] | None = None
    shard: tuple[int, int] | None = None
    changes: str | None = None


def find_outputs(glob: Url, *, partition: str | None = None,
                 as_of: Version | None = None) -> list[str]:
    """Returns the URLs of the outputs that a glob or a dataset's root selects, in merge order.

    Issues OutputWarning for an output that is left out. Raises FileNotFoundError if none matches.
    """
    events = _list_outputs(["--match-only", *_format_options(partition=partition, as_of=as_of)],
                           [glob])
    urls = []
    for match in events["outputs"]:
        urls.append(url := _FoundUrl(decode_text(match["url"])))
        url.pinned_url = decode_text(match["pinned_url"])
        url.is_shardable = events["is_shardable"]
    return list(urls)


class SortedOutput:
    """The records that `rangesort read` returns for `url` and `more_urls`, which are paths or
    `s3://bucket/prefix`. The keyword arguments are its options of the same names.

    Every read returns the outputs and the dataset version that were selected here. Other processes
    may select others, so a shard needs a SortedOutput of the same `pinned_urls`, or in a dataset
    `as_of`. docs/billing.md lists the exceptions and the warnings.

    With `since`, the reads return only the records that were inserted or deleted after that
    version. They then take `changes`, "insert" or "delete", or return the column `_change`.

    `unique`, `keep` and `duplicate_records` drop duplicates among the records that a read selects.
    `unique` is in the syntax of `--unique`, or a sequence of its fields.
    """

    def __init__(self, url: Url, *more_urls: Url, duplicate_files: str = "refuse",
                 partition: str | None = None, as_of: Version | None = None,
                 since: Version | None = None, shard_version: Version | None = None,
                 strict: bool = False, memory: int | str | None = None,
                 unique: str | Sequence[str] | None = None, keep: str | None = None,
                 duplicate_records: str | None = None) -> None:
        if duplicate_files not in ("refuse", "keep"):
            raise ValueError(f'duplicate_files={duplicate_files!r} is not "refuse" or "keep"')
        if unique is not None and not isinstance(unique, str):
            unique = ",".join(unique)
        if unique == "":
            raise ValueError("unique names no field")
        read_options = _format_options(memory=memory, unique=unique, keep=keep,
                                       duplicate_records=duplicate_records)
        events = _list_outputs(
            read_options + _format_options(duplicate_files=duplicate_files, partition=partition,
                                           as_of=as_of, since=since, shard_version=shard_version,
                                           shard=None if shard_version is None else "0/1"),
            [url, *more_urls], strict)
        self._pinned_urls = [decode_text(output["pinned_url"]) for output in events["outputs"]]
        self.since: int | None = events.get("since_version")
        self._options = read_options + _format_options(since=self.since)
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
        """URLs that open exactly these outputs, with `since` and `shard_version`, or raise."""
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
                     key_list: Iterable[Key] | None = None, shard: tuple[int, int] | None = None,
                     changes: str | None = None) -> Iterator[bytes]:
        """Yields, in order, the records that meet all given conditions.

        `from_key` is inclusive and `to_key` exclusive. `key` equals the leading key fields. A short
        value matches that value padded with spaces or NUL bytes, but binary `bytes` only with the
        latter; the last one is a prefix instead, except in `key` and `key_list`, which has any
        number of such keys. `shard` is (index, count): one of `count` consecutive parts of the
        selected records, which never divide a value of the first key field. Raises DataLossError at
        once if a needed file is missing or has the wrong size, and instead of yielding a record of
        a corrupt block.

        A text record has its terminator, and the header is no record. Its key values are compared
        by type, and only `prefix` takes the start of a text. None in a tuple is null.
        """
        if self.since is not None and changes is None:
            raise ValueError(f'records since={self.since} need changes="insert" or "delete": for '
                             "both kinds, use read_batches or read_arrays")
        if self._text:
            _, chunks = self._start_read(
                _Selection(from_key, to_key, prefix, key, key_list, shard, changes))
            return itertools.chain.from_iterable(self._text.split_records(chunks))
        arrays = self.read_arrays(from_key=from_key, to_key=to_key, prefix=prefix, key=key,
                                  key_list=key_list, shard=shard, changes=changes,
                                  dtype=f"V{self._record_size}")
        return itertools.chain.from_iterable(array.tolist() for array in arrays)

    def read_arrays(self, *, from_key: Key | None = None, to_key: Key | None = None,
                    prefix: Key | None = None, key: Key | None = None,
                    key_list: Iterable[Key] | None = None, shard: tuple[int, int] | None = None,
                    changes: str | None = None,
                    dtype: numpy.typing.DTypeLike = None) -> Iterator[np.ndarray]:
        """Yields the records of read_records() as nonempty, read-only arrays of at most 8 MiB.

        `dtype` describes one record; the default has the key fields. A value of the first key field
        may continue in the next array. Changes of both kinds get the further field `_change`.
        """
        if self._text:
            raise ValueError(f"records of format={self._text.name} have no fixed width: use "
                             "read_records or read_batches")
        record_dtype = np.dtype(dtype) if dtype is not None else make_record_dtype(
            self._key_fields, [field.numpy_format for field in self._key_fields], self._record_size)
        if record_dtype.itemsize != self._record_size:
            raise ValueError(f"dtype has itemsize={record_dtype.itemsize}, not "
                             f"record_size={self._record_size}")
        marks_changes = self.since is not None and changes is None
        if marks_changes:
            record_dtype = add_change_format(record_dtype)
        _, chunks = self._start_read(
            _Selection(from_key, to_key, prefix, key, key_list, shard, changes), (), marks_changes)
        return (np.frombuffer(chunk, record_dtype) for chunk in chunks)

    def read_batches(self, *, from_key: Key | None = None, to_key: Key | None = None,
                     prefix: Key | None = None, key: Key | None = None,
                     key_list: Iterable[Key] | None = None, shard: tuple[int, int] | None = None,
                     changes: str | None = None, columns: str | None = None,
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

        selection = _Selection(from_key, to_key, prefix, key, key_list, shard, changes)
        has_changes = self.since is not None
        if self._text:
            if columns is not None:
                raise ValueError(f"columns does not apply to format={self._text.name}")
            _, chunks = self._start_read(selection, (), has_changes)
            return make_text_reader(self._text, column_types, chunks, has_changes, MAX_ARRAY_BYTES)
        if column_types is not None:
            raise ValueError("column_types does not apply to records of fixed width: use columns")
        fields, chunks = self._start_table_read(selection, columns)
        if has_changes:
            fields = add_change_field(fields, self._record_size)
        return make_batch_reader(fields, self._record_size + CHANGE_BYTES * has_changes, chunks)

    def open_table(self, *, from_key: Key | None = None, to_key: Key | None = None,
                   prefix: Key | None = None, key: Key | None = None,
                   key_list: Iterable[Key] | None = None, shard: tuple[int, int] | None = None,
                   changes: str | None = None, columns: str | None = None,
                   column_types: "Mapping[str, pyarrow.DataType] | None" = None) -> "Table":
        """Returns the table of read_batches() for a query engine, which may scan it repeatedly.

        A scan seeks to the values of the first key field that its filter allows.
        """
        from rangesort.table import Table  # The optional dependency `arrow`.

        keys = None if key_list is None else _list_keys(key_list)
        # A seek replaces no condition, and bounds would move those of a shard.
        has_bounds = any(value is not None for value in (from_key, to_key, shard))

        @functools.cache
        def find_column(schema: "pyarrow.Schema") -> "KeyColumn | None":
            from rangesort.key_filter import find_fixed_column, find_text_column

            if self._text:
                return find_text_column(self._text, schema, column_types or ())
            fields, _ = self._start_table_read(_Selection(key_list=[]), columns)
            return find_fixed_column(self._key_fields[0], fields[0])

        def find_seek(expression: Any, schema: "pyarrow.Schema") -> dict[str, Any]:
            from rangesort.key_filter import find_selection

            column = find_column(schema)
            seek = find_selection(expression, schema, column) if column else {}
            return {} if (keys is not None if "key_list" in seek else has_bounds) else seek

        return Table(functools.partial(
            self.read_batches, from_key=from_key, to_key=to_key, prefix=prefix, key=key,
            key_list=keys, shard=shard, changes=changes, columns=columns,
            column_types=column_types), find_seek)

    def _start_table_read(self, selection: _Selection,
                          columns: str | None) -> tuple[list[Field], Iterator[bytes]]:
        options = [] if columns == "" else ["--report-table", *_format_options(columns=columns)]
        events, chunks = self._start_read(selection, options, self.since is not None)
        fields = events.get("table_fields", events["key_fields"])
        return [Field(**field) for field in fields], chunks

    def _format_selection(self, selection: _Selection) -> list[str]:
        options = _format_options(changes=selection.changes)
        for name, value in {"from": selection.from_key, "to": selection.to_key,
                            "prefix": selection.prefix, "key": selection.key}.items():
            if value is not None:
                text = self._format_key(value, is_prefix=name != "key")
                options += [f"--{name}={text}"] if text else [f"--{name}", ""]
        if selection.shard is not None:
            index, count = map(operator.index, selection.shard)
            if count > 1 and not self._is_shardable:
                raise ValueError(
                    f"shard={selection.shard}: url={self.url} may select other outputs for another "
                    "shard: open it once, and read every shard from "
                    "SortedOutput(*output.pinned_urls), or in a dataset give all the same `as_of`")
            options.append(f"--shard={index}/{count}")
        return options

    def _format_key_list(self, key_list: Iterable[Key]) -> bytes:
        lines = [self._format_key(key) for key in _list_keys(key_list)]
        if self._text and self._text.has_line_key:
            lines = [line for line in lines if "\n" not in line]  # No record has such a key.
        elif "" in lines:
            raise ValueError("key_list has an empty key")
        # The program drops one byte order mark, which must not be a key's.
        return codecs.BOM_UTF8 + os.fsencode("".join(f"{line}\n" for line in lines))

    def _format_key(self, key: Key, is_prefix: bool = False) -> str:
        if self._text:
            return self._text.format_key(key)
        return format_key(self._key_fields, cast(FixedKey, key), is_prefix)  # Checks the types.

    def _start_read(self, selection: _Selection, options: Sequence[str] = (),
                    marks_changes: bool = False) -> tuple[dict[str, Any], Iterator[bytes]]:
        """The constructor has compared the outputs' sources, and has issued their warnings."""
        options = ["--duplicate-files=keep", "--no-warnings", "--pad-hex", "--no-header",
                   "--splice-output", *self._options, *self._format_selection(selection), *options,
                   *(["--mark-changes"] if marks_changes else [])]
        if selection.key_list is None:
            process = ReadProcess(options, self._pinned_urls)
        else:
            process = ReadProcess([*options, "--key-list=-"], self._pinned_urls,
                                  self._format_key_list(selection.key_list))
        unit_size = 1 if self._text else self._record_size + CHANGE_BYTES * marks_changes
        try:
            chunks = process.read_chunks(MAX_ARRAY_BYTES // unit_size * unit_size)
        except FileNotFoundError as error:
            raise DataLossError(f"an output was deleted after it was opened: {error}") from None
        return process.get_events(), chunks


def _format_options(**values: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}"
            for name, value in values.items() if value is not None]


def _list_keys(key_list: Iterable[Key]) -> list[Key]:
    # A file yields lines with their terminators, and a data frame the names of its columns.
    if isinstance(key_list, (str, bytes, os.PathLike, io.IOBase)) or hasattr(key_list, "columns"):
        raise TypeError(f"key_list of type={type(key_list).__name__} must be an iterable of keys")
    return list(key_list)


def _list_outputs(options: list[str], urls: Sequence[Url], strict: bool = False) -> dict[str, Any]:
    """Returns the status events, and issues the warnings for the caller's caller."""
    process = ReadProcess(["--list-outputs", "--json", *options],
                          [url.pinned_url if isinstance(url, _FoundUrl) else os.fsdecode(url)
                           for url in urls])
    for _ in process.read_chunks(MAX_ARRAY_BYTES):
        pass  # The events have the same URLs, also if they are not UTF-8.
    events = process.get_events()
    for message in events["warnings"]:
        if strict:
            raise OutputWarning(message)
        warnings.warn(message, OutputWarning, stacklevel=3)
    return events
