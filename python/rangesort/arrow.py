"""Converts records to Arrow record batches. Needs the optional dependency `arrow`."""

import atexit
import inspect
import os
import re
import threading
import time
import weakref
from collections.abc import Generator, Iterable

import numpy as np
import pyarrow
import pyarrow.compute

from rangesort.layout import Field, make_record_dtype

TEXT_PADDING = " \0"
# A byte of invalid UTF-8 becomes \xHH, and a backslash that would start such an escape \x5c.
ESCAPE_START = re.compile(rb"\\(?=x(?:[89a-f][0-9a-f]|5c))")
# Each field is copied in a pass of its own, so the records must fit in the processor's cache.
COPY_BYTES = 2**19
# Far longer than a thread of Arrow takes to ask for the next batch, or to handle an exception.
EXIT_POLL_SECONDS = 0.1

Batches = Generator[pyarrow.RecordBatch, None, None]

_generators: weakref.WeakSet[Batches] = weakref.WeakSet()
_is_exiting = threading.Event()


@atexit.register
def _stop_generators() -> None:
    """Arrow's threads read ahead even after a query has ended. One that runs Python code while the
    interpreter exits aborts or blocks the process."""
    _is_exiting.set()
    last_states = None
    # A thread that was between two batches at one poll has ended its generator by the next.
    while _generators:
        states = [inspect.getgeneratorstate(generator) for generator in list(_generators)]
        if states == last_states and inspect.GEN_RUNNING not in states:
            return
        last_states = states
        time.sleep(EXIT_POLL_SECONDS)


def _forget_running_generators() -> None:
    """Their threads do not exist in a forked child, so they would never stop."""
    for generator in list(_generators):
        if generator.gi_running:
            _generators.discard(generator)


os.register_at_fork(after_in_child=_forget_running_generators)


def make_batch_reader(fields: list[Field], record_size: int,
                      chunks: Iterable[bytes]) -> pyarrow.RecordBatchReader:
    """Each of `chunks` becomes one batch."""
    schema = pyarrow.schema(pyarrow.field(field.name, _get_type(field), nullable=False)
                            for field in fields)
    dtype = make_record_dtype(fields, list(map(_get_format, fields)), record_size)
    return export_batches(schema, (
        pyarrow.RecordBatch.from_arrays(
            list(map(_make_array, fields, _copy_fields(np.frombuffer(chunk, dtype)))),
            schema=schema) for chunk in chunks))


def export_batches(schema: pyarrow.Schema,
                   batches: Iterable[pyarrow.RecordBatch]) -> pyarrow.RecordBatchReader:
    """Returns a reader of `batches` that other threads may use until the interpreter exits."""
    def generate_batches() -> Batches:
        iterator = iter(batches)
        while not _is_exiting.is_set():
            if (batch := next(iterator, None)) is None:
                return
            yield batch
        raise RuntimeError("the interpreter is exiting")

    generator = generate_batches()
    _generators.add(generator)
    return pyarrow.RecordBatchReader.from_batches(schema, _BatchIterator(generator))


class _BatchIterator:
    """Repeats the exception of a generator, which would then look complete."""

    def __init__(self, generator: Batches) -> None:
        self._generator = generator
        self._error: BaseException | None = None

    def __iter__(self) -> "_BatchIterator":
        return self

    def __next__(self) -> pyarrow.RecordBatch:
        if self._error is not None:
            raise self._error
        try:
            return next(self._generator)
        except BaseException as error:
            self._error = error
            raise


def _get_type(field: Field) -> pyarrow.DataType:
    if field.type == "text":
        return pyarrow.string()
    if field.type == "bytes":
        return pyarrow.binary(field.length)
    if field.is_decimal:
        return pyarrow.decimal128(2 * field.length - 1 if field.type == "packed" else field.length)
    return pyarrow.from_numpy_dtype(np.dtype(field.numpy_format).newbyteorder("="))


def _get_format(field: Field) -> str:
    return field.numpy_format if field.is_native else f"V{field.length}"


def _copy_fields(records: np.ndarray) -> list[np.ndarray]:
    """Returns one contiguous array for each field, with integers in native byte order."""
    targets = {name: np.empty(len(records), records.dtype[name].newbyteorder("="))
               for name in records.dtype.names or ()}
    step = COPY_BYTES // records.itemsize
    for begin in range(0, len(records), step):
        for name, target in targets.items():
            target[begin:begin + step] = records[name][begin:begin + step]
    return list(targets.values())


def _make_array(field: Field, values: np.ndarray) -> pyarrow.Array:
    content = values.view(np.uint8)
    if field.is_decimal:
        return _make_decimal_array(field, content.reshape(-1, field.length))
    if field.type != "text":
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


def _make_decimal_array(field: Field, rows: np.ndarray) -> pyarrow.Array:
    """Raises ValueError for a malformed value, which only a column outside the key can have."""
    high, low = rows >> 4, rows & 15
    if field.type == "packed":
        digits, signs = np.stack([high, low], axis=2).reshape(len(rows), -1)[:, :-1], low[:, -1]
    else:
        digits, signs = low, high[:, -1]
    is_invalid = (digits > 9).any(axis=1) | (signs <= 9)
    if field.type == "zoned":
        is_invalid |= (high[:, :-1] != 15).any(axis=1)
    if is_invalid.any():
        raise ValueError(f"field={field.name}: value=0x{rows[is_invalid][0].tobytes().hex()} is "
                         f"not of type={field.type}")
    text = np.column_stack([np.where((signs == 0xb) | (signs == 0xd), ord("-"), ord("+")),
                            digits + ord("0")]).astype(np.uint8, order="C")
    offsets = np.arange(0, text.size + 1, text.shape[1], np.int32)
    return pyarrow.StringArray.from_buffers(len(rows), pyarrow.py_buffer(offsets),
                                            pyarrow.py_buffer(text)).cast(_get_type(field))


def _needs_escapes(content: np.ndarray, strings: pyarrow.StringArray) -> bool:
    try:
        strings.validate(full=bool(content.max() >= 0x80))
    except pyarrow.ArrowInvalid:
        return True
    return bool((content == ord("\\")).any() and ESCAPE_START.search(content.data))
