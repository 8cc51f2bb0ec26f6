"""A sync replaces a confirmed output and its log entries on a MinIO that has write quorum.

A late file is sorted with status 0 while two of five servers are down. They return, and 15 s later
two others stop. MinIO has not healed the new objects by then. It omits them from listings and
answers 404 for them, but accepts writes. The next sync takes the same versions and output path.
No request is delayed. The control has all servers up during the first late sync. Needs root.
"""
# mark: large
# variant: --eight-servers

import sys
import time

from common import IS_CONTROL
from network import MinioCluster
from workspace import make_records, run_check, write_records

ROOT = "s3://freight/sorted"
SERVER_COUNT = 8 if "--eight-servers" in sys.argv else 5
FAILED_COUNT = (SERVER_COUNT - 1) // 2


def check_confirmed_output(workspace):
    store = MinioCluster(workspace, SERVER_COUNT)
    first_group, second_group = range(FAILED_COUNT), range(FAILED_COUNT, 2 * FAILED_COUNT)
    night = workspace.directory / "scans/2027-01-01"
    write_records(night / "a.dat", make_records(1))
    workspace.sync_dataset(ROOT)

    if not IS_CONTROL:
        store.kill_servers(*first_group)
        store.wait_for_drives()
    confirmed_records = make_records(2)
    write_records(night / "b.dat", confirmed_records)
    workspace.sync_dataset(ROOT)
    (night / "b.dat").unlink()  # Status 0 permits the archiving of the file.
    if not IS_CONTROL:
        store.end_outage(*first_group)

    store.kill_servers(*second_group)
    store.wait_for_drives()
    stale_read = workspace.run_command("read", ROOT, "--strict", expected_status=None)
    write_records(night / "c.dat", make_records(3, 300))
    sync = workspace.sync_dataset(ROOT, expected_status=None)
    store.start_servers(*second_group)
    store.wait_for_drives()
    time.sleep(15)  # Until each server has reconnected, and has healed what it can.

    read = workspace.run_command("read", ROOT, "--strict", expected_status=None)
    verification = workspace.run_command("verify", ROOT, expected_status=None)
    lost_count = sum(record not in read.stdout for record in confirmed_records)
    is_stale = stale_read.returncode == 0 and len(stale_read.stdout) < 100_000
    return lost_count > 0 or is_stale, (
        f"during the second outage `read --strict` has exit_status={stale_read.returncode} with "
        f"record_count={len(stale_read.stdout) // 100} of 1000, and a sync has "
        f"exit_status={sync.returncode}; with all servers back `read --strict` has "
        f"exit_status={read.returncode} and lacks lost_count={lost_count} confirmed records, and "
        f"`verify` has exit_status={verification.returncode}")


run_check(check_confirmed_output)
