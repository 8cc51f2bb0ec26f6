"""`dataset vacuum` logs outputs as deleted while their mount is absent, and never deletes them.

One year's directory of the dataset is a mount that the cluster's jobs have used. A file is
withdrawn and its night compacted. The control keeps the mount during the first vacuum. Needs root.
"""

from common import IS_CONTROL
from workspace import KEY_OPTIONS, make_records, run_check, write_records


def check_vacuum(workspace):
    disk = workspace.create_disk("sorted/2027", image_name="year")
    workspace.start_coordinator()
    workspace.start_worker()
    (disk.mount_point / "lost+found").rmdir()
    withdrawn_records = make_records(2)
    write_records(workspace.directory / "scans/2027-01-01/a.dat", make_records(1))
    write_records(workspace.directory / "scans/2027-01-01/b.dat", withdrawn_records)
    workspace.run_command("dataset", "init", "sorted")
    workspace.run_command("dataset", "sync", "--input", "scans/{date}", "--output",
                          "sorted/{year}/{date}", *KEY_OPTIONS)
    workspace.run_command("dataset", "withdraw", "sorted", "--file", "scans/2027-01-01/b.dat")
    workspace.run_command("dataset", "compact", "sorted")

    vacuum_arguments = ("dataset", "vacuum", "sorted", "--retention", "0s")
    if not IS_CONTROL:
        disk.unmount()
    first_vacuum = workspace.run_command(*vacuum_arguments, expected_status=None)
    if not IS_CONTROL:
        disk.mount()
    workspace.run_command(*vacuum_arguments)

    content = b"".join(path.read_bytes() for path in disk.mount_point.rglob("part-*"))
    record_count = sum(record in content for record in withdrawn_records)
    return record_count > 0, (
        f"the first vacuum has exit_status={first_vacuum.returncode} and "
        f"deleted_count={first_vacuum.stdout.count(b'deleted ')}; after a second one with the "
        f"mount, record_count={record_count} withdrawn records are on the disk")


run_check(check_vacuum)
