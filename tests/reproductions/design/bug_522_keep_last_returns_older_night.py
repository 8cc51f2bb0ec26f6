"""With `{-month}` in --output, `--keep last` takes September for later than October.

The control uses `{month}`.
"""

from common import run_check
from harness import WORKER_OPTIONS, read_lines, require_success, write_lines


def check_order(is_control):
    month = "{month}" if is_control else "{-month}"
    write_lines("in/2027-09-30/scans.csv", ["id,status", "P1,in_transit"])
    write_lines("in/2027-10-01/scans.csv", ["id,status", "P1,delivered"])
    require_success("dataset", "sync", *WORKER_OPTIONS, "--input", "in/{date}", "--key", "id",
                    "--output", f"sorted/{{year}}/{month}/{{date}}")
    options = ["--unique", "id", "--keep", "last"]
    read_records = read_lines("sorted", *options)
    require_success("dataset", "export", "sorted", "--output", "latest", *WORKER_OPTIONS, *options)
    exported_records = read_lines("latest")
    expected = ["P1,delivered"]
    return (read_records != expected or exported_records != expected,
            f"expected={expected} read={read_records} export={exported_records}")


run_check(check_order)
