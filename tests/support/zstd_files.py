"""Reads Zstandard's seekable format without rangesort."""

import struct
import subprocess

ZSTD_OPTIONS = ("--compression", "zstd")


def decompress(content):
    return subprocess.run(["zstd", "-d"], input=content, capture_output=True, check=True).stdout


def split_frames(content):
    """Returns the frames that the seek table lists, their decompressed sizes, and the table."""
    frame_count, descriptor, magic = struct.unpack("<IBI", content[-9:])
    table = content[-(17 + 8 * frame_count):]
    assert (descriptor, magic) == (0, 0x8F92EAB1)
    assert struct.unpack_from("<II", table) == (0x184D2A5E, len(table) - 8)
    frames, content_sizes, offset = [], [], 0
    for stored_bytes, content_bytes in struct.iter_unpack("<II", table[8:-9]):
        frames.append(content[offset:offset + stored_bytes])
        content_sizes.append(content_bytes)
        offset += stored_bytes
    assert offset + len(table) == len(content)
    return frames, content_sizes, table


def exchange_frames(content, first_index, second_index):
    """Returns a valid seekable file in which two frames have each other's position."""
    frames, _, table = split_frames(content)
    entries = [table[offset:offset + 8] for offset in range(8, len(table) - 9, 8)]
    for values in (frames, entries):
        values[first_index], values[second_index] = values[second_index], values[first_index]
    return b"".join([*frames, table[:8], *entries, table[-9:]])
