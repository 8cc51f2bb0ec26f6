"""Bug 915: every sync excludes test.dat, and the step for a missed night sorts it.

The control has no earlier gap. With --newer-exclusion, the first night lacks the option instead.
"""
# variant: --newer-exclusion

import sys

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync

EARLIER_NIGHT = "2027-02-28"
HAS_NEWER_EXCLUSION = "--newer-exclusion" in sys.argv


def deliver_night(night, status):
    upload_file(f"in/{night}/a.dat", make_records(night))
    upload_file(f"in/{night}/test.dat", make_records(f"test-{night}"))
    run_sync("--exclude", "test.dat", input_url="in/{date}", statuses=(status,))


def check_behaviour():
    if HAS_NEWER_EXCLUSION:
        upload_file(f"in/{NIGHTS[0]}/a.dat", make_records(NIGHTS[0]))
        run_sync(input_url="in/{date}")
    else:
        deliver_night(NIGHTS[0], 0)
    if IS_CONTROL or HAS_NEWER_EXCLUSION:
        deliver_night(NIGHTS[1], 0)
    else:
        deliver_night(NIGHTS[2], 4)
        run_step("missed", "add")
    deliver_night(EARLIER_NIGHT, 4)
    statuses = run_step("missed", "add")
    labels = read_labels("out")
    return f"test-{EARLIER_NIGHT}" in labels, f"step statuses={statuses}, labels={labels}"


run_check(check_behaviour)
