"""NIGHTLY_INPUT changes to new storage, and a late file of an earlier night arrives there.

Control: the input directory stays the same.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import count_common_records


def check_late_file(workspace):
    workspace.start_cluster()
    new_root = "scans" if IS_CONTROL else "new-scans"

    def sort_night(root, night, expected_status=0):
        workspace.write_file(f"{root}/{night}/depot-1.dat", seed=night)
        return workspace.run_nightly(f"{root}/{night}", f"sorted/{night}",
                                     expected_status=expected_status)

    sort_night("scans", "2027-03-01")
    sort_night(new_root, "2027-03-02")
    late_records = workspace.write_file(f"{new_root}/2027-03-01/depot-2.dat", seed="late")
    statuses = [sort_night(new_root, night, expected_status=None).returncode
                for night in ("2027-03-03", "2027-03-04")]
    strict_status = workspace.run_command("read", "sorted", "--strict",
                                          expected_status=None).returncode
    late_count = count_common_records(workspace.read_records("sorted"), late_records)
    return (late_count < len(late_records) and statuses[-1] == 0,
            f"nightly exit statuses {statuses}, read --strict exit status {strict_status}; the "
            f"dataset has {late_count} of the late file's {len(late_records)} records")


run_check(check_late_file)
