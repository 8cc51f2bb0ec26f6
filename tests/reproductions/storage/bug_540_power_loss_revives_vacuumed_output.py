"""A power loss after a successful `dataset vacuum` brings its outputs back, and none deletes them.

The vacuum logs the deletion without an fsync of the directories. On Btrfs, the fsync of the log
makes only the entry durable. The control syncs the file system before the power loss. Needs root,
and a kernel whose Btrfs has the shutdown ioctl.
"""

from common import IS_CONTROL
from workspace import LOCAL_OPTIONS, make_records, run_check, run_tool, write_records

ROOT = "disk/sorted"
VACUUM = ("dataset", "vacuum", ROOT, "--retention", "0s")


def check_vacuum(workspace):
    disk = workspace.create_disk("disk", "btrfs", "128M")
    withdrawn_records = make_records(2)
    write_records(workspace.directory / "scans/2027-01-01/a.dat", make_records(1))
    write_records(workspace.directory / "scans/2027-01-01/b.dat", withdrawn_records)
    workspace.sync_dataset(ROOT)
    workspace.run_command("dataset", "withdraw", ROOT, "--file", "scans/2027-01-01/b.dat",
                          *LOCAL_OPTIONS)
    workspace.run_command("dataset", "compact", ROOT, *LOCAL_OPTIONS)
    run_tool("sync", "--file-system", disk.mount_point)

    workspace.run_command(*VACUUM)
    if IS_CONTROL:
        run_tool("sync", "--file-system", disk.mount_point)
    disk.lose_power()
    workspace.run_command(*VACUUM)

    content = b"".join(path.read_bytes() for path in disk.mount_point.rglob("part-*"))
    record_count = sum(record in content for record in withdrawn_records)
    return record_count > 0, (f"after a vacuum, a power loss and another vacuum, record_count="
                              f"{record_count} withdrawn records are on the disk")


run_check(check_vacuum)
