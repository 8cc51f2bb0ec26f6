"""Bug 1010: a late file has the records of two sorted files. Its `replace` step withdraws only the
first of them, so the records of the second are in the dataset twice, and `read --strict` passes.

In the control, the late file has the records of one sorted file.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_step,
                     run_sync)


def check_behaviour():
    morning, evening = make_records("morning"), make_records("evening")
    upload_file(f"in/{NIGHTS[0]}/a.dat", morning)
    upload_file(f"in/{NIGHTS[0]}/b.dat", evening)
    run_sync()
    resent = morning if IS_CONTROL else morning + evening
    upload_file(f"in/{NIGHTS[0]}/day.dat", resent + make_records("rest", 100))
    run_sync(statuses=(4,))
    try:
        statuses = run_step("overlapping", "replace")
    except StopIteration:
        return False, "the file has no `replace` step"
    labels = read_labels("out")
    return (max(labels.values()) > 500,
            f"step_statuses={statuses}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
