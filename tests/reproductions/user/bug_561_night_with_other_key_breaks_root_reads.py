"""One night is synced with another key. Sync and status report no problem, but the root is
unreadable.

--control keeps the key.
"""

from common import IS_CONTROL
from harness import CSV_OPTIONS, generate_csv, run_scenario


def sync_other_key(dataset):
    dataset.write_file(1, "depot-1.csv", generate_csv(1, 100))
    dataset.run_sync(expected_status=0)
    dataset.write_file(2, "depot-1.csv", generate_csv(2, 100))
    result = dataset.run_sync(options=["--key", "parcel_id" if IS_CONTROL else "parcel_id,depot"])
    is_reported = result.returncode != 0 or b"warning" in result.stderr or bool(
        dataset.get_problems())
    read_status = dataset.run_command("read", dataset.root).returncode
    return read_status != 0 and not is_reported, (
        f"sync exit_status={result.returncode}, is_reported={is_reported}, read "
        f"exit_status={read_status}")


run_scenario(sync_other_key, CSV_OPTIONS)
