"""Bug 937: a file that was once corrected by its printed step is overwritten by a grown copy of
another file, and both are sorted.

The control has no resend, so its step lacks --allow-overlap.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync


def check_behaviour():
    directory = f"in/{NIGHTS[0]}"
    for name in ("a", "b"):
        upload_file(f"{directory}/{name}.dat", make_records(name))
    if not IS_CONTROL:
        upload_file(f"{directory}/resent.dat", make_records("a"))
    run_sync("--duplicate-files", "skip")
    upload_file(f"{directory}/a.dat", make_records("corrected"))
    run_sync(statuses=(4,))
    run_step("changed", "replace")
    upload_file(f"{directory}/a.dat", make_records("b", 700))
    status = run_sync("--changed-files", "replace", statuses=None).returncode
    labels = read_labels("out")
    return labels != {"b": 500, "corrected": 500}, f"sync status={status}, labels={labels}"


run_check(check_behaviour)
