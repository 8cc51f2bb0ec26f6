"""After `move-input`, a pending file is also pending under its former URL.

--acknowledge-first: the file is acknowledged before the move, and is pending again afterwards.
--control: the input is not moved.
"""
# variant: --acknowledge-first

import sys

from common import IS_CONTROL
from harness import run_check
from workspace import make_records


def check_move(workspace):
    def acknowledge_copy():
        workspace.run_command("dataset", "acknowledge", "out", "--file",
                              workspace.get_path("copy.dat"))

    is_acknowledged_first = "--acknowledge-first" in sys.argv
    records = make_records(1, 1000)
    workspace.write_file("depot.dat", records)
    workspace.run_sync()
    workspace.write_file("copy.dat", records[:600])
    workspace.run_sync(expected_status=4)
    if is_acknowledged_first:
        acknowledge_copy()
    if not IS_CONTROL:
        (workspace.directory / "in").rename(workspace.directory / "moved")
        workspace.input_root = "moved"
        result = workspace.run_command("dataset", "move-input", "out", "--from", "in", "--to",
                                       "moved", expected_status=None)
        if result.returncode == 2 and b"pending" in result.stderr:
            return False, "move-input refuses an input with a pending file"
        result.check_returncode()
    if not is_acknowledged_first:
        workspace.run_sync(expected_status=4)
        acknowledge_copy()
    exit_status = workspace.run_sync(expected_status=None)
    pending_paths = workspace.list_pending_paths()
    return bool(exit_status or pending_paths), (
        f"exit_status={exit_status}, pending_paths={pending_paths}")


run_check(check_move)
