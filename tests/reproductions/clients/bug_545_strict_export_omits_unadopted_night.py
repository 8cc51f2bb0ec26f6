"""`dataset export --strict` must not succeed without a night that `read --strict` misses.

A plain `sort` writes a night below the root, as the nightly job of release 1.3 does until it is
upgraded. In the control, a sync adopts that night before the export.
"""

from common import run_check, write_file
from harness import run_program


def check_behaviour(is_control):
    def sync_dataset():
        run_program("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                    "--key", "parcel_id", "--workers", 1)

    def write_scans(night):
        rows = "".join(f"{night}-{index},1\n" for index in range(100))
        write_file(f"scans/{night}/north.csv", f"parcel_id,amount\n{rows}".encode())

    write_scans("2027-03-01")
    sync_dataset()
    write_scans("2027-03-02")
    run_program("sort", "--input", "scans/2027-03-02", "--output", "sorted/2027-03-02",
                "--key", "parcel_id", "--workers", 1)
    if is_control:
        sync_dataset()
    read_status = run_program("read", "sorted", "--strict", is_checked=False).returncode
    export = run_program("dataset", "export", "sorted", "--strict", "--output", "march",
                         "--workers", 1, is_checked=False)
    if export.returncode != 0:
        return False, f"the export was refused with exit_status={export.returncode}"
    record_count = len(run_program("read", "march", "--no-header").stdout.splitlines())
    return record_count != 200, (
        f"`read --strict` has exit_status={read_status}; `export --strict` has exit_status=0 and "
        f"record_count={record_count} of 200")


run_check(check_behaviour)
