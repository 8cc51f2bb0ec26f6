"""An upload whose middle segment is unwritten is sorted with its zeros through a FUSE mount.

The control reads the same file without the mount, where it is refused. Needs `bindfs`.
"""

import subprocess

from common import IS_CONTROL, SetupError
from harness import run_check
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, RECORD_SIZE, make_records

SEGMENT_BYTES = 1024 * RECORD_SIZE


def check(workspace):
    source, mount_point = workspace.directory / "source", workspace.directory / "mount"
    source.mkdir()
    mount_point.mkdir()
    with open(source / "a.dat", "wb") as file:
        file.truncate(3 * SEGMENT_BYTES)
        for index in (0, 2):
            file.seek(index * SEGMENT_BYTES)
            file.write(b"".join(make_records(index, 1024)))
    if not IS_CONTROL:
        subprocess.run(["bindfs", "--no-allow-other", source, mount_point], check=True)
        workspace.callback(subprocess.run, ["fusermount", "-uz", mount_point])

    result = workspace.run_command("sort", "--input", source if IS_CONTROL else mount_point,
                                   "--output", "sorted", *KEY_OPTIONS,
                                   *LOCAL_OPTIONS, expected_status=None)
    if result.returncode != 0:
        if "a.dat" not in result.stderr:
            raise SetupError(f"unrelated failure: {result.stderr[-400:]}")
        return False, f"refused with exit_status={result.returncode}"
    zero_count = workspace.read_records("sorted").count(bytes(RECORD_SIZE))
    return zero_count > 0, f"exit_status=0 zero_record_count={zero_count} of 3072"


run_check(check)
