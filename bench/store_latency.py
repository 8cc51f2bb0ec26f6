#!/usr/bin/env python3
"""Times a job over many small objects in a store of 30 to 100 ms latency, with and without a tail.

Input, output and state are in MinIO, behind a proxy. Needs `minio` and `mc` on PATH. Each output
is compared with the input as sorted by Python.

Example: bench/store_latency.py --build old=bin/old --build new=build/rangesort \\
             --directory /dev/shm/store-latency
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import secrets
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from command_line import create_comparison_parser
from figures import Figures, print_table
from latency_proxy import LatencyProxy
from machine import run_command, start_process
from main_job import find_free_address, start_store, try_command, wait_until

RECORD_SIZE = 100


def parse_arguments() -> argparse.Namespace:
    parser = create_comparison_parser(__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True, help="holds the store and scratch")
    add("--files", type=int, default=10_000)
    add("--records-per-file", type=int, default=200)
    add("--workers", type=int, default=4)
    add("--tail-fraction", type=float, action="append",
        help="the share of requests in the tail; repeat to alternate; default: 0 and 0.01")
    add("--tail-seconds", type=float, default=5)
    return parser.parse_args()


def upload_input(options: argparse.Namespace, prefix: str) -> bytes:
    """Uploads the files that the store lacks, and returns the expected output."""
    generator = random.Random(0)
    records = []
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        for index in range(options.files):
            file_records = [generator.randbytes(RECORD_SIZE)
                            for _ in range(options.records_per_file)]
            Path(directory, f"{index:06}.dat").write_bytes(b"".join(file_records))
            records += file_records
        run_command(["mc", "mirror", "--quiet", directory, f"store/{prefix}"])
    return b"".join(sorted(records))


def start_cluster(options: argparse.Namespace, binary: str, state_url: str,
                  stack: contextlib.ExitStack) -> str:
    """Returns the coordinator's address."""
    directory, address = options.directory / "cluster", find_free_address()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    secret_path = directory / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(16))
    os.environ["RANGESORT_SECRET_FILE"] = str(secret_path)
    stack.enter_context(start_process(
        [binary, "coordinator", "--state", state_url, "--listen", address],
        directory / "coordinator.log"))
    for index in range(options.workers):
        stack.enter_context(start_process(
            [binary, "worker", "--coordinator", address, "--memory", "256MiB", "--threads", 1,
             "--scratch", directory / f"scratch-{index}"], directory / f"worker-{index}.log"))

    def have_workers_joined() -> bool:
        reply = try_command(binary, "workers", "--json", "--coordinator", address)
        return bool(reply) and len(json.loads(reply)["workers"]) == options.workers

    wait_until(have_workers_joined, "the workers")
    return address


def measure_job(options: argparse.Namespace, binary: str, proxy: LatencyProxy,
                tail_fraction: float, input_prefix: str, job_prefix: str) -> Figures:
    with contextlib.ExitStack() as stack:
        address = start_cluster(options, binary, f"s3://{job_prefix}/state", stack)
        proxy.tail_counts.clear()
        proxy.request_count, proxy.tail_fraction = 0, tail_fraction
        start_seconds = time.monotonic()
        status: Any = json.loads(run_command(
            [binary, "submit", "--json", "--coordinator", address, "--input",
             f"s3://{input_prefix}", "--output", f"s3://{job_prefix}/output", "--record-size",
             RECORD_SIZE, "--key", f"0:{RECORD_SIZE}"]))
        wall_seconds = time.monotonic() - start_seconds
        proxy.tail_fraction = 0
    read_count = proxy.tail_counts["GET"] + proxy.tail_counts["HEAD"]
    return {**{f"{phase}_seconds": seconds for phase, seconds in status["phase_seconds"].items()},
            "request_count": proxy.request_count, "tail_read_count": read_count,
            "tail_write_count": proxy.tail_counts.total() - read_count,
            "wall_seconds": wall_seconds}


def main() -> None:
    options = parse_arguments()
    options.directory.mkdir(parents=True, exist_ok=True)
    results: dict[str, list[Figures]] = {}
    with contextlib.ExitStack() as stack:
        start_store(options.directory, stack)
        input_prefix = f"scans/input-{options.files}-{options.records_per_file}"
        expected_output = upload_input(options, input_prefix)
        direct_environment = dict(os.environ)
        proxy = LatencyProxy(int(os.environ["AWS_ENDPOINT_URL"].rpartition(":")[2]))
        proxy.tail_seconds = options.tail_seconds
        proxy_port = stack.enter_context(proxy.serve_requests())
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy_port}"
        for _, tail_fraction, (build_name, binary) in itertools.product(
                range(options.rounds), options.tail_fraction or [0, 0.01], options.build):
            job_prefix = f"scans/job-{time.time_ns()}"
            figures = measure_job(options, binary, proxy, tail_fraction, input_prefix, job_prefix)
            output = subprocess.check_output([binary, "read", f"s3://{job_prefix}/output"],
                                             env=direct_environment)
            if output != expected_output:
                raise RuntimeError(f"the output at prefix={job_prefix} is not the sorted input")
            run_command(["mc", "rm", "--recursive", "--force", f"store/{job_prefix}"])
            name = f"{build_name} tail={tail_fraction}"
            print(name, *(f"{key}={value:g}" for key, value in figures.items()), flush=True)
            results.setdefault(name, []).append(figures)
    print_table(results)


if __name__ == "__main__":
    main()
