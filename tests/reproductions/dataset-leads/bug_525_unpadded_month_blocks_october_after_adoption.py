"""After the adoption of `2027/9/2027-09-30`, the sync calls the night of 1 October missed.

The control has `{month}`.
"""

import os

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, LOCAL_OPTIONS, get_partition_states, make_records, read_labels,
                     run_check, run_program, run_sync)


def check_behaviour():
    month, placeholder = ("09", "{month}") if IS_CONTROL else ("9", "{-month}")
    upload_file("in/2027-09-30/a.dat", make_records("september"))
    os.makedirs(f"out/2027/{month}")
    run_program("sort", "--input", "in/2027-09-30", "--output", f"out/2027/{month}/2027-09-30",
                *FIXED_OPTIONS, *LOCAL_OPTIONS)
    run_program("dataset", "init", "out")
    upload_file("in/2027-10-01/a.dat", make_records("october"))
    status = run_sync(input_url="in/{date}", output_url=f"out/{{year}}/{placeholder}/{{date}}",
                      statuses=None).returncode
    labels = read_labels("out")
    return "october" not in labels, (
        f"sync status={status}, records={labels}, partitions={get_partition_states()}")


run_check(check_behaviour)
