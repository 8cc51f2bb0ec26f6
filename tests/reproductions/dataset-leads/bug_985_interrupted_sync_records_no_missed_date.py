"""Bug 985: if the job of the night after a gap outlives its command, no date is `missed`, and a
strict export lacks a night with status 0.

The control lets the command wait for its job.
"""

import json

from common import IS_CONTROL, PROGRAM, upload_file, wait_until
from harness import (NIGHTS, FIXED_OPTIONS, find_free_address, get_partition_states,
                     get_strict_status, make_records, run_check, run_program, run_sync,
                     start_process)


def check_behaviour():
    def has_job():
        return json.loads(run_program("status", "--coordinator", address, "--json").stdout)["jobs"]

    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    run_sync(input_url="in/{date}")
    upload_file(f"in/{NIGHTS[2]}/c.dat", make_records("third"))
    address = find_free_address()
    start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    client = start_process(PROGRAM, "dataset", "nightly", "--coordinator", address, "--input",
                           f"in/{NIGHTS[2]}", "--output", f"out/{NIGHTS[2]}", *FIXED_OPTIONS)
    wait_until(has_job, "the job's acceptance")
    if not IS_CONTROL:
        client.terminate()
        client.wait()
    start_process(PROGRAM, "worker", "--coordinator", address, "--scratch", "scratch")
    client.wait()
    wait_until(lambda: get_partition_states()[NIGHTS[2]] == "complete", "the commit")
    strict_status = get_strict_status("out")
    export_status = run_program("dataset", "export", "out", "--partition", "2027-03-*", "--strict",
                                "--output", "month", "--workers", "1", statuses=None).returncode
    return 0 in (strict_status, export_status), (
        f"client_status={client.returncode}, strict_status={strict_status}, "
        f"export_status={export_status}, states={get_partition_states()}")


run_check(check_behaviour)
