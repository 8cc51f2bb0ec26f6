"""Bug 230: under `--corrections rebuild`, the last copy of a source of another night is corrected.

The control has `--corrections retract`.
"""

import json

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_step, run_sync)


def get_version():
    return json.loads(run_program("dataset", "status", "out", "--json",
                                  statuses=(0, 4)).stdout)["version"]


def check_behaviour():
    for night in NIGHTS[:2]:
        upload_file(f"in/{night}/a.dat", make_records("old"))
        upload_file(f"in/{night}/b.dat", make_records(night))
    run_sync("--corrections", "retract" if IS_CONTROL else "rebuild")
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first-new"))
    run_sync("--changed-files", "replace", statuses=(0, 4))
    first_version = get_version()
    upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second-new"))
    run_sync("--changed-files", "replace", statuses=(0, 4))
    strict_statuses = {
        version: get_strict_status("out", "--as-of", version)
        for version in range(first_version,
                             get_version() + 1)
        if len({"old", "second-new"} & read_labels("out", "--as-of", version).keys()) != 1}
    if strict_statuses:
        return True, ("versions with neither or both contents, and their status of read "
                      f"--strict={strict_statuses}")
    step_version = get_version()
    for outcome in ("replace", "add"):  # A correction that has waited must still arrive.
        if get_strict_status("out") != 0:
            run_step("changed", outcome)
    expected_labels = {*NIGHTS[:2], "first-new", "second-new"}
    wrong_versions = [version for version in range(step_version, get_version() + 1)
                      if get_strict_status("out", "--as-of", version) == 0
                      and read_labels("out", "--as-of", version).keys() != expected_labels]
    strict_status = get_strict_status("out")
    return bool(wrong_versions or strict_status), (
        f"after the steps, strict_status={strict_status} wrong_versions={wrong_versions}")


run_check(check_behaviour)
