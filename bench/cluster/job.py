"""Runs one timed job on all hosts, records their resource use, and verifies the output."""

import argparse
import collections
import contextlib
import datetime
import itertools
import os
import time
from typing import Any

from cluster.coordinator_figures import STATUS_INTERVAL_SECONDS, CoordinatorObserver
from cluster.faults import Fault, FaultInjector, select_host_faults
from cluster.host_group import HostGroup
from cluster.services import Services
from cluster.store import Store
from cluster.timed_commands import TimedCommand
from cluster.usage import UsageRecorder, call_periodically, measure_core_speed
from local_cluster import PHASES
from time_profile import Counters

HOURS_PER_DAY = 24


def compute_phase_intervals(job: dict[str, Any]) -> dict[str, tuple[float, float]]:
    """Returns each phase's start and end. `list` and `cleanup` are outside the job's own time."""
    status, wall_seconds = job["status"], job["wall_seconds"]
    earlier_seconds = job.get("prepared_status", {}).get("phase_seconds", {})
    durations = [status["phase_seconds"].get(phase, 0) - earlier_seconds.get(phase, 0)
                 for phase in PHASES]
    end_time = datetime.datetime.fromisoformat(status["estimated_finish_time"])
    list_seconds = end_time.timestamp() - job["start_unix_seconds"] - sum(durations)
    ends = itertools.accumulate(durations, initial=max(list_seconds, 0))
    boundaries = [0, *(min(end, wall_seconds) for end in ends), wall_seconds]
    return dict(zip(("list", *PHASES, "cleanup"), itertools.pairwise(boundaries)))


def prepare_job(services: Services, arguments: list[object], hours: range,
                job: dict[str, Any]) -> None:
    """Prepares once for each of `hours`. The last hour's files are left to the final command."""
    for hour in hours:
        if "error" in job:
            return
        late_hours = range(min(hour + 1, HOURS_PER_DAY - 1), HOURS_PER_DAY)
        start_seconds = time.monotonic()
        try:
            job["prepared_status"] = services.call_client(
                "submit", "--prepare", *arguments,
                "--exclude", *(f"hour-{late_hour:02}" for late_hour in late_hours))
        except RuntimeError as error:
            job["error"] = f"hour={hour}: {error}"
        job.setdefault("preparation_seconds", []).append(time.monotonic() - start_seconds)


def run_setup_commands(services: Services, command: TimedCommand, job: dict[str, Any]) -> None:
    try:
        for name, arguments in command.setup_commands:
            services.call_client(name, *arguments)
    except RuntimeError as error:
        job["error"] = str(error)


def submit_job(services: Services, command: TimedCommand, job: dict[str, Any]) -> None:
    """Adds the job's figures to `job`, or its `error`."""
    observer = CoordinatorObserver(services)
    job["start_unix_seconds"], start_seconds = time.time(), time.monotonic()
    with call_periodically(observer.time_status_request, STATUS_INTERVAL_SECONDS):
        try:
            status = command.get_job_status(services.call_client(command.name, *command.arguments))
        except RuntimeError as error:
            job["error"] = str(error)
            return
        job.update(wall_seconds=time.monotonic() - start_seconds, status=status)
    workers = services.call_client("workers")["workers"]
    events = services.call_client("events", status["job_id"])["events"]
    job.update(events=events, phases=compute_phase_intervals(job),
               coordinator_figures=observer.compute_figures(status["job_id"]),
               timeline=observer.timeline, workers=workers,
               peak_rss_bytes=max(worker["peak_rss_bytes"] for worker in workers),
               event_counts=collections.Counter(event["type"] for event in events))


def verify_output(services: Services, command: TimedCommand, job: dict[str, Any]) -> None:
    start_seconds = time.monotonic()
    try:
        job["verification"] = services.call_client("verify", *command.verify_arguments)
    except RuntimeError as error:
        job["error"] = str(error)
    job["verify_seconds"] = time.monotonic() - start_seconds


def measure_job(options: argparse.Namespace, group: HostGroup, store: Store, services: Services,
                command: TimedCommand, faults: list[Fault],
                is_prepared: bool) -> tuple[dict[str, Any], dict[str, list[Counters]]]:
    """Returns the job's figures, which only host 0 has, and each phase's counters by host.

    A fault at progress 0 of a prepared job starts after half of the preparations.
    """
    job: dict[str, Any] = {"command": command.name}
    hour_count = HOURS_PER_DAY if is_prepared else 0
    fault_hour = hour_count // 2 if any(fault.progress == 0 for fault in faults) else hour_count
    with contextlib.ExitStack() as stack:
        if options.page_cache is not None:
            stack.enter_context(call_periodically(
                lambda: services.cgroups.shrink_page_cache(options.page_cache)))
        if group.index == 0:
            run_setup_commands(services, command, job)
            prepare_job(services, command.arguments, range(fault_hour), job)
        group.wait_for_all()
        injectors = [stack.enter_context(FaultInjector(fault, services))
                     for fault in select_host_faults(faults, len(group.hosts) - 1 - group.index)]
        if group.index == 0:
            prepare_job(services, command.arguments, range(fault_hour, hour_count), job)
        group.wait_for_all()
        recorder = UsageRecorder(services.cgroups, store.process_id, options.directory,
                                 group.local_ip_address)
        stack.enter_context(call_periodically(recorder.add_sample))
        if group.index == 0 and "error" not in job:
            print("submitting the timed job", flush=True)
            submit_job(services, command, job)
        phases = group.share_first_value(job.get("phases", {}))
    recorder.add_sample()
    hosts = group.gather_values({phase: recorder.compute_increase(*interval)
                                 for phase, interval in phases.items()})
    job["busy_cpu_fractions"] = group.gather_values(recorder.list_busy_cpu_fractions(
        max((end_seconds for _, end_seconds in phases.values()), default=0)))
    job["hosts"] = group.gather_values(
        {"name": group.hosts[group.index], "address": group.local_ip_address,
         "core_count": os.cpu_count(), "speed": measure_core_speed(), "samples": recorder.samples},
        is_shared=False)
    for host in job["hosts"]:
        host["worker_ids"] = [
            worker["worker_id"] for worker in job.get("workers", [])
            if worker["address"].rpartition(":")[0] in (host["name"], host["address"])]
    fault_times = list(itertools.chain(
        *group.gather_values([injector.start_unix_seconds for injector in injectors])))
    if None in fault_times:
        job.setdefault("error", "the job ended before one of its faults")
    elif fault_times and "start_unix_seconds" in job:
        job["fault_seconds"] = min(fault_times) - job["start_unix_seconds"]
    if group.index == 0 and "error" not in job and not options.skip_verify:
        verify_output(services, command, job)
    group.wait_for_all()
    return job, {phase: [host[phase] for host in hosts] for phase in phases}
