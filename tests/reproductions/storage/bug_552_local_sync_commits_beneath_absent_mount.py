"""A sync without a coordinator commits beneath an absent mount that its earlier jobs have used.

The log is on the mount, so the sync creates a second dataset beneath the mount point, which the
remount hides. With `--year-mount`, only the directory of the year is the mount, so
the real log commits an output that the remount hides. The control has the same absence, and runs
its jobs on a coordinator that was restarted without the mount. Needs root.
"""
# variant: --year-mount

import shutil
import sys

from common import IS_CONTROL
from workspace import (KEY_OPTIONS, LOCAL_OPTIONS, kill_process_tree, make_records, run_check,
                       write_records)

ROOT = "data/sorted"
CLUSTER_OPTIONS = () if IS_CONTROL else LOCAL_OPTIONS


def sync_night(workspace, night, **options):
    return workspace.run_command("dataset", "sync", "--input", "scans/{date}", "--output",
                                 ROOT + "/{year}/{date}", "--partition", f"2027/{night}",
                                 *KEY_OPTIONS, *CLUSTER_OPTIONS, **options)


def check_absent_mount(workspace):
    mount_name = f"{ROOT}/2027" if "--year-mount" in sys.argv else "data"
    disk = workspace.create_disk(mount_name, image_name="disk")
    if IS_CONTROL:
        coordinator = workspace.start_coordinator()
        workspace.start_worker()
    workspace.run_command("dataset", "init", ROOT)
    write_records(workspace.directory / "scans/2027-01-01/a.dat", make_records(1))
    sync_night(workspace, "2027-01-01")

    disk.unmount()
    if IS_CONTROL:
        kill_process_tree(coordinator)
        workspace.start_coordinator()
    records = make_records(2)
    write_records(workspace.directory / "scans/2027-01-02/a.dat", records)
    result = sync_night(workspace, "2027-01-02", expected_status=None)
    disk.mount()
    if result.returncode != 0:
        return False, f"the sync without the mount has exit_status={result.returncode}"

    # Exit status 0 allows the input to be archived.
    shutil.rmtree(workspace.directory / "scans/2027-01-02")
    read = workspace.run_command("read", ROOT, "--strict", expected_status=None)
    record_count = sum(record in read.stdout for record in records)
    return record_count < len(records), (
        f"the sync without the mount has exit_status=0; after the remount, `read --strict` has "
        f"exit_status={read.returncode} and record_count={record_count} of its {len(records)}")


run_check(check_absent_mount)
