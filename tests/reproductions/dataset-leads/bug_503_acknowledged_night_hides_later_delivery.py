"""A refused night is removed and acknowledged. It is then delivered again, with one bad file.

The control does not acknowledge it. With `--late-file`, the first bad file stays, and good files
arrive beside it.
"""
# variant: --late-file

import os
import sys

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, Cluster, get_partition_states, get_strict_status, make_records,
                     read_labels, run_check, run_program, run_sync)


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    night, keeps_bad_file = NIGHTS[1], "--late-file" in sys.argv
    upload_file(f"in/{night}/junk.dat", make_records("junk")[:-50])
    cluster.run_nightly(night, statuses=(2,))
    if not keeps_bad_file:
        os.remove(f"in/{night}/junk.dat")
    if not IS_CONTROL:
        run_program("dataset", "acknowledge", "out", "--file", f"in/{night}")
    for index in range(5):
        upload_file(f"in/{night}/depot-{index}.dat", make_records(f"depot-{index}"))
    if not keeps_bad_file:
        upload_file(f"in/{night}/depot-5.dat", make_records("depot-5")[:-50])
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    results = [cluster.run_nightly(NIGHTS[2], statuses=None),
               run_sync("--coordinator", cluster.address, statuses=None)]
    statuses = [result.returncode for result in results]
    cluster.fetch_current_status()
    metrics = cluster.sum_metrics("dataset_pending_files", "dataset_incomplete_partitions")
    strict_status = get_strict_status("out")
    record_count = sum(count for label, count in read_labels("out").items()
                       if label.startswith("depot"))
    return record_count < 2500 and (0 in statuses or strict_status == 0), (
        f"nightly and sync statuses={statuses}, mention the night={night in results[0].stderr}, "
        f"record_count={record_count} of 2500 in good files, "
        f"state={get_partition_states()[night]}, read --strict={strict_status}, metrics={metrics}")


run_check(check_behaviour)
