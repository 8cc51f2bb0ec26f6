"""Bug 1030: an outdated `replace` step is refused, because its file overlaps a live source. The
next plain sync adds that file all the same, and the dataset has its records twice.

The file's partition has no output, except with --sorted-night. The control
does not run the outdated step.
"""
# variant: --sorted-night

import json
import shlex
import sys

from common import IS_CONTROL, require, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


def run_commands(commands):
    return [run_program(*shlex.split(command)[1:], statuses=None).returncode
            for command in commands]


def check_behaviour():
    original = make_records("original")
    upload_file(f"in/{NIGHTS[0]}/a.dat", original)
    if "--sorted-night" in sys.argv:
        upload_file(f"in/{NIGHTS[1]}/other.dat", make_records("other"))
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/b.dat", original + make_records("first", 10))
    upload_file(f"in/{NIGHTS[1]}/c.dat", original + make_records("second", 10))
    run_sync(statuses=(4,))
    report = json.loads(run_program("dataset", "status", "out", "--json").stdout)
    first_step, second_step = (
        step["commands"] for partition in report["partitions"]
        for entry in partition["pending_files"] for step in entry["steps"]
        if step["outcome"] == "replace")
    run_commands(first_step)
    statuses = [] if IS_CONTROL else run_commands(second_step)
    labels = read_labels("out")
    require(labels["original"] == 500 and "second" not in labels, f"after steps, labels={labels}")
    sync_status = run_sync(statuses=(0, 4)).returncode
    labels = read_labels("out")
    return (labels["original"] > 500,
            f"step_statuses={statuses}, sync_status={sync_status}, "
            f"strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
