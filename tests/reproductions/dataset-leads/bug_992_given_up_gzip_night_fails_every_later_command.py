"""Bug 992: after a night of gzip files with a wrong count is given up, each later nightly command
runs its job again and exits with 1.

The control has the file uncompressed.
"""

import gzip

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_partition_states, make_records, run_check, run_step


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    if IS_CONTROL:
        upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("second"))
    else:
        upload_file(f"in/{NIGHTS[1]}/b.dat.gz", gzip.compress(make_records("second")))
    cluster.run_nightly(NIGHTS[1], "--expect-records", "1000", statuses=(1, 2))
    run_step("missed", "keep")
    upload_file(f"in/{NIGHTS[2]}/c.dat", make_records("third"))
    statuses = [cluster.run_nightly(NIGHTS[2], statuses=None).returncode for _ in range(2)]
    return statuses != [0, 0], f"statuses={statuses}, states={get_partition_states()}"


run_check(check_behaviour)
