"""A repeated dataset command exits with 0 for a log entry that no process has made durable.

The first `dataset expire` has one EIO from the fsync of `_dataset/log`, after the link of its
entry, and exits with 3. The repeat finds the entry, and exits with 0 without any fsync. A power
loss then undoes the change. With `--sync`, a `dataset sync` is killed after the link of its commit
instead. The control has no fault before the power loss. Needs root.
"""
# variant: --sync

import sys

from common import IS_CONTROL, SetupError, wait_until
from workspace import (KEY_OPTIONS, LOCAL_OPTIONS, kill_process_tree, make_records, run_check,
                       run_tool, write_records)

ROOT = "disk/sorted"
EXPIRY = ("dataset", "expire", ROOT, "--partition", "2027-01-01")
SYNC = ("dataset", "sync", "--input", "scans/{partition}", "--output", ROOT, *KEY_OPTIONS,
        *LOCAL_OPTIONS)


def fail_expiry(workspace, log_path):
    prefix = workspace.make_fault_prefix([log_path], "fsync", "error=EIO:when=1")
    workspace.run_command(*EXPIRY, expected_status=None, prefix=prefix)
    if "INJECTED" not in workspace.trace_path.read_text():
        raise SetupError("the command has not reached the fsync")


def kill_sync(workspace, log_path):
    # The entries are `begin`, `claim`, `renew` and `commit`.
    commit_path = log_path / f"{len(list(log_path.glob('*.json'))) + 3:020}.json"
    prefix = workspace.make_fault_prefix([commit_path], "link", "delay_exit=600s")
    process = workspace.start_process("sync", *SYNC, prefix=prefix)
    wait_until(commit_path.exists, "the commit is linked")
    kill_process_tree(process)
    if '"commit"' not in commit_path.read_text():
        raise SetupError(f"path={commit_path} is no commit")


def check_repeated_command(workspace):
    disk = workspace.create_disk("disk")
    write_records(workspace.directory / "scans/2027-01-01/a.dat", make_records(1))
    write_records(workspace.directory / "scans/2027-01-02/a.dat", make_records(2))
    workspace.run_command(*SYNC)
    run_tool("sync", "--file-system", disk.mount_point)

    is_sync = "--sync" in sys.argv
    command, interrupt_command = (SYNC, kill_sync) if is_sync else (EXPIRY, fail_expiry)
    write_records(workspace.directory / "scans/2027-01-02/late.dat", make_records(3))
    if not IS_CONTROL:
        interrupt_command(workspace, workspace.directory / ROOT / "_dataset/log")
    workspace.run_command(*command)
    confirmed_records = workspace.read_records(ROOT, "--strict")

    disk.lose_power()
    records = workspace.read_records(ROOT)
    return records != confirmed_records, (
        f"`dataset {command[1]}` has exit_status=0 with record_count={len(confirmed_records)}; "
        f"after a power loss, the dataset has record_count={len(records)}")


run_check(check_repeated_command)
