"""A corrected source stays through its alias, and an export is verified with `--input`.

The control has no alias.
"""

import json
import os

from common import IS_CONTROL, upload_file
from harness import (LOCAL_OPTIONS, NIGHTS, make_records, read_labels, run_check, run_program,
                     run_sync)


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("old"))
    upload_file(f"in/{NIGHTS[1]}/b.dat", make_records("other"))
    if not IS_CONTROL:
        upload_file(f"in/{NIGHTS[1]}/copy.dat", make_records("old"))
    run_sync()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("new"))
    if run_sync("--changed-files", "replace", statuses=(0, 4)).returncode == 4:
        run_sync("--allow-overlap", os.path.abspath(f"in/{NIGHTS[0]}/a.dat"))
    run_program("dataset", "export", "out", "--output", "month", "--strict", *LOCAL_OPTIONS)
    root_status = run_program("verify", "out", "--input", "in", statuses=None).returncode
    result = run_program("verify", "month", "--input", "in", "--json", statuses=(0, 1))
    return result.returncode == 1, (
        f"export has records={read_labels('month')}; verify --input of the root "
        f"status={root_status}, of the export status={result.returncode}, "
        f"problems={json.loads(result.stdout)['problems']}")


run_check(check_behaviour)
