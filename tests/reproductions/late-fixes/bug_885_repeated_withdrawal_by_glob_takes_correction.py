"""Bug 885: the withdrawal of a glob is repeated after a sync has sorted a file's correction. It
withdraws that too, and `read --strict` passes.

--directory withdraws the file's directory instead. The control does not repeat the withdrawal.
"""
# variant: --directory

import os
import sys

from common import IS_CONTROL, require, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


def check_behaviour():
    directory = os.path.abspath(f"in/{NIGHTS[0]}/depot")
    withdrawal = ("dataset", "withdraw", "out", "--file",
                  directory if "--directory" in sys.argv else f"{directory}/*.dat")
    upload_file(f"{directory}/a.dat", make_records("original"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("other"))
    run_sync(input_url="in/{date}")
    run_program(*withdrawal)
    upload_file(f"{directory}/a.dat", make_records("corrected"))
    run_sync("--changed-files", "replace", input_url="in/{date}")
    labels = read_labels("out")
    require(labels == {"corrected": 500, "other": 500}, f"after the correction, labels={labels}")
    if not IS_CONTROL:
        run_program(*withdrawal, statuses=None)
    labels, status = read_labels("out"), get_strict_status("out")
    return "corrected" not in labels and status == 0, f"strict_status={status}, labels={labels}"


run_check(check_behaviour)
