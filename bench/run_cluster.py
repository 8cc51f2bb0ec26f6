#!/usr/bin/env python3
"""Compares builds on a cluster with a distributed MinIO store, beside the floor of its transfers.

Start it as root on every host, with the same options but for --host-index, and with minio,
cluster_floor and scans_to_csv on PATH. Host 0 prints the results. The store, the datasets and the
floor's rates stay in --directory for the next invocation.

A job that fails, ends before its fault or has a wrong output is reported and left out, and the
exit status of host 0 is then 1.

Example: bench/run_cluster.py --host-index 0 --directory /mnt/bench --secret-file secret \\
             --build old=bin/old --build new=bin/new --size 62.5GB \\
             --case raw --case gzip host{0..15}
"""

import argparse
import dataclasses
import hmac
import itertools
import json
import os
import shlex
import signal
import sys
import time
from pathlib import Path
from typing import Any

from cluster.cases import CASES
from cluster.datasets import Datasets
from cluster.faults import Fault, parse_faults
from cluster.host_group import HostGroup
from cluster.job import measure_job
from cluster.report import compute_figures, format_values, print_job
from cluster.services import TEMPORARY_PREFIX, Services
from cluster.store import Store, compute_floor_seconds, compute_transfer_seconds
from cluster.timed_commands import list_timed_commands
from figures import Figures, print_table
from machine import run_command
from time_profile import Counters
from workloads import parse_size


@dataclasses.dataclass(frozen=True)
class Build:
    name: str
    binary: Path
    submit_options: list[str]


def parse_build(text: str) -> Build:
    name, command = text.split("=", 1)
    binary, *submit_options = shlex.split(command)
    if not os.access(binary, os.X_OK):
        raise argparse.ArgumentTypeError(f"binary={binary} is not an executable file")
    return Build(name, Path(binary).resolve(), submit_options)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("hosts", nargs="+", help="at least two; the first runs the coordinator and the client")
    add("--host-index", type=int, required=True, help="of this host in the list, from 0")
    add("--directory", type=Path, required=True, help="holds the store, scratch and logs")
    add("--secret-file", type=Path, required=True, help="the same on all hosts")
    add("--build", type=parse_build, action="append", required=True,
        metavar="'NAME=BINARY [SUBMIT_OPTION]...'",
        help="repeat to alternate builds; the last one generates the datasets")
    add("--case", choices=CASES, action="append",
        help="may be repeated; default raw. second-night and csv time a `dataset sync`, and then, "
             "without the faults, the export of that night with one file withdrawn")
    add("--size", type=parse_size, required=True, help="of the records")
    add("--seed", type=int, default=1)
    add("--rounds", type=int, default=3, help="0 only prepares the store, datasets and floor")
    add("--json", type=Path, metavar="FILE", help="receives one line for each job, on host 0")
    add("--timeout", default="15m", help="of one job")
    add("--skip-verify", action="store_true", help="for tuning; such a job is no result")
    add("--refresh-floor", action="store_true", help="measures the floor's rates again")
    add("--floor-seconds", type=int, default=12, help="duration of each rate's measurement")
    add("--worker-hosts", type=int, help="only this many hosts, the last ones, run workers")
    add("--page-cache", type=parse_size, help="caps the page cache of one host's workers")
    add("--scratch-reads", type=int, help="caps the disk reads per second of one host's workers")
    add("--fault", type=parse_faults, action="append", metavar="ACTION:PROGRESS[:WORKERS[:HOSTS]]",
        help="from the job's PROGRESS on (reduce starts at 0.45), WORKERS workers on each of the "
             "last HOSTS hosts are killed with their scratch (kill), paused (pause) or slowed "
             "20-fold (slow); or all workers of those hosts read their disk at 2 MiB/s "
             "(slow-disk), send nothing to other hosts' workers (partition), or are cut off and "
             "killed (lose-workers), and their store servers are cut off too (lose-host); or all "
             "workers pause for 5 s (pause-all); or a leader on the last host is cut off and "
             "killed, with a standby (lose-leader); `+` joins the faults of one job, each on "
             "other hosts; repeat the option to alternate, with `none` for no fault")
    add("--allow-lost-hosts", action="store_true",
        help="continues without a host that disappears, other than the first")
    add = parser.add_argument_group("overrides of every case").add_argument
    add("--distribution", help="one of `rangesort generate`")
    add("--output-compression", choices=("none", "zstd", "columns"))
    add("--workers", type=int, help="per host")
    add("--memory", type=parse_size, help="per worker")
    add("--threads", type=int, help="per worker")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    options.worker_hosts = options.worker_hosts or len(options.hosts)
    options.fault = options.fault or [[]]
    overrides = {name: value
                 for name in ("distribution", "output_compression", "workers", "memory", "threads")
                 if (value := getattr(options, name)) is not None}
    options.case = {name: dataclasses.replace(CASES[name], **overrides)
                    for name in options.case or ["raw"]}
    if len(options.hosts) < 2 or not 0 <= options.host_index < len(options.hosts):
        parser.error("at least two hosts are required, and --host-index must select one of them")
    if any(sum(fault.host_count for fault in faults) > options.worker_hosts
           for faults in options.fault):
        parser.error("--fault names more hosts than --worker-hosts")
    return options


def connect_hosts(options: argparse.Namespace) -> HostGroup:
    """Also exports the cluster secret, and credentials for the store that derive from it."""
    secret = options.secret_file.read_bytes()

    def derive_token(purpose: str) -> str:
        return hmac.new(secret, purpose.encode(), "sha256").hexdigest()[:32]

    os.environ.update(RANGESORT_SECRET_FILE=str(options.secret_file.resolve()),
                      AWS_ACCESS_KEY_ID="benchmark", AWS_SECRET_ACCESS_KEY=derive_token("store"))
    common_options = {name: value for name, value in vars(options).items() if name != "host_index"}
    return HostGroup(options.hosts, options.host_index, derive_token(repr(common_options)),
                     options.allow_lost_hosts)


class Benchmark:
    """Every host calls the same methods in the same order. Only host 0 has results."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.results: dict[str, dict[str, list[Figures]]] = {}
        self.failures: list[str] = []
        self._options = options
        self._start_seconds = time.monotonic()
        self._group = connect_hosts(options)
        self._store = Store(self._group, options.directory)
        self._print_step("the store is ready")
        self._datasets = Datasets(options, self._group, self._store)
        self._datasets.create_missing(list(options.case.values()), self._print_step)
        for case in options.case.values():
            self._datasets.create_earlier_night(case)
        self._rates = self._store.get_floor_rates(options.refresh_floor, options.floor_seconds)
        self._print_step(f"MB/s per host: {format_values(self._rates)}")

    def measure_rounds(self) -> None:
        options = self._options
        for index, case_name, faults, build in itertools.product(
                range(options.rounds), options.case, options.fault, options.build):
            self._measure_build(case_name, build, faults, index)
        self._store.delete_prefix(TEMPORARY_PREFIX)
        for case_name, results in self.results.items():
            floor_seconds = self._compute_floor_seconds(case_name)
            print(f"\ncase={case_name} floor_seconds={sum(floor_seconds.values()):.1f}:",
                  format_values(floor_seconds))
            print_table(results)
        self._print_step(f"finished: failure_count={len(self.failures)}")

    def _print_step(self, text: str) -> None:
        if self._group.index == 0:
            print(f"[{time.monotonic() - self._start_seconds:.0f} s] {text}", flush=True)

    def _compute_floor_seconds(self, case_name: str) -> dict[str, float]:
        dataset = self._datasets.get_dataset(self._options.case[case_name])
        return compute_floor_seconds(self._rates, len(self._group.hosts), self._options.size,
                                     dataset["shuffle_bytes"])

    def _measure_build(self, case_name: str, build: Build, faults: list[Fault],
                       round_index: int) -> None:
        case = self._options.case[case_name]
        dataset = self._datasets.get_dataset(case)
        name = " ".join([build.name, *map(str, faults)])
        is_prepared = case.is_prepared and "--prepare" in run_command(
            [build.binary, "submit", "--help"])
        if case.is_prepared and not is_prepared:
            name += " unprepared"
        has_standby = any(fault.action == "lose-leader" for fault in faults)
        with Services(self._options, case, self._group, self._store, build.binary,
                      f"{case_name} {name} {round_index}", has_standby) as services:
            for command in list_timed_commands(case, dataset, services, self._options.timeout,
                                               build.submit_options):
                is_export = command.name == "dataset export"
                job, usage = measure_job(self._options, self._group, self._store, services,
                                         command, [] if is_export else faults, is_prepared)
                if self._group.index == 0:
                    self._record_job(case_name, f"{build.name} export" if is_export else name, job,
                                     usage)

    def _record_job(self, case_name: str, name: str, job: dict[str, Any],
                    usage: dict[str, list[Counters]]) -> None:
        if "error" not in job:
            self._datasets.compare_with_first_job(self._options.case[case_name], job)
        if "error" in job:
            self.failures.append(f"{case_name} {name}: no result: {job['error']}")
            self._print_step(self.failures[-1])
        else:
            job["figures"] = compute_figures(job, usage,
                                             sum(self._compute_floor_seconds(case_name).values()))
            job["figures"]["transfer_seconds"] = compute_transfer_seconds(
                self._rates, len(self._group.hosts), job["status"])
            self.results.setdefault(case_name, {}).setdefault(name, []).append(job["figures"])
        if self._options.json:
            with open(self._options.json, "a") as file:
                print(json.dumps({"case": case_name, "name": name, "options": vars(self._options),
                                  **job, "floor_rates": self._rates, "usage": usage}, default=str),
                      file=file)
        if "error" not in job:
            print_job(f"{case_name} {name}", job, usage, job["figures"])
            self._print_step(f"verified in {job['verify_seconds']:.0f} s" if "verification" in job
                             else "not verified")


def main() -> None:
    # Unwinding the stack kills the coordinator and the workers, and deletes their scratch.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    benchmark = Benchmark(parse_arguments())
    benchmark.measure_rounds()
    if benchmark.failures:
        sys.exit("\n".join(benchmark.failures))


if __name__ == "__main__":
    main()
