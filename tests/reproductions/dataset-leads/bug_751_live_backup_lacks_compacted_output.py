"""A backup copies in name order, so the outputs precede `_dataset`. A compaction commits in
between.

The control copies `_dataset` first. The input is archived before the restore.
"""

import os
import shutil

from common import IS_CONTROL, upload_file
from harness import (LOCAL_OPTIONS, NIGHTS, count_labels, make_records, run_check, run_program,
                     run_sync)


def check_behaviour():
    night = NIGHTS[0]
    for name in "ab":
        upload_file(f"in/{night}/{name}.dat", make_records(name))
        run_sync()
    shutil.rmtree(f"in/{night}")
    names = sorted(os.listdir("out"), reverse=IS_CONTROL)
    for name in names:
        if name == names[-1]:
            run_program("dataset", "compact", "out", *LOCAL_OPTIONS)
        shutil.copytree(f"out/{name}", f"backup/{name}")
    shutil.rmtree("out")
    os.rename("backup", "out")
    statuses = [
        run_sync(*options, statuses=None).returncode for options in ((), ("--rebuild", night))]
    result = run_program("read", "out", statuses=None)
    return count_labels(result.stdout) != {"a": 500, "b": 500}, (
        f"the backup has {names}; sync and --rebuild statuses={statuses}, read "
        f"status={result.returncode}, records={count_labels(result.stdout)}")


run_check(check_behaviour)
