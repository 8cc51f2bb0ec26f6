"""Bug 933: a gap is closed by its printed step, and a later delivery for it lacks the file whose
name another night has excluded.

The control closes the gap with its own nightly command.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, Cluster, get_strict_status, make_records, read_labels, run_check,
                     run_step)


def check_behaviour():
    def deliver_night(night):
        for name in ("a", "b"):
            upload_file(f"in/{night}/{name}.dat", make_records(f"{name}-{night}"))

    cluster = Cluster()
    deliver_night(NIGHTS[0])
    cluster.run_nightly(NIGHTS[0])
    deliver_night(NIGHTS[2])
    cluster.run_nightly(NIGHTS[2], "--exclude", "a.dat", statuses=(4,))
    if IS_CONTROL:
        cluster.run_nightly(NIGHTS[1], "--allow-empty")
    else:
        run_step("missed", "add")
    deliver_night(NIGHTS[1])
    status = cluster.run_nightly(NIGHTS[1], statuses=None).returncode
    labels = read_labels("out", "--partition", NIGHTS[1])
    return len(labels) != 2, (
        f"nightly status={status}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
