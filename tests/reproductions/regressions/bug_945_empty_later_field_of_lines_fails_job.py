"""Lines whose second key field is empty fail the job, also with the advised --include.

Correct: the sort succeeds, at the latest with the option that its error names.
--control gives one line a value in that field.
"""

import re
import shlex

from common import upload_file
from harness import run_script


def check_behaviour(workspace, is_control):
    lines = [f"P{index:03}|{'x' * (is_control and index == 0)}|hub\n" for index in range(200)]
    upload_file("in/scans.txt", "".join(reversed(lines)))
    command = ["sort", "--input", "in", "--output", "out", "--input-format", "lines", "--delimiter",
               "|", "--key", "1,2", "--workers", 1]
    result = workspace.run_rangesort(*command)
    advice = re.search(r"pass (--include \S+)", result.stderr.decode())
    if result.returncode != 0 and advice:
        result = workspace.run_rangesort(*command, *shlex.split(advice[1]))
    if result.returncode != 0:
        error = re.search(r"input_malformed.*", result.stderr.decode())
        return True, f"status={result.returncode} advice={advice and advice[1]}: {error[0]}"
    is_sorted = workspace.require_success("read", "out").stdout.decode() == "".join(lines)
    return not is_sorted, f"status=0 is_sorted={is_sorted}"


run_script(check_behaviour)
