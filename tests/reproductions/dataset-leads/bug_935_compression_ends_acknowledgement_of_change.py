"""Bug 935: an old night is compressed in place, and its acknowledged change replaces the records.

The control compresses nothing.
"""

import subprocess

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync


def check_behaviour():
    path = f"in/{NIGHTS[0]}/a.dat"
    upload_file(path, make_records("original"))
    run_sync()
    upload_file(path, make_records("rejected"))
    run_sync(statuses=(4,))
    run_step("changed", "keep")
    run_sync("--changed-files", "replace")
    if not IS_CONTROL:
        subprocess.run(["gzip", path], check=True)
    status = run_sync("--changed-files", "replace", statuses=None).returncode
    labels = read_labels("out")
    return labels != {"original": 500}, f"sync status={status}, labels={labels}"


run_check(check_behaviour)
