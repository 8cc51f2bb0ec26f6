"""Bug 938: a weekly series declares its interval, and the daily one no longer reports a gap.

The control's weekly series has its own root.
"""

from common import IS_CONTROL, upload_file
from harness import NIGHTS, get_strict_status, make_records, run_check, run_sync


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    run_sync(input_url="in/{date}")
    upload_file(f"weekly/{NIGHTS[0]}/a.dat", make_records("weekly"))
    run_sync("--expected-interval", "168h", input_url="weekly/{date}",
             output_url=f"{'other' if IS_CONTROL else 'out'}/weekly-{{date}}")
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    status = run_sync(input_url="in/{date}", statuses=None).returncode
    return status == 0, f"sync status={status}, strict_status={get_strict_status('out')}"


run_check(check_behaviour)
