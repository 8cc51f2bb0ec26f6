#!/usr/bin/env python3
"""Times the readers on one output, and on its merge with a small output of late records.

Run it with a Python that has NumPy and pyarrow, such as build-tools/arrow/bin/python. The
datasets stay in DIRECTORY for the next run. Prints one line for each figure.
"""

import argparse
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from command_line import DEFAULT_BINARY, REPOSITORY

sys.path.insert(0, str(REPOSITORY / "python"))

import rangesort  # noqa: E402

BINARY = os.environ.setdefault("RANGESORT_BINARY", str(DEFAULT_BINARY))
KEY = "parcel_id=0:20,scan_time=20:8:int-be"
COLUMNS = "depot=28:8:text,status=36:16:text,device=52:8:text,address=60:40:text"
RECORD_SIZE = 100
LATE_RECORD_COUNT = 100_000
LOOKUP_COUNT = 40
CORE_COUNT = 8
# A binary search in a range file of about 1,000 blocks.
BLOCK_READS_PER_LOOKUP = 10
BLOCK_BYTES = 64 * 1024


def run_command(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)


def measure_seconds(function: Callable[[], object]) -> float:
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def create_outputs(directory: Path, size: str) -> None:
    """The late records repeat evenly spaced ones, so that they interrupt the merge everywhere."""
    run_command("generate", "--output", directory / "input", "--size", size)
    run_command("sort", "--input", directory / "input", "--output", directory / "sorted",
                "--key", KEY)
    output = rangesort.SortedOutput(directory / "sorted")
    step = max(output.manifest.record_count // LATE_RECORD_COUNT, 1)
    (directory / "input/late.dat").write_bytes(b"".join(
        array[::step].tobytes() for array in output.read_arrays(dtype=f"V{RECORD_SIZE}")))


def report_late_job(directory: Path) -> None:
    shutil.rmtree(directory / "late", ignore_errors=True)
    seconds = measure_seconds(lambda: run_command(
        "sort", "--input", directory / "input/late.dat", "--output", directory / "late",
        "--key", KEY))
    assert rangesort.SortedOutput(directory / "late").manifest.record_count < 2 * LATE_RECORD_COUNT
    print(f"late_job seconds={seconds:.2f}")


def evict_files(directory: Path) -> None:
    for path in directory.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_random_blocks(directory: Path) -> None:
    """Gives the disk about the work of one lookup, without rangesort."""
    path = random.choice(list(directory.glob("part-*")))
    with open(path, "rb", buffering=0) as file:
        for _ in range(BLOCK_READS_PER_LOOKUP):
            os.pread(file.fileno(), BLOCK_BYTES, random.randrange(path.stat().st_size))


def report_lookups(directory: Path) -> None:
    url = directory / "sorted"
    records = list(rangesort.SortedOutput(directory / "late").read_records())
    lookups: dict[str, Callable[[str], object]] = {
        "command": lambda key: run_command("read", url, "--key", key),
        "python": lambda key: list(rangesort.SortedOutput(url).read_records(key=key)),
        "disk_alone": lambda _: read_random_blocks(url)}
    for name, look_up in lookups.items():
        seconds, cached_seconds = [], []
        for record in random.sample(records, LOOKUP_COUNT):
            evict_files(url)
            seconds.append(measure_seconds(lambda: look_up(record[:20].decode())))
            cached_seconds.append(measure_seconds(lambda: look_up(record[:20].decode())))
        print(f"uncached_lookup_{name} median_ms={statistics.median(seconds) * 1000:.1f} "
              f"max_ms={max(seconds) * 1000:.1f} repeated_max_ms={max(cached_seconds) * 1000:.1f}")


def report_throughput(directory: Path) -> None:
    single = [directory / "sorted"]
    merged = [*single, directory / "late"]
    size_bytes = rangesort.SortedOutput(*single).manifest.record_count * RECORD_SIZE
    subprocess.run(["cat", *single[0].iterdir()], stdout=subprocess.DEVNULL, check=True)

    def read_through_pipe(urls: list[Path], *options: str) -> None:
        subprocess.run(["bash", "-o", "pipefail", "-c", '"$@" | cat >/dev/null', "bash",
                        BINARY, "read", *urls, *options], check=True)

    def read_batches(urls: list[Path]) -> None:
        sum(map(len, rangesort.SortedOutput(*urls).read_batches(columns=COLUMNS)))

    typed_csv = ("--format", "csv", "--columns", COLUMNS)
    cases: list[tuple[str, int, Callable[[list[Path]], None]]] = [
        ("raw", CORE_COUNT, lambda urls: run_command("read", *urls)),
        ("raw_pipe", CORE_COUNT, read_through_pipe),
        ("csv", CORE_COUNT, lambda urls: run_command("read", *urls, "--format", "csv")),
        ("typed_csv", CORE_COUNT, lambda urls: run_command("read", *urls, *typed_csv)),
        ("typed_csv_pipe", CORE_COUNT, lambda urls: read_through_pipe(urls, *typed_csv)),
        ("read_batches", 1, read_batches)]
    cores = sorted(os.sched_getaffinity(0))
    for name, core_count, read in cases:
        os.sched_setaffinity(0, cores[:core_count])
        single_rate, merged_rate = (size_bytes / 1e9 / measure_seconds(lambda: read(urls))
                                    for urls in (single, merged))
        print(f"{name} cores={core_count} single_gb_s={single_rate:.2f} "
              f"merged_gb_s={merged_rate:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", default="20GB", help="of the large output; default 20GB")
    arguments = parser.parse_args()
    if not (arguments.directory / "input/late.dat").exists():
        create_outputs(arguments.directory, arguments.size)
    report_late_job(arguments.directory)
    report_lookups(arguments.directory)
    report_throughput(arguments.directory)


if __name__ == "__main__":
    main()
