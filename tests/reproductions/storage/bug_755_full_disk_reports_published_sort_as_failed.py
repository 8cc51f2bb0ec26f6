"""`sort` exits with 1 although it has published its output, if the disk fills at the commit.

Another program fills the disk just after the output's rename, while a fault point holds the
commit. The control leaves the disk empty. Needs root.
"""

import contextlib

from common import IS_CONTROL, TIMEOUT_SECONDS, wait_until
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records, run_check, write_records


def fill_disk(path):
    with open(path, "wb", buffering=0) as file:
        for size_bytes in (1 << 20, 1 << 12, 1):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(size_bytes))


def check_full_disk(workspace):
    disk = workspace.create_disk("disk", size="16M")
    records = make_records(1)
    write_records(workspace.directory / "scans/a.dat", records)
    output_path = disk.mount_point / "sorted"
    gate = workspace.directory / "gate"
    gate.touch()
    process = workspace.start_process("sort", "sort", "--input", "scans", "--output", output_path,
                                      *KEY_OPTIONS, *LOCAL_OPTIONS,
                                      variables={"RANGESORT_FAULTS": f"publish.done=block:{gate}"})
    wait_until(lambda: any(b"point=publish.done" in path.read_bytes()
                           for path in disk.mount_point.glob(".rangesort-sort-*/**/*.log")),
               "the output is published")
    if not IS_CONTROL:
        fill_disk(disk.mount_point / "other.dat")
    gate.unlink()
    exit_status = process.wait(timeout=TIMEOUT_SECONDS)
    is_complete = workspace.read_records(output_path) == sorted(records)
    return exit_status in (1, 2) and is_complete, (
        f"exit_status={exit_status}, and the output has is_complete={is_complete}")


run_check(check_full_disk)
