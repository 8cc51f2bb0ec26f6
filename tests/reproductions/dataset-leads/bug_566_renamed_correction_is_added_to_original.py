"""Bug 232: a file is deleted, and its correction has another name and a new amount in every record.

The control keeps the name.
"""
# state: fixed

import os

from common import IS_CONTROL, upload_file
from harness import NIGHTS, run_check, run_program, run_sync


def check_behaviour():
    def format_rows(rate):
        return "id,cents\n" + "".join(f"P{index:05},{index * rate + rate}\n"
                                      for index in range(1000))

    upload_file(f"in/{NIGHTS[0]}/a.csv", format_rows(10))
    run_sync(format_options=("--key", "id"))
    os.remove(f"in/{NIGHTS[0]}/a.csv")
    upload_file(f"in/{NIGHTS[0]}/{'a' if IS_CONTROL else 'a-corrected'}.csv", format_rows(11))
    status = run_sync("--changed-files", "replace", format_options=("--key", "id"),
                      statuses=None).returncode
    row_count = len(run_program("read", "out", "--no-header").stdout.splitlines())
    return status == 0 and row_count != 1000, (
        f"sync status={status}, row_count={row_count} for 1000 parcels")


run_check(check_behaviour)
