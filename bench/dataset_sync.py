#!/usr/bin/env python3
"""Times a `dataset sync` that finds nothing new, and prints its time and peak memory.

With --changed-size, all files have records, and it also times a late gzip file and its correction
in the middle partition. The input and the dataset stay in DIRECTORY for the next run.
"""

import argparse
import datetime
import gzip
import json
import os
import random
import shutil
import statistics
import subprocess
import time
from pathlib import Path

from command_line import DEFAULT_BINARY

BINARY = os.environ.get("RANGESORT_BINARY", str(DEFAULT_BINARY))
RECORD_SIZE = 100
# An idle sync opens no file, so most are empty: millions of them then take no disk blocks.
FILES_PER_RECORD = 100
SKETCH_RECORD_COUNT = 64  # A file with this many has a row of the full size in a source table.
FIRST_DAY = datetime.date(2027, 1, 1)


def create_input(directory: Path, partition_count: int, record_counts: list[int]) -> None:
    for partition_index in range(partition_count):
        partition = directory / str(FIRST_DAY + datetime.timedelta(days=partition_index))
        if partition.exists():
            continue
        upload = partition.with_suffix(".tmp")
        upload.mkdir(parents=True, exist_ok=True)
        generator = random.Random(partition_index)
        for file_index, record_count in enumerate(record_counts):
            (upload / f"depot-{file_index:06}.dat").write_bytes(
                generator.randbytes(record_count * RECORD_SIZE))
        upload.rename(partition)


def run_sync(directory: Path) -> tuple[dict, float, int]:
    """Returns the command's JSON, its seconds and its peak RSS in bytes."""
    start = time.perf_counter()
    with subprocess.Popen(
            [BINARY, "dataset", "sync", "--json", "--input", directory / "scans/{partition}",
             "--output", directory / "sorted", "--key", "0:20", "--record-terminator", "none",
             "--workers", "4", "--changed-files", "replace"],
            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
    assert process.returncode == 0, output[-2000:]
    return json.loads(output), time.perf_counter() - start, usage.ru_maxrss * 1024


def time_changes(directory: Path, partition_index: int, size: str) -> None:
    def count_records(result: dict) -> int:
        return int(result["partitions"][partition_index]["record_count"])

    subprocess.run([BINARY, "generate", "--output", directory / "late", "--size", size, "--seed",
                    str(random.getrandbits(32))], check=True, stdout=subprocess.DEVNULL)
    content = b"".join(path.read_bytes() for path in (directory / "late").iterdir())
    shutil.rmtree(directory / "late")
    partition = directory / "scans" / str(FIRST_DAY + datetime.timedelta(days=partition_index))
    path = partition / f"late-{time.time_ns()}.dat.gz"
    other_count = count_records(run_sync(directory)[0])
    for name, records in (("late_file", content), ("corrected_file", content[RECORD_SIZE:])):
        path.write_bytes(gzip.compress(records, 1))
        result, seconds, _ = run_sync(directory)
        assert count_records(result) == other_count + len(records) // RECORD_SIZE
        print(f"{name} size={size} seconds={seconds:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--partitions", type=int, default=31)
    parser.add_argument("--files", type=int, default=10_000, help="in each partition")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--changed-size", help="of the late file, such as 800MB")
    arguments = parser.parse_args()
    record_counts = [SKETCH_RECORD_COUNT if arguments.changed_size else
                     int(index % FILES_PER_RECORD == 0) for index in range(arguments.files)]
    directory = arguments.directory / f"files-{arguments.files}-{sum(record_counts)}"
    create_input(directory / "scans", arguments.partitions, record_counts)
    first, seconds, _ = run_sync(directory)
    assert first["partitions"][-1]["record_count"] == sum(record_counts)
    print(f"first_sync seconds={seconds:.2f}")

    runs = [run_sync(directory) for _ in range(arguments.repeats)]
    assert all(result["version"] == first["version"] for result, _, _ in runs)
    times = [seconds for _, seconds, _ in runs]
    print(f"idle_sync partitions={arguments.partitions} files={arguments.files} "
          f"median_seconds={statistics.median(times):.2f} max_seconds={max(times):.2f} "
          f"peak_rss_mib={max(rss_bytes for _, _, rss_bytes in runs) / 2**20:.0f}")
    if arguments.changed_size:
        time_changes(directory, arguments.partitions // 2, arguments.changed_size)


if __name__ == "__main__":
    main()
