"""A replaced leader overwrites its successor's segments, although the store lists them.

Of three hosts, the first freezes with its MinIO server and the leader. The standby takes over, and
confirms a cancellation and a job. The first server returns. Later the second host fails with the
new leader, and the old leader resumes. A majority of MinIO is always up, but answers 404 for
the successor's segments. The control keeps the first server up. Needs root.
"""
# mark: large

import signal
import time

from common import IS_CONTROL, wait_until
from network import MinioCluster
from workspace import KEY_OPTIONS, kill_process_tree, make_records, run_check, write_records

STATE_URL = "s3://freight/state"


def submit_job(workspace, output):
    return workspace.query_json("submit", "--input", "scans", "--output", output, *KEY_OPTIONS,
                                "--detach")["job_id"]


def check_fencing(workspace):
    store = MinioCluster(workspace, 3)
    write_records(workspace.directory / "scans/a.dat", make_records(1))
    old_leader = workspace.start_coordinator(state=STATE_URL)
    old_address = workspace.environment["RANGESORT_COORDINATOR"]
    cancelled_job_id = submit_job(workspace, "cancelled")
    time.sleep(0.2)
    old_leader.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        store.kill_servers(0)
        store.wait_for_drives()

    new_leader = workspace.start_process("standby", "coordinator", "--state", STATE_URL,
                                         "--listen", "127.0.0.1:7401", "--standby")
    workspace.environment["RANGESORT_COORDINATOR"] = "127.0.0.1:7401"
    wait_until(lambda: "became leader" in workspace.read_log("standby"), "the takeover")
    workspace.run_command("cancel", cancelled_job_id)
    accepted_job_id = submit_job(workspace, "accepted")
    kill_process_tree(new_leader)
    if not IS_CONTROL:
        store.end_outage(0)
    store.kill_servers(1)
    store.wait_for_drives()

    old_leader.send_signal(signal.SIGCONT)
    workspace.environment["RANGESORT_COORDINATOR"] = old_address
    workspace.start_worker()
    time.sleep(10)
    store.start_servers(1)
    store.wait_for_drives()
    time.sleep(8)
    kill_process_tree(old_leader)
    workspace.start_coordinator(state=STATE_URL)
    states = {job["job_id"]: job["state"] for job in workspace.query_json("status")["jobs"]}
    is_published = (workspace.directory / "cancelled/_manifest.json").exists()
    return is_published or accepted_job_id not in states, (
        f"the cancelled job has state={states.get(cancelled_job_id)} is_published={is_published}; "
        f"the accepted job has state={states.get(accepted_job_id, 'unknown')}")


run_check(check_fencing)
