"""An export that lacks a whole selected partition must warn, as the dataset's readers do.

The only file of one night is malformed, so its job fails and the night has no output. In the
control that file arrives late, beside a sorted one, and the export inherits the warning.
"""

from common import SetupError, run_check, write_file
from harness import run_program


def check_behaviour(is_control):
    def sync_dataset(is_checked):
        run_program("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                    "--key", "parcel_id", "--workers", 1, is_checked=is_checked)

    def make_scans(name):
        return "".join(["parcel_id,amount\n", *(f"{name}-{index},1\n" for index in range(100))])

    for night in ["2027-03-01", "2027-03-02"] + ["2027-03-03"] * is_control:
        write_file(f"scans/{night}/north.csv", make_scans(night).encode())
    sync_dataset(is_checked=True)
    write_file("scans/2027-03-03/south.csv", (make_scans("south") + "one,field,more\n").encode())
    sync_dataset(is_checked=False)
    if run_program("read", "sorted", "--strict", is_checked=False).returncode == 0:
        raise SetupError("the dataset has no warning")

    export = run_program("dataset", "export", "sorted", "--partition", "2027-03-*",
                         "--output", "march", "--workers", 1, is_checked=False)
    if export.returncode != 0:
        return False, f"the export was refused with exit_status={export.returncode}"
    read = run_program("read", "march", "--strict", "--no-header", is_checked=False)
    return read.returncode == 0, (
        f"the export succeeded, and its messages name the night: {b'2027-03-03' in export.stderr}; "
        f"`read --strict` of it has exit_status={read.returncode} and "
        f"record_count={len(read.stdout.splitlines())}")


run_check(check_behaviour)
