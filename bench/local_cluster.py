"""Measures one job on a coordinator and worker processes, optionally with a fault."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from dataset import Run
from machine import (create_cgroup, get_child_cpu_seconds, get_peak_rss_bytes, measure_disk_usage,
                     run_command, set_disk_bandwidth, start_process)
from workloads import MIB, Fault

PHASES = ("plan", "sample", "map", "rebalance", "reduce", "commit")
START_TIMEOUT_SECONDS = 120
# The coordinator plans no job until this long after the last worker has joined.
JOIN_DELAY_SECONDS = 0.3
POLL_INTERVAL_SECONDS = 0.05
SLOWDOWN_FACTOR = 20


class LocalCluster(contextlib.ExitStack):
    def __init__(self, binary: Path, run: Run, log_directory: Path) -> None:
        super().__init__()
        self._binary = binary
        self._run = run
        self._log_directory = log_directory
        self._address = "127.0.0.1:0"
        self._workers: list[subprocess.Popen[str]] = []
        self._worker_cgroups: list[Path] = []
        self._job_ended = threading.Event()
        secret_path = run.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(16))
        self._environment = {**os.environ, "RANGESORT_SECRET_FILE": str(secret_path)}

    def start(self) -> None:
        workload = self._run.workload
        address_path = self._run.directory / "address"
        self._start_coordinator("coordinator", "--address-file", address_path)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not address_path.exists():
            self._sleep_before(deadline)
        self._address = address_path.read_text().split()[0]
        if workload.worker_bandwidth:
            self._worker_cgroups = [self.enter_context(create_cgroup("blkio"))
                                    for _ in range(workload.workers)]
        for index in range(workload.workers):
            scratch_directory = self._run.scratch_directory / str(index)
            scratch_directory.mkdir()
            self._workers.append(self._start_process(
                f"worker-{index}", "worker", "--coordinator", self._address,
                "--scratch", scratch_directory, "--memory", workload.memory,
                "--threads", workload.threads,
                host_name=f"host-{index % workload.hosts}" if workload.hosts else None))
        while len(self._run_client("workers")["workers"]) < workload.workers:
            self._sleep_before(deadline)
        for cgroup, worker in zip(self._worker_cgroups, self._workers):
            (cgroup / "cgroup.procs").write_text(str(worker.pid))
        self._set_bandwidth(workload.workers, workload.worker_bandwidth or 0)
        self.callback(self._set_bandwidth, workload.workers, 0)
        time.sleep(JOIN_DELAY_SECONDS)

    def measure_job(self, fault: Fault | None, fault_delay_seconds: float) -> dict[str, float]:
        """Runs the job. `fault` starts `fault_delay_seconds` after the start of its phase."""
        dataset, range_count = self._run.dataset, self._run.workload.ranges
        with ThreadPoolExecutor() as executor:
            peak_scratch = executor.submit(self._measure_peak_scratch)
            injection = executor.submit(self._inject_fault, fault, fault_delay_seconds) \
                if fault else None
            start_seconds = time.monotonic()
            try:
                status = self._run_client(
                    "submit", "--input", dataset.input_directory,
                    "--output", self._run.output_directory,
                    "--key", dataset.key, "--record-size", dataset.record_size, "--stable",
                    *(["--ranges", range_count] if range_count else []),
                    *(["--duplicate-files", "keep"]
                      if self._run.workload.distribution == "replayed-batch" else []))
                wall_seconds = time.monotonic() - start_seconds
            finally:
                self._job_ended.set()
        if injection:
            injection.result()
        manifest = json.loads((self._run.output_directory / "_manifest.json").read_text())
        record_counts = [entry["record_count"] for entry in manifest["ranges"]]
        return {
            "wall_seconds": wall_seconds,
            **{f"{phase}_seconds": status["phase_seconds"].get(phase, 0) for phase in PHASES},
            **{f"task_{name}_seconds": value for name, value in status["activity_seconds"].items()},
            "peak_worker_rss_mib": max(get_peak_rss_bytes(worker.pid) for worker in self._workers
                                       if worker.poll() is None) / MIB,
            "peak_scratch_over_input": peak_scratch.result() / status["input_bytes"],
            **{f"{kind}_{counter}": status[kind][counter] for kind in ("maps", "reduces")
               for counter in ("total", "attempts", "reruns")},
            "lost_workers": status["workers"]["lost"],
            "largest_range_over_mean": max(record_counts) * len(record_counts) / sum(record_counts),
        }

    def count_read_bytes(self) -> int:
        """Returns what the workers have read from disks."""
        texts = [Path(f"/proc/{worker.pid}/io").read_text() for worker in self._workers]
        return sum(int(text.split("read_bytes:")[1].split()[0]) for text in texts)

    def _start_coordinator(self, name: str, *options: object) -> None:
        self._coordinator = self._start_process(
            name, "coordinator", "--state", self._run.directory / "state",
            "--listen", self._address, *options)

    def _start_process(self, name: str, *arguments: object,
                       host_name: str | None = None) -> "subprocess.Popen[str]":
        command = [self._binary, *arguments]
        if host_name:
            command[:0] = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name]
        return self.enter_context(start_process(
            command, self._log_directory / f"{name}.log", env=self._environment))

    def _run_client(self, command: str, *arguments: object) -> Any:
        return json.loads(run_command(
            [self._binary, command, "--coordinator", self._address, "--json", *arguments],
            env=self._environment))

    def _set_bandwidth(self, worker_count: int, bytes_per_second: int) -> None:
        for cgroup in self._worker_cgroups[:worker_count]:
            set_disk_bandwidth(cgroup, self._run.directory, bytes_per_second)

    def _sleep_before(self, deadline: float) -> None:
        if time.monotonic() > deadline:
            raise RuntimeError(f"the cluster did not start; see {self._log_directory}")
        time.sleep(POLL_INTERVAL_SECONDS)

    def _measure_peak_scratch(self) -> int:
        """Samples the scratch size, using at most 2% of a core."""
        peak_bytes, scan_seconds = 0, 0.0
        while not self._job_ended.wait(max(POLL_INTERVAL_SECONDS, 50 * scan_seconds)):
            start_seconds = time.thread_time()
            peak_bytes = max(peak_bytes, measure_disk_usage(self._run.scratch_directory))
            scan_seconds = time.thread_time() - start_seconds
        return peak_bytes

    def _inject_fault(self, fault: Fault, delay_seconds: float) -> None:
        while not self._job_ended.wait(POLL_INTERVAL_SECONDS):
            if any(job["phase"] == fault.phase for job in self._run_client("status")["jobs"]):
                break
        if self._job_ended.wait(delay_seconds):
            raise RuntimeError(f"missed fault: the job ended before {fault} started")
        if fault.action == "restart-coordinator":
            self._coordinator.kill()
            self._coordinator.wait()
            self._start_coordinator("restarted-coordinator")
            return
        targets = self._workers[:fault.worker_count]
        send_signals(targets, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
        if fault.action == "slow":
            self._set_bandwidth(fault.worker_count,
                                (self._run.workload.worker_bandwidth or 0) // SLOWDOWN_FACTOR)
        if fault.action == "kill":
            self._set_bandwidth(fault.worker_count, 0)  # A process exits only after its queued I/O.
            for index, worker in enumerate(targets):
                worker.wait()
                shutil.rmtree(self._run.scratch_directory / str(index))
        running_seconds = 0.005
        while fault.action == "slow" and not self._job_ended.wait(
                running_seconds * (SLOWDOWN_FACTOR - 1)):
            send_signals(targets, signal.SIGCONT)
            time.sleep(running_seconds)
            send_signals(targets, signal.SIGSTOP)


def send_signals(processes: list["subprocess.Popen[str]"], signal_number: int) -> None:
    for process in processes:
        process.send_signal(signal_number)


def measure_rangesort(binary: Path, run: Run, log_directory: Path, fault: Fault | None,
                      fault_delay_seconds: float) -> dict[str, float]:
    """Wall time is that of `submit`. CPU time is that of all processes, start-up included."""
    start_cpu_seconds = get_child_cpu_seconds()
    with LocalCluster(binary, run, log_directory) as cluster:
        cluster.start()
        figures = cluster.measure_job(fault, fault_delay_seconds)
    return {**figures, "cpu_seconds": get_child_cpu_seconds() - start_cpu_seconds}
