"""`in/{year}/{partition}` with `out/{year}/{partition}` ignores the matched year.

The control names the year in each directory.
"""

from common import IS_CONTROL, upload_file
from harness import get_partition_states, make_records, read_labels, run_check, run_sync


def check_behaviour():
    for year in ("2027", "2028"):
        name = f"{year}-store-0042" if IS_CONTROL else "store-0042"
        upload_file(f"in/{year}/{name}/a.dat", make_records(year))
    status = run_sync(input_url="in/{year}/{partition}", output_url="out/{year}/{partition}",
                      statuses=None).returncode
    if status != 0:
        return False, f"sync status={status}"
    states = get_partition_states()
    return [name[:4] for name in states] != ["2027", "2028"], (
        f"sync status=0, partitions={states}, records={read_labels('out')}")


run_check(check_behaviour)
