"""A finished job has omitted a file, and its command is repeated without `--max-bad-files`.

The control runs that command as a new job.
"""

from common import IS_CONTROL, upload_file
from harness import FIXED_OPTIONS, LOCAL_OPTIONS, make_records, run_check, run_program


def check_behaviour():
    upload_file("in/a.dat", make_records("good"))
    upload_file("in/b.dat", make_records("cut")[:-50])
    arguments = ("sort", "--input", "in", "--output", "out", *FIXED_OPTIONS, *LOCAL_OPTIONS)
    if not IS_CONTROL:
        run_program(*arguments, "--max-bad-files", 1)
    result = run_program(*arguments, statuses=None)
    return result.returncode == 0, (
        f"sort status={result.returncode}, warns={'warning' in result.stderr}")


run_check(check_behaviour)
