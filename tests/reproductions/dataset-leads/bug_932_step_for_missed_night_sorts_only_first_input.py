"""Bug 932: the printed step for a `missed` night sorts only the first of two inputs.

The control repeats the whole command with --partition.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_step,
                     run_sync)


def check_behaviour():
    def sync_depots(*options, statuses=(0,)):
        return run_sync("--input", "south/{date}", *options, input_url="north/{date}",
                        statuses=statuses)

    for night, status in ((NIGHTS[1], 0), (NIGHTS[0], 4)):
        for depot in ("north", "south"):
            upload_file(f"{depot}/{night}/a.dat", make_records(f"{depot}-{night}"))
        sync_depots(statuses=(status,))
    if IS_CONTROL:
        statuses = [sync_depots("--partition", NIGHTS[0]).returncode]
    else:
        statuses = run_step("missed", "add")
    labels = read_labels("out", "--partition", NIGHTS[0])
    return len(labels) != 2, (
        f"step statuses={statuses}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
