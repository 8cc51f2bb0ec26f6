"""`cat a.csv.gz b.csv.gz` has a second header. The control names the two files."""

import gzip

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    members = [gzip.compress(("\ufeffid,cents\n" + "".join(
        f"{name}{index},{index}\n" for index in range(100))).encode()) for name in "ab"]
    for index, content in enumerate(members if IS_CONTROL else [b"".join(members)]):
        upload_file(f"in/{index}.csv.gz", content)
    result = run_program("sort", "--input", "in", "--output", "out", "--key", "id", *LOCAL_OPTIONS,
                         statuses=None)
    if result.returncode != 0 or "warning" in result.stderr:
        return False, f"sort status={result.returncode}: {result.stderr.splitlines()[-1]}"
    rows = run_program("read", "out", "--no-header", "--strict").stdout.splitlines()
    return len(rows) != 200, (
        f"sort status=0 without a warning, row_count={len(rows)} of 200, last row={rows[-1]}")


run_check(check_behaviour)
