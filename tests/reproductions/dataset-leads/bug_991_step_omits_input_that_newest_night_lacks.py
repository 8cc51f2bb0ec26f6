"""Bug 991: the step for a missed night leaves out an `--input` for which the newest night has no
directory, exits with 0, and `--strict` passes.

The control gives the newest night both directories.
"""

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_step,
                     run_sync)


def check_behaviour():
    def deliver_files(index, depots=("north", "south")):
        for depot in depots:
            upload_file(f"{depot}/{NIGHTS[index]}/{depot}.dat", make_records(f"{depot}-{index}"))

    deliver_files(0)
    run_sync("--input", "south/{date}", input_url="north/{date}")
    deliver_files(2, ("north", "south") if IS_CONTROL else ("north",))
    run_sync("--input", "south/{date}", input_url="north/{date}", statuses=(4,))
    deliver_files(1)
    statuses = run_step("missed", "add")
    labels, strict_status = read_labels("out"), get_strict_status("out")
    return "south-1" not in labels and strict_status == 0, (
        f"statuses={statuses}, strict_status={strict_status}, labels={labels}")


run_check(check_behaviour)
