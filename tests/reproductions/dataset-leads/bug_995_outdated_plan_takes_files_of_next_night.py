"""Bug 995: a nightly command that is paused after its plan still begins its job, although the next
night has taken their undated input, and so sorts that night's late file into its own.

The control ends the paused command instead of resuming it.
"""

import os
import signal
import socket

from common import IS_CONTROL, PROGRAM, upload_file
from harness import (FIXED_OPTIONS, NIGHTS, find_free_address, make_records, read_labels, run_check,
                     run_program, run_sync, start_process)


def check_behaviour():
    def make_arguments(night):
        return ("dataset", "nightly", "--coordinator", address, "--input", "inbox", "--output",
                f"out/{night}", *FIXED_OPTIONS)

    upload_file("inbox/a.dat", make_records("first"))
    run_sync("--partition", NIGHTS[0], input_url="inbox", output_url="out/{date}")
    os.remove("inbox/a.dat")
    upload_file("inbox/b.dat", make_records("second", 300))
    address = find_free_address()
    with socket.create_server(("127.0.0.1", int(address.split(":")[1]))) as listener:
        client = start_process(PROGRAM, *make_arguments(NIGHTS[0]), "--connect-timeout", "10m")
        listener.accept()[0].close()  # The command connects after its plan.
        client.send_signal(signal.SIGSTOP)
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    run_program(*make_arguments(NIGHTS[1]))
    upload_file("inbox/c.dat", make_records("late", 200))
    client.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    client.wait()
    status = run_program(*make_arguments(NIGHTS[1]), statuses=None).returncode
    labels = [read_labels("out", "--partition", night) for night in NIGHTS[:2]]
    return "late" in labels[0], f"statuses={[client.returncode, status]}, labels={labels}"


run_check(check_behaviour)
