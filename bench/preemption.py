#!/usr/bin/env python3
"""Times jobs on preemptible hosts, small disks, a growing cluster and beside urgent jobs.

Hosts are network namespaces with limited links, and the input, the output and the run storage are
in MinIO. Times are multiples of T, that of the same input without a fault or --run-storage. With
urgent jobs, the figure is the delay divided by the time that those take on an idle cluster. Each
output is verified against its input. Needs `minio`, `mc`, `ip` and `tc` on PATH.

Example: bench/preemption.py build/rangesort --case quarter-life --case small-scratch
"""

import argparse
import contextlib
import dataclasses
import gzip
import json
import os
import random
import secrets
import shutil
import statistics
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from figures import Figures, print_rows
from limited_hosts import COORDINATOR_IP, STORE_IP, Host, enter_router_namespace
from machine import run_command, start_process
from main_job import start_store, try_command, wait_until

RECORD_SIZE = 100
URGENT_JOB_COUNT = 10
URGENT_JOB_BYTES = 1_000_000
COORDINATOR = ["--coordinator", f"{COORDINATOR_IP}:7400"]
HTTP_ADDRESS = "127.0.0.1:7398"


@dataclasses.dataclass(frozen=True)
class Case:
    input_name: str = "raw"
    link_mbit: int = 24
    has_run_storage: bool = True
    lifetime: float | None = None  # The mean of an exponential distribution, as a multiple of T.
    notice: float = 0  # Between a host's drain and its loss, likewise.
    is_silent: bool = False
    rack_loss_progress: float | None = None  # The share of the reduces at which a quarter is lost.
    initial_host_count: int | None = None  # The others join as the reduces start.
    scratch_fraction: float | None = None  # Of the input, which is as large as its runs.
    urgent_job_gap: float | None = None  # Before each small job of a higher priority, times T.

    def get_reference(self) -> "Case":
        return Case(self.input_name, self.link_mbit, has_run_storage=False)


CASES = {
    "fault-free": Case(),
    "half-life": Case(lifetime=1 / 2),
    "quarter-life": Case(lifetime=1 / 4),
    "quarter-life-silent": Case(lifetime=1 / 4, is_silent=True),
    "eighth-life": Case(lifetime=1 / 8),
    "eighth-life-silent": Case(lifetime=1 / 8, is_silent=True),
    "drains": Case(lifetime=1 / 4, notice=0.1),
    "drains-silent": Case(lifetime=1 / 4, notice=0.1, is_silent=True),
    "rack": Case(rack_loss_progress=0.9),
    "rack-silent": Case(rack_loss_progress=0.9, is_silent=True),
    "rack-gzip": Case("gzip", rack_loss_progress=0.9),
    "growth": Case(link_mbit=48, has_run_storage=False, initial_host_count=2),
    "half-scratch": Case(scratch_fraction=0.5),
    "small-scratch": Case(scratch_fraction=0.1),
    "priorities": Case(has_run_storage=False, urgent_job_gap=1 / 30),
    "priorities-spread": Case(has_run_storage=False, urgent_job_gap=1 / 20),
}


def upload_input(name: str, options: argparse.Namespace, directory: Path) -> None:
    """The largest file has a tenth of the random records. Stored gzip streams let the link stand in
    for the one thread that decodes each."""
    generator, file_count = random.Random(name), 40
    weights = [(index + 1) ** -0.57 for index in range(file_count)]
    (directory / name).mkdir()
    for index, weight in enumerate(weights):
        record_count = int(options.size_mb * 1e6 * weight / sum(weights)) // RECORD_SIZE
        content = generator.randbytes(record_count * RECORD_SIZE)
        path = directory / name / f"{index:02}.{'gz' if name == 'gzip' else 'bin'}"
        path.write_bytes(gzip.compress(content, 0) if name == "gzip" else content)
    run_command(["mc", "cp", "--quiet", "--recursive", directory / name, "store/scans/"])
    shutil.rmtree(directory / name)


def count_store_requests() -> int:
    with urllib.request.urlopen(f"{os.environ['AWS_ENDPOINT_URL']}/minio/metrics/v3/api/requests",
                                timeout=30) as reply:
        return sum(int(float(line.split()[-1])) for line in reply.read().decode().splitlines()
                   if line.startswith('minio_api_requests_total{name="GetObject"'))


class Job(contextlib.ExitStack):
    """One job on a cluster of its own."""

    def __init__(self, options: argparse.Namespace, case: Case, directory: Path) -> None:
        super().__init__()
        self._options, self._case, self._directory = options, case, directory
        self._hosts: list[Host] = []
        self._has_ended = threading.Event()
        self._output_url = f"s3://scans/sorted/{secrets.token_hex(4)}"
        self._job_id = ""
        self._loss_count = 0
        self._http_token = secrets.token_hex(16)
        (directory / "http-token").touch(mode=0o600)
        (directory / "http-token").write_text(self._http_token)
        self.enter_context(start_process(
            [options.binary, "coordinator", "--state", directory / "state", "--listen",
             COORDINATOR[1], "--http", HTTP_ADDRESS, "--http-token-file", directory / "http-token"],
            directory / "coordinator.log"))
        self.callback(self._stop_hosts)

    def _stop_hosts(self) -> None:
        for host in self._hosts:
            host.destroy()

    def _query_coordinator(self, *arguments: object) -> dict[str, Any]:
        return dict(json.loads(
            try_command(self._options.binary, *arguments, *COORDINATOR, "--json") or "{}"))

    def _save_details(self) -> None:
        """Writes the job's events and its timeline of attempts beside the logs."""
        request = urllib.request.Request(f"http://{HTTP_ADDRESS}/api/jobs/{self._job_id}/details",
                                         headers={"Authorization": f"Bearer {self._http_token}"})
        with urllib.request.urlopen(request, timeout=30) as reply:
            (self._directory / "details.json").write_bytes(reply.read())

    def _add_host(self) -> Host:
        command = [self._options.binary, "worker", *COORDINATOR, "--memory", "16MiB"]
        if self._case.scratch_fraction is not None:
            command += ["--scratch-limit", int(self._case.scratch_fraction * 1e6
                                               * self._options.size_mb / self._options.hosts)]
        host = Host(command, self._directory, self._case.link_mbit)
        self._hosts.append(host)
        return host

    def _add_hosts(self, host_count: int) -> None:
        with ThreadPoolExecutor(host_count) as pool:
            list(pool.map(lambda _: self._add_host(), range(host_count)))

    def _destroy_host(self, host: Host) -> None:
        self._hosts.remove(host)
        self._loss_count += 1
        host.destroy(self._case.is_silent)

    def _keep_replacing_host(self, host: Host, seed: str, reference_seconds: float) -> None:
        """As in an autoscaling group, the replacement starts with any notice."""
        assert self._case.lifetime is not None
        generator = random.Random(seed)
        with ThreadPoolExecutor(self._options.hosts) as pool:
            losses = []
            while not self._has_ended.wait(
                    generator.expovariate(1 / (self._case.lifetime * reference_seconds))):
                losses.append(pool.submit(self._preempt_host, host,
                                          self._case.notice * reference_seconds))
                host = self._add_host()
        for loss in losses:
            loss.result()

    def _preempt_host(self, host: Host, notice_seconds: float) -> None:
        end_time = time.monotonic() + notice_seconds
        while time.monotonic() < end_time and not self._query_coordinator(
                "drain", host.find_worker_id()):
            time.sleep(0.1)
        if not self._has_ended.wait(max(end_time - time.monotonic(), 0)):
            self._destroy_host(host)

    def _wait_for_reduces(self, fraction: float) -> None:
        def has_progressed() -> bool:
            status = self._query_coordinator("status", self._job_id)
            return status["state"] == "failed" or (
                status["phase"] in ("reduce", "commit", "done")
                and status["reduces"]["completed"] >= fraction * status["reduces"]["total"])
        wait_until(has_progressed, f"fraction={fraction} of the reduces")

    def _run_urgent_job(self, name: str) -> float:
        """Returns the seconds from its submission to its end."""
        start_time = time.monotonic()
        status = self._query_coordinator(
            "submit", "--priority", 1, "--input", "s3://scans/urgent.bin", "--output",
            f"{self._output_url}-urgent/{name}", "--key", "0:10", "--record-size", RECORD_SIZE)
        if status.get("state") != "succeeded":
            raise RuntimeError(f"urgent job name={name}: status={status}")
        return time.monotonic() - start_time

    def _interrupt_job(self, gap_seconds: float) -> list[float]:
        """Returns the latency of each urgent job that ends before the large one."""
        latencies = []
        for index in range(URGENT_JOB_COUNT):
            time.sleep(gap_seconds)
            latency = self._run_urgent_job(str(index))
            if self._query_coordinator("status", self._job_id)["state"] == "succeeded":
                break
            latencies.append(latency)
        return latencies

    def _summarize_urgent_jobs(self, latencies: list[float]) -> Figures:
        """Requires: the cluster is idle."""
        idle_seconds = statistics.median(self._run_urgent_job(f"idle-{index}")
                                         for index in range(5))
        for index in range(len(latencies)):
            run_command([self._options.binary, "verify", f"{self._output_url}-urgent/{index}"])
        return {"urgent_jobs": len(latencies), "urgent_idle_seconds": idle_seconds,
                "urgent_median_seconds": statistics.median(latencies),
                "urgent_max_seconds": max(latencies)}

    def measure_job(self, seed: str, reference_seconds: float) -> Figures:
        """With growth, the time counts from the arrival of the new hosts."""
        case, host_count = self._case, self._case.initial_host_count or self._options.hosts
        self._add_hosts(host_count)
        wait_until(lambda: len(self._query_coordinator("workers").get("workers", [])) == host_count,
                   "the workers")
        start_request_count, start_time = count_store_requests(), time.monotonic()
        self._job_id = self._query_coordinator(
            "submit", "--detach", "--input", f"s3://scans/{case.input_name}/", "--output",
            self._output_url, "--key", "0:10", "--record-size", RECORD_SIZE, "--ranges",
            self._options.ranges,
            *(["--run-storage", "s3://scans/runs"] if case.has_run_storage else []))["job_id"]
        with ThreadPoolExecutor(host_count) as pool:
            replacements = [pool.submit(self._keep_replacing_host, host, f"{seed}-{index}",
                                        reference_seconds)
                            for index, host in enumerate(list(self._hosts)) if case.lifetime]
            try:
                if case.rack_loss_progress is not None:
                    self._wait_for_reduces(case.rack_loss_progress)
                    rack = sorted(self._hosts, key=Host.measure_scratch_bytes, reverse=True)[::4]
                    list(pool.map(self._destroy_host, rack))
                if case.initial_host_count is not None:
                    self._wait_for_reduces(0)
                    start_time = time.monotonic()
                    self._add_hosts(self._options.hosts - host_count)
                latencies = (self._interrupt_job(case.urgent_job_gap * reference_seconds)
                             if case.urgent_job_gap else [])
                status = self._query_coordinator("wait", self._job_id, "--timeout",
                                                 f"{self._options.timeout}s")
                wall_seconds = time.monotonic() - start_time
            finally:
                self._has_ended.set()
        for replacement in replacements:
            replacement.result()
        self._save_details()
        if status.get("state") != "succeeded":
            raise RuntimeError(f"status={self._query_coordinator('status', self._job_id)}")
        request_count = count_store_requests() - start_request_count
        urgent_figures = self._summarize_urgent_jobs(latencies) if latencies else {}
        self._check_storage()
        return {"seconds": wall_seconds, "job_seconds": status["elapsed_seconds"],
                "lost_hosts": self._loss_count,
                "repeated_input": status["reexecuted_bytes"] / status["input_bytes"],
                "store_reads": request_count, "map_attempts": status["maps"]["attempts"],
                "reduce_attempts": status["reduces"]["attempts"],
                **urgent_figures,
                **{phase: status["phase_seconds"].get(phase, 0.0)
                   for phase in ("map", "rebalance", "reduce", "commit")}}

    def _check_storage(self) -> None:
        run_command([self._options.binary, "verify", self._output_url])
        wait_until(lambda: not run_command(["mc", "ls", "--recursive", "store/scans/runs/"]),
                   "the deletion of the run objects")
        run_command(["mc", "rm", "--recursive", "--force",
                     self._output_url.replace("s3://", "store/")])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("binary", type=lambda text: Path(text).resolve())
    add("--case", choices=CASES, action="append", help="default: all")
    add("--hosts", type=int, default=16)
    add("--size-mb", type=int, default=320, help="of the input")
    add("--ranges", type=int, default=656)
    add("--rounds", type=int, default=3)
    add("--seed", default="0", help="of the lifetimes")
    add("--timeout", type=int, default=600, metavar="SECONDS", help="of each job")
    add("--directory", type=Path, default=Path("/dev/shm"), help="holds the store and scratch")
    add("--logs", type=Path, metavar="DIRECTORY", help="receives each job's logs and timeline")
    options = parser.parse_args()
    enter_router_namespace()
    cases = {name: CASES[name] for name in options.case or CASES}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        (directory / "secret").touch(mode=0o600)
        (directory / "secret").write_text(secrets.token_hex(16))
        os.environ.update(RANGESORT_SECRET_FILE=str(directory / "secret"), no_proxy="*",
                          MINIO_PROMETHEUS_AUTH_TYPE="public")
        start_store(directory, stack, f"{STORE_IP}:9000")
        for input_name in {case.input_name for case in cases.values()}:
            upload_input(input_name, options, directory)
        (directory / "urgent.bin").write_bytes(random.Random(0).randbytes(URGENT_JOB_BYTES))
        run_command(["mc", "cp", "--quiet", directory / "urgent.bin", "store/scans/"])

        def run_case(name: str, case: Case, seed: str, reference_seconds: float) -> Figures:
            with tempfile.TemporaryDirectory(dir=directory) as job_directory:
                try:
                    with Job(options, case, Path(job_directory)) as job:
                        figures = job.measure_job(seed, reference_seconds)
                finally:
                    if options.logs:
                        shutil.copytree(job_directory, options.logs / f"{name}-{seed}",
                                        dirs_exist_ok=True)
            print(name, *(f"{key}={value:.4g}" for key, value in figures.items()), flush=True)
            return figures

        ratios: dict[str, list[str]] = {name: [] for name in cases}
        for round_index in range(options.rounds):
            seed = f"{options.seed}-{round_index}"
            references = {case: run_case("reference", case, seed, 0) for case in
                          dict.fromkeys(case.get_reference() for case in cases.values())}
            for name, case in cases.items():
                reference = references[case.get_reference()]
                # The ideal of a growth is that of a cluster that had all hosts from the start.
                ideal_seconds = (reference["seconds"] if case.initial_host_count is None
                                 else reference["reduce"] + reference["commit"])
                figures = run_case(name, case, seed, reference["seconds"])
                seconds = figures["seconds"]
                if case.urgent_job_gap:
                    seconds = figures["job_seconds"] - reference["job_seconds"]
                    ideal_seconds = figures["urgent_jobs"] * figures["urgent_idle_seconds"]
                ratios[name].append(f"{seconds / ideal_seconds:.2f}")
    print_rows([["time / T", *(f"round {index}" for index in range(options.rounds))],
                *([name, *values] for name, values in ratios.items())])


if __name__ == "__main__":
    main()
