"""Release 1.3 sorts a copy of a withdrawn file during a downgrade, and 2.0 then adopts that output
without a pending entry.

--control: the first night is expired instead, for which the adoption reports the copy.
"""

import shutil

from common import IS_CONTROL, get_release
from harness import run_check
from workspace import KEY_OPTIONS, count_common_records, kill_process_tree


def check_adoption(workspace):
    old_program = get_release("1.3")
    workspace.environment["RANGESORT_COORDINATOR"] = workspace.address
    processes = workspace.start_cluster()
    withdrawn_records = workspace.write_file("scans/2027-03-01/wrong.dat", 1)
    workspace.write_file("scans/2027-03-01/depot.dat", 2)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    if IS_CONTROL:
        workspace.run_command("dataset", "expire", "sorted", "--partition", "2027-03-01")
    else:
        workspace.run_command("dataset", "withdraw", "sorted", "--file",
                              "scans/2027-03-01/wrong.dat")
    for process in processes:
        kill_process_tree(process)

    shutil.rmtree(workspace.directory / "state")  # Step 4 of "Downgrading".
    processes = workspace.start_cluster(old_program)
    workspace.write_file("scans/2027-04-01/wrong.dat", 1)
    workspace.write_file("scans/2027-04-01/depot.dat", 3)
    workspace.run_command("submit", "--input", "scans/2027-04-01", "--output", "sorted/2027-04-01",
                          *KEY_OPTIONS, program=old_program)
    for process in processes:
        kill_process_tree(process)

    workspace.start_cluster()
    sync = workspace.run_nightly("scans/2027-04-01", "sorted/2027-04-01", expected_status=None)
    read = workspace.run_command("read", "sorted", "--strict", expected_status=None)
    record_count = count_common_records(workspace.read_records("sorted"), withdrawn_records)
    return read.returncode == 0 and record_count > 0, (
        f"sync: exit_status={sync.returncode}; read --strict: exit_status={read.returncode}; "
        f"withdrawn record_count={record_count}")


run_check(check_adoption)
