"""A drained worker writes runs with mode 0644 into a `_runs-JOB_ID` that another user owns.

The run storage is a sticky directory like /var/tmp. Needs root.
--control: the other user creates nothing.
"""

from common import IS_CONTROL, require, wait_until
from harness import (KEY_OPTIONS, OTHER_USER_ID, SERVICE_USER_ID, generate_csv, require_root,
                     run_scenario)


def check_stored_runs(workspace):
    require_root()
    client_options = workspace.start_cluster(worker_count=2, user_id=SERVICE_USER_ID)
    run_storage = workspace.create_directory("shared", 0o1777)
    root = workspace.create_directory("sorted", 0o755, SERVICE_USER_ID)
    workspace.create_directory("scans", 0o700, SERVICE_USER_ID)
    workspace.write_file("scans/depot.csv", generate_csv("depot", 2000))
    result = workspace.run_command(
        "submit", "--input", "scans", "--output", "sorted/night", *KEY_OPTIONS, "--prepare",
        "--run-storage", run_storage, *client_options, user_id=SERVICE_USER_ID)
    if result.returncode == 2:
        return False, f"the run storage is refused: {result.stderr[-200:]}"
    require(result.returncode == 0, f"the preparation failed: {result.stderr[-300:]}")
    staging_path = wait_until(lambda: next(root.glob(".night.rangesort-*"), None), "staging")
    run_directory = run_storage / f"_runs-{staging_path.name.rpartition('-')[2]}"
    if not IS_CONTROL:
        workspace.run_program(["mkdir", "-m", "777", run_directory], user_id=OTHER_USER_ID)
    workspace.drain_run_holder(client_options, user_id=SERVICE_USER_ID)
    stored_paths = [path for path in run_storage.rglob("*") if path.is_file()]
    readable_bytes = sum(
        path.stat().st_size for path in stored_paths
        if workspace.run_program(["cat", path], user_id=OTHER_USER_ID).returncode == 0)
    return readable_bytes > 0, (f"of stored_file_count={len(stored_paths)}, another user reads "
                                f"size_bytes={readable_bytes}")


run_scenario(check_stored_runs)
