"""A sync commits while a backup runs, between its copies of `sources` and of `log`.

The control copies in the order receipts, log, sources, outputs.
"""

import os
import shutil

from common import IS_CONTROL, upload_file
from harness import NIGHTS, make_records, read_labels, run_check, run_program, run_sync


def check_behaviour():
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    run_sync()
    names = ["receipts", "log", "sources"] if IS_CONTROL else ["sources", "receipts", "log"]
    for index, name in enumerate(names):
        shutil.copytree(f"out/_dataset/{name}", f"backup/_dataset/{name}")
        if index == 0:
            upload_file(f"in/{NIGHTS[1]}/a.dat", make_records("second"))
            run_sync()
    for night in NIGHTS[:2]:
        shutil.copytree(f"out/{night}", f"backup/{night}")
    shutil.rmtree("out")
    os.rename("backup", "out")
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    result = run_sync(statuses=None)
    if result.returncode == 0:
        labels = read_labels("out")
        return labels != {"first": 500, "second": 500, "third": 500}, (
            f"sync status=0, records={labels}")
    labels = read_labels("out")
    shutil.rmtree(f"out/{NIGHTS[1]}")
    rebuild_status = run_sync("--rebuild", NIGHTS[1], statuses=None).returncode
    expire_status = run_program("dataset", "expire", "out", "--partition", NIGHTS[1],
                                statuses=None).returncode
    last_status = run_sync(statuses=None).returncode
    return last_status != 0, (
        f"read has records={labels}; sync status={result.returncode} "
        f"({result.stderr.strip().splitlines()[-1][-100:]}); --rebuild status={rebuild_status}, "
        f"expire status={expire_status}, and the sync after it status={last_status}")


run_check(check_behaviour)
