#!/usr/bin/env python3
"""Times `generate`, `verify`, `read` and the lookup of one parcel with a cold page cache, beside
the storage's speed, and `sort` on 1 MB.

Example: bench/commands.py --size 20GB
"""

import argparse
import dataclasses
import random
import subprocess
import tempfile
import time
from pathlib import Path

from dataset import Run, generate_dataset
from figures import Figures, print_table
from machine import prepare_cache, run_command
from peers import measure_floor
from run import BUILD_DIRECTORY
from workloads import GB, WORKLOADS, Workload, parse_size

LOOKUP_COUNT = 20


def time_command(*command: object) -> float:
    start_seconds = time.monotonic()
    subprocess.run([str(part) for part in command], check=True, stdout=subprocess.DEVNULL,
                   stderr=subprocess.DEVNULL)
    return time.monotonic() - start_seconds


def time_sort(binary: Path, run: Run) -> float:
    return time_command(binary, "sort", "--input", run.dataset.directory, "--stable",
                        "--output", run.output_directory, "--key", run.dataset.key)


def time_lookup(binary: Path, run: Run, generator: random.Random) -> float:
    """Looks up the parcel of a random record."""
    path = generator.choice(sorted(run.output_directory.glob("part-*")))
    start, length = map(int, run.dataset.key.split(",")[0].rpartition("=")[2].split(":")[:2])
    with open(path, "rb") as file:
        file.seek(generator.randrange(start, path.stat().st_size, run.dataset.record_size))
        parcel_id = file.read(length).decode()
    prepare_cache(run.output_directory, "cold")
    start_seconds = time.monotonic()
    scans = run_command([binary, "read", run.output_directory, "--prefix", parcel_id,
                         "--format", "csv"])
    if parcel_id not in scans:
        raise RuntimeError(f"the lookup did not find parcel_id={parcel_id}")
    return time.monotonic() - start_seconds


def measure_commands(binary: Path, workload: Workload, directory: Path) -> Figures:
    start_seconds = time.monotonic()
    run = Run(workload, generate_dataset(workload, directory / "input", binary), directory)
    figures = {"generate_seconds": time.monotonic() - start_seconds}
    with tempfile.TemporaryDirectory(dir=directory) as floor_directory:
        floor_run = dataclasses.replace(run, directory=Path(floor_directory))
        floor_run.scratch_directory.mkdir()
        floor = measure_floor(floor_run, "mixed")
    figures["storage_write_seconds"] = floor["reduce_seconds"]
    figures["storage_read_seconds"] = floor["map_seconds"]
    time_sort(binary, run)
    for command in ("verify", "read"):
        prepare_cache(directory, "cold")
        figures[f"{command}_seconds"] = time_command(binary, command, run.output_directory)
    generator = random.Random(workload.seed)
    figures["slowest_lookup_ms"] = 1000 * max(
        time_lookup(binary, run, generator) for _ in range(LOOKUP_COUNT))
    small = dataclasses.replace(workload, size=10**6)
    small_run = Run(small, generate_dataset(small, directory / "small/input", binary),
                    directory / "small")
    figures["sort_1_mb_ms"] = 1000 * time_sort(binary, small_run)
    run_command([binary, "verify", small_run.output_directory])
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "rangesort")
    parser.add_argument("--size", type=parse_size, default=20 * GB)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="needs three times SIZE of free space")
    arguments = parser.parse_args()
    rounds = []
    for seed in range(arguments.repeats):
        workload = dataclasses.replace(WORKLOADS["scan-events"], size=arguments.size, seed=seed)
        with tempfile.TemporaryDirectory(prefix="rangesort-bench-",
                                         dir=arguments.directory) as directory:
            rounds.append(measure_commands(arguments.binary.resolve(), workload, Path(directory)))
    print_table({"rangesort": rounds})


if __name__ == "__main__":
    main()
