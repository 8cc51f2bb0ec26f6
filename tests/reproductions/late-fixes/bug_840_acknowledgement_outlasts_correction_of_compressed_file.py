"""Bug 840: an acknowledged change is compressed and then corrected. When the acknowledged content
returns, no sync reports it.

The control does not compress it.
"""

import gzip
import os

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync


def check_behaviour():
    def deliver_file(label):
        upload_file(path, (bytes if IS_CONTROL else gzip.compress)(make_records(label)))

    path = f"in/{NIGHTS[0]}/a.dat"
    upload_file(path, make_records("old"))
    run_sync()
    upload_file(path, make_records("rejected"))
    run_sync(statuses=(4,))
    run_step("changed", "keep")
    if not IS_CONTROL:
        os.remove(path)
        path += ".gz"
    deliver_file("rejected")
    run_sync()
    deliver_file("corrected")
    run_sync("--changed-files", "replace")
    deliver_file("rejected")
    status = run_sync(statuses=None).returncode
    return status == 0, f"status={status}, labels={read_labels('out')}"


run_check(check_behaviour)
