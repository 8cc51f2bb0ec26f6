"""`vacuum` deletes the outputs of a tagged version on a MinIO that has write quorum.

The tag is confirmed while two of five servers are down. They return, and 15 s later two others
stop. The control has all servers up while the tag is written. Needs root.
"""
# mark: large

import time

from common import IS_CONTROL, get_last_line
from network import MinioCluster
from workspace import make_records, run_check, write_records

ROOT = "s3://freight/sorted"


def check_tag(workspace):
    store = MinioCluster(workspace, 5)
    for day in (1, 2):
        write_records(workspace.directory / f"scans/2027-01-0{day}/a.dat", make_records(day))
    workspace.sync_dataset(ROOT)
    version = workspace.query_json("dataset", "status", ROOT)["version"]
    workspace.run_command("dataset", "expire", ROOT, "--partition", "2027-01-01")
    if not IS_CONTROL:
        store.kill_servers(0, 1)
        store.wait_for_drives()
    workspace.run_command("dataset", "tag", ROOT, "billing", "--as-of", version)
    if not IS_CONTROL:
        store.end_outage(0, 1)

    store.kill_servers(2, 3)
    store.wait_for_drives()
    vacuum = workspace.run_command("dataset", "vacuum", ROOT, "--retention", "0s",
                                   expected_status=None)
    store.start_servers(2, 3)
    store.wait_for_drives()
    time.sleep(15)  # Until each server has reconnected.
    read = workspace.run_command("read", ROOT, "--as-of", version, expected_status=None)
    return len(read.stdout) != 100_000, (
        f"vacuum has exit_status={vacuum.returncode}; a read of the tagged version has "
        f"exit_status={read.returncode}: {get_last_line(read.stderr)}")


run_check(check_tag)
