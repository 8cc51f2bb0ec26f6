"""Converts text records to Arrow record batches. Needs the optional dependency `arrow`."""

import codecs
import contextlib
import json
import os
from collections.abc import Callable, Iterable, Iterator, Mapping

import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.json

from rangesort.arrow import export_batches
from rangesort.layout import make_change_name
from rangesort.text import TextFormat

KEY_TYPES = {"int": pyarrow.int64(), "float": pyarrow.float64()}
# Arrow's CSV parser can miss a quote after a NUL byte. No delimiter that it takes has these bytes.
ESCAPES = ((b"\xff", b"\xff\xfe"), (b"\0", b"\xff\xfd"))

ColumnTypes = Mapping[str, pyarrow.DataType]
Converter = Callable[[list[bytes]], pyarrow.Table]


def make_text_reader(text_format: TextFormat, column_types: ColumnTypes | None,
                     chunks: Iterable[bytes], has_changes: bool,
                     max_batch_bytes: int) -> pyarrow.RecordBatchReader:
    if text_format.has_columns:
        schema, convert_records = _make_csv_converter(text_format, column_types or {})
    elif text_format.name == "jsonl" and column_types:
        schema, convert_records = _make_json_converter(column_types)
    else:
        schema, convert_records = _make_line_converter(text_format, column_types or {})

    def make_table(records: list[bytes]) -> pyarrow.Table:
        table = convert_records(records)
        if table.num_rows != len(records):
            raise ValueError(f"Arrow has parsed record_count={len(records)} as "
                             f"row_count={table.num_rows}: use read_records")
        return table

    tables: Iterable[pyarrow.Table] = map(make_table, text_format.split_records(chunks))
    if has_changes:
        field = pyarrow.field(make_change_name(schema.names), pyarrow.string(), nullable=False)
        schema = schema.append(field)
        tables = (make_table(records).append_column(field, pyarrow.array(kinds, field.type))
                  for records, kinds in text_format.split_changes(chunks))
    return export_batches(schema, (part for table in tables for batch in table.to_batches()
                                   for part in _split_batch(batch, max_batch_bytes)))


def _split_batch(batch: pyarrow.RecordBatch, max_bytes: int) -> Iterator[pyarrow.RecordBatch]:
    if batch.nbytes <= max_bytes or batch.num_rows == 1:
        yield batch
    else:
        yield from _split_batch(batch.slice(0, batch.num_rows // 2), max_bytes)
        yield from _split_batch(batch.slice(batch.num_rows // 2), max_bytes)


def _make_schema(types: Iterable[tuple[str, pyarrow.DataType]],
                 column_types: ColumnTypes) -> pyarrow.Schema:
    schema = pyarrow.schema((name, column_types.get(name, type_)) for name, type_ in types)
    if unknown_names := set(column_types) - set(schema.names):
        raise ValueError(f"column_types has name={min(unknown_names)}, which is not one of "
                         f"{schema.names}")
    return schema


def _make_csv_converter(text_format: TextFormat,
                        column_types: ColumnTypes) -> tuple[pyarrow.Schema, Converter]:
    key_types = {field.column_index: KEY_TYPES[field.type] for field in text_format.key_fields
                 if field.type in KEY_TYPES}
    schema = _make_schema(((name, key_types.get(index, pyarrow.string()))
                           for index, name in enumerate(text_format.column_names)), column_types)
    positions = list(map(str, range(len(schema))))  # Names may repeat.
    # An integer key may have a plus sign and spaces, which Arrow refuses.
    parsed_types = [pyarrow.string() if index in key_types and pyarrow.types.is_integer(type_)
                    else type_ for index, type_ in enumerate(schema.types)]

    def parse_content(content: bytes, types: list[pyarrow.DataType]) -> list[pyarrow.ChunkedArray]:
        return pyarrow.csv.read_csv(
            pyarrow.BufferReader(content),
            pyarrow.csv.ReadOptions(use_threads=False, block_size=len(content),
                                    column_names=positions),
            pyarrow.csv.ParseOptions(delimiter=text_format.delimiter, newlines_in_values=True,
                                     ignore_empty_lines=len(schema) > 1),
            pyarrow.csv.ConvertOptions(column_types=dict(zip(positions, types)),
                                       null_values=["", os.fsencode(text_format.null)],
                                       strings_can_be_null=True)).columns

    def parse_binary_content(content: bytes) -> list[pyarrow.ChunkedArray]:
        for byte, escape in ESCAPES:
            content = content.replace(byte, escape)
        columns = parse_content(content, [pyarrow.binary() if _holds_bytes(type_) else type_
                                          for type_ in parsed_types])
        for index, type_ in enumerate(parsed_types):
            if not _holds_bytes(type_):
                continue
            for byte, escape in reversed(ESCAPES):
                columns[index] = pyarrow.compute.replace_substring(columns[index], escape, byte)
            columns[index] = _decode_column(columns[index], schema.names[index], type_,
                                            index == text_format.key_fields[0].column_index)
        return columns

    def convert_records(records: list[bytes]) -> pyarrow.Table:
        # Arrow drops one byte order mark, which must not be a record's.
        content = b"".join([codecs.BOM_UTF8, *records])
        if b"\r\r\n" in content:  # One terminator, which Arrow takes for two.
            content = b"".join([codecs.BOM_UTF8, *(record.rstrip(b"\r\n") + b"\n"
                                                   for record in records)])
        columns = None
        if b"\0" not in content:
            with contextlib.suppress(pyarrow.ArrowInvalid):  # A value may not be UTF-8.
                columns = parse_content(content, parsed_types)
        return pyarrow.Table.from_arrays(
            [pyarrow.compute.ascii_trim(column, " \t+").cast(type_) if column.type != type_
             else column
             for column, type_ in zip(columns or parse_binary_content(content), schema.types)],
            schema=schema)

    return schema, convert_records


def _holds_bytes(type_: pyarrow.DataType) -> bool:
    """Whether a column of this type may have any bytes of a field."""
    return (pyarrow.types.is_dictionary(type_) or pyarrow.types.is_fixed_size_binary(type_) or
            type_ in (pyarrow.string(), pyarrow.large_string(), pyarrow.binary(),
                      pyarrow.large_binary()))


def _decode_column(column: pyarrow.ChunkedArray, name: str, type_: pyarrow.DataType,
                   is_first_key: bool) -> pyarrow.ChunkedArray:
    """Escapes the bytes that are not UTF-8. In the first key field, that would change the order."""
    if pyarrow.types.is_dictionary(type_):
        return _decode_column(column, name, type_.value_type, is_first_key).dictionary_encode()
    try:
        return column.cast(type_)
    except pyarrow.ArrowInvalid:
        if type_ not in (pyarrow.string(), pyarrow.large_string()):
            raise
    try:
        errors = "strict" if is_first_key else "backslashreplace"
        return pyarrow.chunked_array([[None if value is None else value.decode(errors=errors)
                                       for value in column.to_pylist()]], type_)
    except UnicodeDecodeError as error:
        raise ValueError(f"column={name!r} has value={error.object[:100]!r}, which is not UTF-8: "
                         f"pass column_types={{{name!r}: pyarrow.binary()}}") from None


def _check_member_name(name: str, records: list[bytes]) -> None:
    """Arrow reads only top-level members, so it would return nulls for a nested member's path."""
    parent, dot, _ = name.partition(".")
    if not dot:
        return
    quoted_names = {json.dumps(parent, ensure_ascii=flag).encode() for flag in (False, True)}
    for record in records:
        if any(quoted in record for quoted in quoted_names) and isinstance(
                json.loads(record).get(parent), (dict, list)):
            raise ValueError(f"column_types has name={name!r}, but takes no paths: give "
                             f"name={parent!r} a pyarrow.struct or pyarrow.list_ type")


def _make_json_converter(column_types: ColumnTypes) -> tuple[pyarrow.Schema, Converter]:
    schema = pyarrow.schema(column_types.items())

    def convert_records(records: list[bytes]) -> pyarrow.Table:
        for name in schema.names:
            _check_member_name(name, records)
        content = b"".join(records)
        return pyarrow.json.read_json(
            pyarrow.BufferReader(content),
            pyarrow.json.ReadOptions(use_threads=False, block_size=len(content)),
            pyarrow.json.ParseOptions(schema, unexpected_field_behavior="ignore"))

    return schema, convert_records


def _make_line_converter(text_format: TextFormat,
                         column_types: ColumnTypes) -> tuple[pyarrow.Schema, Converter]:
    name = "line" if text_format.name == "lines" else "record"
    schema = _make_schema([(name, pyarrow.string())], column_types)

    def convert_records(records: list[bytes]) -> pyarrow.Table:
        lines = pyarrow.array([record[:-1] for record in records], pyarrow.binary())
        return pyarrow.Table.from_arrays(
            [_decode_column(lines, name, schema.types[0], text_format.has_line_key)], schema=schema)

    return schema, convert_records
