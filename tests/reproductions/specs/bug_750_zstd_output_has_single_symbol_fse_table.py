"""A zstd range file must be valid by RFC 8878, so that every conforming decoder reads it.

Sections 3.1.1.3.2.1 and 4.1.1 forbid an FSE table with one symbol. This script parses the table
descriptions. Needs AVX2. The control uses a record size of 100, whose blocks have two symbols.
"""

import random

from common import IS_CONTROL, SetupError
from harness import run_main, sort_input


def read_integer(content, offset, size):
    return int.from_bytes(content[offset:offset + size], "little")


def parse_fse_table(block, offset):
    """Returns the number of symbols that have a probability, and the offset after the table."""
    bits, bit_offset, symbol_count = read_integer(block, offset, 256), 4, 0
    remaining_count = 1 << (bits & 15) + 5
    while remaining_count > 0:
        bit_count = (remaining_count + 1).bit_length()
        short_count = (1 << bit_count) - 2 - remaining_count
        value = bits >> bit_offset & (1 << bit_count - 1) - 1
        if value < short_count:
            bit_offset += bit_count - 1
        else:
            value = bits >> bit_offset & (1 << bit_count) - 1
            value -= short_count * (value >> bit_count - 1)
            bit_offset += bit_count
        remaining_count -= abs(value - 1)
        symbol_count += value != 1
        repeat_count = 3 if value == 1 else 0
        while repeat_count == 3:
            repeat_count = bits >> bit_offset & 3
            bit_offset += 2
    return symbol_count, offset + (bit_offset + 7) // 8


def list_invalid_tables(block):
    literals_type, size_format = block[0] & 3, block[0] >> 2 & 3
    if literals_type < 2:
        header_size = (1, 2, 1, 3)[size_format]
        size = read_integer(block, 0, header_size) >> (3 if header_size == 1 else 4)
        offset = header_size + (size if literals_type == 0 else 1)
    else:
        header_size, size_bits = ((3, 10), (3, 10), (4, 14), (5, 18))[size_format]
        offset = header_size + (read_integer(block, 0, header_size) >> 4 + size_bits)
    if block[offset] == 0:
        return []
    offset += 1 + (block[offset] >= 128) + (block[offset] == 255)
    modes, offset, names = block[offset], offset + 1, []
    for name, shift in (("literal_length", 6), ("offset", 4), ("match_length", 2)):
        if modes >> shift & 3 == 1:
            offset += 1
        elif modes >> shift & 3 == 2:
            symbol_count, offset = parse_fse_table(block, offset)
            names += [name] * (symbol_count < 2)
    return names


def scan_frames(content):
    """Returns the names of the invalid tables of each frame."""
    offset, frames = 0, []
    while read_integer(content, offset, 4) == 0xfd2fb528:
        descriptor = content[offset + 4]
        is_single_segment = descriptor >> 5 & 1
        offset += (5 + (not is_single_segment) + (0, 1, 2, 4)[descriptor & 3] +
                   (is_single_segment, 2, 4, 8)[descriptor >> 6])
        frames.append([])
        header = 0
        while not header & 1:
            header, offset = read_integer(content, offset, 3), offset + 3
            size = 1 if header >> 1 & 3 == 1 else header >> 3
            if header >> 1 & 3 == 2:
                frames[-1] += list_invalid_tables(content[offset:offset + size])
            offset += size
        offset += 4 * (descriptor >> 2 & 1)
    return frames


def check(directory, stack):
    record_size = 100 if IS_CONTROL else 128
    generator = random.Random(1)
    (directory / "a.dat").write_bytes(b"".join(
        generator.randbytes(10).ljust(record_size, b"\0") for _ in range(100_000)))
    sort_input(directory / "a.dat", directory / "sorted", "--record-size", record_size, "--key",
               "0:10", "--compression", "zstd", "--ranges", 1)
    [path] = (directory / "sorted").glob("part-*")
    frames = scan_frames(path.read_bytes())
    if not frames:
        raise SetupError("the range file has no zstd frame")
    invalid_frames = [names for names in frames if names]
    return bool(invalid_frames), (
        f"{len(invalid_frames)} of {len(frames)} frames have a single-symbol FSE table "
        f"{sorted(set(sum(invalid_frames, [])))}")


run_main(check)
