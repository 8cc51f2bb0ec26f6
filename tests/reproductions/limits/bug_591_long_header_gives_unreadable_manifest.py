"""A CSV header below the 1 MiB limit gives a job that succeeds with an unreadable manifest.

The header has 950 KB of quoted names, which JSON escapes enlarge beyond 1 MiB. With --control, the
names have no quotes.
"""

import json

from common import run_check, write_file
from harness import Cluster, require_success, run_rangesort

COLUMN_COUNT = 95_000


def check_long_header(is_control):
    name_format = b"cc%06dc" if is_control else b'"c%06d"'
    header = b",".join([b"key"] + [name_format % index for index in range(COLUMN_COUNT)]) + b"\n"
    records = [b"%d" % (index * 7 % 10) + b",1" * COLUMN_COUNT + b"\n" for index in range(10)]
    write_file("input/a.csv", header + b"".join(records))
    with Cluster() as cluster:
        result = run_rangesort("submit", *cluster.options, "--input", "input", "--output", "sorted",
                               "--key", "key", timeout_seconds=30)
        jobs = json.loads(require_success("status", *cluster.options, "--json").stdout)["jobs"]
    state = jobs[0]["state"] if jobs else None
    if state != "succeeded":
        is_refused = not is_control and result.status in (1, 2)
        return not is_refused, f"job state={state} status={result.status} {result.get_error_line()}"
    read = run_rangesort("read", "sorted")
    is_correct = result.status == 0 and read.stdout == header + b"".join(sorted(records))
    return not is_correct, (
        f"job state={state}, submit status={result.status} after {result.wall_seconds:.0f} s, "
        f"read status={read.status} {read.get_error_line()}")


run_check(check_long_header)
