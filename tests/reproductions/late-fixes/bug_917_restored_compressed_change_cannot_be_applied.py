"""Bug 917: an acknowledged change is compressed and restored, and its step does not apply it.

The control does not compress it.
"""

import gzip
import os

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_program, run_step, run_sync


def check_behaviour():
    path = f"in/{NIGHTS[0]}/a.dat"
    upload_file(path, make_records("old"))
    run_sync()
    upload_file(path, make_records("new"))
    run_sync(statuses=(4,))
    run_step("changed", "keep")
    if not IS_CONTROL:
        os.remove(path)
        path += ".gz"
        upload_file(path, gzip.compress(make_records("new")))
    run_sync()
    run_program("dataset", "restore", "out", "--file", path)
    statuses = run_step("changed", "replace")
    labels = read_labels("out")
    return labels != {"new": 500}, f"step statuses={statuses}, labels={labels}"


run_check(check_behaviour)
