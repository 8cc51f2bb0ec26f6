"""Two sources of an adopted output of release 1.0 swap their contents.

The control sorts them with this release.
"""

import json
import os

from common import IS_CONTROL, get_release, upload_file
from harness import (FIXED_OPTIONS, LOCAL_OPTIONS, NIGHTS, make_records, read_labels, run_check,
                     run_program, run_sync)


def check_behaviour():
    night = NIGHTS[0]
    contents = [make_records("a", 500), make_records("b", 700)]
    for name, content in zip("ab", contents):
        upload_file(f"in/{night}/{name}.dat", content)
    os.mkdir("out")
    if not IS_CONTROL:
        run_program("sort", "--input", f"in/{night}", "--output", f"out/{night}", *FIXED_OPTIONS,
                    *LOCAL_OPTIONS, program=get_release("1.0"))
        run_program("dataset", "init", "out")
    run_sync()
    for name, content in zip("ba", contents):
        upload_file(f"in/{night}/{name}.dat", content)
    status = run_sync("--changed-files", "replace", statuses=None).returncode
    result = run_program("verify", "out", "--json", statuses=(0, 1))
    return status == 0 and result.returncode == 1, (
        f"sync status={status}, records={read_labels('out')}, verify status={result.returncode}, "
        f"problems={json.loads(result.stdout)['problems']}")


run_check(check_behaviour)
