"""`drain --wait --discard-runs` never ends for a worker with a task in a hung mount, even after the
task's job is cancelled. The worker's scratch disk is healthy.

--control: the mount answers again before the drain.
"""

import subprocess
import time

from common import IS_CONTROL, wait_until
from harness import run_check
from workspace import KEY_OPTIONS, FuseMount


WAIT_SECONDS = 90


def check_drain(workspace):
    workspace.environment["RANGESORT_COORDINATOR"] = workspace.address
    mount = FuseMount(workspace, "scans")
    workspace.write_file("scans/night/depot.dat", 1)
    workspace.start_coordinator()
    job_id = workspace.run_json("submit", "--input", "scans/night", "--output", "sorted",
                                *KEY_OPTIONS, "--detach")["job_id"]
    mount.pause_daemon()
    workspace.start_worker("worker", "--name", "first")
    wait_until(lambda: any(worker["running_task_count"]
                           for worker in workspace.run_json("workers")["workers"]), "a task runs")
    time.sleep(1)  # The task reaches the mount.
    workspace.run_command("cancel", job_id)
    if IS_CONTROL:
        mount.resume_daemon()
    process = workspace.start_process("drain", "drain", "first", "--wait", "--discard-runs")
    try:
        return False, f"exit_status={process.wait(WAIT_SECONDS)}"
    except subprocess.TimeoutExpired:
        worker = workspace.run_json("workers")["workers"][0]
        return True, f"after seconds={WAIT_SECONDS}: state={worker['state']}: {worker['problem']}"


run_check(check_drain)
