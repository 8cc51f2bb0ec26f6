"""A restarted coordinator drops confirmed state on a MinIO that has write quorum.

One job is cancelled and another is accepted while two of five servers are down. The coordinator
stops. Those servers return, and 15 s later two others stop. The next coordinator sees
the log as it was before the first outage, and overwrites the later segments. The control has all
servers up during the two commands. Needs root.
"""
# mark: large

import time

from common import IS_CONTROL
from network import MinioCluster
from workspace import KEY_OPTIONS, kill_process_tree, make_records, run_check, write_records

STATE_URL = "s3://freight/state"


def submit_job(workspace, output):
    return workspace.query_json("submit", "--input", "scans", "--output", output, *KEY_OPTIONS,
                                "--detach")["job_id"]


def check_confirmed_state(workspace):
    store = MinioCluster(workspace, 5)
    write_records(workspace.directory / "scans/a.dat", make_records(1))
    coordinator = workspace.start_coordinator(state=STATE_URL)
    cancelled_job_id = submit_job(workspace, "cancelled")
    if not IS_CONTROL:
        store.kill_servers(0, 1)
        store.wait_for_drives()
    workspace.run_command("cancel", cancelled_job_id)
    accepted_job_id = submit_job(workspace, "accepted")
    kill_process_tree(coordinator)
    if not IS_CONTROL:
        store.end_outage(0, 1)
    store.kill_servers(2, 3)
    store.wait_for_drives()

    workspace.start_process("coordinator", "coordinator", "--state", STATE_URL, "--listen",
                            workspace.environment["RANGESORT_COORDINATOR"])
    workspace.start_worker()
    time.sleep(6)
    store.start_servers(2, 3)
    store.wait_for_drives()
    jobs = workspace.query_json("status", "--connect-timeout", "40s")["jobs"]
    states = {job["job_id"]: job["state"] for job in jobs}
    is_published = (workspace.directory / "cancelled/_manifest.json").exists()
    return is_published or accepted_job_id not in states, (
        f"the cancelled job has state={states.get(cancelled_job_id)} is_published={is_published}; "
        f"the accepted job has state={states.get(accepted_job_id, 'unknown')}")


run_check(check_confirmed_state)
