"""Bug 1031: the pending file of a partition without an output is uploaded again, and then its
outdated `replace` step runs. That adds the file although it overlaps a live source.

In the control, the file is not uploaded again.
"""

import json
import shlex

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


def run_commands(commands):
    return [run_program(*shlex.split(command)[1:], statuses=None).returncode
            for command in commands]


def check_behaviour():
    original = make_records("original")
    second = original + make_records("second", 10)
    upload_file(f"in/{NIGHTS[0]}/a.dat", original)
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/b.dat", original + make_records("first", 10))
    upload_file(f"in/{NIGHTS[1]}/c.dat", second)
    run_sync(statuses=(4,))
    report = json.loads(run_program("dataset", "status", "out", "--json").stdout)
    first_step, second_step = (
        step["commands"] for partition in report["partitions"]
        for entry in partition["pending_files"] for step in entry["steps"]
        if step["outcome"] == "replace")
    run_commands(first_step)
    if not IS_CONTROL:
        upload_file(f"in/{NIGHTS[1]}/c.dat", second + make_records("third", 10))
    statuses = run_commands(second_step)
    labels = read_labels("out")
    return (labels["original"] > 500,
            f"step_statuses={statuses}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
