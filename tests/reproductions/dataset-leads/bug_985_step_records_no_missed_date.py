"""Bug 985: a printed step that commits the night after a gap records no `missed` date, so
`--strict` passes without a night.

The control repeats the nightly command instead of the step.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, Cluster, get_partition_states, get_strict_status, make_records,
                     run_check, run_step)


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    cluster.run_nightly(NIGHTS[2], statuses=(2,))
    upload_file(f"in/{NIGHTS[2]}/c.dat", make_records("third"))
    if IS_CONTROL:
        statuses = [cluster.run_nightly(NIGHTS[2], statuses=None).returncode]
    else:
        statuses = run_step("missed", "add")
    strict_status = get_strict_status("out")
    return strict_status == 0, (
        f"statuses={statuses}, strict_status={strict_status}, states={get_partition_states()}")


run_check(check_behaviour)
