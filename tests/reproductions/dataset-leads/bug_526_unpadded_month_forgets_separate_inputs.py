"""With `{-month}`, two inputs that September named together are ambiguous in October.

The control has `{month}`.
"""

from common import IS_CONTROL, upload_file
from harness import make_records, read_labels, run_check, run_sync


def check_behaviour():
    output_url = "out/{year}/{month}/{date}" if IS_CONTROL else "out/{year}/{-month}/{date}"
    urls = {"input_url": "north/{date}", "output_url": output_url}
    for depot in ("north", "south"):
        upload_file(f"{depot}/2027-09-30/a.dat", make_records(f"{depot}-9"))
    run_sync("--input", "south/{date}", **urls)
    upload_file("north/2027-10-01/a.dat", make_records("north-10"))
    run_sync(**urls)
    upload_file("south/2027-10-01/a.dat", make_records("south-10"))
    result = run_sync("--input", "south/{date}", **urls, statuses=None)
    labels = read_labels("out")
    return "south-10" not in labels, (
        f"sync status={result.returncode}, is ambiguous={'ambiguous' in result.stderr}, "
        f"records={labels}")


run_check(check_behaviour)
