"""A partition that lacks an optional key field cannot be exported if it has a record over 128 KiB.

The control's records are all short.
"""

import json

from common import run_check
from harness import read_lines, require_success, run_rangesort, write_lines


def check_export(is_control):
    records = [{"id": 1, "note": "x" * (100 if is_control else 200_000)}, {"id": 2}]
    write_lines("in/2027-03-01/scans.jsonl", map(json.dumps, records))
    require_success("dataset", "sync", "--workers", 1, "--input", "in/{partition}", "--output",
                    "sorted", "--key", "id:int,return_time:timestamp", "--include", "scans.jsonl")
    export = run_rangesort("dataset", "export", "sorted", "--output", "exported", "--workers", 1)
    is_equal = export.returncode == 0 and read_lines("exported") == read_lines("sorted")
    cause = [line.split(": ")[-1] for line in export.stderr.splitlines() if "  error " in line]
    return not is_equal, f"export status={export.returncode} {cause}"


run_check(check_export)
