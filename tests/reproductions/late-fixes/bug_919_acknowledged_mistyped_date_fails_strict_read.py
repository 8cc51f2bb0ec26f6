"""Bug 919: a mistyped future date is acknowledged as the manual says, and --strict keeps failing.

The control has no such date.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_strict_status, make_records, run_check, run_program

MISTYPED_NIGHT = "2027-12-02"


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    if not IS_CONTROL:
        cluster.run_nightly(MISTYPED_NIGHT, statuses=(2,))
        # Release 2.0 has nothing to acknowledge.
        run_program("dataset", "acknowledge", "out", "--file", f"in/{MISTYPED_NIGHT}",
                    statuses=(0, 2))
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second"))
    cluster.run_nightly(NIGHTS[1])
    status = get_strict_status("out")
    return status != 0, f"strict_status={status}"


run_check(check_behaviour)
