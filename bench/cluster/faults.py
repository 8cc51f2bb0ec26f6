"""Kills, pauses or slows the workers with the most runs on this host, during a job."""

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

from cluster.services import Services

POLL_INTERVAL_SECONDS = 0.3
# A slow worker runs for a twentieth of each period.
SLOW_STOP_SECONDS = 0.095
SLOW_RUN_SECONDS = 0.005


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
    match = re.fullmatch(r"(kill|pause|slow):(0\.\d+)(?::([1-9]\d*))?(?::([1-9]\d*))?", text)
    if not match:
        raise ValueError(f"fault={text} is not none or ACTION:PROGRESS[:WORKERS[:HOSTS]]")
    return Fault(match[1], float(match[2]), int(match[3] or 1), int(match[4] or 1))


def get_job_progress(services: Services) -> float:
    jobs = services.call_client("status")["jobs"]
    return max((float(job["progress"]) for job in jobs if job["state"] == "running"), default=0)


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


def apply_fault(fault: Fault, services: Services, has_started: threading.Event,
                has_job_ended: threading.Event) -> None:
    while get_job_progress(services) < fault.progress:
        if has_job_ended.wait(POLL_INTERVAL_SECONDS):
            return
    worker_ids = sorted(set(services.cgroups.list_process_ids()) - {services.supervisor_id},
                        key=count_runs, reverse=True)[:fault.worker_count]
    # A stopped supervisor does not replace the killed workers.
    stopped_ids = [services.supervisor_id] if fault.action == "kill" else worker_ids
    send_signal(stopped_ids, signal.SIGSTOP)
    if fault.action == "kill":
        for process_id in worker_ids:
            kill_worker(process_id)
    has_started.set()
    while not has_job_ended.wait(SLOW_STOP_SECONDS):
        if fault.action == "slow":
            send_signal(worker_ids, signal.SIGCONT)
            time.sleep(SLOW_RUN_SECONDS)
            send_signal(worker_ids, signal.SIGSTOP)
    send_signal(stopped_ids, signal.SIGCONT)


@contextlib.contextmanager
def inject_fault(fault: Fault, services: Services) -> Iterator[threading.Event]:
    """Yields an event that is set once the fault has started. The fault ends on exit."""
    has_started, has_job_ended = threading.Event(), threading.Event()
    thread = threading.Thread(target=apply_fault,
                              args=(fault, services, has_started, has_job_ended))
    thread.start()
    try:
        yield has_started
    finally:
        has_job_ended.set()
        thread.join()
