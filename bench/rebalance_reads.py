#!/usr/bin/env python3
"""Measures the part of the runs that rebalancing reads from disk, on each distribution of skew.py.

The cluster's cgroup has 32 MiB for each process beyond its --memory, and the runs are evicted from
the page cache before the first query. Needs root and cgroup v1. Exits with 1 above 2%.
"""

import argparse
import contextlib
import dataclasses
import os
import re
import sys
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from command_line import DEFAULT_BINARY
from dataset import Run, generate_dataset, verify_output
from local_cluster import POLL_INTERVAL_SECONDS, LocalCluster
from machine import limit_memory, list_files, prepare_cache
from skew import DISTRIBUTIONS, LARGE_WORKERS, SMALL_WORKERS
from workloads import GB, MIB, Workload, parse_size

MAX_READ_PERCENT = 2
ALLOWANCE_BYTES = 32 * MIB


def wait_for_gate(run: Run, point: str, job: "Future[dict[str, float]]") -> None:
    while not any(f"point={point}" in path.read_text() for path in run.directory.glob("*.log")):
        with contextlib.suppress(TimeoutError):
            job.result(POLL_INTERVAL_SECONDS)
            raise RuntimeError(f"the job ended before point={point}")


def measure_reads(binary: Path, run: Run, has_useless_sample: bool) -> float:
    """Returns the workers' reads from the first query to the first reduce, in % of the runs."""
    query_gate, reduce_gate = run.directory / "query-gate", run.directory / "reduce-gate"
    query_gate.touch()
    reduce_gate.touch()
    run.scratch_directory.mkdir()
    rules = [f"query.start=block:{query_gate}", f"reduce.start=block:{reduce_gate}",
             *["coordinator.sample=eio"] * has_useless_sample]
    workload = run.workload
    with (mock.patch.dict(os.environ, RANGESORT_FAULTS=",".join(rules)),
          limit_memory((workload.workers + 1) * (workload.memory + ALLOWANCE_BYTES)),
          ThreadPoolExecutor() as executor, LocalCluster(binary, run, run.directory) as cluster):
        cluster.start()
        job = executor.submit(cluster.measure_job, None, 0)
        wait_for_gate(run, "query.start", job)
        prepare_cache(run.scratch_directory, "cold")
        stored_bytes = sum(path.stat().st_size for path in list_files(run.scratch_directory))
        read_bytes = -cluster.count_read_bytes()
        query_gate.unlink()
        wait_for_gate(run, "reduce.start", job)
        read_bytes += cluster.count_read_bytes()
        reduce_gate.unlink()
        job.result()
    verify_output(run, is_stable=True)
    return 100 * read_bytes / stored_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--distribution", nargs="+", default=[*DISTRIBUTIONS, "counter-ids"], metavar="NAME")
    add("--size", type=parse_size, default=2 * GB)
    add("--useless-sample", action="store_true", help="treats all sampled keys as equal")
    add("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()
    max_percent = 0.0
    for distribution in arguments.distribution:
        with tempfile.TemporaryDirectory(prefix="rangesort-bench-") as root:
            workload = Workload(distribution, arguments.size, 0)
            dataset = generate_dataset(workload, Path(root, "input"), arguments.binary)
            for scenario in (LARGE_WORKERS, SMALL_WORKERS):
                with tempfile.TemporaryDirectory(dir=root) as directory:
                    run = Run(dataclasses.replace(workload, workers=scenario.workers,
                                                  memory=scenario.memory_mib * MIB),
                              dataset, Path(directory))
                    percent = measure_reads(arguments.binary, run, arguments.useless_sample)
                    log = (run.directory / "coordinator.log").read_text()
                max_percent = max(max_percent, percent)
                print(f"{distribution} memory_mib={scenario.memory_mib} read_percent={percent:.2f}",
                      *re.findall(r"query_rounds=.*stride=\d+", log), flush=True)
    sys.exit(max_percent > MAX_READ_PERCENT)


if __name__ == "__main__":
    main()
