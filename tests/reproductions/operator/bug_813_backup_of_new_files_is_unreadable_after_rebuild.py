"""A backup that copies only new files, as dataset-log.md allows, is unreadable once a night has
been sorted again.

--control: the night is not sorted again.
"""

import shutil

from common import IS_CONTROL
from harness import run_check


def copy_new_files(source_directory, backup_directory):
    for path in source_directory.rglob("*"):
        target_path = backup_directory / path.relative_to(source_directory)
        if path.is_file() and not target_path.exists():
            target_path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(path, target_path)


def check_backup(workspace):
    root, backup = workspace.directory / "sorted", workspace.directory / "backup"
    workspace.start_cluster()
    records = workspace.write_file("scans/2027-03-01/depot.dat", 1)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    copy_new_files(root, backup)
    if not IS_CONTROL:
        shutil.rmtree(root / "2027-03-01")  # nightly.md, "Sort a night again".
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    copy_new_files(root, backup)
    result = workspace.run_command("read", backup, expected_status=None)
    return result.stdout != b"".join(sorted(records)), (
        f"read: exit_status={result.returncode} {result.stderr}")


run_check(check_backup)
