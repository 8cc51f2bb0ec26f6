"""Reads the files of `--compression columns` without rangesort, as columnar/codec.h specifies."""

import io
import struct

import numpy as np
import xxhash
import zstandard

from support.zstd_files import split_frames

COLUMNS_OPTIONS = ("--compression", "columns")
MAGIC = b"\x8eRSC\x04"
FIELD_KINDS = ["constant", "bits", "deltas", "runs", "dictionary", "text"]


class PayloadReader(io.BytesIO):
    """Each `read_KIND` method returns a field's value in each row."""

    def __init__(self, payload, found_kinds):
        super().__init__(payload)
        self.found_kinds = found_kinds

    def read_integer(self, size):
        return int.from_bytes(self.read(size), "little")

    def read_bit_rows(self, count, width):
        bits = np.unpackbits(np.frombuffer(self.read((count * width + 7) // 8), np.uint8),
                             bitorder="little")
        return bits[:count * width].reshape(count, width)

    def read_array(self, count, width):
        return self.read_bit_rows(count, width) @ (1 << np.arange(width))

    def read_table(self, row_count, width):
        fields = []
        while sum(field.shape[1] for field in fields) < width:
            kind, size = FIELD_KINDS[self.read_integer(1)], self.read_integer(1)
            self.found_kinds.add(kind)
            fields.append(getattr(self, f"read_{kind}")(row_count, size))
        return np.hstack(fields)

    def read_constant(self, row_count, size):
        return np.tile(np.frombuffer(self.read(size), np.uint8), (row_count, 1))

    def read_bits(self, row_count, size):
        mask, other_bits = self.read_bit_rows(2, 8 * size)
        bits = np.tile(other_bits, (row_count, 1))
        bits[:, mask == 1] = self.read_bit_rows(row_count, int(mask.sum()))
        return np.packbits(bits, axis=1, bitorder="little")

    def read_deltas(self, row_count, size):
        number_format = ["big", "little", "decimal"][self.read_integer(1)]
        width, exception_count = self.read_integer(1), self.read_integer(2)
        deltas = self.read_array(row_count, width).tolist()
        exceptions = dict((self.read_integer(2), self.read(size)) for _ in range(exception_count))
        values = []
        for row, delta in enumerate(deltas):
            if row in exceptions:
                values.append(exceptions[row])
            elif number_format == "decimal":
                values.append(b"%0*d" % (size, int(values[-1]) + delta))
            else:
                number = (int.from_bytes(values[-1], number_format) + delta) % 2**64
                values.append(number.to_bytes(size, number_format))
        return np.frombuffer(b"".join(values), np.uint8).reshape(row_count, size)

    def read_runs(self, _row_count, size):
        width, run_count = self.read_integer(1), self.read_integer(2)
        lengths = self.read_array(run_count, width) + 1
        return np.repeat(self.read_table(run_count, size), lengths, axis=0)

    def read_dictionary(self, row_count, size):
        value_count = self.read_integer(2)
        indexes = self.read_array(row_count, (value_count - 1).bit_length())
        return self.read_table(value_count, size)[indexes]

    def read_text(self, row_count, size):
        delimiter, padding = self.read(1), self.read(1)
        rows = [b""] * row_count
        for _ in range(self.read_integer(1)):
            rows = [row + b"".join(token.tobytes().partition(delimiter)[:2])
                    for row, token in zip(rows, self.read_table(row_count, 16))]
        content = b"".join(row.ljust(size, padding)[:size] for row in rows)
        return np.frombuffer(content, np.uint8).reshape(row_count, size)


def decode_frame(frame, found_kinds):
    if not frame.startswith(MAGIC):
        found_kinds.add("zstd")
        return zstandard.decompress(frame)
    record_size, record_count, payload_bytes = struct.unpack_from("<III", frame, len(MAGIC))
    assert len(frame) == 21 + payload_bytes
    reader = PayloadReader(frame[17:-4], found_kinds)
    content = reader.read_table(record_count, record_size).tobytes()
    assert reader.read() == bytes(8)
    assert frame[-4:] == xxhash.xxh3_64_intdigest(content).to_bytes(8, "little")[:4]
    return content


def decode_file(content, found_kinds=None):
    """Returns the records, and adds the kinds of fields, or "zstd", to `found_kinds`."""
    found_kinds = set() if found_kinds is None else found_kinds
    return b"".join(decode_frame(frame, found_kinds) for frame in split_frames(content)[0])
