"""Bug 913: a skipped copy is sent again unchanged, and verify calls it unsorted.

The control sends the sorted file again.
"""

from common import IS_CONTROL, get_last_line, upload_file
from harness import FIXED_OPTIONS, LOCAL_OPTIONS, make_records, run_check, run_program


def check_behaviour():
    for name in ("a.dat", "b.dat"):
        upload_file(f"in/{name}", make_records("first"))
    run_program("sort", "--input", "in", "--output", "out", "--duplicate-files", "skip",
                *FIXED_OPTIONS, *LOCAL_OPTIONS)
    run_program("verify", "out")
    upload_file("in/a.dat" if IS_CONTROL else "in/b.dat", make_records("first"))
    result = run_program("verify", "out", statuses=None)
    return result.returncode != 0, f"status={result.returncode} {get_last_line(result.stderr)}"


run_check(check_behaviour)
