"""Kills, pauses or slows the workers with the most runs on this host, or cuts it off."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from cluster.services import COORDINATOR_PORT, Services
from cluster.store import STORE_PORT
from machine import run_command

POLL_INTERVAL_SECONDS = 0.3
# A slow worker runs for a twentieth of each period.
SLOW_STOP_SECONDS = 0.095
SLOW_RUN_SECONDS = 0.005
WORKER_PORTS = f"{COORDINATOR_PORT}-{COORDINATOR_PORT + 99}"
WORKER_PACKETS = [f"sport {WORKER_PORTS}", f"dport {WORKER_PORTS}"]
# These actions drop all these packets, so peers see what a destroyed host shows them.
DROPPED_PACKETS = {"lose-leader": [f"sport {COORDINATOR_PORT}"], "lose-workers": WORKER_PACKETS,
                   "lose-host": [*WORKER_PACKETS, f"sport {STORE_PORT}", f"dport {STORE_PORT}"]}


@dataclasses.dataclass(frozen=True)
class Fault:
    """Affects `worker_count` workers on each of `host_count` hosts, from `progress` on."""

    action: str
    progress: float
    worker_count: int
    host_count: int

    def __str__(self) -> str:
        return ":".join(map(str, dataclasses.astuple(self)))


def parse_fault(text: str) -> Fault | None:
    if text == "none":
        return None
    match = re.fullmatch(r"(kill|pause|slow|lose-workers|lose-host|lose-leader):(0\.\d+)"
                         r"(?::([1-9]\d*))?(?::([1-9]\d*))?", text)
    if not match:
        raise ValueError(f"fault={text} is not none or ACTION:PROGRESS[:WORKERS[:HOSTS]]")
    return Fault(match[1], float(match[2]), int(match[3] or 1), int(match[4] or 1))


def get_job_progress(services: Services) -> float:
    jobs = services.call_client("status")["jobs"]
    return max((float(job["progress"]) for job in jobs if job["state"] == "running"), default=0)


@contextlib.contextmanager
def drop_packets(selectors: list[str]) -> Iterator[None]:
    """Drops the TCP packets to other hosts that match one of these selectors of `ip rule`."""
    with contextlib.ExitStack() as stack:
        for selector in selectors:
            rule = ["ipproto", "tcp", *selector.split(), "blackhole"]
            run_command(["ip", "rule", "add", *rule])
            stack.callback(run_command, ["ip", "rule", "delete", *rule])
        yield


def send_signal(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal_number)


def get_scratch_directory(process_id: int) -> Path:
    arguments = Path(f"/proc/{process_id}/cmdline").read_text().replace("=", "\0").split("\0")
    return Path(arguments[arguments.index("--scratch") + 1])


def count_runs(process_id: int) -> int:
    return len(list(get_scratch_directory(process_id).rglob("*.run")))


def kill_worker(process_id: int) -> None:
    scratch_directory = get_scratch_directory(process_id)
    os.kill(process_id, signal.SIGKILL)
    shutil.rmtree(scratch_directory, ignore_errors=True)


class FaultInjector(contextlib.ExitStack):
    """Starts `fault` once the job has its progress, and ends it on exit."""

    def __init__(self, fault: Fault, services: Services) -> None:
        super().__init__()
        self.start_unix_seconds: float | None = None
        self._fault = fault
        self._services = services
        self._has_job_ended = threading.Event()
        thread = threading.Thread(target=self._apply_fault)
        thread.start()
        self.callback(thread.join)
        self.callback(self._has_job_ended.set)

    def _apply_fault(self) -> None:
        fault, services = self._fault, self._services
        while get_job_progress(services) < fault.progress:
            if self._has_job_ended.wait(POLL_INTERVAL_SECONDS):
                return
        selectors = DROPPED_PACKETS.get(fault.action, [])
        if fault.action == "lose-leader":
            with drop_packets(selectors):
                os.kill(services.coordinator_id, signal.SIGKILL)
                self.start_unix_seconds = time.time()
                self._has_job_ended.wait()
            return
        worker_ids = sorted(set(services.cgroups.list_process_ids()) - {services.supervisor_id},
                            key=count_runs, reverse=True)
        if not selectors:
            del worker_ids[fault.worker_count:]
        kills_workers = fault.action not in ("pause", "slow")
        # A stopped supervisor does not replace the killed workers.
        stopped_ids = [services.supervisor_id] if kills_workers else worker_ids
        with drop_packets(selectors):
            send_signal(stopped_ids, signal.SIGSTOP)
            self.start_unix_seconds = time.time()
            if kills_workers:
                for process_id in worker_ids:
                    kill_worker(process_id)
            while not self._has_job_ended.wait(SLOW_STOP_SECONDS):
                if fault.action == "slow":
                    send_signal(worker_ids, signal.SIGCONT)
                    time.sleep(SLOW_RUN_SECONDS)
                    send_signal(worker_ids, signal.SIGSTOP)
        send_signal(stopped_ids, signal.SIGCONT)
