"""A record below 16 MiB must be sorted with 256 MiB of --memory for one thread.

The trigger is that the record's large field is the key. The control sorts by its small field.
"""

from common import run_check, write_file
from harness import MEBIBYTE, run_rangesort

FIELD_BYTES = 14 * MEBIBYTE


def check_long_key(is_control):
    rows = [b"2," + b"b" * FIELD_BYTES + b"\n", b"1,a\n"]
    write_file("input.csv", b"id,text\n" + b"".join(rows))
    result = run_rangesort("sort", "--input", "input.csv", "--output", "sorted", "--key",
                                   "id" if is_control else "text", "--workers", 1, "--memory",
                                   "256MiB", "--threads", 1)
    if result.exit_status != 0:
        return True, f"exit_status={result.exit_status}: {result.find_line('  error ')}"
    is_correct = run_rangesort("read", "sorted").output == b"id,text\n" + rows[1] + rows[0]
    return not is_correct, f"exit_status=0 is_output_correct={is_correct}"


run_check(check_long_key)
