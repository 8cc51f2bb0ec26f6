"""--max-bad-files omits a file over --max-bad-records only if one map sees enough of its defects.

The same file is sorted raw, which divides it among maps, and as gzip, which does not. In the
control its bad records are adjacent.
"""

import gzip
from pathlib import Path

from common import run_check
from harness import run_rangesort, write_lines

RECORD_COUNT = 160_000
BAD_RECORD_COUNT = 8


def check_limits(is_control):
    distance = 1 if is_control else RECORD_COUNT // BAD_RECORD_COUNT
    bad_indexes = range(7, 7 + BAD_RECORD_COUNT * distance, distance)
    lines = ["id,text", *("x,bad" if index in bad_indexes else f"{index},{'b' * 80}"
                          for index in range(RECORD_COUNT))]
    for directory in ("raw", "gzip"):
        write_lines(f"{directory}/a.csv", ["id,text", "1,a"])
    write_lines("raw/b.csv", lines)
    Path("gzip/b.csv.gz").write_bytes(gzip.compress(Path("raw/b.csv").read_bytes(), 1))
    statuses = {directory: run_rangesort(
        "sort", "--workers", 2, "--memory", "16MiB", "--input", directory, "--output",
        f"{directory}-sorted", "--key", "id:int", "--max-bad-files", 1, "--max-bad-records",
        5).returncode for directory in ("raw", "gzip")}
    return statuses["raw"] != statuses["gzip"], f"exit statuses for equal records: {statuses}"


run_check(check_limits)
