"""Bug 914: a night with a resent file and --expect-records is sorted by none of its steps.

In the control, the second file is new.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync

MAX_STEP_COUNT = 4


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    run_sync()
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("other" if IS_CONTROL else "first"))
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("second"))
    statuses = [run_sync("--expect-records", "1000", statuses=None).returncode,
                run_sync(statuses=None).returncode]
    for _ in range(MAX_STEP_COUNT):
        if statuses[-1] != 0:
            statuses += run_step("missed", "add")
    labels = read_labels("out")
    return "second" not in labels, f"statuses={statuses}, labels={labels}"


run_check(check_behaviour)
