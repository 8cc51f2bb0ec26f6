"""Bug 1012: a pending file overlaps a source of another night, which is then corrected by its
printed step. The file's new `add` step has no warning, although the correction has the same
records. They are then in the dataset twice, and `read --strict` passes.

The control syncs all nights before it asks for the step.
"""

import json
import shlex

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_step, run_sync)


def check_behaviour():
    original = make_records("original")
    upload_file(f"in/{NIGHTS[0]}/a.dat", original)
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("other"))
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/a.dat", original + make_records("second", 50))
    upload_file(f"in/{NIGHTS[1]}/resent.dat", original + make_records("third", 100))
    run_sync(statuses=(4,))
    run_step("changed", "replace")
    if IS_CONTROL:
        run_sync(statuses=(4,))
    report = json.loads(run_program("dataset", "status", "out", "--json", statuses=(0, 4)).stdout)
    step = next((step for step in report["partitions"][1]["pending_files"][0]["steps"]
                 if step["outcome"] != "keep" and "twice" not in step["effect"]), None)
    if step is None:
        return False, "each step that adds the file warns of repeated records"
    for command in step["commands"]:
        run_program(*shlex.split(command)[1:], statuses=None)
    labels = read_labels("out")
    return (max(labels.values()) > 500,
            f"effect={step['effect']!r}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
