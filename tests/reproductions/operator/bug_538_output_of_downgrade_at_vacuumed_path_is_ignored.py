"""A night is compacted and vacuumed. After a downgrade, release 1.3 finds no output for it, and
sorts it again with a late file. Its input is archived, and the cluster is upgraded again.

Control: the night is not compacted, so release 1.3 writes a late output.
"""

import shutil

from common import IS_CONTROL, get_release
from harness import run_check
from workspace import KEY_OPTIONS, count_common_records


def check_late_file(workspace):
    workspace.start_cluster()
    workspace.write_file("scans/2027-03-01/depot-1.dat", seed=1)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    workspace.write_file("scans/2027-03-01/depot-2.dat", seed=2)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    if IS_CONTROL:
        options = ("--output", "sorted/2027-03-01-late-2", "--exclude-sorted", "sorted/2027-03-01")
    else:
        workspace.run_command("dataset", "compact", "sorted", "--coordinator", workspace.address)
        workspace.run_command("dataset", "vacuum", "sorted", "--retention", "0s")
        options = ("--output", "sorted/2027-03-01")
    late_records = workspace.write_file("scans/2027-03-01/depot-3.dat", seed=3)
    workspace.run_command("sort", "--input", "scans/2027-03-01", *options, *KEY_OPTIONS,
                          "--workers", 1, program=get_release("1.3"))
    shutil.rmtree(workspace.directory / "scans/2027-03-01")
    workspace.write_file("scans/2027-03-02/depot-1.dat", seed=4)
    status = workspace.run_nightly("scans/2027-03-02", "sorted/2027-03-02",
                                   expected_status=None).returncode
    if workspace.run_command("read", "sorted", "--strict", expected_status=None).returncode != 0:
        return False, f"nightly exit status {status}, and read --strict fails"
    count = count_common_records(workspace.read_records("sorted"), late_records)
    return (count < len(late_records),
            f"nightly exit status {status}; read --strict returns {count} of the "
            f"{len(late_records)} late records that release 1.3 has published")


run_check(check_late_file)
