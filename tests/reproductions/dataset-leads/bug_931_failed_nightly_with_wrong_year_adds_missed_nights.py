"""Bug 931: a nightly command with last year's date fails, and every date since is `missed`.

The control has no such command.
"""

from common import IS_CONTROL, upload_file
from harness import Cluster, get_partition_states, make_records, run_check


def check_behaviour():
    cluster = Cluster()
    upload_file("in/2027-01-01/a.dat", make_records("first"))
    cluster.run_nightly("2027-01-01")
    upload_file("in/2027-01-02/a.dat", make_records("second"))
    if not IS_CONTROL:
        cluster.run_nightly("2026-01-02", statuses=(2,))
    status = cluster.run_nightly("2027-01-02", statuses=None).returncode
    partition_count = len(get_partition_states())
    return partition_count > 3, f"nightly status={status}, partition_count={partition_count}"


run_check(check_behaviour)
