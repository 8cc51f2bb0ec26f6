"""A reader returns a log entry that is not durable yet, and a later change reuses its version.

A `dataset expire` is slow in the fsync of `_dataset/log`, after the link of its entry. A reader
sees that version. Power fails, and the next change gets the same number, so `--as-of` and
`--since` with that number give other records. The control lets the fsync finish. Needs root.
"""

import json

from common import IS_CONTROL, TIMEOUT_SECONDS, wait_until
from workspace import kill_process_tree, make_records, run_check, run_tool, write_records

ROOT = "disk/sorted"


def check_version(workspace):
    disk = workspace.create_disk("disk")
    for day in (1, 2, 3):
        write_records(workspace.directory / f"scans/2027-01-0{day}/a.dat",
                      make_records(day, 100 * day))
    workspace.sync_dataset(ROOT)
    run_tool("sync", "--file-system", disk.mount_point)

    log_path = workspace.directory / ROOT / "_dataset/log"
    entry_path = log_path / f"{len(list(log_path.glob('*.json'))):020}.json"
    prefix = workspace.make_fault_prefix([log_path], "fsync",
                                         f"delay_enter={1 if IS_CONTROL else TIMEOUT_SECONDS}s")
    expiry = workspace.start_process("expire", "dataset", "expire", ROOT, "--partition",
                                     "2027-01-01", prefix=prefix)
    wait_until(entry_path.exists, "the entry is linked")
    if IS_CONTROL:
        expiry.wait(timeout=TIMEOUT_SECONDS)
    version = json.loads(workspace.run_command("dataset", "status", ROOT,
                                               "--json").stdout)["version"]
    first_records = workspace.read_records(ROOT, "--as-of", version, "--strict")
    kill_process_tree(expiry)
    disk.lose_power()

    workspace.run_command("dataset", "expire", ROOT, "--partition", "2027-01-02")
    second_records = workspace.read_records(ROOT, "--as-of", version, "--strict")
    return first_records != second_records, (
        f"`read --as-of {version} --strict` has record_count={len(first_records)} before the power "
        f"loss, and record_count={len(second_records)} after it")


run_check(check_version)
