#!/usr/bin/env python3
"""Counts the scratch reads of four real holders that serve 500 reducers, as at 1,000 workers.

Sleeps stand for the reducers' uploads and for their requests to the other holders. Requires root,
cgroup v1 and an input in /dev/shm, so that every read of the disk is one of scratch.

Example: build/rangesort generate --output /dev/shm/input --size 8GB --distribution depot-files \\
             --compression zstd
         bench/holder_reads.py build/rangesort /dev/shm/input --eviction random
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster.report import KIB
from cluster.usage import call_periodically
from cluster.worker_cgroups import WorkerCgroups
from command_line import create_parser
from machine import (get_peak_rss_bytes, limit_cores, list_files, prepare_cache, run_command,
                     start_process)
from workloads import MIB

# From 64 workers on, a host maps on one worker for each CPU, and reduces on others.
HOLDER_HOST_WORKER_COUNT = 64
HOLDER_COUNT = 4
REDUCER_HOST_COUNT = 62
REDUCERS_PER_HOST = 8
UPLOAD_MILLISECONDS = 8000
REQUEST_SPREAD_MILLISECONDS = 3000
# Every sample interval, `random` evicts this many parts of each run.
EVICTED_PART_COUNT = 4
EVICTED_PART_BYTES = 64 * KIB


def evict_random_parts(directory: Path) -> None:
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            for _ in range(EVICTED_PART_COUNT):
                index = random.randint(0, path.stat().st_size // EVICTED_PART_BYTES)
                os.posix_fadvise(file.fileno(), index * EVICTED_PART_BYTES, EVICTED_PART_BYTES,
                                 os.POSIX_FADV_DONTNEED)


class HolderCluster(contextlib.ExitStack):
    """Only the workers with `is_counted` are in `cgroups`, and have their scratch on the disk."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self._options = options
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.scratch_directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.cgroups = self.enter_context(WorkerCgroups(self.scratch_directory, options.reads))
        self.gate_path = self.directory / "gate"
        self.gate_path.touch()
        secret_path, address_path = self.directory / "secret", self.directory / "address"
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(16))
        self._environment = {**os.environ, "RANGESORT_SECRET_FILE": str(secret_path)}
        self._worker_count = 0
        self.enter_context(start_process(
            [options.binary, "coordinator", "--state", self.directory / "state", "--listen",
             "127.0.0.1:0", "--address-file", address_path], self.directory / "coordinator.log",
            env=self._environment))
        while not address_path.exists():
            time.sleep(0.05)
        self._address = address_path.read_text().split()[0]

    def start_worker(self, host_name: str, thread_count: int, is_counted: bool) -> None:
        self._worker_count += 1
        name = f"worker-{self._worker_count}"
        scratch_directory = (self.scratch_directory if is_counted else self.directory) / name
        scratch_directory.mkdir()
        rules = (f"{self._options.start}.start=block:{self.gate_path},"
                 f"reduce.window=sleep:{random.randrange(REQUEST_SPREAD_MILLISECONDS)},"
                 f"reduce.done=sleep:{round(UPLOAD_MILLISECONDS * random.uniform(0.75, 1.25))}")
        self.enter_context(start_process(
            ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name,
             self._options.binary, "worker", "--coordinator", self._address, "--scratch",
             scratch_directory, "--threads", thread_count, "--memory", thread_count * 256 * MIB],
            self.directory / f"{name}.log", env={**self._environment, "RANGESORT_FAULTS": rules},
            preexec_fn=self.cgroups.add_current_process if is_counted else None))

    def wait_for_workers(self) -> None:
        while len(self.call_client("workers")["workers"]) < self._worker_count:
            time.sleep(0.1)

    def call_client(self, command: str, *arguments: object) -> Any:
        return json.loads(run_command(
            [self._options.binary, command, "--json", "--coordinator", self._address, *arguments],
            env=self._environment))


def measure_job(options: argparse.Namespace, cluster: HolderCluster) -> str:
    with limit_cores(HOLDER_COUNT):
        for _ in range(HOLDER_HOST_WORKER_COUNT):
            cluster.start_worker("holder", 1, is_counted=True)
    cluster.wait_for_workers()
    arguments = ["--input", options.input, "--output", cluster.directory / "output", "--key",
                 options.key, "--record-size", 100, "--ranges", options.ranges,
                 "--compression", "zstd"]
    cluster.call_client("submit", "--prepare", *arguments)
    # Hosts that join after the maps hold no run.
    for index in range(REDUCER_HOST_COUNT):
        cluster.start_worker(f"reducer-{index}", REDUCERS_PER_HOST, is_counted=False)
    cluster.wait_for_workers()
    run_sizes = [path.stat().st_size for path in list_files(cluster.scratch_directory)
                 if path.suffix == ".run"]
    run_command(["sync", "--file-system", cluster.scratch_directory])
    evictions = {"none": lambda: None,
                 "all": lambda: prepare_cache(cluster.scratch_directory, "cold"),
                 "random": lambda: evict_random_parts(cluster.scratch_directory),
                 "cap": lambda: cluster.cgroups.shrink_page_cache(sum(run_sizes) // 5)}
    with ThreadPoolExecutor() as executor:
        job = executor.submit(cluster.call_client, "submit", *arguments)
        while not job.done() and not any(f"point={options.start}.start" in path.read_text()
                                         for path in cluster.directory.glob("*.log")):
            time.sleep(0.1)
        evict_runs = evictions[options.eviction]
        evict_runs()
        initial_count, initial_bytes = cluster.cgroups.read_disk_reads()
        initial_probe_count = cluster.cgroups.read_probe_count()
        initial_cpu_seconds = cluster.cgroups.read_cpu_seconds()
        cluster.gate_path.unlink()
        with call_periodically(evictions["none"] if options.eviction == "all" else evict_runs):
            status = job.result()
    final_count, final_bytes = cluster.cgroups.read_disk_reads()
    read_count, read_bytes = final_count - initial_count, final_bytes - initial_bytes
    probe_count = cluster.cgroups.read_probe_count() - initial_probe_count
    cpu_seconds = cluster.cgroups.read_cpu_seconds() - initial_cpu_seconds
    peak_rss_bytes = max(map(get_peak_rss_bytes, cluster.cgroups.list_process_ids()))
    run_command([options.binary, "verify", cluster.directory / "output"])
    return (f"runs={len(run_sizes)} stored_mb={sum(run_sizes) // 10**6} reads={read_count} "
            f"probes={probe_count} mean_read_kib={read_bytes // max(read_count, 1) // KIB} "
            f"read/stored={read_bytes / sum(run_sizes):.2f} cpu_seconds={cpu_seconds:.1f} "
            f"peak_rss_mib={peak_rss_bytes // MIB} reruns={status['maps']['reruns']} "
            f"reduce_seconds={status['phase_seconds']['reduce']:.0f}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("input", type=Path)
    parser.add_argument("--eviction", choices=("none", "all", "random", "cap"), default="cap",
                        help="all runs once, random parts of them, or the "
                             "page cache above a fifth of them")
    parser.add_argument("--start", choices=("query", "reduce"), default="reduce",
                        help="the first task of this kind starts the eviction and the counts")
    parser.add_argument("--reads", type=int, help="caps the holders' disk reads per second")
    parser.add_argument("--ranges", type=int, default=2000)
    parser.add_argument("--key", default="0:20,20:8:int-be")
    options = parser.parse_args()
    with HolderCluster(options) as cluster:
        print(measure_job(options, cluster))


if __name__ == "__main__":
    main()
