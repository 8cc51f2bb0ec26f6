"""The output of `uniq -c`, with --key 1:int, must be sorted by count, refused or warned of.

In the control, the lines have no leading spaces.
"""

from common import run_check, write_file
from harness import get_error, read_lines, require_success, run_sort


def check_behaviour(is_control):
    width = 1 if is_control else 7
    lines = [b"%*d depot-%d" % (width, count, count) for count in (3, 120, 1, 45)]
    write_file("counts.txt", b"\n".join([*lines, b""]))
    result = run_sort("counts.txt", "sorted", "--key", "1:int")
    if "input_malformed" in get_error(result) or b"warning:" in result.stderr:
        return False, f"reported: {get_error(result)}"
    require_success(result)
    counts = [int(line.split()[0]) for line in read_lines("sorted")]
    unique_count = len(read_lines("sorted", "--unique", "1"))
    return counts != [1, 3, 45, 120], (
        f"exit_status=0 without a warning; order={counts}; --unique keeps {unique_count} of 4")


if __name__ == "__main__":
    run_check(check_behaviour)
