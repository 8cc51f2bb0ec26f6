#!/usr/bin/env python3
"""Times each command with and without `--compression zstd`, from a cold page cache.

Needs NumPy. Two outputs of --read-size stay in DIRECTORY for the next run.
Prints one line for each command: wall and CPU seconds without and with compression.
"""

import argparse
import os
import random
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

from command_line import DEFAULT_BINARY, REPOSITORY
from machine import limit_cores, measure_disk_usage, prepare_cache, time_commands

BINARY = os.environ.setdefault("RANGESORT_BINARY", str(DEFAULT_BINARY))
KEYS = {"scan-events": "parcel_id=0:20,scan_time=20:8:int-be", "uniform": "0:10"}
COMPRESSIONS = ("none", "zstd")
RECORD_SIZE = 100
LOOKUP_COUNT = 20
CORE_COUNT = 8
READ_WITH_PYTHON = (f"import sys; sys.path.insert(0, '{REPOSITORY / 'python'}'); import rangesort; "
                    f"sum(map(len, rangesort.SortedOutput(sys.argv[1]).read_arrays()))")


def time_command(*command: object) -> tuple[float, float]:
    """Returns wall and CPU seconds."""
    figures = time_commands(command, stdout=subprocess.DEVNULL)
    return figures["wall_seconds"], figures["cpu_seconds"]


def create_outputs(directory: Path, size: str) -> None:
    time_command(BINARY, "generate", "--output", directory / "input", "--size", size)
    for compression in COMPRESSIONS:
        time_command(BINARY, "sort", "--input", directory / "input", "--key", KEYS["scan-events"],
                     "--output", directory / compression, "--compression", compression)
    with open(next((directory / "input").iterdir()), "rb") as file:
        (directory / "sample.dat").write_bytes(file.read(10_000 * RECORD_SIZE))
    shutil.rmtree(directory / "input")


def report_writers(directory: Path, size: str, distribution: str) -> None:
    lines = {name: f"{name} {distribution}" for name in ("generate", "sort", "verify", "python")}
    for compression in COMPRESSIONS:
        output = directory / f"output-{compression}"
        option = ("--compression", compression)
        commands: dict[str, tuple[object, ...]] = {
            "generate": (BINARY, "generate", "--output", directory / f"input-{compression}",
                         "--size", size, "--distribution", distribution, *option),
            "sort": (BINARY, "sort", "--input", directory / "input-none", "--output", output,
                     "--key", KEYS[distribution], *option),
            "verify": (BINARY, "verify", output, "--output-only"),
            "python": (sys.executable, "-c", READ_WITH_PYTHON, output)}
        for name, command in commands.items():
            prepare_cache(directory, "cold")
            lines[name] += " {}={:.2f}/{:.1f}".format(compression, *time_command(*command))
        lines["sort"] += f" stored_mb={measure_disk_usage(output) / 1e6:.0f}"
        shutil.rmtree(output)
    print(*lines.values(), sep="\n")


def report_readers(directory: Path) -> None:
    sample = (directory / "sample.dat").read_bytes()
    for compression in COMPRESSIONS:
        output = directory / compression
        lookup_ms = []
        for offset in random.sample(range(0, len(sample), RECORD_SIZE), LOOKUP_COUNT):
            prepare_cache(output, "cold")
            key = f"0x{sample[offset:offset + 20].hex()}"
            lookup_ms.append(1000 * time_command(BINARY, "read", output, "--key", key)[0])
        prepare_cache(output, "cold")
        seconds, cpu_seconds = time_command(BINARY, "read", output)
        print(f"read {compression}={seconds:.2f}/{cpu_seconds:.1f} "
              f"lookup median_ms={statistics.median(lookup_ms):.1f} max_ms={max(lookup_ms):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", default="5GB", help="of what is written; default 5GB")
    parser.add_argument("--read-size", default="20GB", help="of what `read` reads; default 20GB")
    arguments = parser.parse_args()
    if not (arguments.directory / "sample.dat").exists():
        create_outputs(arguments.directory, arguments.read_size)
    with limit_cores(CORE_COUNT):
        for distribution in KEYS:
            directory = arguments.directory / distribution
            directory.mkdir()
            report_writers(directory, arguments.size, distribution)
            shutil.rmtree(directory)
        report_readers(arguments.directory)


if __name__ == "__main__":
    main()
