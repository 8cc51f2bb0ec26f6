"""After a restore of the state, `cancel` exits with 0 and `cancelled` for a published job.

The job is prepared in the backup, and is published afterwards. The state is restored as the runbook
says. The coordinator then gets one EIO when it opens the manifest. The control has no EIO.
"""

import json
import shutil
import time

from common import IS_CONTROL
from workspace import KEY_OPTIONS, kill_process_tree, make_records, run_check, write_records

SUBMISSION = ("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS)


def check_cancellation(workspace):
    state_path, backup_path = workspace.directory / "state", workspace.directory / "backup"
    write_records(workspace.directory / "scans/a.dat", make_records(1))
    coordinator = workspace.start_coordinator()
    workspace.start_worker()
    job_id = workspace.query_json(*SUBMISSION, "--prepare")["job_id"]
    kill_process_tree(coordinator)
    shutil.copytree(state_path, backup_path)
    coordinator = workspace.start_coordinator()
    workspace.run_command(*SUBMISSION)
    kill_process_tree(coordinator)

    shutil.rmtree(state_path)
    shutil.copytree(backup_path, state_path)
    prefix = workspace.make_fault_prefix([workspace.directory / "sorted/_manifest.json"], "openat",
                                         "error=EIO:when=1")
    coordinator = workspace.start_coordinator("--restored", prefix=() if IS_CONTROL else prefix)
    time.sleep(2)
    result = workspace.run_command("cancel", job_id, "--json", expected_status=None)
    kill_process_tree(coordinator)
    workspace.start_coordinator()
    time.sleep(3)
    later_state = workspace.query_json("status", job_id)["state"]
    record_count = len(workspace.read_records("sorted"))
    return result.returncode == 0 and record_count > 0, (
        f"`cancel` has exit_status={result.returncode} and "
        f"state={json.loads(result.stdout).get('state')}; later state={later_state}, and the "
        f"output has record_count={record_count}")


run_check(check_cancellation)
