"""While the mount of --run-storage hangs, no job with that option starts, although scratch
suffices.

--coordinator-only: the client's host lacks the mount, so that only the coordinator blocks.
--control: the mount does not hang.
"""
# variant: --coordinator-only

import subprocess
import sys

from common import IS_CONTROL, PROGRAM
from harness import run_check
from workspace import KEY_OPTIONS, FuseMount


# Above the 60 s for which a client waits for the cleanup of a finished job.
WAIT_SECONDS = 100


def check_submission(workspace):
    mount = FuseMount(workspace, "runs")
    workspace.write_file("scans/depot.dat", 1)
    workspace.start_cluster()
    if not IS_CONTROL:
        mount.pause_daemon()
    command = [PROGRAM, "submit", "--coordinator", workspace.address, "--input", "scans",
               "--output", "sorted", "--run-storage", mount.path / "nightly", *KEY_OPTIONS]
    if "--coordinator-only" in sys.argv:
        command = ["unshare", "--mount", "sh", "-c", 'umount -lc "$0" && exec "$@"', mount.path,
                   *command]
    process = workspace.start_process("submit", *command[1:], program=command[0])
    try:
        process.wait(WAIT_SECONDS)
    except subprocess.TimeoutExpired:
        pass
    is_published = (workspace.directory / "sorted/_manifest.json").exists()
    jobs = workspace.run_json("status", "--coordinator", workspace.address)["jobs"]
    return not is_published, (f"exit_status={process.poll()} is_published={is_published} "
                              f"job_count={len(jobs)} messages={workspace.read_log('submit')!r}")


run_check(check_submission)
