"""Three adopted nights hold the same file. After the advised withdrawal of one copy, the other two
are no longer reported, and `read --strict` returns their records twice.

--concatenation: the third night holds one file with the content of both earlier ones instead.
--control: the last copy is withdrawn instead of its "other source".
"""
# variant: --concatenation

import collections
import re
import sys

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS, make_records, split_records


NIGHTS = ("2027-03-01", "2027-03-10", "2027-03-20")


def check_withdrawal(workspace):
    workspace.environment["RANGESORT_COORDINATOR"] = workspace.address
    workspace.start_cluster()
    contents = [b"".join(make_records(0))] * 3
    if "--concatenation" in sys.argv:
        contents[1] = b"".join(make_records(9))
        contents[2] = contents[0] + contents[1]
    for seed, (night, content) in enumerate(zip(NIGHTS, contents), 1):
        workspace.write_file(f"scans/{night}/depot.dat", seed)
        (workspace.directory / f"scans/{night}/resent.dat").write_bytes(content)
        workspace.run_command("submit", "--input", f"scans/{night}", "--output", f"sorted/{night}",
                              *KEY_OPTIONS)
    nightly = (f"scans/{NIGHTS[-1]}", f"sorted/{NIGHTS[-1]}")
    adoption = workspace.run_nightly(*nightly, expected_status=4)
    # Which earlier file the warning names depends on the ids of the source tables.
    path = f"scans/{NIGHTS[-1]}/resent.dat"
    if not IS_CONTROL:
        path = re.search(rf"{path}: the other source is path=(\S+)", adoption.stderr)[1]
    workspace.run_command("dataset", "withdraw", "sorted", "--file", path, expected_status=None)
    sync = workspace.run_nightly(*nightly, expected_status=None)
    read = workspace.run_command("read", "sorted", "--strict", expected_status=None)
    counts = collections.Counter(split_records(read.stdout))
    repeated_count = sum(count > 1 for count in counts.values())
    return read.returncode == 0 and repeated_count > 0, (
        f"sync: exit_status={sync.returncode}; read --strict: exit_status={read.returncode} "
        f"repeated_count={repeated_count}")


run_check(check_withdrawal)
