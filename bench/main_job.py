#!/usr/bin/env python3
"""Times the main job on one machine: depot files in MinIO, sorted into MinIO, with a worker lost.

The first call for a --directory generates and uploads the input; later calls reuse it. Needs
`minio`, `mc` and `pigz` on PATH. CPU time covers the coordinator and the workers; that of the store
is given separately. Each output is verified after the timed part.

Example: bench/main_job.py --build old=bin/old --build new=build/rangesort \\
             --directory /dev/shm/main-job --fault none --fault kill
"""

import argparse
import contextlib
import itertools
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster.job import compute_phase_intervals
from cluster.usage import call_periodically, read_cpu_counters, read_process_cpu_seconds
from command_line import create_comparison_parser
from figures import Figures, print_table
from machine import divide_file, has_datasets, list_files, run_command, start_process
from time_profile import Counters, Job, print_time_profile
from workloads import GB

KILL_AT_REDUCE_FRACTION = 0.3
POLL_INTERVAL_SECONDS = 0.05
TIMEOUT_SECONDS = 600
PARTITION = "2027-01-01"


def parse_arguments(description: str | None) -> argparse.Namespace:
    parser = create_comparison_parser(description)
    add = parser.add_argument
    add("--directory", type=Path, required=True, help="holds the store and scratch")
    add("--case", choices=["gzip", "raw"], default="gzip",
        help="gzip input with zstd output, or raw input and output")
    add("--distribution", default="depot-files", help="one of `rangesort generate`")
    add("--size", default="20GB", help="of the records")
    add("--files", type=int, help="divides the input into about this many files of equal size")
    add("--workers", type=int, default=len(os.sched_getaffinity(0)))
    add("--fault", choices=["none", "kill"], action="append",
        help="kill also deletes the worker's scratch, in the reduce phase; repeat to alternate")
    add("--dataset", action="store_true", help="runs `dataset sync` instead of `submit`, in the "
        "builds that have it")
    add("--corrections", choices=["retract", "rebuild"], action="append",
        help="with --dataset: retract stores a source column; repeat to alternate")
    add("--profile", action="store_true", help="prints where the time of each job went")
    add("--json", type=Path, metavar="FILE", help="receives one line for each job")
    return parser.parse_args()


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def try_command(*command: object) -> str:
    """Returns the standard output, or an empty string if the command fails."""
    with contextlib.suppress(RuntimeError):
        return run_command(command)
    return ""


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={TIMEOUT_SECONDS} while waiting for {description}")
        time.sleep(POLL_INTERVAL_SECONDS)


def start_store(directory: Path, stack: contextlib.ExitStack, address: str = "") -> int:
    """Exports the store's endpoint and credentials, and returns its process id."""
    address, user, password = address or find_free_address(), "benchmark", "benchmark-secret"
    os.environ.update(
        HOME=str(directory), MINIO_ROOT_USER=user, MINIO_ROOT_PASSWORD=password,
        MINIO_BROWSER="off", MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off",
        MC_HOST_store=f"http://{user}:{password}@{address}", AWS_ENDPOINT_URL=f"http://{address}",
        AWS_ALLOW_HTTP="true", AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password,
        AWS_EC2_METADATA_DISABLED="true")
    store = stack.enter_context(start_process(
        ["minio", "server", "--quiet", "--address", address, directory / "store"],
        directory / "store.log"))
    wait_until(lambda: try_command("mc", "mb", "--ignore-existing", "store/scans"), "MinIO")
    return store.pid


def upload_input(options: argparse.Namespace) -> dict[str, Any]:
    """Returns the summary of `generate`, with the input's `prefix` in the store."""
    name = f"{options.distribution}-{options.size}-{options.case}"
    name += f"-{options.files}" if options.files else ""
    summary_path, staging_directory = options.directory / f"{name}.json", options.directory / name
    if not summary_path.exists():
        shutil.rmtree(staging_directory, ignore_errors=True)
        summary = run_command([options.build[-1][1], "generate", "--json", "--size", options.size,
                               "--distribution", options.distribution, "--output",
                               staging_directory])
        if options.files:
            totals = json.loads(summary)
            part_bytes = totals["record_count"] // options.files * totals["record_size"]
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda path: divide_file(path, part_bytes, options.case == "gzip"),
                              list_files(staging_directory)))
        elif options.case == "gzip":
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(lambda path: run_command(["pigz", path]),
                              list_files(staging_directory)))
        run_command(["mc", "mirror", "--quiet", staging_directory,
                     f"store/scans/{name}/{PARTITION}"])
        shutil.rmtree(staging_directory)
        summary_path.write_text(summary)
    return {**json.loads(summary_path.read_text()), "prefix": f"scans/{name}"}


class Cluster(contextlib.ExitStack):
    """A coordinator and workers that exist for one job."""

    def __init__(self, options: argparse.Namespace, binary: str, store_process_id: int) -> None:
        super().__init__()
        self.samples: list[Counters] = []
        self._options = options
        self.binary = binary
        self._store_process_id = store_process_id
        self._directory = options.directory / "cluster"
        self._address, self._http_address = find_free_address(), find_free_address()
        self._http_token = secrets.token_hex(16)
        self._processes: list[subprocess.Popen[str]] = []

    def start(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)
        self._directory.mkdir()
        token_path = self._directory / "http-token"
        token_path.touch(mode=0o600)
        token_path.write_text(self._http_token)
        self._start_node("coordinator", "--state", self._directory / "state", "--listen",
                         self._address, "--http", self._http_address, "--http-token-file",
                         token_path)
        for index in range(self._options.workers):
            self._start_node("worker", "--coordinator", self._address, "--memory", "256MiB",
                             "--scratch", self._directory / f"scratch-{index}")
        wait_until(lambda: len(self.list_worker_ids()) == self._options.workers, "the workers")

    def call_client(self, *arguments: object) -> Any:
        return json.loads(run_command(
            [self.binary, *arguments, "--coordinator", self._address, "--json"]))

    def list_worker_ids(self) -> list[str]:
        with contextlib.suppress(RuntimeError):
            return [worker["worker_id"] for worker in self.call_client("workers")["workers"]]
        return []

    def read_timeline(self, job_id: str) -> Any:
        request = urllib.request.Request(f"http://{self._http_address}/api/jobs/{job_id}/details",
                                         headers={"Authorization": f"Bearer {self._http_token}"})
        with urllib.request.urlopen(request) as response:
            return json.load(response)["timeline"]

    def add_sample(self, start_seconds: float) -> None:
        self.samples.append({
            "seconds": time.monotonic() - start_seconds, **read_cpu_counters(),
            "store_cpu_seconds": read_process_cpu_seconds(self._store_process_id),
            "worker_cpu_seconds": sum(read_process_cpu_seconds(process.pid)
                                      for process in self._processes)})

    def kill_worker_in_reduce_phase(self) -> None:
        def is_kill_due() -> bool:
            return any(job["reduces"]["completed"] >= max(
                1, KILL_AT_REDUCE_FRACTION * (job["reduces"]["total"] or 0))
                for job in self.call_client("status")["jobs"])

        wait_until(is_kill_due, "the reduce phase")
        # Unlike Popen.kill, this does not reap the process, whose CPU time is still sampled.
        os.kill(self._processes[1].pid, signal.SIGKILL)
        shutil.rmtree(self._directory / "scratch-0", ignore_errors=True)

    def _start_node(self, *arguments: object) -> None:
        self._processes.append(self.enter_context(start_process(
            [self.binary, *arguments], self._directory / f"{len(self._processes)}.log")))


def measure_job(options: argparse.Namespace, cluster: Cluster, summary: dict[str, Any],
                fault: str, job_options: list[str]) -> Job:
    # MinIO caches listings, so a deleted prefix is not used again.
    output_prefix = f"scans/sorted-{time.time_ns()}"
    is_sync = options.dataset and has_datasets(cluster.binary)
    command = [*(["dataset", "sync"] if is_sync else ["submit"]), "--input",
               f"s3://{summary['prefix']}/{'{partition}' if is_sync else PARTITION}",
               "--output", f"s3://{output_prefix}", "--key", summary["key"], "--stable",
               "--record-size", summary["record_size"],
               "--compression", "zstd" if options.case == "gzip" else "none", *job_options]
    worker_ids = cluster.list_worker_ids()
    job: Job = {"start_unix_seconds": time.time()}
    start_seconds = time.monotonic()
    cluster.add_sample(start_seconds)
    with (ThreadPoolExecutor() as pool,
          call_periodically(lambda: cluster.add_sample(start_seconds), POLL_INTERVAL_SECONDS)):
        injection = pool.submit(cluster.kill_worker_in_reduce_phase) if fault == "kill" else None
        cluster.call_client(*command)
        job["wall_seconds"] = time.monotonic() - start_seconds
        if injection:
            injection.result()
    cluster.add_sample(start_seconds)
    [status] = cluster.call_client("status")["jobs"]
    if status["workers"]["lost"] != int(fault == "kill"):
        raise RuntimeError(f"the job missed fault={fault}: status={status}")
    verification = cluster.call_client("verify", f"s3://{output_prefix}")
    if verification["record_count"] != summary["record_count"]:
        raise RuntimeError(f"verification={verification} differs from the input: {summary}")
    entries = map(json.loads, run_command(
        ["mc", "ls", "--recursive", "--json", f"store/{output_prefix}"]).splitlines())
    job["column_bytes"] = sum(entry["size"] for entry in entries
                              if entry["key"].endswith(".sources"))
    run_command(["mc", "rm", "--recursive", "--force", f"store/{output_prefix}"])
    job.update(status=status, timeline=cluster.read_timeline(status["job_id"]), hosts=[
        {"worker_ids": worker_ids, "core_count": os.cpu_count(), "speed": 1,
         "samples": cluster.samples}])
    return {**job, "phases": compute_phase_intervals(job)}


def compute_figures(job: Job) -> Figures:
    status, samples = job["status"], job["hosts"][0]["samples"]
    cpu_seconds, store_seconds = (samples[-1][name] - samples[0][name]
                                  for name in ("worker_cpu_seconds", "store_cpu_seconds"))
    return {
        **{f"{phase}_seconds": end - start for phase, (start, end) in job["phases"].items()},
        **{f"{name}_percent": 100 * status[f"{name}_bytes"] / status["input_bytes"]
           for name in ("shuffle", "stored_output", "reexecuted")},
        "column_percent": 100 * job["column_bytes"] / status["input_bytes"],
        "busy_core_count": (cpu_seconds + store_seconds) / job["wall_seconds"],
        "store_cpu_seconds_per_gb": store_seconds * GB / status["input_bytes"],
        "cpu_seconds_per_gb": cpu_seconds * GB / status["input_bytes"],
        "wall_seconds": job["wall_seconds"]}


def main() -> None:
    options = parse_arguments(__doc__)
    options.directory.mkdir(parents=True, exist_ok=True)
    results: dict[str, list[Figures]] = {}
    with contextlib.ExitStack() as stack:
        store_process_id = start_store(options.directory, stack)
        summary = upload_input(options)
        for _, fault, (build_name, binary), method in itertools.product(
                range(options.rounds), options.fault or ["kill"], options.build,
                options.corrections or [""]):
            with Cluster(options, binary, store_process_id) as cluster:
                cluster.start()
                job = measure_job(options, cluster, summary, fault,
                                  ["--corrections", method] if method else [])
            name = f"{build_name} {fault} {method}".rstrip()
            results.setdefault(name, []).append(compute_figures(job))
            if options.profile:
                print(f"\n{name}: wall_seconds={job['wall_seconds']:.2f}")
                print_time_profile(job)
            if options.json:
                with open(options.json, "a") as file:
                    print(json.dumps({"case": options.case, "name": name, **job}), file=file)
    print_table(results)


if __name__ == "__main__":
    main()
