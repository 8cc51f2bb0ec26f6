"""The dataset has only the undated partition `backfill`, and a night gets one of its files again.

The control gives that partition a date.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, Cluster, get_strict_status, make_records, read_labels, run_check,
                     run_sync)


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{'2027-02-28' if IS_CONTROL else 'backfill'}/a.dat", make_records("resent"))
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("resent"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("new"))
    status = cluster.run_nightly(NIGHTS[0], statuses=None).returncode
    if status != 0:
        return False, f"nightly status={status}"
    labels = read_labels("out", "--partition", NIGHTS[0], "--strict")
    return "resent" in labels, (f"nightly status=0, the night has records={labels}, "
                                f"read of the root status={get_strict_status('out')}")


run_check(check_behaviour)
