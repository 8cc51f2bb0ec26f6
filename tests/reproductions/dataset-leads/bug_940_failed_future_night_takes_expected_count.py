"""Bug 940: a nightly command with a mistyped, later date fails, and the next sync publishes a
night that lacks records despite --expect-records.

The control has no such command.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, make_records, read_labels, run_check, run_sync


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    if not IS_CONTROL:
        cluster.run_nightly("2027-03-20", statuses=(2,))
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("incomplete"))
    status = run_sync("--expect-records", "1000", input_url="in/{date}", statuses=None).returncode
    labels = read_labels("out")
    return "incomplete" in labels, f"sync status={status}, labels={labels}"


run_check(check_behaviour)
