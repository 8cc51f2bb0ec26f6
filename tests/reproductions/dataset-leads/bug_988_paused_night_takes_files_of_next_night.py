"""Bug 988: a nightly command that outlasts the next night's still lists their undated input.

With `--changed-files replace`, it takes the next night's file of the same name for a correction,
and retracts its own night's records. The control lets the first command end before the delivery.
"""

import json
import os
import signal

from common import IS_CONTROL, PROGRAM, upload_file, wait_until
from harness import (FIXED_OPTIONS, NIGHTS, find_free_address, get_strict_status, make_records,
                     read_labels, run_check, run_program, start_process)


def check_behaviour():
    def make_arguments(night):
        return ("dataset", "nightly", "--coordinator", address, "--input", "inbox", "--output",
                f"out/{night}", *FIXED_OPTIONS)

    def list_states():
        reply = json.loads(run_program("status", "--coordinator", address, "--json").stdout)
        return [job["state"] for job in reply["jobs"]]

    address = find_free_address()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    upload_file("inbox/a.dat", make_records("first"))
    client = start_process(PROGRAM, *make_arguments(NIGHTS[0]), "--changed-files", "replace")
    wait_until(list_states, "the job's acceptance")
    if not IS_CONTROL:
        client.send_signal(signal.SIGSTOP)
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    wait_until(lambda: list_states() == ["succeeded"], "the commit")
    if IS_CONTROL:
        client.wait()
    os.remove("inbox/a.dat")
    upload_file("inbox/b.dat", make_records("second"))
    run_program(*make_arguments(NIGHTS[1]))
    upload_file("inbox/a.dat", make_records("late"))
    client.send_signal(signal.SIGCONT)
    client.wait()
    status = run_program(*make_arguments(NIGHTS[1]), statuses=None).returncode
    labels = [read_labels("out", "--partition", night) for night in NIGHTS[:2]]
    return labels != [{"first": 500}, {"late": 500, "second": 500}], (
        f"statuses={[client.returncode, status]}, strict_status={get_strict_status('out')}, "
        f"labels={labels}")


run_check(check_behaviour)
