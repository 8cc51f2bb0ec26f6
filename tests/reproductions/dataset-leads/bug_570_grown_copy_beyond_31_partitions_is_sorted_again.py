"""Night 34 gets a grown copy of a file of night 1. The control copies that of night 33."""

from common import IS_CONTROL, upload_file
from harness import make_records, read_labels, run_check, run_sync


def check_behaviour():
    nights = [f"2027-03-{day:02}" for day in range(1, 32)] + ["2027-04-01", "2027-04-02"]
    for night in nights:
        upload_file(f"in/{night}/a.dat", make_records(night))
    run_sync()
    original = nights[-1 if IS_CONTROL else 0]
    upload_file("in/2027-04-03/a.dat", make_records(original) + make_records("added", 50))
    status = run_sync(statuses=None).returncode
    record_count = read_labels("out")[original]
    return record_count != 500, (
        f"sync status={status}, record_count={record_count} of the original's 500")


run_check(check_behaviour)
