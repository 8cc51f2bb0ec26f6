"""With `{-month}`, 30 September takes the correction of a file of 1 October in an undated input.

The control has `{month}`. With `--withdraw`, the command is a withdrawal from 30 September.
"""
# variant: --withdraw

import sys

from common import IS_CONTROL, upload_file
from harness import (LOCAL_OPTIONS, get_strict_status, make_records, read_labels, run_check,
                     run_program, run_sync)


def check_behaviour():
    output_url = "out/{year}/{month}/{date}" if IS_CONTROL else "out/{year}/{-month}/{date}"
    for night in ("2027-09-30", "2027-10-01"):
        upload_file(f"in/{night}/b.dat", make_records(f"{night}-b"))
        upload_file("inbox/a.dat", make_records(f"{night}-a"))
        run_sync("--input", "inbox", input_url="in/{date}", output_url=output_url)
    upload_file("inbox/a.dat", make_records("2027-10-01-corrected"))
    if "--withdraw" in sys.argv:
        result = run_program("dataset", "withdraw", "out", "--file", "in/2027-09-30/b.dat",
                             "--changed-files", "replace", *LOCAL_OPTIONS, statuses=None)
    else:
        result = run_sync("--changed-files", "replace", input_url="in/{date}",
                          output_url=output_url, statuses=None)
    labels = read_labels("out")
    has_both_contents = {"2027-10-01-a", "2027-10-01-corrected"} <= labels.keys()
    return "2027-09-30-a" not in labels or has_both_contents, (
        f"status={result.returncode}, read --strict={get_strict_status('out')}, records={labels}")


run_check(check_behaviour)
