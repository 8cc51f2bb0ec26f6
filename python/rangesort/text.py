"""The records and keys of lines, CSV, TSV and JSON Lines. See docs/text-formats.md."""

import dataclasses
import datetime
import decimal
import numbers
import os
import re
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from rangesort.manifest import decode_text

TextValue = bytes | str | int | float | decimal.Decimal | datetime.date | None
# The value of the first key field, or the values of the leading key fields. Null needs a tuple.
TextKey = TextValue | tuple[TextValue, ...]


@dataclasses.dataclass(frozen=True)
class TextField:
    name: str
    type: str
    is_descending: bool
    column_index: int | None  # In CSV and TSV.


@dataclasses.dataclass(frozen=True)
class TextFormat:
    name: str
    delimiter: str
    null: str
    has_line_key: bool
    header: bytes
    column_names: tuple[str, ...]  # Without a header, the positions from 1.
    key_fields: tuple[TextField, ...]

    @property
    def has_columns(self) -> bool:
        return self.name in ("csv", "tsv")

    def format_key(self, key: TextKey) -> str:
        values = key if isinstance(key, tuple) else (key,)
        if len(values) > len(self.key_fields):
            raise ValueError(f"key={key!r} has more values than field_count={len(self.key_fields)}")
        texts = [self.null if value is None else _format_value(value) for value in values]
        if self.has_line_key:
            return "".join(texts)
        return ",".join("null" if value is None and self.name == "jsonl" else
                        '"' + text.replace('"', '""') + '"' for value, text in zip(values, texts))

    def split_changes(self, chunks: Iterable[bytes]) -> Iterator[tuple[list[bytes], list[bytes]]]:
        """Yields the records of `read --mark-changes`, and their kinds."""
        lines: list[bytes] = []
        for new_lines in self.split_records(chunks):
            lines = lines[len(lines) // 2 * 2:] + new_lines
            if kinds := [line[:-1] for line in lines[1::2]]:
                yield lines[:2 * len(kinds):2], kinds

    def split_records(self, chunks: Iterable[bytes]) -> Iterator[list[bytes]]:
        """Yields nonempty lists of whole records, with their terminators."""
        delimiter = re.escape(os.fsencode(self.delimiter))
        field = rb'(?:"[^"]*(?:""[^"]*)*"\r*|[^"%b\n][^%b\n]*|)' % (delimiter, delimiter)
        quoted_record = re.compile(rb"%b(?:%b%b)*\n" % (field, delimiter, field))
        remainder = b""
        for chunk in chunks:
            content = remainder + chunk
            if self.has_columns and b'"' in content:
                records, offset = [], 0
                while match := quoted_record.match(content, offset):
                    records.append(match[0])
                    offset = match.end()
            else:
                offset = content.rfind(b"\n") + 1
                records = re.compile(rb"[^\n]*\n").findall(content, 0, offset)
            remainder = content[offset:]
            if records:
                yield records
        if remainder:
            raise OSError(f"the read ended within a record, after size_bytes={len(remainder)}")


def convert_text_format(event: dict[str, Any]) -> TextFormat:
    """`event` is the status event `text_format`."""
    positions = tuple(str(index + 1) for index in range(event["column_count"]))
    return TextFormat(
        event["name"], decode_text(event["delimiter"]), decode_text(event["null"]),
        event["has_line_key"], _decode_bytes(event["header"]),
        tuple(_decode_bytes(name).decode(errors="backslashreplace")
              for name in event["column_names"]) or positions,
        tuple(TextField(decode_text(field["name"]), field["type"], field["is_descending"],
                        field["column_index"]) for field in event["key_fields"]))


def _format_value(value: TextValue) -> str:
    if isinstance(value, (str, bytes)):
        return os.fsdecode(value.encode() if isinstance(value, str) else value)
    if isinstance(value, (bool, np.bool_)):
        return "true" if value else "false"
    if isinstance(value, (numbers.Real, decimal.Decimal, datetime.date, np.datetime64)):
        return str(value)
    raise TypeError(f"value={value!r} is no text, number or date; a key of several is a tuple")


def _decode_bytes(value: str | dict[str, str]) -> bytes:
    return value.encode() if isinstance(value, str) else bytes.fromhex(value["hex"])
