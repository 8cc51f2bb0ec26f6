#!/usr/bin/env python3
"""Compares a merge of sorted outputs with a sort of their unsorted input.

With --link-rate, the data is in MinIO (`minio` and `mc` on PATH), and each worker reaches it over
its own link of that rate in each direction. Links between workers are not limited. The transfers
of a merge are its input, its output and the read-back, one after another. Every output must have
the records of the first, in the same order.

Example: bench/merge.py --build old=bin/old --build new=build/rangesort --directory /dev/shm/merge
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster.usage import read_process_cpu_seconds
from command_line import create_comparison_parser
from figures import Figures, print_table
from latency_proxy import serve_on_free_port
from machine import get_peak_rss_bytes, run_command, start_process
from main_job import find_free_address, start_store, try_command, wait_until
from workloads import MIB, parse_size

PACKET_BYTES = 64 * 1024
# A link that has been idle for less sends the bytes that it could have sent.
MAX_BURST_SECONDS = 0.005


def parse_arguments() -> argparse.Namespace:
    parser = create_comparison_parser(__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True, help="is created, and deleted at the end")
    add("--outputs", type=int, default=30)
    add("--size", type=parse_size, default="1800MB", help="of all records")
    add("--distribution", default="scan-events", help="one of `rangesort generate`")
    add("--compression", default="zstd", help="of all outputs")
    add("--workers", type=int, default=len(os.sched_getaffinity(0)))
    add("--memory", default="256MiB", help="of each worker")
    add("--link-rate", type=parse_size, metavar="BYTES_PER_SECOND")
    add("--job", choices=["sort", "merge"], action="append", help="default: both")
    return parser.parse_args()


class Link:
    """A TCP proxy whose connections share one rate in each direction."""

    def __init__(self, target_port: int, bytes_per_second: int) -> None:
        self.size_bytes = 0
        self._target_port = target_port
        self._bytes_per_second = bytes_per_second
        self._idle_times = [0.0, 0.0]

    def serve_connections(self) -> contextlib.AbstractContextManager[int]:
        return serve_on_free_port(self._serve)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
        await asyncio.gather(self._copy(reader, store_writer, 0),
                             self._copy(store_reader, writer, 1))

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                    direction: int) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(PACKET_BYTES):
                self.size_bytes += len(data)
                start_time = max(self._idle_times[direction], time.monotonic() - MAX_BURST_SECONDS)
                self._idle_times[direction] = start_time + len(data) / self._bytes_per_second
                await asyncio.sleep(self._idle_times[direction] - time.monotonic())
                writer.write(data)
                await writer.drain()


class Cluster(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace, binary: str, link_rate: int | None) -> None:
        super().__init__()
        self.links: list[Link] = []
        self.processes: list[subprocess.Popen[str]] = []
        self._binary = binary
        self._directory = options.directory / "cluster"
        self._address = find_free_address()
        self._directory.mkdir()
        self.callback(shutil.rmtree, self._directory)
        self._start_node({}, "coordinator", "--state", self._directory / "state",
                         "--listen", self._address)
        for index in range(options.workers):
            environment = {}
            if link_rate:
                store_port = int(os.environ["AWS_ENDPOINT_URL"].rpartition(":")[2])
                self.links.append(Link(store_port, link_rate))
                port = self.enter_context(self.links[-1].serve_connections())
                environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
            self._start_node(environment, "worker", "--coordinator", self._address, "--threads", 1,
                             "--memory", options.memory, "--scratch", self._directory / str(index))
        wait_until(lambda: try_command(binary, "workers", "--coordinator", self._address,
                                       "--json").count("worker_id") == options.workers, "workers")
        time.sleep(1)  # The coordinator plans no job while workers join.

    def submit_job(self, *arguments: object) -> Any:
        return json.loads(run_command([self._binary, "submit", "--coordinator", self._address,
                                       "--json", *arguments]))

    def sum_cpu_seconds(self) -> float:
        return sum(read_process_cpu_seconds(process.pid) for process in self.processes)

    def _start_node(self, environment: dict[str, str], *arguments: object) -> None:
        self.processes.append(self.enter_context(start_process(
            [self._binary, *arguments], self._directory / f"{len(self.processes)}.log",
            env={**os.environ, **environment})))


def create_outputs(options: argparse.Namespace, root_url: str) -> list[object]:
    """Returns the options of every job."""
    binary = options.build[-1][1]

    def generate_input(index: int) -> Any:
        return json.loads(run_command([
            binary, "generate", "--json", "--size", options.size // options.outputs,
            "--seed", index + 1, "--distribution", options.distribution,
            "--output", f"{root_url}/input/{index:04}"]))

    with ThreadPoolExecutor(options.workers) as pool:
        summary = list(pool.map(generate_input, range(options.outputs)))[0]
        job_options = ["--key", summary["key"], "--record-size", summary["record_size"],
                       "--compression", options.compression, "--duplicate-files", "keep"]
        with Cluster(options, binary, link_rate=None) as cluster:
            list(pool.map(lambda index: cluster.submit_job(
                "--input", f"{root_url}/input/{index:04}",
                "--output", f"{root_url}/sorted/{index:04}", *job_options), range(options.outputs)))
    return job_options


def measure_job(options: argparse.Namespace, binary: str, arguments: list[object]) -> Figures:
    with Cluster(options, binary, options.link_rate) as cluster:
        start_cpu_seconds, start_seconds = cluster.sum_cpu_seconds(), time.monotonic()
        status = cluster.submit_job(*arguments)
        wall_seconds = time.monotonic() - start_seconds
        figures = {
            "wall_seconds": wall_seconds,
            "cpu_seconds": cluster.sum_cpu_seconds() - start_cpu_seconds,
            "scratch_over_input": status["shuffle_bytes"] / status["stored_input_bytes"],
            "peak_worker_rss_mib": max(get_peak_rss_bytes(process.pid)
                                       for process in cluster.processes[1:]) / MIB,
            "maps": status["maps"]["total"], "ranges": status["reduces"]["total"]}
    if options.link_rate:
        transfer_bytes = status["stored_input_bytes"] + 2 * status["stored_output_bytes"]
        figures["time_over_transfers"] = (
            wall_seconds * options.workers * options.link_rate / transfer_bytes)
        figures["bytes_over_transfers"] = (
            sum(link.size_bytes for link in cluster.links) / transfer_bytes)
    return figures


def main() -> None:
    options = parse_arguments()
    options.directory.mkdir(parents=True)
    results: dict[str, list[Figures]] = {}
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, options.directory)
        root_url = "s3://scans" if options.link_rate else str(options.directory.resolve())
        if options.link_rate:
            start_store(options.directory, stack)
        job_options = create_outputs(options, root_url)
        digests = set()
        for _ in range(options.rounds):
            for name, binary in options.build:
                for job in options.job or ["sort", "merge"]:
                    url = f"{root_url}/month-{time.time_ns()}"
                    input_url = f"{root_url}/input" if job == "sort" else f"{root_url}/sorted/*"
                    results.setdefault(f"{name} {job}", []).append(measure_job(
                        options, binary, ["--input", input_url, "--output", url, *job_options]))
                    digests.add(run_command(
                        ["bash", "-ec", 'set -o pipefail; "$0" read "$1" | cksum', binary, url]))
                    shutil.rmtree(url, ignore_errors=True)
        if len(digests) != 1:
            raise RuntimeError(f"the outputs have different records: digests={digests}")
    print_table(results)


if __name__ == "__main__":
    main()
