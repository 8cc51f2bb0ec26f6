"""Key fields and normalized keys, which compare bytewise in the order of the output."""

import dataclasses
import operator
import re

import numpy as np

FieldValue = bytes | str | int
# The value of the first key field, or the values of the leading key fields.
Key = FieldValue | tuple[FieldValue, ...]
# For each leading key field, the normalized values that match it.
KeyPattern = list[list[bytes]]

FIELD_SYNTAX = re.compile(r"(?:([^=:\"]+)=)?(\d+):(\d+)(?::(bytes|text|u?int-[bl]e))?(:desc)?",
                          re.ASCII | re.IGNORECASE)


@dataclasses.dataclass(frozen=True)
class KeyField:
    name: str
    offset: int
    length: int
    type_name: str
    is_descending: bool

    @classmethod
    def parse(cls, text: str, default_name: str, record_size: int) -> "KeyField":
        match = FIELD_SYNTAX.fullmatch("".join(text.split()))
        if match is None:
            raise ValueError(f"field {text!r}: expected [NAME=]OFFSET:LENGTH[:TYPE][:desc], where "
                             "TYPE is text, bytes, uint-be, uint-le, int-be or int-le")
        field = cls(match[1] or default_name, int(match[2]), int(match[3]),
                    (match[4] or "bytes").lower(), bool(match[5]))
        if not 0 < field.length <= record_size - field.offset:
            raise ValueError(f"field {text!r} is empty or exceeds record_size={record_size}")
        if field.is_integer and field.length not in (1, 2, 4, 8):
            raise ValueError(f"field {text!r}: the length of an integer must be 1, 2, 4 or 8")
        return field

    @property
    def is_integer(self) -> bool:
        return self.type_name not in ("bytes", "text")

    @property
    def is_signed(self) -> bool:
        return self.type_name.startswith("int")

    @property
    def is_little_endian(self) -> bool:
        return self.type_name.endswith("-le")

    @property
    def numpy_format(self) -> str:
        if not self.is_integer:
            return f"S{self.length}"
        byte_order = "<" if self.is_little_endian else ">"
        return f"{byte_order}{'i' if self.is_signed else 'u'}{self.length}"

    def encode_value(self, value: FieldValue) -> bytes:
        """Returns `value` as a record stores it. A `bytes` value may be shorter than the field."""
        if isinstance(value, (bytes, str)) != (self.type_name == "bytes"):
            raise TypeError(f"field={self.name}: value={value!r} is not of type={self.type_name}")
        if isinstance(value, (bytes, str)):
            stored = value.encode() if isinstance(value, str) else bytes(value)
            if len(stored) > self.length:
                raise ValueError(f"field={self.name}: value={value!r} exceeds length={self.length}")
            return stored
        try:
            return operator.index(value).to_bytes(
                self.length, "little" if self.is_little_endian else "big", signed=self.is_signed)
        except OverflowError:
            raise ValueError(f"field={self.name}: value={value} is out of range for "
                             f"type={self.type_name} and length={self.length}") from None

    def normalize_value(self, stored: bytes) -> bytes:
        key = bytearray(stored[::-1] if self.is_little_endian else stored)
        if self.is_signed:
            key[0] ^= 0x80
        return bytes(byte ^ 0xFF for byte in key) if self.is_descending else bytes(key)


class RecordLayout:
    def __init__(self, key_specification: str, record_size: int) -> None:
        self.record_size = record_size
        self.fields = [KeyField.parse(text, "", record_size)
                       for text in key_specification.split(",")]
        for index, field in enumerate(self.fields):
            name = f"field_{index}"
            while any(other.name == name for other in self.fields):
                name += "_"
            self.fields[index] = dataclasses.replace(field, name=field.name or name)
        self.dtype = np.dtype({"names": [field.name for field in self.fields],
                               "formats": [field.numpy_format for field in self.fields],
                               "offsets": [field.offset for field in self.fields],
                               "itemsize": record_size})
        self._key_offsets = np.concatenate([
            np.arange(field.offset, field.offset + field.length)[::-1 if field.is_little_endian
                                                                 else 1] for field in self.fields])
        self._key_masks = np.frombuffer(self.extract_key(bytes(record_size)), np.uint8)

    def list_table_fields(self, columns: str) -> list[KeyField]:
        """Returns the key fields, then the other `columns`. A column with the name, offset and
        length of a key field gives that field another type."""
        fields = {field.name: field for field in self.fields}
        column_names = set()
        for index, text in enumerate(columns.split(",") if columns else []):
            column = KeyField.parse(text, f"column_{index}", self.record_size)
            earlier = fields.get(column.name, column)
            if (column.name in column_names
                    or (earlier.offset, earlier.length) != (column.offset, column.length)):
                raise ValueError(f"columns={columns}: name={column.name} is given to two fields")
            column_names.add(column.name)
            fields[column.name] = column
        return list(fields.values())

    def extract_key(self, record: bytes) -> bytes:
        """Returns the normalized key of `record`."""
        return b"".join(field.normalize_value(record[field.offset:field.offset + field.length])
                        for field in self.fields)

    def extract_keys(self, records: np.ndarray) -> np.ndarray:
        """Returns the normalized key of each row of bytes, as strings that NumPy can compare."""
        keys = records.take(self._key_offsets, axis=1) ^ self._key_masks
        return keys.view(f"S{len(self._key_offsets)}").ravel()

    def encode_key_pattern(self, key: Key, is_prefix: bool) -> KeyPattern:
        """Each padding byte of a short value is NUL or a space. A prefix has none at its end."""
        values = key if isinstance(key, tuple) else (key,)
        if len(values) > len(self.fields):
            raise ValueError(f"key={key!r} has more values than field_count={len(self.fields)}")
        if values in ((), ("",), (b"",)):
            raise ValueError(f"key={key!r} is empty")
        pattern = []
        for index, (field, value) in enumerate(zip(self.fields, values)):
            stored = field.encode_value(value)
            pattern.append([field.normalize_value(stored)])
            if not is_prefix or index + 1 < len(values):
                pattern += [[field.normalize_value(fill) for fill in (b"\0", b" ")]] * (
                    field.length - len(stored))
        return pattern
