#!/usr/bin/env python3
"""Times the main job's sort beside Spark and DuckDB: gzip depot files to sorted zstd files.

The peers read neither binary records nor, without further downloads, S3. So all programs get the
same local files, in which each record is a line of 100 bytes with a hexadecimal scan time. They get
all cores and the same sort memory, and run alternately. rangesort reads the files as fixed-width
records and as lines. The peers write Parquet with zstd: for text, DuckDB compresses on one thread,
and Spark needs Hadoop's native library. They do not sort stably, and Spark's start-up is excluded.
An independent program checks every output.

Run it with the Python of --peer-prefix, which has NumPy. Needs `pigz` and `zstd` on PATH.

Example: bench/main_job_peers.py --peer-prefix ~/peers --directory /dev/shm/peers
"""

import dataclasses
import functools
import itertools
import os
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import peers
from command_line import DEFAULT_BINARY, add_round_options, create_parser
from dataset import Dataset, Run, generate_dataset, verify_output
from figures import Figures, load_results, print_table, save_result
from machine import list_files, run_command, time_commands
from workloads import GB, Workload, parse_size

RECORD_SIZE = 100
KEY_BYTES = 28  # The parcel id, and the scan time in the last 8.
RECORDS_PER_CHUNK = 100_000
HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)


def convert_to_lines(path: Path, compressed_directory: Path) -> None:
    """Keeps the low 32 bits of each scan time, and replaces each record's last byte."""
    records = np.memmap(path, np.uint8, "r+").reshape(-1, RECORD_SIZE)
    for start in range(0, len(records), RECORDS_PER_CHUNK):
        chunk = records[start:start + RECORDS_PER_CHUNK]
        time_bytes = chunk[:, KEY_BYTES - 4:KEY_BYTES].copy()
        chunk[:, KEY_BYTES - 8:KEY_BYTES:2] = HEX_DIGITS[time_bytes >> 4]
        chunk[:, KEY_BYTES - 7:KEY_BYTES:2] = HEX_DIGITS[time_bytes & 15]
        chunk[:, -1] = ord("\n")
    with open(compressed_directory / f"{path.stem}.txt.gz", "wb") as file:
        subprocess.run(["pigz", "--stdout", path], stdout=file, check=True)


def generate_input(workload: Workload, binary: Path) -> Dataset:
    dataset = Dataset(workload.directory / "input", f"0:{KEY_BYTES}", RECORD_SIZE,
                      workload.directory / "compressed")
    if not dataset.input_directory.exists():
        generate_dataset(workload, dataset.directory, binary)
        staging_directory = workload.directory / "compressed.tmp"
        staging_directory.mkdir()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda path: convert_to_lines(path, staging_directory),
                          list_files(dataset.directory)))
        staging_directory.rename(dataset.input_directory)
    return dataset


def measure_rangesort(run: Run, binary: Path, options: list[str]) -> Figures:
    return time_commands([
        binary, "sort", "--input", run.dataset.input_directory, "--output", run.output_directory,
        "--stable", "--compression", "zstd", "--workers", run.workload.workers,
        "--memory", run.workload.memory, "--scratch", run.scratch_directory, *options])


def check_output(run: Run, prefix: Path, is_stable: bool) -> None:
    lines_run = dataclasses.replace(run, directory=run.directory / "lines")
    lines_run.output_directory.mkdir(parents=True)

    def decode_file(path: Path) -> None:
        lines_path = lines_run.output_directory / path.stem
        if path.suffix == ".parquet":
            peers.convert_parquet_to_lines(prefix, path, lines_path)
        elif path.suffix == ".zst":
            run_command(["zstd", "--decompress", path, "-o", lines_path])

    with ThreadPoolExecutor() as pool:
        list(pool.map(decode_file, list_files(run.output_directory)))
    verify_output(lines_run, is_stable)


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=DEFAULT_BINARY)
    add("--peer-prefix", type=Path, required=True, help=f"has {', '.join(peers.PACKAGES)}")
    add("--directory", type=Path, required=True, help="needs four times SIZE; keeps the input")
    add("--size", type=parse_size, default=20 * GB)
    add_round_options(parser)
    options = parser.parse_args()
    prefix = options.peer_prefix.resolve()
    workload = Workload("depot-files", options.size, len(os.sched_getaffinity(0)),
                        directory=options.directory.resolve())
    run = Run(workload, generate_input(workload, options.binary), workload.directory / "run")
    programs: dict[str, Callable[[Run], Figures]] = {
        "rangesort": lambda run: measure_rangesort(run, options.binary, [
            "--input-format", "fixed", "--key", run.dataset.key]),
        "rangesort lines": lambda run: measure_rangesort(run, options.binary, [
            "--input-format", "lines"]),
        "spark": lambda run: peers.measure_spark(
            run, prefix, workload.directory / "spark.log", False, None),
        "duckdb": functools.partial(peers.measure_duckdb, prefix=prefix)}
    results = load_results(options.results)
    for _, name in itertools.product(range(options.rounds), programs):
        shutil.rmtree(run.directory, ignore_errors=True)
        run.scratch_directory.mkdir(parents=True)
        figures = programs[name](run)
        figures["output_gb"] = sum(map(os.path.getsize, list_files(run.output_directory))) / GB
        check_output(run, prefix, is_stable=name == "rangesort")
        shutil.rmtree(run.directory)
        save_result(results, options.results, name, figures)
    print_table(results)


if __name__ == "__main__":
    main()
