"""Bug 839: the withdrawal of a `replace` step is repeated after a sync has sorted the new content.
It withdraws that too, and `read --strict` passes.

The control does not repeat it.
"""

import json
import shlex

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("original"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("other"))
    upload_file(f"in/{NIGHTS[1]}/resent.dat", make_records("original"))
    run_sync(input_url="in/{date}")
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("corrected"))
    run_sync(input_url="in/{date}", statuses=(4,))
    report = json.loads(run_program("dataset", "status", "out", "--json", statuses=(0, 4)).stdout)
    steps = report["partitions"][0]["pending_files"][0]["steps"]
    withdrawal, addition = (shlex.split(command)[1:] for step in steps
                            if step["outcome"] == "replace" for command in step["commands"])
    run_program(*withdrawal, statuses=None)
    run_sync("--changed-files", "replace", input_url="in/{date}")
    for command in [addition] if IS_CONTROL else [withdrawal, addition]:
        run_program(*command, statuses=None)
    labels, status = read_labels("out"), get_strict_status("out")
    return "corrected" not in labels and status == 0, f"strict_status={status}, labels={labels}"


run_check(check_behaviour)
