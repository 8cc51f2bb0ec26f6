"""The nightly command exits with 0, and the dataset is `complete`, while an output gives EIO.

One bit of a range file is flipped on the disk. Btrfs detects that and answers EIO, as any disk does
for a bad sector. With `--strace`, the EIO is injected instead, which needs neither root nor Btrfs.
The control flips the bit on ext4, which returns the wrong byte, and the damage is reported.
"""
# variant: --strace

import sys

from common import IS_CONTROL, SetupError
from workspace import KEY_OPTIONS, make_records, run_check, write_records

USES_STRACE = "--strace" in sys.argv and not IS_CONTROL


def run_nightly(workspace, night, **options):
    return workspace.run_command("dataset", "nightly", "--input", f"scans/{night}", "--output",
                                 f"disk/sorted/{night}", *KEY_OPTIONS, **options)


def flip_bit(disk, pattern):
    disk.unmount()
    offset = disk.image_path.read_bytes().find(pattern)
    if offset < 0:
        raise SetupError("the image lacks the range file's records")
    with open(disk.image_path, "r+b") as image:
        image.seek(offset)
        image.write(bytes([pattern[0] ^ 1]))
    disk.mount()


def check_unreadable_output(workspace):
    if not USES_STRACE:
        disk = workspace.create_disk("disk", "ext4" if IS_CONTROL else "btrfs", "128M")
    workspace.start_coordinator()
    workspace.start_worker()
    records = make_records(1, 5000)
    write_records(workspace.directory / "scans/2027-01-01/a.dat", records)
    run_nightly(workspace, "2027-01-01")

    prefix = ()
    if USES_STRACE:
        range_path = workspace.directory / "disk/sorted/2027-01-01/part-00000.dat"
        prefix = workspace.make_fault_prefix([range_path], "read,pread64,preadv,preadv2",
                                             "error=EIO")
    else:
        flip_bit(disk, b"".join(sorted(records)[2500:2502]))
    if workspace.run_command("read", "disk/sorted", expected_status=None,
                             prefix=prefix).returncode == 0:
        raise SetupError("the output is still readable")

    write_records(workspace.directory / "scans/2027-01-02/a.dat", make_records(2))
    # The fifth attempt follows the first error by 40 s, which is beyond the retry period.
    workspace.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "6"
    nightly = run_nightly(workspace, "2027-01-02", expected_status=None, prefix=prefix)
    report = workspace.run_command("dataset", "status", "disk/sorted", expected_status=None)
    state = next(line.split()[1] for line in report.stdout.decode().splitlines()
                 if line.startswith("2027-01-01"))
    return nightly.returncode == 0, (
        f"a read of 2027-01-01 fails; the next nightly command has exit_status="
        f"{nightly.returncode}, and `dataset status` has state={state}")


run_check(check_unreadable_output)
