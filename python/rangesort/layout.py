"""The fields of a record, as the program describes them, and keys in its syntax."""

import dataclasses
import decimal
import operator
from collections.abc import Sequence
from typing import Any, cast

import numpy as np

CHANGE_BYTES = len("insert")

FieldValue = bytes | str | int | float | decimal.Decimal
# The value of the first key field, or the values of the leading key fields.
Key = FieldValue | tuple[FieldValue, ...]


@dataclasses.dataclass(frozen=True)
class Field:
    name: str
    offset: int
    length: int
    type: str  # As in a key's specification.
    is_descending: bool = False

    @property
    def is_integer(self) -> bool:
        return self.type.startswith(("int-", "uint-"))

    @property
    def is_float(self) -> bool:
        return self.type.startswith("float-")

    @property
    def is_decimal(self) -> bool:
        return self.type in ("packed", "zoned")

    @property
    def is_native(self) -> bool:
        """Whether NumPy has a numeric type for it."""
        return self.is_integer or self.is_float

    @property
    def numpy_format(self) -> str:
        if not self.is_native:
            return f"S{self.length}"
        return f"{'<' if self.type.endswith('-le') else '>'}{self.type[0]}{self.length}"

    def format_value(self, value: FieldValue, is_prefix: bool) -> str:
        if isinstance(value, (bytes, str)) == (self.is_native or self.is_decimal):
            raise TypeError(f"field={self.name}: value={value!r} is not of type={self.type}")
        if not isinstance(value, (bytes, str)):
            if self.is_float:
                return repr(float(value))
            return f"{value:f}" if isinstance(value, decimal.Decimal) else str(
                operator.index(cast(int, value)))
        content = value.encode() if isinstance(value, str) else value
        # NumPy has dropped the final NUL bytes of a binary id, for which spaces are no padding.
        if isinstance(value, bytes) and not is_prefix and min(value, default=0) < ord(" "):
            content = value.ljust(self.length, b"\0")
        # Hex suits every value, but text is easier to read in a message.
        if not content or (content.isalnum() and not content.startswith(b"0x")):
            return content.decode()
        return f"0x{content.hex()}"


def format_key(fields: Sequence[Field], key: Key, is_prefix: bool) -> str:
    """With `is_prefix`, the last value is only the start of its field."""
    values = key if isinstance(key, tuple) else (key,)
    if len(values) > len(fields):
        raise ValueError(f"key={key!r} has more values than field_count={len(fields)}")
    text = ",".join(field.format_value(value, is_prefix and number == len(values))
                    for number, (field, value) in enumerate(zip(fields, values), 1))
    if not text:
        raise ValueError(f"key={key!r} is empty")
    return text


def make_change_name(names: Sequence[str]) -> str:
    """Returns the name of the column with `insert` or `delete`, which is none of `names`."""
    name = "_change"
    while name in names:
        name += "_"
    return name


def add_change_field(fields: Sequence[Field], record_size: int) -> list[Field]:
    """Appends the field that `read --mark-changes` writes after each record."""
    name = make_change_name([field.name for field in fields])
    return [*fields, Field(name, record_size, CHANGE_BYTES, "text")]


def make_record_dtype(fields: Sequence[Field], formats: Sequence[str],
                      record_size: int) -> np.dtype:
    return np.dtype({"names": [field.name for field in fields], "formats": list(formats),
                     "offsets": [field.offset for field in fields], "itemsize": record_size})


def add_change_format(dtype: np.dtype) -> np.dtype:
    """As add_change_field. A type without fields becomes the field `record`."""
    fields: Any = dtype.fields or {"record": (dtype, 0)}
    change = (f"S{CHANGE_BYTES}", dtype.itemsize)
    specification: Any = {**fields, make_change_name(list(fields)): change}
    return np.dtype(specification)
