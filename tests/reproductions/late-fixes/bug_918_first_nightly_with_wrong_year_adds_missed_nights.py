"""Bug 918: the first nightly command has last year's date, and the next adds 361 missed nights.

In the control, that command is the second.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_partition_states, make_records, run_check


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    if IS_CONTROL:
        cluster.run_nightly(NIGHTS[0])
    cluster.run_nightly("2026-03-04", statuses=(2,))
    status = cluster.run_nightly(NIGHTS[0], statuses=(0, 4)).returncode
    partition_count = len(get_partition_states())
    return partition_count > 2, f"nightly status={status}, partition_count={partition_count}"


run_check(check_behaviour)
