"""A merge of sorted/*/part-* silently lacks an output that has lost its only range file.

Control: that output has two range files, and loses one.
"""

import os

from common import require, upload_file
from harness import KEY, create_records, get_error_message, run_script


def check_lost_range(environment, is_control):
    for seed, night in enumerate(["01", "02"]):
        upload_file(f"scans/{night}/a.dat", create_records(1000, seed))
        status, _ = environment.run_sort("--input", f"scans/{night}", "--output", f"sorted/{night}",
                                         "--key", KEY, "--ranges", 2 if is_control else 1)
        require(status == 0, f"the sort of night={night} has status={status}")
    os.unlink("sorted/02/part-00000.dat")
    status, job = environment.run_sort("--input", "sorted/*/part-*", "--output", "merged", "--key",
                                       KEY)
    if status != 0:
        return False, f"status={status} error={get_error_message(job)[-80:]!r}"
    read_status = environment.run_command("read", "--strict", "merged").returncode
    return read_status == 0, (
        f"status=0 with record_count={environment.count_records('merged')} of 2000; read --strict "
        f"has status={read_status}")


run_script(check_lost_range)
