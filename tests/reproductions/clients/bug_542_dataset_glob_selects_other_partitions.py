"""A glob below a dataset's root must select only the partitions whose names match it.

The glob for the days 10 to 19 also matches 2027-03-05-revision-1, the output of a compaction.
The control does not compact.
"""

from common import run_check, write_file
from harness import run_program

NIGHTS = ["2027-03-05", "2027-03-12", "2027-03-25"]
GLOB = "sorted/2027-*-1*"


def list_nights(result):
    return sorted({line.split(",")[1] for line in result.stdout.decode().splitlines()})


def check_behaviour(is_control):
    def sync_dataset():
        run_program("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                    "--key", "parcel_id", "--workers", 1, "--expected-interval", "8784h")

    def write_scans(night, depot):
        rows = "".join(f"{depot}{index:04d},{night}\n" for index in range(100))
        write_file(f"scans/{night}/{depot}.csv", f"parcel_id,night\n{rows}".encode())

    for night in NIGHTS:
        write_scans(night, "north")
    if is_control:
        write_scans(NIGHTS[0], "south")
    sync_dataset()
    if not is_control:
        write_scans(NIGHTS[0], "south")
        sync_dataset()
        run_program("dataset", "compact", "sorted", "--workers", 1)

    expected_nights = ["2027-03-12"]
    observed = {}
    result = run_program("read", GLOB, "--strict", "--no-header", is_checked=False)
    if result.returncode == 0:
        observed["read --strict"] = list_nights(result)
    result = run_program("sort", "--input", GLOB, "--output", "merged", "--key", "parcel_id",
                         "--workers", 1, is_checked=False)
    if result.returncode == 0:
        observed["sort --input"] = list_nights(run_program("read", "merged", "--no-header"))
    has_bug = any(nights != expected_nights for nights in observed.values())
    return has_bug, f"glob={GLOB}: expected nights={expected_nights}; with status 0: {observed}"


run_check(check_behaviour)
