"""Release 1.3 reads a corrected night by its name, and gets the records that were replaced.

The control syncs with `--corrections rebuild`, and vacuums, so that no such file remains.
"""

import time

from common import IS_CONTROL, SetupError, get_release
from harness import run_check
from workspace import count_common_records, make_records, split_records, write_records


def check(workspace):
    old_program = get_release("1.3")
    night = workspace.directory / "scans/2027-03-01"
    retracted, kept, corrected = (make_records(seed) for seed in range(3))
    write_records(night / "a.dat", retracted)
    write_records(night / "b.dat", kept)
    options = ("--input", "scans/{partition}", "--changed-files", "replace", "--retention", "1s",
               *(("--corrections", "rebuild") if IS_CONTROL else ()))
    workspace.sync_dataset(*options)
    write_records(night / "a.dat", corrected)
    workspace.sync_dataset(*options)
    time.sleep(2)
    workspace.run_command("dataset", "vacuum", "sorted")
    if workspace.read_records("sorted") != sorted(kept + corrected):
        raise SetupError("the dataset lacks the correction")

    result = workspace.run_command("read", "sorted/2027-03-01", program=old_program,
                                   expected_status=None)
    retracted_count = count_common_records(split_records(result.stdout), retracted)
    return result.returncode == 0 and retracted_count > 0, (
        f"release 1.3: exit_status={result.returncode} retracted_record_count={retracted_count} "
        f"stderr={result.stderr.strip()[:200]!r}")


run_check(check)
