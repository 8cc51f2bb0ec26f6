"""Equal packet loss on all links is blamed on single workers, and intact maps run again.

Six hosts hold the runs of a prepared job. Each then drops LOSS_PERCENT of the packets that it
receives, for at most 60 s. No process or disk fails. The control drops nothing. Needs root.
"""
# mark: large

import collections
import contextlib
import itertools
import subprocess

from common import IS_CONTROL
from network import HostNetwork
from workspace import KEY_OPTIONS, run_check

HOST_COUNT = 6
INPUT_BYTES = 300_000_000
LOSS_PERCENT = 25
SUBMISSION = ("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS)


def check_packet_loss(workspace):
    network = HostNetwork(workspace)
    workspace.start_coordinator()
    workspace.run_command("generate", "--output", "scans", "--size", INPUT_BYTES, "--distribution",
                          "uniform")
    for _ in range(HOST_COUNT):
        network.start_worker(network.add_host())
    workspace.wait_for_workers(HOST_COUNT)
    job_id = workspace.query_json(*SUBMISSION, "--prepare")["job_id"]

    for index in range(0 if IS_CONTROL else HOST_COUNT):
        network.filter_packets(index, "input", f"numgen random mod 100 lt {LOSS_PERCENT} drop")
    submission = workspace.start_process("submit", *SUBMISSION)
    with contextlib.suppress(subprocess.TimeoutExpired):
        submission.wait(timeout=60)
    for index in range(HOST_COUNT):
        network.clear_filter(index)
    submission.wait(timeout=50)

    job = workspace.query_json("status", job_id)
    events = workspace.query_json("events", job_id)["events"]
    event_counts = collections.Counter(
        event["type"] for event in events if event["type"].startswith(("worker_", "runs_lost")))
    # The loss can also close a session with the coordinator, which loses that worker's runs.
    lost_run_count = sum(
        int(event["message"].split("run_count=")[1])
        for event in itertools.dropwhile(lambda event: event["type"] != "worker_lost", events)
        if event["type"] == "runs_adopted")
    verification = workspace.run_command("verify", "sorted", expected_status=None)
    is_over_budget = (job["maps"]["reruns"] - lost_run_count
                      > max(2, 0.05 * job["maps"]["total"]) + 1)
    return is_over_budget or verification.returncode != 0, (
        f"state={job['state']} maps={job['maps']} reexecuted_bytes={job['reexecuted_bytes']} of "
        f"{INPUT_BYTES} events={dict(event_counts)}; `verify` has "
        f"exit_status={verification.returncode}")


run_check(check_packet_loss)
