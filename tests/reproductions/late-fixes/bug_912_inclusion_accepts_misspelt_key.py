"""Bug 912: with --include for the files' names, a misspelt key leaves one record of 1,000.

The control has no --include.
"""

import json

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    upload_file("in/a.json", "".join(f"{json.dumps({'id': index})}\n" for index in range(1000)))
    options = ["--input-format", "jsonl"] if IS_CONTROL else ["--include", "*.json"]
    status = run_program("sort", "--input", "in", "--output", "out", "--key", "idd:int", "--unique",
                         "idd", *options, *LOCAL_OPTIONS, statuses=None).returncode
    record_count = run_program("read", "out", statuses=None).stdout.count(b"\n")
    return status == 0, f"sort status={status}, record_count={record_count}"


run_check(check_behaviour)
