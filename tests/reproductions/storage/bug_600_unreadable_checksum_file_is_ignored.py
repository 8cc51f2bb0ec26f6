"""A truncated file is sorted with status 0 if the attributes of its checksum file cannot be read.

The input is a glob. By default each stat of SHA256SUMS fails with EIO. With `--corrupt-inode`, its
inode on ext4 is damaged instead, which needs root. With `--broken-link`, it is a symbolic link to
an absent file. The control has a readable SHA256SUMS, and the file is refused.
"""
# variant: --corrupt-inode
# variant: --broken-link

import hashlib
import sys

from common import IS_CONTROL
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records, run_check, run_tool, write_records


def check_checksum_file(workspace):
    corrupts_inode = "--corrupt-inode" in sys.argv and not IS_CONTROL
    if corrupts_inode:
        disk = workspace.create_disk("scans")
    records = make_records(1, 1000)
    write_records(workspace.directory / "scans/a.dat", records[:400])
    checksum_path = workspace.directory / "scans/SHA256SUMS"
    checksum_path.write_text(f"{hashlib.sha256(b''.join(records)).hexdigest()}  a.dat\n")

    prefix = ()
    if corrupts_inode:
        disk.unmount()
        run_tool("debugfs", "-w", "-R", "clri SHA256SUMS", disk.image_path)
        disk.mount()
    elif "--broken-link" in sys.argv and not IS_CONTROL:
        checksum_path.unlink()
        checksum_path.symlink_to("../absent/SHA256SUMS")
    elif not IS_CONTROL:
        prefix = workspace.make_fault_prefix([checksum_path], "statx,newfstatat,openat",
                                             "error=EIO")
    result = workspace.run_command("sort", "--input", "scans/*.dat", "--output", "sorted",
                                   *KEY_OPTIONS, *LOCAL_OPTIONS, expected_status=None,
                                   prefix=prefix)
    if result.returncode != 0:
        return False, f"the sort has exit_status={result.returncode}"
    record_count = len(workspace.read_records("sorted", "--strict"))
    return True, (f"exit_status=0, and `read --strict` returns record_count={record_count} of "
                  f"{len(records)}; names_checksum_file={'SHA256SUMS' in result.stderr}")


run_check(check_checksum_file)
