"""Bug 231: two nights precede the first partition, and only the nearest is acknowledged.

The control sorts the nearest one.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_partition_states, get_strict_status, make_records, read_labels,
                     run_check, run_program, run_sync)


def check_behaviour():
    for night in NIGHTS:
        upload_file(f"in/{night}/a.dat", make_records(night))
    run_sync("--partition", NIGHTS[2])
    run_sync(statuses=(4,))
    if IS_CONTROL:
        run_sync("--partition", NIGHTS[1])
    else:
        run_program("dataset", "acknowledge", "out", "--file", f"in/{NIGHTS[1]}")
    result = run_sync(statuses=None)
    labels = read_labels("out")
    return result.returncode == 0 and NIGHTS[0] not in labels, (
        f"sync status={result.returncode}, has a notice={'precede' in result.stderr}, "
        f"partitions={get_partition_states()}, read --strict={get_strict_status('out')}, "
        f"records={labels}")


run_check(check_behaviour)
