#!/usr/bin/env python3
"""Runs a named workload, verifies each output, and prints its figures beside the two-copy floor.

A run that fails or ends before its fault is reported and left out, and the exit status is then 1.

Example: bench/run.py disk-bound --fault kill:reduce:0.3 --peer spark --peer-prefix ~/peers
"""

import argparse
import dataclasses
import functools
import json
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import peers
from command_line import BUILD_DIRECTORY, DEFAULT_BINARY, create_parser
from dataset import Dataset, Run, compress_dataset, generate_dataset, verify_output
from figures import Figures, format_paired_ratios, print_table
from local_cluster import PHASES, measure_rangesort
from machine import build_tool, limit_cores, limit_memory, prepare_cache
from workloads import (GB, INPUT_COMPRESSIONS, TEXT_DISTRIBUTION, WORKLOADS, Fault, Workload,
                       parse_fault, parse_size)

FLOOR_MODES = ("buffered", "direct", "mixed")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("workload", choices=WORKLOADS)
    add("--binary", type=Path, action="append", help="repeat to alternate versions")
    add("--repeats", type=int, default=3)
    add("--verified-repeats", type=int, help="verifies only this many repeats; default all")
    add("--fault", type=parse_fault, action="append", default=[],
        metavar="ACTION:PHASE:FRACTION[:WORKER_COUNT]",
        help="adds a run in which workers are killed with their scratch (kill), paused (pause) "
             "or slowed 20-fold (slow), or in which the coordinator is killed and restarted "
             "(restart-coordinator), at FRACTION of phase map or reduce; may be repeated")
    add("--floor", nargs="*", choices=FLOOR_MODES, default=FLOOR_MODES,
        help="the two-copy floors to measure; mixed caches only scratch")
    add("--peer", choices=("spark", "duckdb"), action="append", default=[],
        help=f"needs --distribution {TEXT_DISTRIBUTION}")
    add("--peer-prefix", type=Path, default=BUILD_DIRECTORY / "bench/peers",
        help="conda prefix of the peers; created with micromamba if absent")
    add("--log-directory", type=Path, default=BUILD_DIRECTORY / "bench/logs")
    add("--json", type=Path, metavar="FILE", help="also writes the figures of every run")
    add = parser.add_argument_group("overrides of the workload").add_argument
    add("--distribution", help=f"one of `rangesort generate`, or {TEXT_DISTRIBUTION}")
    add("--input-compression", choices=INPUT_COMPRESSIONS,
        help="of each file, by that program; one-gzip joins all records in one file")
    add("--size", type=parse_size)
    add("--workers", type=int)
    add("--memory", type=parse_size, help="per worker")
    add("--threads", type=int, help="per worker")
    add("--ranges", type=int)
    add("--seed", type=int)
    add("--cache", choices=("cold", "warm"), help="state of the input before each run")
    add("--cores", type=int, help="restricts each run to this many cores")
    add("--cgroup-memory", type=parse_size, help="caps process memory plus page cache; needs root")
    add("--worker-bandwidth", type=parse_size,
        help="caps each worker's disk bytes per second, so that it cannot use the capacity of an "
             "idle or dead worker; needs root, cgroup v1 and an unpartitioned disk")
    add("--hosts", type=int, help="spreads the workers over this many host names; needs root")
    add("--directory", type=Path, help="holds input, scratch and output; may be a tmpfs")
    arguments = parser.parse_args()
    arguments.binary = [path.resolve() for path in
                        arguments.binary or [DEFAULT_BINARY]]
    arguments.workload = dataclasses.replace(WORKLOADS[arguments.workload], **{
        field.name: getattr(arguments, field.name) for field in dataclasses.fields(Workload)
        if getattr(arguments, field.name) is not None})
    if arguments.peer and arguments.workload.distribution != TEXT_DISTRIBUTION:
        parser.error(f"--peer needs --distribution {TEXT_DISTRIBUTION}")
    return arguments


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, dataset: Dataset) -> None:
        self.results: dict[str, list[Figures]] = {}
        self.failures: list[str] = []
        self._arguments = arguments
        self._workload: Workload = arguments.workload
        self._dataset = dataset
        self._should_verify = True

    def measure_round(self, round_index: int) -> None:
        """Measures each version, floor and peer once. Odd rounds reverse the versions' order."""
        verified_count = self._arguments.verified_repeats
        self._should_verify = verified_count is None or round_index < verified_count
        binaries = list(enumerate(self._arguments.binary))
        for index, binary in reversed(binaries) if round_index % 2 else binaries:
            name = "rangesort" + (f"[{index}]" if len(self._arguments.binary) > 1 else "")
            reference = self._measure_rangesort(name, binary, None, 0)
            if reference is None:
                continue
            for fault in self._arguments.fault:
                self._measure_rangesort(f"{name} {format_fault(fault)}", binary, fault,
                                        fault.fraction * reference[f"{fault.phase}_seconds"])
        for mode in self._arguments.floor:
            self._measure(f"floor {mode}", functools.partial(peers.measure_floor, mode=mode), None)
        if "duckdb" in self._arguments.peer:
            self._measure("duckdb", functools.partial(
                peers.measure_duckdb, prefix=self._arguments.peer_prefix), False)
        if "spark" in self._arguments.peer:
            self._measure_spark(reference)

    def _measure_rangesort(self, name: str, binary: Path, fault: Fault | None,
                           fault_delay_seconds: float) -> Figures | None:
        log_directory = self._arguments.log_directory / name.replace(" ", "-")
        log_directory.mkdir(exist_ok=True)
        return self._measure(name, lambda run: measure_rangesort(
            binary, run, log_directory, fault, fault_delay_seconds), True)

    def _measure_spark(self, rangesort_figures: Figures | None) -> None:
        """Kills one executor at the fraction of the wall time at which rangesort loses a worker."""
        faults = [fault for fault in self._arguments.fault
                  if fault.action == "kill" and fault.worker_count == 1]

        def measure(name: str, kill_delay_seconds: float | None) -> Figures | None:
            log_path = self._arguments.log_directory / f"{name.replace(' ', '-')}.log"
            return self._measure(name, lambda run: peers.measure_spark(
                run, self._arguments.peer_prefix, log_path, bool(faults), kill_delay_seconds),
                False)

        spark_figures = measure("spark", None)
        if spark_figures is None or rangesort_figures is None:
            return
        time_ratio = spark_figures["wall_seconds"] / rangesort_figures["wall_seconds"]
        for fault in faults:
            delay_seconds = fault.fraction * rangesort_figures[f"{fault.phase}_seconds"] + sum(
                rangesort_figures[f"{phase}_seconds"]
                for phase in PHASES[:PHASES.index(fault.phase)])
            measure(f"spark {format_fault(fault)}", delay_seconds * time_ratio)

    def _measure(self, name: str, measure_run: Callable[[Run], Figures],
                 is_stable: bool | None) -> Figures | None:
        """Prints and records the figures of one run. Returns None if the run has no result."""
        try:
            figures = self._execute_run(measure_run, is_stable)
        except RuntimeError as error:
            self.failures.append(f"{name}: no result: {error}")
            print(self.failures[-1], file=sys.stderr)
            return None
        print(f"{name}:", *(f"{figure}={round(value, 2)}" for figure, value in figures.items()),
              file=sys.stderr)
        self.results.setdefault(name, []).append(figures)
        return figures

    def _execute_run(self, measure_run: Callable[[Run], Figures],
                     is_stable: bool | None) -> Figures:
        """Runs in fresh directories. `is_stable` is None for a copy, which is not verified."""
        with tempfile.TemporaryDirectory(dir=self._dataset.directory.parent) as directory:
            run = Run(self._workload, self._dataset, Path(directory))
            run.scratch_directory.mkdir()
            with limit_cores(self._workload.cores), limit_memory(self._workload.cgroup_memory):
                for input_directory in {self._dataset.directory, self._dataset.input_directory}:
                    prepare_cache(input_directory, self._workload.cache)
                figures = measure_run(run)
            if is_stable is not None and self._should_verify:
                verify_output(run, is_stable)
        size_gb = self._workload.size / GB
        return {"wall_seconds": figures["wall_seconds"],
                "gb_per_second": size_gb / figures["wall_seconds"],
                "cpu_seconds_per_gb": figures["cpu_seconds"] / size_gb, **figures}


def format_fault(fault: Fault) -> str:
    return ":".join(str(value) for value in dataclasses.astuple(fault))


def main() -> None:
    # Unwinding the stack kills the child processes and deletes the data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    workload = arguments.workload
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    build_tool("copy_twice")
    if arguments.peer:
        peers.install_peers(arguments.peer_prefix)
    with tempfile.TemporaryDirectory(prefix="rangesort-bench-", dir=workload.directory) as root:
        dataset = generate_dataset(workload, Path(root, "input").resolve(), arguments.binary[-1])
        benchmark = Benchmark(arguments, compress_dataset(dataset, workload.input_compression))
        for round_index in range(arguments.repeats):
            benchmark.measure_round(round_index)
    print(workload)
    for index, binary in enumerate(arguments.binary):
        print(f"binary[{index}]={binary}")
    print_table(benchmark.results)
    if arguments.repeats > 1 and not benchmark.failures:
        for index in range(1, len(arguments.binary)):
            print(f"rangesort[{index}] / rangesort[0]:", format_paired_ratios(
                benchmark.results[f"rangesort[{index}]"], benchmark.results["rangesort[0]"]))
    if arguments.json:
        arguments.json.write_text(json.dumps(
            {"workload": dataclasses.asdict(workload), "binaries": arguments.binary,
             "results": benchmark.results}, default=str, indent=1))
    if benchmark.failures:
        sys.exit("\n".join(benchmark.failures))


if __name__ == "__main__":
    main()
