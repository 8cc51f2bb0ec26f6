"""A night that had no output at the adoption is acknowledged, and later gets a late file.

The control expires that night instead, which reports the late file.
"""

import os

from common import IS_CONTROL, upload_file
from harness import (FIXED_OPTIONS, LOCAL_OPTIONS, NIGHTS, get_partition_states, get_strict_status,
                     make_records, read_labels, run_check, run_program, run_sync)


def check_behaviour():
    os.mkdir("out")
    for night in NIGHTS:
        upload_file(f"in/{night}/a.dat", make_records(night))
        if night != NIGHTS[1]:
            run_program("sort", "--input", f"in/{night}", "--output", f"out/{night}",
                        *FIXED_OPTIONS, *LOCAL_OPTIONS)
    run_program("dataset", "init", "out")
    run_sync(statuses=(4,))
    if IS_CONTROL:
        run_program("dataset", "expire", "out", "--partition", NIGHTS[1])
    else:
        run_program("dataset", "acknowledge", "out", "--file", f"in/{NIGHTS[1]}")
    run_sync()
    upload_file(f"in/{NIGHTS[1]}/late.dat", make_records("late"))
    result = run_sync(statuses=None)
    labels = read_labels("out")
    return result.returncode == 0 and "late" not in labels, (
        f"sync status={result.returncode}, has a message={bool(result.stderr)}, records={labels}, "
        f"state={get_partition_states()[NIGHTS[1]]}, read --strict={get_strict_status('out')}")


run_check(check_behaviour)
