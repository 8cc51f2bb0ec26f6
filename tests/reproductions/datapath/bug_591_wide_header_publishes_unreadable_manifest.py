"""A job that accepts a CSV header must publish an output that `read` accepts.

The trigger is a header of 55,000 quoted names in 990,002 bytes, which exceeds 1 MiB once its quotes
are escaped in JSON. The control has the same names without quotes.
"""

import os

from common import SetupError, run_check, write_file
from harness import run_rangesort, sort_csv_rows

COLUMN_COUNT = 55_000


def check_wide_header(is_control):
    name_format = b"GENE%011d" if is_control else b'"GENE%011d"'
    header = b"k," + b",".join(name_format % index for index in range(COLUMN_COUNT)) + b"\n"
    rows = [b"%d" % (index * 7 % 20) + b",1" * COLUMN_COUNT + b"\n" for index in range(20)]
    write_file("matrix.csv", header + b"".join(rows))
    result = run_rangesort("sort", "--input", "matrix.csv", "--output", "sorted", "--key",
                                   "k:int", "--workers", 1)
    if not os.path.exists("sorted/_manifest.json"):
        if result.has_timed_out or result.exit_status not in (1, 2):
            raise SetupError(f"exit_status={result.exit_status} without an output")
        return False, f"refused with exit_status={result.exit_status}, and nothing is published"
    read = run_rangesort("read", "sorted")
    is_correct = read.exit_status == 0 and read.output == header + b"".join(
        sort_csv_rows(rows))
    return (not is_correct,
            f"header_bytes={len(header)} "
            f"sort_exit_status={result.exit_status} read_exit_status={read.exit_status} "
            + read.find_line("rangesort:"))


run_check(check_wide_header)
