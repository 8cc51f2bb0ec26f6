"""A job's cleanup deletes a published output through a link in another user's `_runs-JOB_ID`.

The run storage is a sticky directory like /var/tmp, and a worker is drained. Needs root.
--control: the other user creates nothing.
"""

from common import IS_CONTROL, require, wait_until
from harness import (KEY_OPTIONS, OTHER_USER_ID, SERVICE_USER_ID, generate_csv, require_root,
                     run_scenario)


def check_cleanup(workspace):
    require_root()
    client_options = workspace.start_cluster(worker_count=2, user_id=SERVICE_USER_ID)
    run_storage = workspace.create_directory("shared", 0o1777)
    root = workspace.create_directory("sorted", 0o755, SERVICE_USER_ID)

    def submit_night(name, *arguments):
        return workspace.run_command(
            "submit", "--input", f"scans/{name}", "--output", f"sorted/{name}", *KEY_OPTIONS,
            "--run-storage", run_storage, *client_options, *arguments, user_id=SERVICE_USER_ID)

    for name in ("night-1", "night-2"):
        workspace.write_file(f"scans/{name}/depot.csv", generate_csv(name))
    first = submit_night("night-1")
    if first.returncode == 2:
        return False, f"the run storage is refused: {first.stderr[-200:]}"
    require(first.returncode == 0, f"the first job failed: {first.stderr[-300:]}")
    require(submit_night("night-2", "--prepare").returncode == 0, "the preparation failed")
    staging_path = wait_until(lambda: next(root.glob(".night-2.rangesort-*"), None), "staging")
    # Every user who can list the output's parent sees the job id in this name.
    run_directory = run_storage / f"_runs-{staging_path.name.rpartition('-')[2]}"
    if not IS_CONTROL:
        workspace.run_program(["mkdir", "-m", "777", run_directory], user_id=OTHER_USER_ID)
        workspace.run_program(["ln", "-s", root / "night-1", run_directory / "link"],
                              user_id=OTHER_USER_ID)
    workspace.drain_run_holder(client_options, user_id=SERVICE_USER_ID)
    second = submit_night("night-2", "--timeout", "10s")
    row_count = workspace.count_rows("sorted/night-1")
    file_count = len(list((root / "night-1").iterdir()))
    return row_count != 200, (f"after the second job with exit_status={second.returncode}, the "
                              f"first output has file_count={file_count} row_count={row_count}")


run_scenario(check_cleanup)
