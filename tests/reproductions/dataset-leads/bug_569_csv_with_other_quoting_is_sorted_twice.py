"""A CSV file is saved again with every field quoted, and sent on the next night.

The control keeps the quoting.
"""

import csv
import io

from common import IS_CONTROL, upload_file
from harness import NIGHTS, get_strict_status, run_check, run_program, run_sync


def format_rows(rows, quoting):
    text = io.StringIO()
    csv.writer(text, quoting=quoting, lineterminator="\n").writerows(rows)
    return text.getvalue()


def check_behaviour():
    rows = [("id", "depot", "cents")] + [
        (f"P{index:06}", "Lyon", index * 7) for index in range(2000)]
    options = ("--key", "id")
    upload_file(f"in/{NIGHTS[0]}/a.csv", format_rows(rows, csv.QUOTE_MINIMAL))
    run_sync(format_options=options)
    upload_file(f"in/{NIGHTS[1]}/a.csv",
                format_rows(rows, csv.QUOTE_MINIMAL if IS_CONTROL else csv.QUOTE_ALL))
    status = run_sync(format_options=options, statuses=None).returncode
    row_count = len(run_program("read", "out", "--no-header").stdout.splitlines())
    return status == 0 and row_count != 2000, (
        f"sync status={status}, row_count={row_count} of 2000, read "
        f"--strict={get_strict_status('out')}")


run_check(check_behaviour)
