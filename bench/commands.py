#!/usr/bin/env python3
"""Times `sort`, `dataset sync`, `read`, `verify` and the Python reader on one machine.

Each --checkout has a program in build/ and a package in python/. The inputs stay in DIRECTORY for
the next call, and are in the page cache. `one_read` copies the output's files from the disk into
memory, which is the least that a commit's read can cost. Run this with a Python that has NumPy and
pyarrow, such as build-tools/arrow/bin/python.

Example: bench/commands.py --checkout old=../old --checkout new=. --directory /mnt/bench
"""

import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from command_line import add_round_options, create_parser
from figures import Figures, load_results, print_table, save_result
from machine import Command, divide_file, has_datasets, list_files, prepare_cache, run_command

PARTITION = "2027-01-01"
# By name: the size, the file count unless `generate` chooses it, and the runs in each round.
CASES = {"1MB": ("1MB", None, 5), "1GB": ("1GB", None, 1), "20GB": ("20GB", None, 1),
         "files": ("1GB", 100_000, 1)}
MAX_COUNT_FOR_READ_RECORDS = 10**7
PYTHON_READERS = {
    "records": "sum(1 for _ in output.read_records())",
    "arrays": "sum(map(len, output.read_arrays()))",
    "batches": "sum(map(len, output.read_batches()))"}


def generate_input(binary: Path, directory: Path, size: str, file_count: int | None) -> Any:
    """Returns the summary of `generate`."""
    summary_path = directory / "input.json"
    if not summary_path.exists():
        partition_directory = directory / "input" / PARTITION
        shutil.rmtree(partition_directory, ignore_errors=True)
        summary = json.loads(run_command([binary, "generate", "--json", "--size", size,
                                          "--output", partition_directory]))
        if file_count:
            part_bytes = summary["record_count"] // file_count * summary["record_size"]
            for path in list_files(partition_directory):
                divide_file(path, part_bytes, is_compressed=False)
        summary_path.write_text(json.dumps(summary))
    return json.loads(summary_path.read_text())


def measure_commands(checkout: Path, directory: Path, summary: Any) -> Figures:
    binary, work_directory = checkout / "build/rangesort", directory / "work"
    output, dataset = work_directory / "output", work_directory / "dataset"
    environment = {**os.environ, "RANGESORT_BINARY": str(binary),
                   "PYTHONPATH": str(checkout / "python")}
    figures: Figures = {}

    def measure(name: str, command: Command, **options: Any) -> str:
        start_seconds = time.monotonic()
        text = run_command(command, env=environment, **options)
        figures[name] = time.monotonic() - start_seconds
        return text

    def measure_verify(name: str, url: Path, *options: str) -> None:
        verification = json.loads(measure(name, [binary, "verify", "--json", url, *options]))
        if verification["record_count"] != summary["record_count"]:
            raise RuntimeError(f"verification={verification} differs from the input: {summary}")

    shutil.rmtree(work_directory, ignore_errors=True)
    work_directory.mkdir()
    prepare_cache(directory / "input", "warm")
    job_options = ["--key", summary["key"], "--stable"]
    measure("sort", [binary, "sort", "--input", directory / "input" / PARTITION,
                     "--output", output, *job_options])
    prepare_cache(output, "cold")
    figures["one_read"] = prepare_cache(output, "warm")
    measure("read", [binary, "read", output], stdout=subprocess.DEVNULL)
    measure_verify("verify", output)
    for name, expression in PYTHON_READERS.items():
        if name != "records" or summary["record_count"] <= MAX_COUNT_FOR_READ_RECORDS:
            measure(name, [sys.executable, "-c", "import rangesort, sys; "
                           "output = rangesort.SortedOutput(sys.argv[1]); "
                           f"assert {expression} == {summary['record_count']}", output])
    shutil.rmtree(output)
    if has_datasets(binary):
        prepare_cache(directory / "input", "warm")
        for name in ("sync", "idle_sync"):
            measure(name, [binary, "dataset", "sync", "--input", directory / "input/{partition}",
                           "--output", dataset, *job_options])
        prepare_cache(dataset, "warm")
        measure("read_dataset", [binary, "read", dataset], stdout=subprocess.DEVNULL)
        measure_verify("verify_dataset", dataset)
    shutil.rmtree(work_directory)
    return figures


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--checkout", type=lambda text: text.split("=", 1), action="append", required=True,
        metavar="NAME=DIRECTORY", help="repeat to alternate; the last generates the input")
    add("--directory", type=Path, required=True, help="needs 50 GB of free space")
    add("--case", choices=CASES, action="append")
    add_round_options(parser)
    options = parser.parse_args()
    checkouts = {name: Path(path).resolve() for name, path in options.checkout}
    summaries = {case: generate_input([*checkouts.values()][-1] / "build/rangesort",
                                      options.directory / case, *CASES[case][:2])
                 for case in options.case or CASES}
    results = load_results(options.results)
    for _, case, name in itertools.product(range(options.rounds), summaries, checkouts):
        runs = [measure_commands(checkouts[name], options.directory / case, summaries[case])
                for _ in range(CASES[case][2])]
        save_result(results, options.results, f"{case} {name}", {
            figure: statistics.median(run[figure] for run in runs) for figure in runs[0]})
    print_table(dict(sorted(results.items())), precision=3)


if __name__ == "__main__":
    main()
