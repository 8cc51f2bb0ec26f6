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
from machine import prepare_cache, run_command
from workloads import MIB

POLL_INTERVAL_SECONDS = 0.3
# A slow worker runs for a twentieth of each period.
SLOW_STOP_SECONDS = 0.095
SLOW_RUN_SECONDS = 0.005
# A failing disk, on which one host's share of the job would take minutes.
SLOW_DISK_BYTES_PER_SECOND = 2 * MIB
# Between the timeouts after which one silent worker is suspect (2 s) and loses its work (6 s).
COMMON_PAUSE_SECONDS = 5


def select_packets(first_port: int, last_port: int) -> list[str]:
    return [f"{direction} {first_port}-{last_port}" for direction in ("sport", "dport")]


FETCH_PACKETS = select_packets(COORDINATOR_PORT + 1, COORDINATOR_PORT + 99)
WORKER_PACKETS = select_packets(COORDINATOR_PORT, COORDINATOR_PORT + 99)
# With the `lose-` actions, peers see what a destroyed host shows them.
DROPPED_PACKETS = {"partition": FETCH_PACKETS, "lose-leader": [f"sport {COORDINATOR_PORT}"],
                   "lose-workers": WORKER_PACKETS,
                   "lose-host": WORKER_PACKETS + select_packets(STORE_PORT, STORE_PORT)}
ACTIONS = ("kill", "pause", "slow", "slow-disk", "pause-all", *DROPPED_PACKETS)


@dataclasses.dataclass(frozen=True)
class Fault:
    """Affects `worker_count` workers on each of `host_count` hosts, from `progress` on."""

    action: str
    progress: float
    worker_count: int
    host_count: int

    def __str__(self) -> str:
        return ":".join(map(str, dataclasses.astuple(self)))


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(r"([a-z-]+):(0\.\d+)(?::([1-9]\d*))?(?::([1-9]\d*))?", text)
    if not match or match[1] not in ACTIONS:
        raise ValueError(f"fault={text} is not ACTION:PROGRESS[:WORKERS[:HOSTS]]")
    return Fault(match[1], float(match[2]), int(match[3] or 1), int(match[4] or 1))


def parse_faults(text: str) -> list[Fault]:
    """Returns the faults of one job."""
    return [] if text == "none" else list(map(parse_fault, text.split("+")))


def select_host_faults(faults: list[Fault], later_host_count: int) -> Iterator[Fault]:
    """The first fault has the last hosts, and each further one the hosts before those."""
    for fault in faults:
        if fault.action == "pause-all" or 0 <= later_host_count < fault.host_count:
            yield fault
        later_host_count -= fault.host_count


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


@contextlib.contextmanager
def stop_processes(process_ids: list[int]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        yield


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
        action, services = self._fault.action, self._services
        while get_job_progress(services) < self._fault.progress:
            if self._has_job_ended.wait(POLL_INTERVAL_SECONDS):
                return
        worker_ids = sorted(set(services.cgroups.list_process_ids()) - {services.supervisor_id},
                            key=count_runs, reverse=True)
        if action in ("kill", "pause", "slow"):
            del worker_ids[self._fault.worker_count:]
        if action == "slow-disk":
            services.cgroups.limit_read_bandwidth(SLOW_DISK_BYTES_PER_SECOND)
            prepare_cache(services.scratch_directory, "cold")
        with drop_packets(DROPPED_PACKETS.get(action, [])):
            self.start_unix_seconds = time.time()
            if action == "lose-leader":
                os.kill(services.coordinator_id, signal.SIGKILL)
            elif action == "pause-all":
                with stop_processes(worker_ids):
                    time.sleep(COMMON_PAUSE_SECONDS)
            elif action == "pause":
                with stop_processes(worker_ids):
                    self._has_job_ended.wait()
            elif action == "slow":
                while not self._has_job_ended.wait(SLOW_RUN_SECONDS):
                    with stop_processes(worker_ids):
                        time.sleep(SLOW_STOP_SECONDS)
            elif action in ("kill", "lose-workers", "lose-host"):
                # A stopped supervisor does not replace the killed workers.
                with stop_processes([services.supervisor_id]):
                    for process_id in worker_ids:
                        kill_worker(process_id)
                    self._has_job_ended.wait()
            self._has_job_ended.wait()
        # A killed worker cannot exit until its reads have finished.
        services.cgroups.limit_read_bandwidth(0)
