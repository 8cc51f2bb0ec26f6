"""After an upgrade, a night's `cat ROOT/NIGHT*/part-*` has both contents of a corrected file.

The glob is that of release 1.3 for a night and its late outputs. The script vacuums first, so only
live outputs match. The control syncs with `--corrections rebuild`.
"""
# state: fixed

import subprocess
import time

from common import IS_CONTROL, SetupError
from harness import run_check
from workspace import count_common_records, make_records, split_records, write_records


def check(workspace):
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

    paths = sorted(workspace.directory.glob("sorted/2027-03-01*/part-*"))
    result = subprocess.run(["cat", *paths], capture_output=True)
    records = split_records(result.stdout)
    retracted_count = count_common_records(records, retracted)
    return retracted_count > 0 and result.returncode == 0, (
        f"cat has exit_status={result.returncode} record_count={len(records)} "
        f"retracted_record_count={retracted_count}; the night has {len(kept + corrected)}")


run_check(check)
