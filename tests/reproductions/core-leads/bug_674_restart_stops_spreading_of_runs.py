"""After a coordinator restart, a running job does not move its runs from a slow host to new ones.

One host with a link of 3 MB/s and an fsync of 1 s holds all runs of a prepared job. Five hosts
join, and the job continues. The coordinator restarts as the job resumes. The control has no
restart. Needs root.
"""
# mark: large

import time

from common import IS_CONTROL
from network import HostNetwork
from workspace import KEY_OPTIONS, kill_process_tree, run_check, run_tool

SUBMISSION = ("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS, "--ranges", 60)
TIMEOUT_SECONDS = 40


def check_spreading(workspace):
    network = HostNetwork(workspace)
    coordinator = workspace.start_coordinator()
    workspace.run_command("generate", "--output", "scans", "--size", "400MB", "--distribution",
                          "uniform")
    old_worker = network.start_worker(network.add_host())
    workspace.wait_for_workers(1)
    job_id = workspace.query_json(*SUBMISSION, "--prepare")["job_id"]
    run_tool(*network.prefixes[0], "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate",
             "3mbps", "burst", "100kb", "latency", "100ms")
    workspace.start_process("strace", "-f", "-qq", "-o", "/dev/null", "-p", old_worker.pid, "-e",
                            "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=1s",
                            program="strace")
    for _ in range(5):
        network.start_worker(network.add_host())
    workspace.wait_for_workers(6)

    workspace.run_command(*SUBMISSION, "--detach")
    if not IS_CONTROL:
        kill_process_tree(coordinator)
        workspace.start_coordinator()
    start_time = time.monotonic()
    workspace.run_command("wait", job_id, "--timeout", f"{TIMEOUT_SECONDS}s", expected_status=None)
    seconds = time.monotonic() - start_time
    job = workspace.query_json("status", job_id)
    event_types = {event["type"] for event in workspace.query_json("events", job_id)["events"]}
    return "runs_spread" not in event_types and job["state"] != "succeeded", (
        f"after seconds={seconds:.0f} state={job['state']} reduces={job['reduces']} "
        f"maps={job['maps']} has_spread={'runs_spread' in event_types}")


run_check(check_spreading)
