"""The first /api/status after an idle period has the nights of the previous request.

The control polls during that period.
"""

import time

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_partition_states, make_records, run_check


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    cluster.fetch_current_status()
    time.sleep(2)
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second"))
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("cut")[:-50])
    cluster.run_nightly(NIGHTS[1], "--max-bad-files", "1", statuses=(4,))
    for _ in range(10):
        time.sleep(1)
        if IS_CONTROL:
            cluster.fetch_status()
    status = cluster.fetch_status()
    dataset = status["datasets"][0]
    states = {entry["name"]: entry["state"] for entry in dataset["partitions"]}
    expected = get_partition_states()
    return states != expected, (
        f"10 s after the commit, /api/status has version={dataset['version']}, "
        f"partitions={states}, pending_file_count={dataset['pending_file_count']}; dataset status "
        f"has {expected}")


run_check(check_behaviour)
