"""A file that a checksum file lists is absent and acknowledged. It then arrives with other content.

The control does not acknowledge it.
"""

import hashlib

from common import IS_CONTROL, upload_file
from harness import (NIGHTS, get_strict_status, make_records, read_labels, run_check, run_program,
                     run_sync)


def check_behaviour():
    directory = f"in/{NIGHTS[0]}"
    upload_file(f"{directory}/a.dat", make_records("first"))
    run_sync()
    upload_file(f"{directory}/SHA256SUMS",
                hashlib.sha256(make_records("lost")).hexdigest() + "  b.dat\n")
    run_sync(statuses=(4,))
    if not IS_CONTROL:
        run_program("dataset", "acknowledge", "out", "--file", f"{directory}/b.dat")
    upload_file(f"{directory}/b.dat", make_records("later"))
    result = run_sync(statuses=None)
    labels = read_labels("out")
    return result.returncode == 0 and "later" not in labels, (
        f"sync status={result.returncode}, has a message={bool(result.stderr)}, records={labels}, "
        f"read --strict={get_strict_status('out')}")


run_check(check_behaviour)
