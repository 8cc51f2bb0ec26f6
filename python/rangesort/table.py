"""The table of `open_table`. Needs the optional dependency `arrow`."""

import contextlib
import itertools
import types
from collections.abc import Callable
from typing import Any

import pyarrow

from rangesort.arrow import export_batches

# Arrow's scanner adds fields of these names to every table.
RESERVED_NAMES = {"__batch_index", "__filename", "__fragment_index", "__last_in_fragment"}


class Table:
    """A table in Arrow's PyCapsule interface. Each scan reads the records again."""

    def __init__(self, read_batches: Callable[..., pyarrow.RecordBatchReader],
                 find_selection: Callable[[Any, pyarrow.Schema], dict[str, Any]]) -> None:
        """`find_selection` returns the further arguments of `read_batches` for a filter."""
        self._read_original_batches = read_batches
        self._find_selection = find_selection
        self.schema = _make_names_unique(read_batches(key_list=[]).schema)
        if names := RESERVED_NAMES.intersection(self.schema.names):
            raise ValueError(f"name={min(names)} is reserved by Arrow's scanner: give the column "
                             "another name in the argument `columns`, or use read_batches")

    def _read_batches(self, **selection: Any) -> pyarrow.RecordBatchReader:
        reader = self._read_original_batches(**selection)
        if reader.schema == self.schema:
            return reader
        return export_batches(self.schema, (
            pyarrow.RecordBatch.from_arrays(batch.columns, schema=self.schema) for batch in reader))

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._read_batches().__arrow_c_stream__(requested_schema)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """DuckDB passes a stream to Arrow's scanner, which reads ahead without a bound, but asks a
        Dataset for its own scanner. A real subclass would crash Arrow's functions that take one."""
        return _reported_class


def _make_names_unique(schema: pyarrow.Schema) -> pyarrow.Schema:
    """A scan selects columns by name, so a repeated name gets a suffix such as `_1`."""
    used_names, fields = set(schema.names), {}
    for field in schema:
        name = field.name
        if name in fields:
            names = (f"{field.name}_{index}" for index in itertools.count(1))
            used_names.add(name := next(itertools.filterfalse(used_names.__contains__, names)))
        fields[name] = field.with_name(name)
    return pyarrow.schema(fields.values())


def _create_scanner(table: Table, **options: Any) -> types.SimpleNamespace:
    """Applies `options`, such as `columns` and `filter`, to one batch at a time."""
    def scan_batch(batch: pyarrow.RecordBatch | pyarrow.Table) -> pyarrow.Table:
        return pyarrow.dataset.dataset(batch).to_table(**options, use_threads=False)

    def create_reader() -> pyarrow.RecordBatchReader:
        schema = scan_batch(table.schema.empty_table()).schema
        selection = ({} if options.get("filter") is None
                     else table._find_selection(options["filter"], table.schema))
        return export_batches(schema, (result for batch in table._read_batches(**selection)
                                       for result in scan_batch(batch).to_batches()))

    return types.SimpleNamespace(to_reader=create_reader)


_reported_class: type = Table
with contextlib.suppress(ImportError):  # Without that module, DuckDB reads the stream itself.
    import pyarrow.dataset

    _reported_class = type("Table", (pyarrow.dataset.Dataset,), {"scanner": _create_scanner})
