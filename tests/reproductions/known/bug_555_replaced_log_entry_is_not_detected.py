"""The newest entry of a dataset's log is replaced by that of a competing writer, without an error.

A store that ignores `If-None-Match` does that with a delayed PUT. Here a copy of the dataset
produces the competing entry. The confirmed expiry is then gone. The control deletes the entry
instead, which its receipt shows.
"""

import shutil

from common import IS_CONTROL, SetupError
from harness import run_check
from workspace import count_common_records, make_records, split_records, write_records


def check(workspace):
    expired, live = make_records(1), make_records(2)
    write_records(workspace.directory / "scans/2027-03-01/a.dat", expired)
    write_records(workspace.directory / "scans/2027-03-02/a.dat", live)
    workspace.sync_dataset("--input", "scans/{partition}")
    root, other_root = workspace.directory / "sorted", workspace.directory / "other"
    shutil.copytree(root, other_root)
    workspace.run_command("dataset", "tag", other_root, "billing")
    workspace.run_command("dataset", "expire", root, "--partition", "2027-03-01")
    entry, other_entry = (max(path.glob("_dataset/log/*.json")) for path in (root, other_root))
    if entry.name != other_entry.name or workspace.read_records(root) != sorted(live):
        raise SetupError("the two entries do not compete for one version")
    entry.unlink()
    if not IS_CONTROL:
        shutil.copy(other_entry, entry)

    result = workspace.run_command("read", root, "--strict", expected_status=None)
    expired_count = count_common_records(split_records(result.stdout), expired)
    return result.returncode == 0 and expired_count > 0, (
        f"read --strict: exit_status={result.returncode} expired_record_count={expired_count}")


run_check(check)
