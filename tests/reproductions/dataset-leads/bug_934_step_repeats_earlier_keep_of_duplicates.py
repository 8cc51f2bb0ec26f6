"""Bug 934: the step that corrects one file also sorts a pending grown copy of another, because an
earlier command had --duplicate-files keep.

The control's first command lacks that option.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_step, run_sync


def check_behaviour():
    for name in ("a", "b"):
        upload_file(f"in/{NIGHTS[0]}/{name}.dat", make_records(name))
    run_sync(*(() if IS_CONTROL else ("--duplicate-files", "keep")))
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("corrected"))
    upload_file(f"in/{NIGHTS[0]}/grown.dat", make_records("b", 600))
    run_sync(statuses=(4,))
    statuses = run_step("changed", "replace")
    labels = read_labels("out")
    return labels != {"b": 500, "corrected": 500}, f"step statuses={statuses}, labels={labels}"


run_check(check_behaviour)
