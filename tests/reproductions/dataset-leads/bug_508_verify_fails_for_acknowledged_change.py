"""A sorted file is overwritten, and its `changed` entry is acknowledged.

The control deletes the file.
"""

import json
import os

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, run_check, run_program, run_sync


def check_behaviour():
    path = f"in/{NIGHTS[0]}/a.dat"
    upload_file(path, make_records("old"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("other"))
    run_sync()
    upload_file(path, make_records("new"))
    run_sync(statuses=(4,))
    run_program("dataset", "acknowledge", "out", "--file", path)
    if IS_CONTROL:
        os.remove(path)
    run_sync()
    result = run_program("verify", "out", "--json", statuses=(0, 1))
    report = json.loads(result.stdout)
    is_named = "a.dat" in result.stdout.decode() + result.stderr
    return result.returncode == 1 and not is_named, (
        f"verify status={result.returncode}, names the file={is_named}, "
        f"problems={report['problems']}")


run_check(check_behaviour)
