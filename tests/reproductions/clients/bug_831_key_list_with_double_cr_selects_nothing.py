"""A key list with CR CR LF or CR line ends selects no record of fixed width, with status 0."""

from common import run_check, write_file
from harness import run_program, sort_file


def check_behaviour(is_control):
    records = [b"%-20s%019d\n" % (b"P%03d" % index, index) for index in range(10)]
    output_path = sort_file("scans.dat", b"".join(records), "--record-size", 40,
                            "--key", "parcel_id=0:20")
    failures = []
    for terminator in [b"\r\n"] if is_control else [b"\r\r\n", b"\r"]:
        write_file("keys.txt", b"P001" + terminator + b"P002" + terminator)
        result = run_program("read", output_path, "--key-list", "keys.txt", is_checked=False)
        if result.returncode == 0 and result.stdout != b"".join(records[1:3]):
            failures.append(f"terminator={terminator}: record_count={len(result.stdout) // 40} "
                            "of 2, with exit_status=0")
    return bool(failures), "; ".join(failures) or "the keys are found, or the list is refused"


run_check(check_behaviour)
