"""Bug 936: a night with a wrong count is given up, and each later night's command exits with 2.

The control accepts the count.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, make_records, run_check, run_step


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second"))
    cluster.run_nightly(NIGHTS[1], "--expect-records", "600", statuses=(2,))
    run_step("missed", "add" if IS_CONTROL else "keep")
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    status = cluster.run_nightly(NIGHTS[2], statuses=None).returncode
    return status != 0, f"nightly status={status}"


run_check(check_behaviour)
