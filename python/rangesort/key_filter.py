"""Turns a query engine's filter into a seek. Needs the optional dependency `arrow`."""

import dataclasses
import re
from collections.abc import Collection, Sequence
from typing import Any

import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pyarrow.ipc

from rangesort.layout import Field
from rangesort.text import TextFormat

# Arrow needs time in proportion to the square of the count.
MAX_LITERAL_COUNT = 2000
# A text column escapes bytes with a backslash and drops padding, so it has the order of its field
# only among the characters between a space and a backslash.
ORDERED_PREFIX = re.compile(r"[!-Z]*")

Value = int | str | bytes


@dataclasses.dataclass(frozen=True)
class KeyColumn:
    """A column that has the values of the first key field."""

    name: str
    is_descending: bool
    field_bytes: int | None = None  # Only for a text column of a field of fixed width.
    null_text: str | None = None    # Only for a text format.

    def is_key(self, value: Value) -> bool:
        """Whether `value`, as a key, selects the rows that have it."""
        if self.field_bytes is not None and isinstance(value, str):
            return 0 < len(value.encode()) <= self.field_bytes and "\\" not in value
        if self.null_text is None:
            return True
        text = str(value)  # As the program gets it, which may take it for null or for a line end.
        return text not in ("", self.null_text) and not set("\0\r\n").intersection(text)

    def find_start(self, value: Value) -> Value:
        """Returns a `from_key` for the rows from `value` on, if it passes is_key."""
        if self.field_bytes is not None and isinstance(value, str):
            return _get_ordered_prefix(value)[:self.field_bytes]
        return value

    def find_end(self, value: Value, value_type: pyarrow.DataType) -> Value | None:
        """Returns a `to_key` for the rows up to and with `value`, if it passes is_key."""
        if isinstance(value, int):
            value_bits = value_type.bit_width - pyarrow.types.is_signed_integer(value_type)
            return value + 1 if value + 1 < 2**value_bits else None
        if isinstance(value, bytes):
            prefix = value.rstrip(b"\xff")
            return prefix[:-1] + bytes([prefix[-1] + 1]) if prefix else None
        if self.field_bytes is None:
            return value + "\1"
        start = _get_ordered_prefix(value)[:self.field_bytes]
        return start[:-1] + chr(ord(start[-1]) + 1) if start else None


def find_fixed_column(key_field: Field, table_field: Field) -> KeyColumn | None:
    """`columns` may have given the field another type, and so another order."""
    if any(field.is_float or field.is_decimal for field in (key_field, table_field)):
        return None
    if table_field.type != key_field.type and (table_field.is_integer or key_field.is_integer):
        return None
    return KeyColumn(key_field.name, key_field.is_descending,
                     key_field.length if table_field.type == "text" else None)


def find_text_column(text_format: TextFormat, schema: pyarrow.Schema,
                     member_names: Collection[str]) -> KeyColumn | None:
    """Only the columns in `member_names` have the values of JSON members."""
    field = text_format.key_fields[0]
    name = "line" if text_format.has_line_key else field.name
    if field.column_index is not None and text_format.has_columns:
        name = schema.names[field.column_index]
    elif not text_format.has_line_key and not (
            text_format.name == "jsonl" and name.isidentifier() and name in member_names):
        return None
    if schema.names.count(name) != 1:
        return None
    value_type = schema.field(name).type
    if (field.type, value_type) not in (("text", pyarrow.string()), ("int", pyarrow.int64())):
        return None
    return KeyColumn(name, field.is_descending, null_text=text_format.null)


def find_selection(expression: pyarrow.dataset.Expression, schema: pyarrow.Schema,
                   column: KeyColumn) -> dict[str, Any]:
    """Returns `key_list`, or `from_key` and `to_key`, or nothing, for a read of all rows that meet
    `expression`, and maybe of others.

    The literals divide the column's values into points and gaps. Arrow's partition pruning then
    finds those in which the expression cannot be true.
    """
    value_type = schema.field(column.name).type
    literals = _list_literals(expression, value_type)
    if not 0 < len(literals) <= MAX_LITERAL_COUNT:
        return {}
    field = pyarrow.dataset.field(column.name)
    scalars = [pyarrow.scalar(literal, value_type) for literal in literals]
    parts = [field < scalars[0]]  # Gaps have even indexes.
    for scalar, following in zip(scalars, [*scalars[1:], None]):
        parts += [field == scalar,
                  field > scalar if following is None else (field > scalar) & (field < following)]
    if schema.field(column.name).nullable and _prune_parts(expression, schema, [field.is_null()]):
        return {}
    indexes = _prune_parts(expression, schema, parts)
    if all(index % 2 == 1 and column.is_key(literals[index // 2]) for index in indexes):
        return {"key_list": [literals[index // 2] for index in indexes]}
    if column.is_descending:
        return {}
    bounds: dict[str, Value | None] = {}
    if indexes[0] > 0:
        bounds["from_key"] = column.find_start(literals[(indexes[0] - 1) // 2])
    if indexes[-1] < len(parts) - 1:
        bounds["to_key"] = column.find_end(literals[indexes[-1] // 2], value_type)
    return {name: bound for name, bound in bounds.items()
            if bound is not None and column.is_key(bound)}


def _get_ordered_prefix(text: str) -> str:
    return text[:len(ORDERED_PREFIX.findall(text)[0])]


def _list_literals(expression: pyarrow.dataset.Expression,
                   value_type: pyarrow.DataType) -> list[Any]:
    """An expression shows its literals only as the columns of its serialized form. Other values
    would make the seek less exact, but not wrong."""
    _, (content,) = expression.__reduce__()
    literals = set()
    for values in pyarrow.ipc.open_file(content).get_batch(0).columns:
        if pyarrow.types.is_struct(values.type) and values.type.get_field_index("value_set") >= 0:
            values = values.field("value_set").flatten()
        for value in values:
            try:
                literals.add(pyarrow.scalar(value.as_py(), value_type).as_py())
            except (pyarrow.ArrowException, OverflowError, TypeError, ValueError):
                pass  # It is compared with another column.
    return sorted(literals - {None})


def _prune_parts(expression: pyarrow.dataset.Expression, schema: pyarrow.Schema,
                 parts: Sequence[pyarrow.dataset.Expression]) -> list[int]:
    """Returns the indexes of the parts that may have rows. No file is opened."""
    dataset = pyarrow.dataset.FileSystemDataset.from_paths(
        [f"/{index}" for index in range(len(parts))], schema, pyarrow.dataset.IpcFileFormat(),
        pyarrow.fs.LocalFileSystem(), list(parts))
    return sorted(int(fragment.path[1:]) for fragment in dataset.get_fragments(expression))
