"""If the first 100 CSV files are bad, every valid file after them is bad too.

--max-bad-files covers all bad files. With --control, there are 99 of them.
"""

import json

from common import run_check, write_file
from harness import require_success, run_rangesort

VALID_CONTENT = b"id,weight\n1,20\n5,10\n"


def check_valid_file(is_control):
    bad_file_count = 99 if is_control else 100
    for index in range(bad_file_count):
        write_file(f"input/depot-a/{index:03}.csv", f"id,weight\n{index},1\n".encode("utf-16"))
    write_file("input/depot-b/0.csv", VALID_CONTENT)
    result = run_rangesort("sort", "--input", "input", "--output", "sorted", "--key", "id",
                           "--max-bad-files", 200, "--workers", 1, "--json")
    if result.status != 0:
        messages = [file["message"].split(": ", 1)[1]
                    for file in json.loads(result.stdout).get("bad_files", [])
                    if "depot-b" in file["url"]]
        return True, (
            f"bad_file_count={bad_file_count}: status={result.status}, valid file: {messages}")
    content = require_success("read", "sorted").stdout
    return content != VALID_CONTENT, f"bad_file_count={bad_file_count}: output={content!r}"


run_check(check_valid_file)
