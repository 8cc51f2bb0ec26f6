"""A coordinator that its supervisor restarts with the runbook's --restored fails the jobs that were
submitted after the restore.

--control: the option is removed before the restart.
"""

import shutil

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS, kill_process_tree


def check_restart(workspace):
    workspace.environment["RANGESORT_COORDINATOR"] = workspace.address
    kill_process_tree(workspace.start_coordinator())
    state_path, backup_path = workspace.directory / "state", workspace.directory / "backup"
    shutil.copytree(state_path, backup_path)
    shutil.rmtree(state_path)
    shutil.copytree(backup_path, state_path)
    coordinator = workspace.start_coordinator("--restored")

    workspace.write_file("scans/depot.dat", 1)
    job_id = workspace.run_json("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                                "--detach")["job_id"]
    kill_process_tree(coordinator)
    workspace.start_coordinator(*([] if IS_CONTROL else ["--restored"]))
    job = workspace.run_json("status", job_id)
    return job["state"] == "failed", f"state={job['state']} error={job['error']}"


run_check(check_restart)
