"""Bug 989: a correction under a similar name that arrives while a sync waits for its
coordinator is sorted beside the deleted original, with status 0.

The control delivers it before the sync, which leaves it pending as `ambiguous`.
"""

import os
import socket

from common import IS_CONTROL, PROGRAM, upload_file
from harness import (FIXED_OPTIONS, NIGHTS, find_free_address, get_strict_status, make_records,
                     read_labels, run_check, run_sync, start_process)


def check_behaviour():
    def deliver_correction():
        os.remove(f"in/{NIGHTS[0]}/a.dat")
        upload_file(f"in/{NIGHTS[0]}/a-v2.dat", make_records("corrected"))

    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("original"))
    upload_file(f"in/{NIGHTS[0]}/b.dat", make_records("other", 300))
    run_sync(input_url="in/{date}")
    upload_file(f"in/{NIGHTS[0]}/c.dat", make_records("late", 200))
    if IS_CONTROL:
        deliver_correction()
    address = find_free_address()
    listener = socket.create_server(("127.0.0.1", int(address.split(":")[1])))
    client = start_process(PROGRAM, "dataset", "sync", "--coordinator", address, "--input",
                           "in/{date}", "--output", "out", *FIXED_OPTIONS,
                           "--connect-timeout", "10m")
    listener.accept()[0].close()  # The sync connects after its plan.
    listener.close()
    if not IS_CONTROL:
        deliver_correction()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    client.wait()
    labels = read_labels("out")
    return "original" in labels and "corrected" in labels, (
        f"status={client.returncode}, strict_status={get_strict_status('out')}, labels={labels}")


run_check(check_behaviour)
