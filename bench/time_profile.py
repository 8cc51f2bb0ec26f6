#!/usr/bin/env python3
"""Prints where the time of each job went, from the --json file of run_cluster.py or main_job.py.

A machine is a host, or a worker if there is only one host. It has finished a phase when its last
attempt of that phase has ended. Maps that start after the first reduce count as part of that phase.
The percentages of all cores cover each phase until 90% of its machines have finished, and then its
tail. An idle core counts as `idle:task` while its host has a task for it, which is waiting.
"""

import argparse
import bisect
import collections
import dataclasses
import json
import math
import statistics
from pathlib import Path
from typing import Any

from figures import print_rows

Counters = dict[str, float]
Job = dict[str, Any]
CORE_STATES = ("workers", "store", "network+other", "disk", "idle:task", "idle:no-task")
LISTED_MACHINE_COUNT = 3
PHASES_BY_KIND = {"query": "rebalance", "verify": "commit"}


@dataclasses.dataclass(frozen=True)
class Attempt:
    """Times are in seconds since the submission."""

    phase: str
    kind: str
    outcome: str
    host_index: int
    machine: str
    start_seconds: float
    end_seconds: float

    @property
    def seconds(self) -> float:
        return self.end_seconds - self.start_seconds


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def interpolate_sample(samples: list[Counters], seconds: float) -> Counters:
    index = bisect.bisect(samples, seconds, 1, len(samples) - 1,
                          key=lambda sample: sample["seconds"])
    before, after = samples[index - 1:index + 1]
    weight = (seconds - before["seconds"]) / (after["seconds"] - before["seconds"])
    return {name: before[name] + weight * (after[name] - before[name]) for name in before}


def compute_increase(samples: list[Counters], start_seconds: float, end_seconds: float) -> Counters:
    start, end = (interpolate_sample(samples, time) for time in (start_seconds, end_seconds))
    return {name: end[name] - start[name] for name in start}


def list_attempts(job: Job) -> list[Attempt]:
    host_indexes = {worker_id: index for index, host in enumerate(job["hosts"])
                    for worker_id in host["worker_ids"]}
    reduce_start_ms = min(entry["start_unix_ms"] for entry in job["timeline"]
                          if entry["kind"] == "reduce")
    return [Attempt(
        phase="reduce" if entry["kind"] == "map" and entry["start_unix_ms"] > reduce_start_ms
        else PHASES_BY_KIND.get(entry["kind"], entry["kind"]),
        kind=entry["kind"] + " rerun" * entry["rerun"] + " backup" * entry["backup"],
        outcome=entry["outcome"], host_index=host_indexes[entry["worker_id"]],
        machine=f"host {host_indexes[entry['worker_id']]}" if len(job["hosts"]) > 1
        else f"worker {entry['worker_id']}",
        start_seconds=entry["start_unix_ms"] / 1000 - job["start_unix_seconds"],
        end_seconds=entry["end_unix_ms"] / 1000 - job["start_unix_seconds"])
        for entry in job["timeline"] if entry["end_unix_ms"] and entry["worker_id"] in host_indexes]


def compute_core_shares(job: Job, attempts: list[Attempt], start_seconds: float,
                        end_seconds: float) -> list[str]:
    """Returns the percentage of all cores' time in each of CORE_STATES."""
    totals = dict.fromkeys(CORE_STATES, 0.0)
    for index, host in enumerate(job["hosts"]):
        own_attempts = [attempt for attempt in attempts if attempt.host_index == index]
        # The set of running attempts is constant between two of these times.
        times = sorted({start_seconds, end_seconds, *(
            time for attempt in own_attempts
            for time in (attempt.start_seconds, attempt.end_seconds)
            if start_seconds < time < end_seconds)})
        for start, end in zip(times, times[1:]):
            increase = compute_increase(host["samples"], start, end)
            idle_seconds = (increase["available_cpu_seconds"] - increase["busy_cpu_seconds"]
                            - increase["disk_wait_seconds"])
            running_count = sum(attempt.start_seconds <= start < attempt.end_seconds
                                for attempt in own_attempts)
            unassigned_seconds = min(
                idle_seconds, (end - start) * max(host["core_count"] - running_count, 0))
            totals["workers"] += increase["worker_cpu_seconds"]
            totals["store"] += increase["store_cpu_seconds"]
            totals["network+other"] += (increase["busy_cpu_seconds"] - increase["store_cpu_seconds"]
                                        - increase["worker_cpu_seconds"])
            totals["disk"] += increase["disk_wait_seconds"]
            totals["idle:task"] += idle_seconds - unassigned_seconds
            totals["idle:no-task"] += unassigned_seconds
    total_seconds = sum(totals.values())
    return [str(round(100 * seconds / total_seconds)) if total_seconds else ""
            for seconds in totals.values()]


def describe_last_attempt(job: Job, attempt: Attempt, phase_attempts: list[Attempt]) -> str:
    median_seconds = statistics.median(other.seconds for other in phase_attempts
                                       if other.kind == attempt.kind)
    speed = job["hosts"][attempt.host_index]["speed"] / statistics.median(
        host["speed"] for host in job["hosts"])
    counts = collections.Counter(other.machine for other in phase_attempts)
    return (f"{attempt.machine}: {attempt.kind} {attempt.outcome} from {attempt.start_seconds:.2f} "
            f"to {attempt.end_seconds:.2f} s, median_seconds={median_seconds:.2f} "
            f"attempt_count={counts[attempt.machine]} "
            f"median_count={statistics.median(counts.values()):.0f} relative_speed={speed:.2f}")


def print_phases(job: Job, attempts: list[Attempt]) -> None:
    rows = [["phase", "start", "50%", "90%", "last", "end", "interval", *CORE_STATES]]
    descriptions = []
    for phase, (start, end) in job["phases"].items():
        if end == start:
            continue
        own_attempts = [attempt for attempt in attempts if attempt.phase == phase]
        last_attempts = {attempt.machine: attempt for attempt in sorted(
            own_attempts, key=lambda attempt: attempt.end_seconds)}
        ends = [attempt.end_seconds for attempt in last_attempts.values()]
        percentiles = [get_percentile(ends, fraction) for fraction in (0.5, 0.9, 1) if ends]
        tail_start = min(max(percentiles[1], start), end) if ends else end
        rows.append([phase, f"{start:.2f}", *([f"{time:.2f}" for time in percentiles] or [""] * 3),
                     f"{end:.2f}", "to 90%" if ends else "whole",
                     *compute_core_shares(job, attempts, start, tail_start)])
        if tail_start < end:
            rows.append([""] * 6 + ["tail", *compute_core_shares(job, attempts, tail_start, end)])
        descriptions += [
            f"last in {phase}: {describe_last_attempt(job, attempt, own_attempts)}"
            for attempt in sorted(last_attempts.values(), key=lambda attempt: attempt.end_seconds,
                                  reverse=True)[:LISTED_MACHINE_COUNT]]
    print_rows(rows)
    print("\n".join(descriptions))


def print_attempt_durations(attempts: list[Attempt]) -> None:
    durations = collections.defaultdict(list)
    for attempt in attempts:
        durations[f"{attempt.kind} {attempt.outcome}"].append(attempt.seconds)
    print_rows([["attempts", "count", "median s", "99% s", "max s"], *(
        [name, str(len(values)),
         *(f"{get_percentile(values, fraction):.2f}" for fraction in (0.5, 0.99, 1))]
        for name, values in durations.items())])


def print_time_profile(job: Job) -> None:
    attempts = list_attempts(job)
    print_phases(job, attempts)
    print_attempt_durations(attempts)
    activities = job["status"]["activity_seconds"]
    print("task time by activity:", *(f"{name}={100 * seconds / sum(activities.values()):.0f}%"
                                      for name, seconds in activities.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    for job in map(json.loads, parser.parse_args().path.read_text().splitlines()):
        if "error" not in job:
            print(f"\n{job['case']} {job['name']}: wall_seconds={job['wall_seconds']:.2f}")
            print_time_profile(job)


if __name__ == "__main__":
    main()
