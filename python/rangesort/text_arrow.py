"""Converts text records to Arrow record batches. Needs the optional dependency `arrow`."""

import codecs
from collections.abc import Callable, Iterable, Mapping

import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.json

from rangesort.arrow import export_batches
from rangesort.layout import make_change_name
from rangesort.text import TextFormat

KEY_TYPES = {"int": pyarrow.int64(), "float": pyarrow.float64()}

ColumnTypes = Mapping[str, pyarrow.DataType]
Converter = Callable[[list[bytes]], pyarrow.Table]


def make_text_reader(text_format: TextFormat, column_types: ColumnTypes | None,
                     chunks: Iterable[bytes], has_changes: bool) -> pyarrow.RecordBatchReader:
    if text_format.has_columns:
        schema, convert_records = _make_csv_converter(text_format, column_types or {})
    elif text_format.name == "jsonl" and column_types:
        schema, convert_records = _make_json_converter(column_types)
    else:
        schema, convert_records = _make_line_converter(text_format, column_types or {})
    tables: Iterable[pyarrow.Table] = map(convert_records, text_format.split_records(chunks))
    if has_changes:
        field = pyarrow.field(make_change_name(schema.names), pyarrow.string(), nullable=False)
        schema = schema.append(field)
        tables = (convert_records(records).append_column(field, pyarrow.array(kinds, field.type))
                  for records, kinds in text_format.split_changes(chunks))
    return export_batches(schema, (batch for table in tables for batch in table.to_batches()))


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

    def convert_records(records: list[bytes]) -> pyarrow.Table:
        # Arrow drops one byte order mark, which must not be a record's.
        content = b"".join([codecs.BOM_UTF8, *records])
        table = pyarrow.csv.read_csv(
            pyarrow.BufferReader(content),
            pyarrow.csv.ReadOptions(use_threads=False, block_size=len(content),
                                    column_names=positions),
            pyarrow.csv.ParseOptions(delimiter=text_format.delimiter, newlines_in_values=True,
                                     ignore_empty_lines=len(schema) > 1),
            pyarrow.csv.ConvertOptions(column_types=dict(zip(positions, parsed_types)),
                                       null_values=["", text_format.null],
                                       strings_can_be_null=True))
        return pyarrow.Table.from_arrays(
            [pyarrow.compute.ascii_trim(column, " \t+").cast(type_) if column.type != type_
             else column for column, type_ in zip(table.columns, schema.types)], schema=schema)

    return schema, convert_records


def _make_json_converter(column_types: ColumnTypes) -> tuple[pyarrow.Schema, Converter]:
    schema = pyarrow.schema(column_types.items())

    def convert_records(records: list[bytes]) -> pyarrow.Table:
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
        return pyarrow.Table.from_arrays([lines.cast(schema.types[0])], schema=schema)

    return schema, convert_records
