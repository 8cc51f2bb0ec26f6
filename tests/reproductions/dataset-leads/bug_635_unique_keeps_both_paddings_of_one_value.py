"""One parcel id is padded with spaces and with NUL bytes. The control pads both with spaces."""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    upload_file(
        "in.dat",
        b"AB".ljust(8) + b"00000001" + b"AB".ljust(8, b" " if IS_CONTROL else b"\0") + b"00000002")
    result = run_program("sort", "--input", "in.dat", "--output", "out", "--record-size", 16,
                         "--key", "id=0:8,time=8:8", "--unique", "id", *LOCAL_OPTIONS,
                         statuses=(0,) if IS_CONTROL else (0, 1))
    if result.returncode != 0:
        return "padding" not in result.stderr, f"refused: {result.stderr.splitlines()[-1]}"
    record_count = len(run_program("read", "out", "--key", "AB").stdout) // 16
    return record_count != 1, (
        f"read --key AB of the --unique output has record_count={record_count}")


run_check(check_behaviour)
