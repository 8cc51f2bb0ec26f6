"""TSV without quoting, as in text/tab-separated-values, must not have its lines joined silently.

One field is a ditto mark, and a later one of that column ends with an inch mark. A refusal or a
warning is accepted. The control has apostrophes instead.
"""

from common import run_check, write_file
from harness import get_error, read_lines, require_success, run_sort


def check_behaviour(is_control):
    mark = b"'" if is_control else b'"'
    lines = [b"500\t" + mark + b"\tfirst",
             *(b"%d\t12\tplain" % index for index in range(200, 100, -1)),
             b"7\t15" + mark + b"\tlast", b"500\t9\tnewer"]
    write_file("parts.tsv", b"\n".join([b"id\tsize\tnote", *lines, b""]))
    result = run_sort("parts.tsv", "sorted", "--key", "id:int")
    if "input_malformed" in get_error(result) or b"warning:" in result.stderr:
        return False, f"reported: {get_error(result)}"
    require_success(result)
    is_sorted = read_lines("sorted") == sorted(
        lines, key=lambda line: int(line.split(b"\t")[0]))
    require_success(
        run_sort("parts.tsv", "unique", "--key", "id:int", "--unique", "id", "--keep", "last"))
    unique_count = len(read_lines("unique"))
    return not is_sorted or unique_count != len(lines) - 1, (
        f"exit_status=0 without a warning; is_sorted={is_sorted}; "
        f"--unique keeps {unique_count} of {len(lines) - 1} distinct ids")


if __name__ == "__main__":
    run_check(check_behaviour)
