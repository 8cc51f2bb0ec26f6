#!/usr/bin/env python3
"""Compares the CPU time of a night's sync with that of correcting and withdrawing one file.

Takes the options of main_job.py, whose input and store it shares. The file is the one nearest to 1%
of the night. The others are archived first, unless --corrections is rebuild. CPU time covers the
command, the coordinator, the workers and the store. Each version is verified after the timed part.

Example: bench/corrections.py --build new=build/rangesort --directory /dev/shm/main-job
"""

import argparse
import contextlib
import gzip
import itertools
import json
import resource
import time
from typing import Any

from figures import Figures, print_table
from machine import run_command
from main_job import PARTITION, Cluster, parse_arguments, start_store, upload_input

FILE_FRACTION = 0.01


def read_cpu_seconds(cluster: Cluster) -> float:
    cluster.add_sample(0)
    sample, usage = cluster.samples[-1], resource.getrusage(resource.RUSAGE_CHILDREN)
    return (sample["store_cpu_seconds"] + sample["worker_cpu_seconds"] + usage.ru_utime
            + usage.ru_stime)


def measure_command(cluster: Cluster, root_url: str, expected_count: int,
                    *arguments: object) -> tuple[float, float]:
    """Returns the CPU seconds and the wall seconds of `dataset ARGUMENTS`."""
    start_cpu_seconds, start_seconds = read_cpu_seconds(cluster), time.monotonic()
    cluster.call_client("dataset", *arguments)
    wall_seconds = time.monotonic() - start_seconds
    cpu_seconds = read_cpu_seconds(cluster) - start_cpu_seconds
    verification = cluster.call_client("verify", root_url, "--output-only")
    if verification["record_count"] != expected_count:
        raise RuntimeError(f"verification={verification} lacks expected_count={expected_count}")
    return cpu_seconds, wall_seconds


def measure_night(options: argparse.Namespace, cluster: Cluster, summary: dict[str, Any],
                  method: str) -> Figures:
    # MinIO caches listings, so a deleted prefix is not used again.
    prefix = f"scans/corrections-{time.time_ns()}"
    night_path, root_url = f"store/{prefix}/input/{PARTITION}", f"s3://{prefix}/sorted"
    run_command(["mc", "mirror", "--quiet", f"store/{summary['prefix']}/{PARTITION}", night_path])
    sizes = {entry["key"]: entry["size"] for entry in map(
        json.loads, run_command(["mc", "ls", "--json", night_path]).splitlines())}
    target_bytes = FILE_FRACTION * sum(sizes.values())
    name = min(sizes, key=lambda key: abs(sizes[key] - target_bytes))
    sync = ["sync", "--input", f"s3://{prefix}/input/{{partition}}", "--output", root_url,
            "--key", summary["key"], "--stable", "--record-size", summary["record_size"],
            "--compression", "zstd" if options.case == "gzip" else "none",
            "--corrections", method, "--changed-files", "replace"]
    night_count = summary["record_count"]
    times = {"night": measure_command(cluster, root_url, night_count, *sync)}

    path = options.directory / name
    run_command(["mc", "cp", "--quiet", f"{night_path}/{name}", path])
    records = gzip.decompress(path.read_bytes()) if options.case == "gzip" else path.read_bytes()
    corrected = records[summary["record_size"]:]
    path.write_bytes(gzip.compress(corrected, 6) if options.case == "gzip" else corrected)
    if method == "retract":
        run_command(["mc", "rm", "--recursive", "--force", night_path])
    run_command(["mc", "mv", "--quiet", path, f"{night_path}/{name}"])
    times["correction"] = measure_command(cluster, root_url, night_count - 1, *sync)
    file_count = len(records) // summary["record_size"]
    times["withdrawal"] = measure_command(cluster, root_url, night_count - file_count, "withdraw",
                                          root_url, "--file",
                                          f"s3://{prefix}/input/{PARTITION}/{name}")
    run_command(["mc", "rm", "--recursive", "--force", f"store/{prefix}"])
    return {"file_percent": 100 * file_count / night_count,
            **{f"{step}_wall_seconds": wall for step, (_, wall) in times.items()},
            **{f"{step}_cpu_seconds": cpu for step, (cpu, _) in times.items()},
            **{f"{step}_cpu_percent": 100 * times[step][0] / times["night"][0]
               for step in ("correction", "withdrawal")}}


def main() -> None:
    options = parse_arguments(__doc__)
    options.directory.mkdir(parents=True, exist_ok=True)
    results: dict[str, list[Figures]] = {}
    with contextlib.ExitStack() as stack:
        store_process_id = start_store(options.directory, stack)
        summary = upload_input(options)
        for _, (build_name, binary), method in itertools.product(
                range(options.rounds), options.build, options.corrections or ["retract"]):
            with Cluster(options, binary, store_process_id) as cluster:
                cluster.start()
                results.setdefault(f"{build_name} {method}", []).append(
                    measure_night(options, cluster, summary, method))
    print_table(results)


if __name__ == "__main__":
    main()
