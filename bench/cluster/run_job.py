#!/usr/bin/env python3
"""Sorts INPUT on a running cluster, verifies and deletes the output, and prints the figures."""

import argparse
import collections
import json
import os
import subprocess
import time
from typing import Any


def call_rangesort(coordinator: str, command: str, *arguments: str) -> Any:
    result = subprocess.run(["rangesort", command, "--json", "--coordinator", coordinator,
                             *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{command} failed: {result.stdout[-1500:]}{result.stderr[-1500:]}")
    return json.loads(result.stdout)


def round_values(seconds: dict[str, float]) -> dict[str, float]:
    return {name: round(value, 1) for name, value in seconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to submit.")
    parser.add_argument("coordinator")
    parser.add_argument("input")
    parser.add_argument("--key", default="parcel_id=0:20,scan_time=20:8:int-be")
    options, submit_options = parser.parse_known_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    output = f"{options.input}-sorted-{time.time_ns()}"

    start_seconds = time.monotonic()
    status = call_rangesort(options.coordinator, "submit", "--input", options.input, "--output",
                            output, "--key", options.key, "--stable", *submit_options)
    wall_seconds = time.monotonic() - start_seconds
    workers = call_rangesort(options.coordinator, "workers")["workers"]
    events = call_rangesort(options.coordinator, "events", status["job_id"])["events"]
    names = ("job_id", "input_bytes", "shuffle_bytes", "reexecuted_bytes", "maps", "reduces",
             "workers")
    print(json.dumps({
        "wall_seconds": round(wall_seconds, 1),
        **{name: status[name] for name in names},
        "phase_seconds": round_values(status["phase_seconds"]),
        "activity_seconds": round_values(status["activity_seconds"]),
        "peak_rss_bytes": max(worker["peak_rss_bytes"] for worker in workers),
        "event_counts": collections.Counter(event["type"] for event in events)}), flush=True)

    start_seconds = time.monotonic()
    verified = call_rangesort(options.coordinator, "verify", output)["ok"]
    print(f"verified={verified} verify_seconds={time.monotonic() - start_seconds:.1f}", flush=True)
    subprocess.run(["cluster_floor", "delete", "--url", output], check=True)


if __name__ == "__main__":
    main()
