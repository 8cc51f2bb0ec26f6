"""A MinIO with the settings of start_host.sh loses nothing in two successive outages.

Each outage takes as many servers as still accept writes. A late file is sorted, and a job is
cancelled, during the first. A sync, a read and a coordinator start during the second. With
--majority the second outage takes all but a majority. The control has no first outage. Needs root.
"""
# mark: large
# state: fixed
# variant: --servers 4
# variant: --servers 8
# variant: --servers 8 --majority
# variant: --servers 16

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, wait_until
from network import MinioCluster
from workspace import (KEY_OPTIONS, LOCAL_OPTIONS, kill_process_tree, make_records, run_check,
                       write_records)

ROOT, STATE_URL = "s3://freight/sorted", "s3://freight/state"
SERVER_COUNT = int(sys.argv[sys.argv.index("--servers") + 1]) if "--servers" in sys.argv else 5
START_HOST_SCRIPT = Path(__file__).resolve().parents[3] / "deploy/start_host.sh"


def read_store_settings(workspace):
    """Runs the script with a `minio` that prints its settings and exits."""
    stub = workspace.directory / "stub/minio"
    stub.parent.mkdir()
    stub.write_text("#!/bin/sh\nenv | grep ^MINIO_STORAGE_CLASS\n")
    stub.chmod(0o755)
    workspace.start_process(
        "start_host", "--directory", "host", "--coordinators", "none", "--store-tls", "off",
        *["localhost"] * SERVER_COUNT, program=START_HOST_SCRIPT,
        variables={"PATH": f"{stub.parent}:{os.environ['PATH']}:/usr/sbin",
                   "RANGESORT_SECRET_FILE": "unused", "AWS_ACCESS_KEY_ID": "unused",
                   "AWS_SECRET_ACCESS_KEY": "unused"}).wait()
    lines = (workspace.directory / "host/store.log").read_text().splitlines()
    return dict(line.split("=") for line in lines)


def find_largest_outage(store):
    """Stops servers while a write succeeds, and starts the last one again. Returns their count."""
    for index in range(SERVER_COUNT):
        store.kill_servers(index)
        time.sleep(6)  # Until each server has noticed.
        try:
            store.client.put_object(Bucket=store.BUCKET, Key=f"probe/{index}", Body=b"probe")
        except Exception:
            store.start_servers(index)
            store.wait_for_drives()
            return index


def check_outages(workspace):
    workspace.environment |= read_store_settings(workspace)
    store = MinioCluster(workspace, SERVER_COUNT)
    night = workspace.directory / "scans/2027-01-01"
    write_records(night / "a.dat", make_records(1))
    workspace.sync_dataset(ROOT)
    failed_count = find_largest_outage(store)
    if IS_CONTROL:
        store.end_outage(*range(failed_count))
    write_records(night / "b.dat", make_records(2))
    workspace.sync_dataset(ROOT)
    (night / "b.dat").unlink()
    coordinator = workspace.start_coordinator(state=STATE_URL)
    job_id = workspace.query_json("submit", "--input", night, "--output", "cancelled",
                                  *KEY_OPTIONS, "--detach")["job_id"]
    workspace.run_command("cancel", job_id)
    kill_process_tree(coordinator)
    if not IS_CONTROL:
        store.end_outage(*range(failed_count))

    second_count = (SERVER_COUNT - 1) // 2 if "--majority" in sys.argv else failed_count
    second_group = range(failed_count, failed_count + second_count)
    store.kill_servers(*second_group)
    time.sleep(6)
    coordinator = workspace.start_process(
        "coordinator", "coordinator", "--state", STATE_URL, "--listen",
        workspace.environment["RANGESORT_COORDINATOR"])
    workspace.start_worker()
    read = workspace.run_command("read", ROOT, "--strict", expected_status=None)
    write_records(night / "c.dat", make_records(3, 300))
    sync = workspace.start_process("sync", "dataset", "sync", "--input", "scans/{partition}",
                                   "--output", ROOT, *KEY_OPTIONS, *LOCAL_OPTIONS)
    with contextlib.suppress(subprocess.TimeoutExpired):  # It may wait for the store.
        sync.wait(timeout=20)
    store.start_servers(*second_group)
    store.wait_for_drives()

    sync.wait(timeout=180)
    wait_until(lambda: workspace.sync_dataset(ROOT, expected_status=None).returncode == 0,
               "a sync succeeds")
    record_count = len(workspace.read_records(ROOT, "--strict"))
    state = workspace.query_json("status", job_id, "--connect-timeout", "60s")["state"]
    is_stale = read.returncode == 0 and len(read.stdout) != 100_000
    return record_count != 1300 or is_stale or state != "cancelled", (
        f"failed_count={failed_count}; during the second outage a read has exit_status="
        f"{read.returncode} is_stale={is_stale}, and a sync has exit_status={sync.returncode}; "
        f"then record_count={record_count} of 1300, the cancelled job has state={state}, and the "
        f"coordinator has exit_status={coordinator.poll()}")


run_check(check_outages)
