"""A file of an undated input is corrected in every record after the next night has started.

The control corrects it before that night.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_sync


def check_behaviour():
    upload_file("inbox/a.dat", make_records("old"))
    run_sync("--partition", NIGHTS[0], input_url="inbox")
    upload_file("inbox/a.dat", make_records("new"))
    status = run_sync("--partition", NIGHTS[0 if IS_CONTROL else 1], "--changed-files", "replace",
                      input_url="inbox", statuses=None).returncode
    labels = read_labels("out")
    return status == 0 and "old" in labels, (
        f"sync --changed-files replace status={status}, records={labels}")


run_check(check_behaviour)
