"""Bug 986: while a failed job's transaction is open, a command that finds no coordinator records
no `--exclude`, and the next night's command sorts the excluded file.

The control has no failed job.
"""

import gzip
import os

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, NIGHTS, Cluster, find_free_address, make_records, read_labels,
                     run_check, run_program)


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("second"))
    upload_file(f"in/{NIGHTS[1]}/test.dat", make_records("excluded"))
    if not IS_CONTROL:
        content = bytearray(gzip.compress(make_records("other", 5000)))
        content[-6] ^= 1  # In the CRC, so only a map finds the damage.
        upload_file(f"in/{NIGHTS[1]}/bad.dat.gz", bytes(content))
        cluster.run_nightly(NIGHTS[1], statuses=(1,))
        os.remove(f"in/{NIGHTS[1]}/bad.dat.gz")
    run_program("dataset", "nightly", "--coordinator", find_free_address(), "--timeout", "2s",
                "--input", f"in/{NIGHTS[1]}", "--output", f"out/{NIGHTS[1]}", *FIXED_OPTIONS,
                "--exclude", "test.dat", statuses=(3,),
                variables={"RANGESORT_NIGHTLY_ATTEMPTS": "1"})
    upload_file(f"in/{NIGHTS[2]}/c.dat", make_records("third"))
    status = cluster.run_nightly(NIGHTS[2], statuses=None).returncode
    labels = read_labels("out")
    return "excluded" in labels, f"status={status}, labels={labels}"


run_check(check_behaviour)
