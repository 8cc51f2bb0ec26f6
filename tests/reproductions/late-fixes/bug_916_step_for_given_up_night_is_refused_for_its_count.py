"""Bug 916: the step that is printed for a given-up night is refused for the recorded count.

The control gives up a night without files.
"""

import re
import shlex

from common import IS_CONTROL, require, upload_file
from harness import NIGHTS, Cluster, get_strict_status, make_records, run_check, run_program


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    if not IS_CONTROL:
        upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second"))
    cluster.run_nightly(NIGHTS[1], "--expect-records", "600", statuses=(2,))
    run_program("dataset", "acknowledge", "out", "--file", f"in/{NIGHTS[1]}")
    report = run_program("dataset", "status", "out", statuses=(0, 4)).stdout.decode()
    step = re.search(r"`rangesort (dataset sync .*?)`", report)
    require(step, f"no step in report={report}")
    status = run_program(*shlex.split(step[1]), statuses=None).returncode
    return status != 0, f"step={step[1]} status={status}, strict_status={get_strict_status('out')}"


run_check(check_behaviour)
