"""Bug 230: under `--corrections rebuild`, the last copy of a source of another night is corrected.

The control has `--corrections retract`.
"""

import json

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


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
    return bool(strict_statuses), (
        "versions with neither or both contents, and their status of read "
        f"--strict={strict_statuses}")


run_check(check_behaviour)
