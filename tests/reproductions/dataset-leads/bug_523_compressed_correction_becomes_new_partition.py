"""With one file for each night and `in/{partition}`, `NAME.dat` is corrected by `NAME.dat.gz`.

The control delivers the correction without compression.
"""

import gzip
import os

from common import IS_CONTROL, upload_file
from harness import NIGHTS, get_partition_states, make_records, read_labels, run_check, run_sync


def check_behaviour():
    path = f"in/{NIGHTS[0]}.dat"
    upload_file(path, make_records("old"))
    run_sync()
    if IS_CONTROL:
        upload_file(path, make_records("new"))
    else:
        os.remove(path)
        upload_file(path + ".gz", gzip.compress(make_records("new")))
    status = run_sync("--changed-files", "replace", statuses=None).returncode
    labels = read_labels("out")
    return status == 0 and labels != {"new": 500}, (
        f"sync status={status}, records={labels}, partitions={get_partition_states()}")


run_check(check_behaviour)
