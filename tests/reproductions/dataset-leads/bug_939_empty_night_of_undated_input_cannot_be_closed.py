"""Bug 939: the only printed step for an empty night of an undated input exits with 4 and commits
nothing.

The control runs the step before the next night.
"""

import os

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, NIGHTS, Cluster, get_strict_status, make_records, run_check,
                     run_program, run_step)


def check_behaviour():
    def run_nightly(night, statuses=(0,)):
        run_program("dataset", "nightly", "--coordinator", cluster.address, "--input", "inbox",
                    "--output", f"out/{night}", *FIXED_OPTIONS, statuses=statuses)

    cluster = Cluster()
    upload_file("inbox/a.dat", make_records("first"))
    run_nightly(NIGHTS[0])
    os.remove("inbox/a.dat")
    run_nightly(NIGHTS[1], statuses=(2,))
    if not IS_CONTROL:
        upload_file("inbox/c.dat", make_records("third"))
        run_nightly(NIGHTS[2], statuses=(0, 4))
    statuses = run_step("missed", "add")
    strict_status = get_strict_status("out")
    return strict_status != 0, f"step statuses={statuses}, strict_status={strict_status}"


run_check(check_behaviour)
