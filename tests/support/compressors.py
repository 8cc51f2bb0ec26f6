"""Compressed input files, written by the real programs."""

import gzip
import struct
import subprocess
import tempfile

import numpy as np

from support.records import Job, make_records


def run_compressor(content, *command):
    return subprocess.run(command, input=content, capture_output=True, check=True).stdout


def compress_gzip(content):
    return run_compressor(content, "gzip", "-1")


def pad_gzip(content, size_bytes):
    """Returns a member of `size_bytes`, with a file name of the necessary length."""
    member = gzip.compress(content, compresslevel=1)
    name = b"x" * (size_bytes - len(member) - 1)
    assert name
    return member[:3] + b"\x08" + member[4:10] + name + b"\0" + member[10:]


def compress_zstd(content, *options):
    """Returns one frame, whose header states the size as it does for a file."""
    return run_compressor(content, "zstd", "-1", f"--stream-size={len(content)}", *options)


def compress_pzstd(content):
    with tempfile.NamedTemporaryFile() as file:
        file.write(content)
        file.flush()
        return run_compressor(b"", "pzstd", "-1", "-p2", "-q", "-c", file.name)


def encode_seek_table(sizes):
    """`sizes` has the compressed and the decompressed size of each frame, and maybe a checksum."""
    body = b"".join(struct.pack(f"<{len(entry)}I", *entry) for entry in sizes)
    has_checksums = any(len(entry) == 3 for entry in sizes)
    body += struct.pack("<IBI", len(sizes), 0x80 * has_checksums, 0x8F92EAB1)
    return struct.pack("<II", 0x184D2A5E, len(body)) + body


def split_content(content, part_bytes):
    return [content[offset:offset + part_bytes] for offset in range(0, len(content), part_bytes)]


def compress_seekable(content, frame_bytes=262_147):
    """The default size ends frames within records."""
    parts = split_content(content, frame_bytes)
    frames = [compress_zstd(part) for part in parts]
    return b"".join(frames) + encode_seek_table(
        [(len(frame), len(part)) for frame, part in zip(frames, parts)])


def concatenate(compress):
    """Returns a function that writes three frames and an empty one, divided within records."""
    return lambda content: b"".join(
        compress(part) for part in [*split_content(content, len(content) // 3 + 7), b""])


# By the file name that each is meant for.
COMPRESSORS = {
    "gzip.gz": compress_gzip,
    "pigz.gz": lambda content: run_compressor(content, "pigz", "-1", "-p2"),
    "bgzip.gz": lambda content: run_compressor(content, "bgzip", "-l1"),
    "members.GZ": concatenate(compress_gzip),
    "zstd.zst": compress_zstd,
    "piped.zst": lambda content: run_compressor(content, "zstd", "-3", "--no-check"),
    "pzstd.zst": compress_pzstd,
    "frames.zst": concatenate(compress_zstd),
    "seekable.zst": compress_seekable,
    "raw.dat": bytes,
}


def make_compressible_records(record_count, **options):
    """As make_records, with payloads that compress about fourfold."""
    records = make_records(record_count, **options)
    records[:, 44:] = ord(".")
    return records


def create_compressed_job(storage, records, names, *options, header=b""):
    """Writes equal parts of `records`, one for each of `names` in COMPRESSORS."""
    for index, (name, part) in enumerate(zip(names, np.array_split(records, len(names)))):
        storage.write_file(f"input/{index:04}-{name}", COMPRESSORS[name](header + part.tobytes()))
    if header:
        options = (*options, "--header-bytes", len(header))
    return Job(storage, records, options=options)
