#!/usr/bin/env python3
"""Kills, pauses or slows workers that deploy/start_host.sh started on this host.

The fault affects the workers with the most runs.
It starts when the running job reaches PROGRESS, and lasts until the job has ended.
"""

import argparse
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from run_job import call_rangesort


def get_job_progress(coordinator: str) -> float:
    """Returns -1 if no job is running."""
    jobs = call_rangesort(coordinator, "status")["jobs"]
    return max((float(job["progress"]) for job in jobs if job["state"] == "running"), default=-1)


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


def slow_workers(process_ids: list[int], job_ended: threading.Event) -> None:
    while not job_ended.is_set():
        send_signal(process_ids, signal.SIGSTOP)
        time.sleep(0.095)
        send_signal(process_ids, signal.SIGCONT)
        time.sleep(0.005)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("coordinator")
    parser.add_argument("directory", type=Path, help="the --directory of start_host.sh")
    parser.add_argument("action", choices=["kill", "pause", "slow"])
    parser.add_argument("progress", type=float, help="from 0 to 1; reduce starts at 0.45")
    parser.add_argument("--count", type=int, default=1)
    options = parser.parse_args()
    supervisor_id = int((options.directory / "workers.pid").read_text())
    children = subprocess.check_output(["pgrep", "--parent", str(supervisor_id)]).split()

    while (progress := get_job_progress(options.coordinator)) < options.progress:
        time.sleep(0.3)
    worker_ids = sorted(map(int, children), key=count_runs, reverse=True)[:options.count]
    print(f"action={options.action} process_ids={worker_ids} progress={progress}", flush=True)
    job_ended = threading.Event()
    # A stopped supervisor does not replace the killed workers.
    stopped_ids = [supervisor_id] if options.action == "kill" else worker_ids
    send_signal(stopped_ids, signal.SIGSTOP)
    try:
        if options.action == "kill":
            for process_id in worker_ids:
                kill_worker(process_id)
        elif options.action == "slow":
            threading.Thread(target=slow_workers, args=(worker_ids, job_ended)).start()
        while get_job_progress(options.coordinator) >= 0:
            time.sleep(1)
    finally:
        job_ended.set()
        send_signal(stopped_ids, signal.SIGCONT)


if __name__ == "__main__":
    main()
