"""Release 1.3 merged January and deleted its nights. `dataset init --expired` names the merge, and
a depot later sends a January file again.

By default the root has no night left at the adoption. With `--other-key-text` it has one, and the
merge's `--key` has the nights' fields without their names.

Control: the root has a night, and the merge has the nights' `--key` text.
"""
# variant: --other-key-text

import shutil
import sys

from common import IS_CONTROL, get_release
from harness import run_check
from workspace import count_common_records

NIGHT_KEY = "parcel_id=0:20,scan_time=20:8:int-be"
HAS_OTHER_KEY_TEXT = "--other-key-text" in sys.argv and not IS_CONTROL
HAS_LIVE_NIGHT = HAS_OTHER_KEY_TEXT or IS_CONTROL


def check_resent_file(workspace):
    def sort_with_old_release(input_url, output_url, key=NIGHT_KEY):
        workspace.run_command("sort", "--input", input_url, "--output", output_url, "--key", key,
                              "--workers", 1, program=get_release("1.3"))

    january_records = workspace.write_file("scans/2027-01-31/depot-1.dat", seed="january")
    sort_with_old_release("scans/2027-01-31", "sorted/2027-01-31")
    sort_with_old_release("sorted/2027-01-*", "monthly/2027-01",
                          "0:20,20:8:int-be" if HAS_OTHER_KEY_TEXT else NIGHT_KEY)
    for name in ("scans", "sorted"):
        shutil.rmtree(workspace.directory / name / "2027-01-31")
    if HAS_LIVE_NIGHT:
        workspace.write_file("scans/2027-02-01/depot-1.dat", seed="february 1")
        sort_with_old_release("scans/2027-02-01", "sorted/2027-02-01")
    result = workspace.run_command("dataset", "init", "sorted", "--expired", "monthly/2027-01",
                                   expected_status=None)
    if result.returncode != 0:
        return False, f"dataset init exits with status {result.returncode}"
    workspace.start_cluster()
    workspace.write_file("scans/2027-02-02/depot-1.dat", seed="february 2")
    workspace.write_file("scans/2027-02-02/depot-1-january.dat", seed="january")
    result = workspace.run_nightly("scans/2027-02-02", "sorted/2027-02-02", "--key", NIGHT_KEY,
                                   expected_status=None)
    count = count_common_records(workspace.read_records("sorted"), january_records)
    return (count > 0, f"nightly exit status {result.returncode}; the new night has {count} of the "
                       f"expired month's {len(january_records)} records")


run_check(check_resent_file)
