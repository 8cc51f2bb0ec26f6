#!/usr/bin/env python3
"""Measures balance, time, memory, scratch and stability on every distribution of `generate`.

Parts:
  distributions  each distribution on workers of 256 MiB and of 16 MiB, against scan events
  stability      equal output across clusters, with a useless sample and with a worker killed
  small-files    100,000 small files beside a large one, against scan events
  map-merge      input of 500 times the cluster's memory
  scaling        ten times the data, on disk with the page cache capped; needs root

Prints one table per part and each missed target. The exit status is 1 if a target was missed.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import re
import signal
import statistics
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from command_line import DEFAULT_BINARY, create_parser
from dataset import Dataset, Run, generate_dataset, verify_output
from figures import Figures
from local_cluster import LocalCluster
from machine import get_child_cpu_seconds, limit_memory, prepare_cache
from workloads import GB, MIB, Fault, Workload, parse_size

REFERENCE = "scan-events"
DISTRIBUTIONS = [
    REFERENCE, "uniform", "zipf", "hot-parcel", "hot-key", "single-key", "sorted", "reversed",
    "clustered", "long-prefix", "duplicates", "mixed-keys", "failed-reads", "replayed-batch",
    "reset-clock", "giant-shipper", "depot-files", "small-files", "tiny-records", "large-records"]
UNTIMED_DISTRIBUTIONS = {"small-files", "tiny-records", "large-records"}
MAP_MERGE_DISTRIBUTIONS = [REFERENCE, "uniform", "hot-key", "clustered"]
PARTS = ["distributions", "stability", "small-files", "map-merge", "scaling"]

MAX_RANGE_OVER_MEAN = 1.1
MIN_BALANCED_RECORD_COUNT = 10_000
MAX_TIME_RATIO = 1.25
MAX_BASELINE_RATIO = 1.05
MAX_SCALING_RATIO = 12
MAX_RSS_OVERHEAD_MIB = 32
MAX_RUN_BYTES_OVER_INPUT = 1.02
SLOTS_PER_WORKER = 2
# The coordinator delays a plan while workers are joining, which is no part of the job's time.
JOIN_DELAY_SECONDS = 0.4


@dataclasses.dataclass(frozen=True)
class Scenario:
    workers: int
    memory_mib: int
    has_useless_sample: bool = False
    kills_worker: bool = False

    def format_fault_rules(self) -> str:
        """The sleep keeps the reduce phase from ending before the worker is killed."""
        return ",".join(["coordinator.sample=eio"] * self.has_useless_sample
                        + ["reduce.window=sleep:200"] * self.kills_worker)


LARGE_WORKERS = Scenario(4, 256)
SMALL_WORKERS = Scenario(8, 16)
STABILITY_SCENARIOS = [
    Scenario(3, 256), Scenario(8, 256, has_useless_sample=True),
    Scenario(13, 16, has_useless_sample=True), Scenario(8, 64, kills_worker=True)]


def compute_output_crc(run: Run) -> int:
    crc = 0
    for path in sorted(run.output_directory.glob("part-*")):
        with open(path, "rb", buffering=0) as file:
            while content := file.read(MIB):
                crc = zlib.crc32(content, crc)
    return crc


def get_median(runs: list[Figures], figure: str = "wall_seconds") -> float:
    return statistics.median(figures[figure] for figures in runs)


def get_maximum(runs: list[Figures], figure: str) -> float:
    return max(figures[figure] for figures in runs)


class SkewBenchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.results: dict[str, dict[str, list[Figures]]] = {}
        self.baseline_results: dict[str, dict[str, list[Figures]]] = {}
        self.misses: list[str] = []
        self._arguments = arguments
        self._distributions: list[str] = arguments.distribution or DISTRIBUTIONS

    def measure_distributions(self) -> None:
        tables = {f"{scenario.memory_mib}MiB": scenario
                  for scenario in (LARGE_WORKERS, SMALL_WORKERS)}
        for distribution in [*dict.fromkeys([REFERENCE, *self._distributions])] \
                * self._arguments.repeats:
            with self._generate_input(distribution, self._arguments.size) as source:
                for table, scenario in tables.items():
                    if self._arguments.baseline:
                        self.baseline_results.setdefault(table, {}).setdefault(
                            distribution, []).append(
                            run_verified_job(self._arguments.baseline, source, scenario))
                    self._measure_job(table, distribution, source, scenario)
        for table in tables:
            reference_seconds = get_median(self.results[table][REFERENCE])
            for distribution, runs in self.results[table].items():
                if self._arguments.baseline:
                    self._check_limit(
                        f"{table} {distribution}: baseline_ratio",
                        get_median(runs) / get_median(self.baseline_results[table][distribution]),
                        MAX_BASELINE_RATIO)
                if distribution not in UNTIMED_DISTRIBUTIONS:
                    self._check_limit(f"{table} {distribution}: time_ratio",
                                      get_median(runs) / reference_seconds, MAX_TIME_RATIO)

    def measure_stability(self) -> None:
        for distribution in self._distributions:
            with self._generate_input(distribution, self._arguments.size // 4) as source:
                crcs = {self._measure_job("stability", distribution, source, scenario,
                                          computes_crc=True)["output_crc"]
                        for scenario in STABILITY_SCENARIOS}
            self._check_limit(f"stability {distribution}: distinct_output_count", len(crcs), 1)

    def measure_small_files(self) -> None:
        with (self._generate_input(REFERENCE, 10 * GB) as reference,
              self._generate_input("small-files", 10 * GB) as small_files):
            for workload, dataset in [reference, small_files] * self._arguments.repeats:
                figures = self._measure_job("small-files", workload.distribution,
                                            (workload, dataset), LARGE_WORKERS)
                start_seconds = time.monotonic()
                prepare_cache(dataset.directory, "warm")
                figures["read_seconds"] = time.monotonic() - start_seconds
        reference_runs, runs = self.results["small-files"].values()
        extra_read_seconds = max(
            get_median(runs, "read_seconds") - get_median(reference_runs, "read_seconds"), 0)
        self._check_limit("small-files: wall_seconds", get_median(runs),
                          MAX_TIME_RATIO * get_median(reference_runs) + extra_read_seconds)

    def measure_map_merge(self) -> None:
        for distribution in self._arguments.distribution or MAP_MERGE_DISTRIBUTIONS:
            with self._generate_input(distribution, 500 * 16 * MIB) as source:
                self._measure_job("map-merge", distribution, source, Scenario(1, 16))

    def measure_scaling(self) -> None:
        options = {"directory": self._arguments.disk_directory, "cache": "cold",
                   "cgroup_memory": 1280 * MIB}
        size = self._arguments.size // 2
        with (self._generate_input(REFERENCE, size, **options) as small,
              self._generate_input(REFERENCE, 10 * size, **options) as large):
            for source in [small, large] * self._arguments.repeats:
                self._measure_job("scaling", f"{source[0].size / GB:g}GB", source, LARGE_WORKERS)
        small_runs, large_runs = self.results["scaling"].values()
        self._check_limit("scaling: time_ratio", get_median(large_runs) / get_median(small_runs),
                          MAX_SCALING_RATIO)

    @contextlib.contextmanager
    def _generate_input(self, distribution: str, size: int,
                        **options: object) -> Iterator[tuple[Workload, Dataset]]:
        workload = dataclasses.replace(Workload(
            distribution, size, 0, cache="warm", directory=self._arguments.directory), **options)
        with tempfile.TemporaryDirectory(prefix="rangesort-skew-", dir=workload.directory) as root:
            yield workload, generate_dataset(workload, Path(root, "input").resolve(),
                                             self._arguments.binary)

    def _measure_job(self, table: str, row: str, source: tuple[Workload, Dataset],
                     scenario: Scenario, computes_crc: bool = False) -> Figures:
        """Runs and verifies one job, and checks the limits that hold for every job."""
        workload, dataset = source
        figures = run_verified_job(self._arguments.binary, source, scenario, computes_crc)
        self.results.setdefault(table, {}).setdefault(row, []).append(figures)
        name = f"{table} {row}"
        print(f"{name}: wall_seconds={figures['wall_seconds']:.2f}", file=sys.stderr)

        record_count = workload.size // dataset.record_size
        if record_count >= MIN_BALANCED_RECORD_COUNT * figures["reduces_total"]:
            self._check_limit(f"{name}: largest_range_over_mean",
                              figures["largest_range_over_mean"], MAX_RANGE_OVER_MEAN)
        self._check_limit(f"{name}: peak_worker_rss_mib", figures["peak_worker_rss_mib"],
                          scenario.memory_mib + MAX_RSS_OVERHEAD_MIB)
        merging_map_count = SLOTS_PER_WORKER * scenario.workers * (figures["merge_fan_in"] > 1)
        self._check_limit(
            f"{name}: peak_scratch_over_input", figures["peak_scratch_over_input"],
            MAX_RUN_BYTES_OVER_INPUT * (figures["maps_attempts"] + merging_map_count)
            / figures["maps_total"])
        return figures

    def _check_limit(self, name: str, value: float, limit: float) -> None:
        if value > limit:
            self.misses.append(f"{name}={value:.2f} exceeds {limit:.2f}")


def run_verified_job(binary: Path, source: tuple[Workload, Dataset], scenario: Scenario,
                     computes_crc: bool = False) -> Figures:
    workload, dataset = source
    workload = dataclasses.replace(workload, workers=scenario.workers,
                                   memory=scenario.memory_mib * MIB)
    with tempfile.TemporaryDirectory(dir=dataset.directory.parent) as directory:
        run = Run(workload, dataset, Path(directory))
        figures = run_job(binary, run, scenario)
        verify_output(run, is_stable=True)
        if computes_crc:
            figures["output_crc"] = compute_output_crc(run)
    return figures


def run_job(binary: Path, run: Run, scenario: Scenario) -> Figures:
    run.scratch_directory.mkdir()
    if run.workload.cache == "cold":
        prepare_cache(run.dataset.directory, "cold")
    start_cpu_seconds = get_child_cpu_seconds()
    with (mock.patch.dict(os.environ, RANGESORT_FAULTS=scenario.format_fault_rules()),
          limit_memory(run.workload.cgroup_memory),
          LocalCluster(binary, run, run.directory) as cluster):
        cluster.start()
        time.sleep(JOIN_DELAY_SECONDS)
        figures = cluster.measure_job(
            Fault("kill", "reduce", 0, 1) if scenario.kills_worker else None, 0)
    figures["cpu_seconds_per_gb"] = \
        (get_child_cpu_seconds() - start_cpu_seconds) * GB / run.workload.size
    log = (run.directory / "coordinator.log").read_text()
    for name, value in re.findall(r"(merge_fan_in|query_rounds|windows)=(\d+)", log):
        figures[name] = int(value)
    if (scenario.has_useless_sample and "point=coordinator.sample" not in log) \
            or (scenario.kills_worker and figures["maps_reruns"] == 0):
        raise RuntimeError(f"the fault of {scenario} did not occur")
    return figures


def print_table(title: str, rows: dict[str, list[Figures]]) -> None:
    """Times are medians, `ratio` is to the first row, and the other figures are maxima."""
    print(f"{title:14} wall_s  worst ratio cpu/GB rounds balance rss scratch")
    reference_seconds = get_median(next(iter(rows.values())))
    for name, runs in rows.items():
        print(f"{name:14} {get_median(runs):6.2f} {get_maximum(runs, 'wall_seconds'):6.2f}",
              f"{get_median(runs) / reference_seconds:5.2f}",
              f"{get_median(runs, 'cpu_seconds_per_gb'):6.2f}",
              f"{get_maximum(runs, 'query_rounds'):6}",
              f"{get_maximum(runs, 'largest_range_over_mean'):7.3f}",
              f"{get_maximum(runs, 'peak_worker_rss_mib'):3.0f}",
              f"{get_maximum(runs, 'peak_scratch_over_input'):7.3f}")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--part", nargs="+", choices=PARTS, default=PARTS)
    add("--distribution", nargs="+", choices=DISTRIBUTIONS, metavar="NAME")
    add("--size", type=parse_size, default=2 * GB,
        help="of each distribution; stability uses a quarter, scaling half and five times")
    add("--repeats", type=int, default=3, help="of distributions, small-files and scaling")
    add("--binary", type=Path, default=DEFAULT_BINARY)
    add("--baseline", type=Path, help="an earlier binary, which alternates in distributions")
    add("--directory", type=Path, default=Path("/dev/shm"),
        help="holds input, scratch and output: 35 GB; on a tmpfs, no disk wait hides a CPU cost")
    add("--disk-directory", type=Path, default=Path(tempfile.gettempdir()),
        help="the same for scaling: 25 GB")
    add("--json", type=Path, metavar="FILE", help="also writes the figures of every run")
    return parser.parse_args()


def main() -> None:
    # Unwinding the stack kills the child processes and deletes the data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    benchmark = SkewBenchmark(arguments)
    for part in arguments.part:
        getattr(benchmark, f"measure_{part.replace('-', '_')}")()
    for title, rows in benchmark.results.items():
        print_table(title, rows)
    for title, rows in benchmark.baseline_results.items():
        print_table(f"{title} before", rows)
    for miss in benchmark.misses:
        print(f"missed: {miss}")
    if arguments.json:
        arguments.json.write_text(json.dumps(benchmark.results, indent=1))
    sys.exit(1 if benchmark.misses else 0)


if __name__ == "__main__":
    main()
