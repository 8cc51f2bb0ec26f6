"""Concatenated zstd frames are one file, also if only the last ones have a seek table.

The input is `cat plain.zst seekable.zst`, where the seek table has checksums. libzstd decodes it.
The control's table has no checksums.
"""

import io
import random
import struct

import xxhash
import zstandard

from common import IS_CONTROL, SetupError
from harness import run_main, run_rangesort, sort_input

FRAME_BYTES = 10_000


def make_seekable_file(content, has_checksums):
    frames, table = [], b""
    for offset in range(0, len(content), FRAME_BYTES):
        part = content[offset:offset + FRAME_BYTES]
        frames.append(zstandard.compress(part))
        table += struct.pack("<II", len(frames[-1]), len(part))
        if has_checksums:
            table += struct.pack("<I", xxhash.xxh64_intdigest(part) % 2**32)
    table += struct.pack("<IBI", len(frames), 0x80 * has_checksums, 0x8f92eab1)
    return b"".join(frames) + struct.pack("<II", 0x184d2a5e, len(table)) + table


def check(directory, stack):
    generator = random.Random(1)
    records = [generator.randbytes(100) for _ in range(1000)]
    stored = (zstandard.compress(b"".join(records[:500])) +
              make_seekable_file(b"".join(records[500:]), not IS_CONTROL))
    reader = zstandard.ZstdDecompressor().stream_reader(io.BytesIO(stored), read_across_frames=True)
    if reader.readall() != b"".join(records):
        raise SetupError("libzstd does not decode the input")
    (directory / "a.dat.zst").write_bytes(stored)
    result = sort_input(directory / "a.dat.zst", directory / "sorted", "--key", "0:100",
                        "--record-size", 100, check=False)
    if result.returncode != 0:
        lines = [line for line in result.stderr.decode().splitlines() if "corrupt" in line]
        if not lines:
            raise SetupError(result.stderr)
        return True, f"exit_status={result.returncode}: {lines[-1].split('a.dat.zst: ')[-1]}"
    is_correct = (run_rangesort("read", directory / "sorted").stdout ==
                  b"".join(sorted(records)))
    return not is_correct, f"the job succeeded, is_correct={is_correct}"


run_main(check)
