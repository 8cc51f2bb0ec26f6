"""Runs one timed job on all hosts, records their resource use, and verifies the output."""

import argparse
import collections
import contextlib
import datetime
import itertools
import time
from typing import Any

from cluster.faults import Fault, inject_fault
from cluster.host_group import HostGroup
from cluster.services import Services
from cluster.store import Store
from cluster.usage import Counters, UsageRecorder, call_periodically

COORDINATOR_PHASES = ("plan", "sample", "map", "reduce", "commit")


def compute_phase_intervals(status: dict[str, Any], start_unix_seconds: float,
                            wall_seconds: float) -> dict[str, tuple[float, float]]:
    """Returns each phase's start and end. `list` and `cleanup` are outside the job's own time."""
    submit_time = datetime.datetime.fromisoformat(status["submit_time"])
    ends = itertools.accumulate(
        (status["phase_seconds"].get(phase, 0) for phase in COORDINATOR_PHASES),
        initial=max(submit_time.timestamp() - start_unix_seconds, 0))
    boundaries = [0, *(min(end, wall_seconds) for end in ends), wall_seconds]
    return dict(zip(("list", *COORDINATOR_PHASES, "cleanup"), itertools.pairwise(boundaries)))


def submit_job(services: Services, arguments: list[object]) -> dict[str, Any]:
    """Returns the job's figures, or its `error`."""
    start_unix_seconds, start_seconds = time.time(), time.monotonic()
    try:
        status = services.call_client("submit", *arguments)
    except RuntimeError as error:
        return {"error": str(error)}
    wall_seconds = time.monotonic() - start_seconds
    workers = services.call_client("workers")["workers"]
    events = services.call_client("events", status["job_id"])["events"]
    return {"wall_seconds": wall_seconds, "status": status, "events": events,
            "phases": compute_phase_intervals(status, start_unix_seconds, wall_seconds),
            "peak_rss_bytes": max(worker["peak_rss_bytes"] for worker in workers),
            "event_counts": collections.Counter(event["type"] for event in events)}


def verify_output(services: Services, output_url: str, job: dict[str, Any]) -> None:
    start_seconds = time.monotonic()
    try:
        job["verification"] = services.call_client("verify", output_url)
    except RuntimeError as error:
        job["error"] = str(error)
    job["verify_seconds"] = time.monotonic() - start_seconds


def measure_job(options: argparse.Namespace, group: HostGroup, store: Store, services: Services,
                submit_arguments: list[object],
                fault: Fault | None) -> tuple[dict[str, Any], dict[str, list[Counters]]]:
    """Returns the job's figures, which only host 0 has, and each phase's counters by host."""
    output_url = f"{services.temporary_url}/output"
    job: dict[str, Any] = {}
    has_fault_started = None
    recorder = UsageRecorder(services.cgroups, store.process_id, options.directory,
                             group.local_ip_address)
    with contextlib.ExitStack() as stack:
        stack.enter_context(call_periodically(recorder.add_sample))
        if options.page_cache is not None:
            stack.enter_context(call_periodically(
                lambda: services.cgroups.shrink_page_cache(options.page_cache)))
        if fault and group.index >= len(group.hosts) - fault.host_count:
            has_fault_started = stack.enter_context(inject_fault(fault, services))
        if group.index == 0:
            job = submit_job(services, [*submit_arguments, "--output", output_url])
        phases = group.share_first_value(job.get("phases", {}))
    recorder.add_sample()
    hosts = group.gather_values({phase: recorder.compute_increase(*interval)
                                 for phase, interval in phases.items()})
    if any(group.gather_values(has_fault_started is not None and not has_fault_started.is_set())):
        job.setdefault("error", f"the job ended before fault={fault}")
    if group.index == 0 and "error" not in job and not options.skip_verify:
        verify_output(services, output_url, job)
    group.wait_for_all()
    return job, {phase: [host[phase] for host in hosts] for phase in phases}
