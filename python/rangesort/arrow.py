"""Converts records to Arrow record batches. Needs the optional dependency `arrow`."""

import re
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow
import pyarrow.compute

from rangesort.layout import KeyField
from rangesort.range_reader import Records

TEXT_PADDING = " \0"
# A byte of invalid UTF-8 becomes \xHH, and a backslash that would start such an escape \x5c.
ESCAPE_START = re.compile(rb"\\(?=x(?:[89a-f][0-9a-f]|5c))")
# Each field is copied in a pass of its own, so the records must fit in the processor's cache.
COPY_BYTES = 2**19


def make_batch_reader(fields: list[KeyField],
                      groups: Iterable[list[Records]]) -> pyarrow.RecordBatchReader:
    """Each of `groups` becomes one batch."""
    schema = pyarrow.schema(pyarrow.field(field.name, _get_type(field), nullable=False)
                            for field in fields)

    def convert_groups() -> Iterator[pyarrow.RecordBatch]:
        for group in groups:
            yield pyarrow.RecordBatch.from_arrays(
                list(map(_make_array, fields, _copy_fields(fields, group))), schema=schema)

    return pyarrow.RecordBatchReader.from_batches(schema, convert_groups())


def _get_type(field: KeyField) -> pyarrow.DataType:
    if field.type_name == "text":
        return pyarrow.string()
    if field.type_name == "bytes":
        return pyarrow.binary(field.length)
    return pyarrow.from_numpy_dtype(_get_dtype(field).newbyteorder("="))


def _get_dtype(field: KeyField) -> np.dtype:
    return np.dtype(field.numpy_format if field.is_integer else f"V{field.length}")


def _copy_fields(fields: list[KeyField], group: list[Records]) -> list[np.ndarray]:
    """Returns one contiguous array for each field, with integers in native byte order."""
    record_size = group[0].shape[1]
    record_dtype = np.dtype({"names": [field.name for field in fields],
                             "formats": list(map(_get_dtype, fields)),
                             "offsets": [field.offset for field in fields],
                             "itemsize": record_size})
    targets = {field.name: np.empty(sum(map(len, group)), _get_dtype(field).newbyteorder("="))
               for field in fields}
    step = COPY_BYTES // record_size
    end = 0
    for records in group:
        for offset in range(0, len(records), step):
            source = np.frombuffer(records[offset:offset + step].data, record_dtype)
            begin, end = end, end + len(source)
            for name, target in targets.items():
                target[begin:end] = source[name]
    return list(targets.values())


def _make_array(field: KeyField, values: np.ndarray) -> pyarrow.Array:
    content = values.view(np.uint8)
    if field.type_name != "text":
        return pyarrow.Array.from_buffers(_get_type(field), len(values),
                                          [None, pyarrow.py_buffer(content)])
    offsets = np.arange(0, len(content) + 1, field.length, np.int32)
    padded = pyarrow.StringArray.from_buffers(len(values), pyarrow.py_buffer(offsets),
                                              pyarrow.py_buffer(content))
    if _needs_escapes(content, padded):
        padded = pyarrow.array([ESCAPE_START.sub(rb"\\x5c", value).decode(errors="backslashreplace")
                                for value in values.tolist()], pyarrow.string())
    if content[field.length - 1::field.length].min() > ord(" "):
        return padded
    return pyarrow.compute.ascii_rtrim(padded, characters=TEXT_PADDING)


def _needs_escapes(content: np.ndarray, strings: pyarrow.StringArray) -> bool:
    try:
        strings.validate(full=bool(content.max() >= 0x80))
    except pyarrow.ArrowInvalid:
        return True
    return bool((content == ord("\\")).any() and ESCAPE_START.search(content.data))
