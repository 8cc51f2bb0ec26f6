"""Bug 141: a file is cut inside its first record, and an unrelated delivery takes its name.

In the control the bad file has readable records.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, get_strict_status, make_records, read_labels, run_check, run_sync


def check_behaviour():
    path = f"in/{NIGHTS[0]}/b.dat"
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("other"))
    upload_file(path, make_records("lost")[:25050 if IS_CONTROL else 50])
    run_sync("--max-bad-files", 1, statuses=(4,))
    upload_file(path, make_records("unrelated"))
    status = run_sync(statuses=None).returncode
    strict_status = get_strict_status("out")
    return strict_status == 0, (
        f"sync status={status}, read --strict={strict_status}, records={read_labels('out')}")


run_check(check_behaviour)
