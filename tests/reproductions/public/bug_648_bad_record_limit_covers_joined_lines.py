"""--max-bad-records 1 must not leave out the 1,000 valid lines between two stray quotes.

The control has only the first quote, which the program refuses.
"""

from common import run_check, write_file
from harness import get_error, read_lines, require_success, run_sort

VALID_COUNT = 1000


def check_behaviour(is_control):
    valid_lines = b"".join(b"%d,box,plain\n" % index for index in range(10, 10 + VALID_COUNT))
    # The first and the last of the joined lines, by the defect that is reported.
    cases = {"field_count": (b'1,"crate,large\n', b'2,pipe,size 2"\n'),
             "key_type": (b'"1,crate,large\n', b'2",pipe,small\n'),
             "carriage_return": (b'1,a\rb,"large\n', b'2,"pipe" end,small\n')}
    shows_bug, results = False, []
    for name, (first_line, last_line) in cases.items():
        if is_control:
            first_line, last_line = first_line.replace(b"\r", b""), last_line.replace(b'"', b"")
        write_file(f"{name}.csv",
                   b"id,item,note\n" + first_line + valid_lines + last_line + b"3,box,last\n")
        result = run_sort(f"{name}.csv", name, "--key", "id:int", "--max-bad-records", "1")
        if result.returncode != 0:
            if "input_malformed" not in get_error(result):
                require_success(result)
            results.append(f"{name}: refused")
            continue
        count = sum(line.endswith(b",plain") for line in read_lines(name))
        shows_bug |= count != VALID_COUNT
        results.append(f"{name}: exit_status=0 with {count} of {VALID_COUNT} valid records")
    return shows_bug, "; ".join(results)


if __name__ == "__main__":
    run_check(check_behaviour)
