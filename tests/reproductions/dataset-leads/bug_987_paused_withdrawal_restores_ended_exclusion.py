"""Bug 987: a withdrawal that outlasts a sync with `--end-exclusion` records the ended pattern
again, and later files that match it are skipped with status 0.

The control lets the withdrawal end before that sync.
"""

import json
import signal

from common import IS_CONTROL, PROGRAM, upload_file, wait_until
from harness import (FIXED_OPTIONS, NIGHTS, find_free_address, get_strict_status, make_records,
                     read_labels, run_check, run_program, run_sync, start_process)


def check_behaviour():
    def has_job():
        return json.loads(run_program("status", "--coordinator", address, "--json").stdout)["jobs"]

    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("withdrawn"))
    upload_file(f"in/{NIGHTS[0]}/north-1.dat", make_records("north-1"))
    run_sync("--exclude", "north-*", input_url="in/{date}")
    address = find_free_address()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    client = start_process(PROGRAM, "dataset", "withdraw", "out", "--coordinator", address,
                           "--file", f"in/{NIGHTS[0]}/b.dat")
    wait_until(has_job, "the job's acceptance")
    if not IS_CONTROL:
        client.send_signal(signal.SIGSTOP)
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    if IS_CONTROL:
        client.wait()
    run_program("dataset", "sync", "--coordinator", address, "--input", "in/{date}", "--output",
                "out", *FIXED_OPTIONS, "--partition", NIGHTS[0], "--end-exclusion", "north-*")
    client.send_signal(signal.SIGCONT)
    client.wait()
    upload_file(f"in/{NIGHTS[0]}/north-2.dat", make_records("north-2"))
    upload_file(f"in/{NIGHTS[1]}/c.dat", make_records("second"))
    result = run_sync(input_url="in/{date}", statuses=None)
    labels = read_labels("out")
    return "north-2" not in labels, (
        f"withdrawal_status={client.returncode}, sync_status={result.returncode}, "
        f"strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
