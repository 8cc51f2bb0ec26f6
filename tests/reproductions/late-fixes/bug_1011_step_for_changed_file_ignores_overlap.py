"""Bug 1011: `a.dat` was replaced by its grown copy `b.dat`, and then grows itself. Its step adds it
without a check or a warning that it overlaps `b.dat`, so the shared records are in the dataset
twice, and `read --strict` passes.

In the control, the new content of `a.dat` shares no records with `b.dat`.
"""

import json
import shlex

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_step, run_sync)


def check_behaviour():
    original = make_records("original")
    upload_file(f"in/{NIGHTS[0]}/a.dat", original)
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/b.dat", original + make_records("second", 100))
    run_sync(statuses=(4,))
    run_step("overlapping", "replace")
    upload_file(f"in/{NIGHTS[0]}/a.dat",
                (make_records("other") if IS_CONTROL else original) + make_records("third", 100))
    run_sync(statuses=(4,))
    report = json.loads(run_program("dataset", "status", "out", "--json", statuses=(0, 4)).stdout)
    step = next((step for step in report["partitions"][0]["pending_files"][0]["steps"]
                 if step["outcome"] != "keep" and "twice" not in step["effect"]), None)
    if step is None:
        return False, "each step that adds the file warns of repeated records"
    for command in step["commands"]:
        run_program(*shlex.split(command)[1:], statuses=None)
    labels = read_labels("out")
    return (max(labels.values()) > 500,
            f"effect={step['effect']!r}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
