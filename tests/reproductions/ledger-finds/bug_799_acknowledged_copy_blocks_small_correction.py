"""An acknowledged cut copy blocks a correction of its original, and the advised step sorts both.

--control: the copy's name follows the original's, instead of preceding it.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import make_records


def check_correction(workspace):
    records = make_records(1, 1000)
    copy_name = "depot_copy.dat" if IS_CONTROL else "depot (1).dat"
    workspace.write_file("depot.dat", records)
    workspace.run_sync()
    workspace.write_file(copy_name, records[:600])
    workspace.run_sync(expected_status=4)
    workspace.run_command("dataset", "acknowledge", "out", "--file", workspace.get_path(copy_name))
    corrected = records[:-1] + make_records(2, 1)
    workspace.write_file("depot.dat", corrected)
    exit_statuses = [workspace.run_sync("--changed-files", "replace", expected_status=None)]
    if exit_statuses[0]:
        exit_statuses.append(workspace.run_sync(
            "--changed-files", "replace", "--allow-overlap", "depot.dat", expected_status=None))
    result = sorted(workspace.read_records())
    is_correct = result == sorted(corrected) or (result == sorted(records)
                                                 and exit_statuses[-1] != 0)
    return not is_correct, (
        f"exit_statuses={exit_statuses}, record_count={len(result)}, expected=1000")


run_check(check_correction)
