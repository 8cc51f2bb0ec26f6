"""Bug 994: the interrupted withdrawal of a `replace` step is repeated, as the manual says, after a
scheduled sync has sorted the new content. It withdraws that too, and the step exits with 0.

The control repeats it before the scheduled sync.
"""

import json
import shlex

from common import IS_CONTROL, PROGRAM, upload_file, wait_until
from harness import (FIXED_OPTIONS, NIGHTS, find_free_address, get_strict_status, make_records,
                     read_labels, run_check, run_program, run_sync, start_process)


def check_behaviour():
    def has_job():
        return json.loads(run_program("status", "--coordinator", address, "--json").stdout)["jobs"]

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
    address = find_free_address()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    client = start_process(PROGRAM, *withdrawal, "--coordinator", address)
    wait_until(has_job, "the job's acceptance")
    client.terminate()
    client.wait()
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    if IS_CONTROL:
        run_program(*withdrawal, "--coordinator", address)
    run_program("dataset", "sync", "--coordinator", address, "--input", "in/{date}", "--output",
                "out", *FIXED_OPTIONS, "--changed-files", "replace")
    statuses = [run_program(*command, "--coordinator", address, statuses=None).returncode
                for command in ([addition] if IS_CONTROL else [withdrawal, addition])]
    labels = read_labels("out")
    return "corrected" not in labels and not any(statuses), (
        f"statuses={statuses}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
