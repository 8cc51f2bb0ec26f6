"""All files of a night are bad, removed and acknowledged. The control repairs them."""

import shutil

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_strict_status, make_records, run_check, run_program


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    night = NIGHTS[1]
    for name in "ab":
        upload_file(f"in/{night}/{name}.dat", make_records(name)[:-50])
    cluster.run_nightly(night, "--max-bad-files", "10", statuses=(1, 2, 4))
    if IS_CONTROL:
        for name in "ab":
            upload_file(f"in/{night}/{name}.dat", make_records(name))
    else:
        shutil.rmtree(f"in/{night}")
        run_program("dataset", "acknowledge", "out", "--file", f"in/{night}")
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    next_status = cluster.run_nightly(NIGHTS[2], "--max-bad-files", "10", statuses=None).returncode
    row = next(entry for entry in cluster.fetch_current_status()["datasets"][0]["partitions"]
               if entry["name"] == night)
    text = run_program("dataset", "status", "out", "--partition", night,
                       statuses=(0, 4)).stdout.decode()
    has_bug = row["state"] == "complete" and row["record_count"] == 0 and "acknowledged" not in str(
        row)
    return has_bug, (f"/api/status row={row}, next nightly status={next_status}, "
                     f"dataset status={' '.join(text.split())!r}, "
                     f"read --strict={get_strict_status('out', '--partition', night)}")


run_check(check_behaviour)
