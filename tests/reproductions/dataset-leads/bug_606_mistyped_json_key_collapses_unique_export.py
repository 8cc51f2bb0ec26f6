"""A dataset accepts a key that no record has, so `--unique` keeps one record.

The control spells the key correctly.
"""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, NIGHTS, run_check, run_program, run_sync


def check_behaviour():
    key = "parcel_id" if IS_CONTROL else "parcelId"
    upload_file(f"in/{NIGHTS[0]}/a.jsonl",
                "".join(f'{{"parcel_id":"P{index}"}}\n' for index in range(1000)))
    result = run_sync(format_options=("--key", key), statuses=None)
    if result.returncode != 0 or "warning" in result.stderr:
        return False, f"sync status={result.returncode}: {result.stderr.splitlines()[-1]}"
    read = run_program("read", "out", "--unique", key, "--strict", statuses=None)
    export = run_program("dataset", "export", "out", "--unique", key, "--strict", "--output",
                         "month", *LOCAL_OPTIONS, statuses=None)
    read_count = len(read.stdout.splitlines()) if read.returncode == 0 else None
    export_count = len(run_program("read",
                                   "month").stdout.splitlines()) if export.returncode == 0 else None
    return not {read_count, export_count} <= {1000, None}, (
        f"of 1000 distinct parcels, read --unique --strict has {read_count}, and export --unique "
        f"--strict has {export_count}")


run_check(check_behaviour)
