"""With --duplicate-files keep, a deleted file is not in removed_sources if another has equal
records.

Control: the two files have different records.
"""

import os

from common import require, upload_file
from harness import KEY, create_records, get_error_message, list_names, run_script


def check_removed_copy(environment, is_control):
    environment.start_coordinator()
    environment.start_worker()
    upload_file("input/a.dat", create_records(1000, 1))
    upload_file("input/b.dat", create_records(1000, 2 if is_control else 1))
    arguments = ["submit", "--input", "input", "--output", "output", "--key", KEY,
                 "--duplicate-files", "keep"]
    status, job = environment.run_json(*arguments, "--prepare")
    require(job.get("state") == "prepared", f"the preparation has status={status}")
    os.unlink("input/b.dat")
    status, job = environment.run_json(*arguments)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    removed_names = list_names(job["removed_sources"])
    return removed_names != ["b.dat"], (
        f"status=0 with record_count={environment.count_records('output')} of the 2000 that were "
        f"read, and removed_sources={removed_names}")


run_script(check_removed_copy)
