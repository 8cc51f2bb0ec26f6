"""`dataset vacuum` deletes nothing on a full disk, although an expired night waits for it.

The control leaves the disk with free space. Needs root.
"""

import contextlib
import os

from common import IS_CONTROL, get_last_line
from workspace import make_records, run_check, write_records

ROOT = "disk/sorted"


def fill_disk(mount_point):
    with open(mount_point / "filler", "wb", buffering=0) as file:
        for size_bytes in (1 << 20, 1024, 1024):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(size_bytes))
            os.fsync(file.fileno())


def check_vacuum(workspace):
    disk = workspace.create_disk("disk")
    for day in (1, 2):
        write_records(workspace.directory / f"scans/2027-01-0{day}/a.dat",
                      make_records(day, 50_000))
    workspace.sync_dataset(ROOT)
    workspace.run_command("dataset", "expire", ROOT, "--partition", "2027-01-01")
    if not IS_CONTROL:
        fill_disk(disk.mount_point)
    result = workspace.run_command("dataset", "vacuum", ROOT, "--retention", "0s",
                                   expected_status=None)
    kept_bytes = sum(path.stat().st_size
                     for path in (workspace.directory / ROOT).glob("2027-01-01/*"))
    return kept_bytes > 0, (
        f"vacuum has exit_status={result.returncode}, and the expired night has "
        f"size_bytes={kept_bytes}: {get_last_line(result.stderr)}")


run_check(check_vacuum)
