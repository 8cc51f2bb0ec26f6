"""A correction swaps two records of one key. The control also changes another record."""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, run_check, run_program, run_sync


def check_behaviour():
    path, options = f"in/{NIGHTS[0]}/a.csv", ("--key", "id", "--stable")
    upload_file(path, "id,state\nP1,delivered\nP1,in_transit\nP2,new\n")
    run_sync(format_options=options)
    upload_file(path,
                f"id,state\nP1,in_transit\nP1,delivered\nP2,{'lost' if IS_CONTROL else 'new'}\n")
    status = run_sync("--changed-files", "replace", format_options=options,
                      statuses=None).returncode
    row = run_program("read", "out", "--key", "P1", "--unique", "id", "--keep", "last",
                      "--no-header").stdout
    return status == 0 and row != b"P1,delivered\n", (
        f"sync status={status}, last record of P1={row}")


run_check(check_behaviour)
