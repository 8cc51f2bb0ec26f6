"""`verify ROOT` accepts a dataset or a backup that lacks an expired night's source table, although
the next night's job then fails.

--control: the table stays.
"""

from common import IS_CONTROL
from harness import run_check


def check_verification(workspace):
    workspace.start_cluster()
    workspace.write_file("scans/2027-03-01/depot.dat", 1)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    table_paths = list((workspace.directory / "sorted/_dataset/sources").glob("*.table"))
    workspace.write_file("scans/2027-03-02/depot.dat", 2)
    workspace.run_nightly("scans/2027-03-02", "sorted/2027-03-02")
    workspace.run_command("dataset", "expire", "sorted", "--partition", "2027-03-01")
    for path in [] if IS_CONTROL else table_paths:
        path.unlink()
    verification = workspace.run_command("verify", "sorted", expected_status=None)
    workspace.write_file("scans/2027-03-03/depot.dat", 3)
    sync = workspace.run_nightly("scans/2027-03-03", "sorted/2027-03-03", expected_status=None)
    return verification.returncode == 0 and sync.returncode != 0, (
        f"verify: exit_status={verification.returncode}; nightly: exit_status={sync.returncode}")


run_check(check_verification)
