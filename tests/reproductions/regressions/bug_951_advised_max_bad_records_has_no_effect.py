"""The next step for a repeated CSV header advises --max-bad-records, which changes nothing.

Correct: the job does not advise that option, or succeeds with it.
--control has a line with one field instead of the header.
"""

from common import upload_file
from harness import run_script

ADVICE = "--max-bad-records leaves out malformed lines"


def check_behaviour(workspace, is_control):
    line = "total" if is_control else "parcel_id,hub"
    upload_file("in/scans.csv", f"parcel_id,hub\nP2,north\n{line}\nP1,south\n")
    command = ["sort", "--input", "in", "--output", "out", "--key", "parcel_id", "--workers", 1]
    if ADVICE not in workspace.run_rangesort(*command).stderr.decode():
        return False, "--max-bad-records is not advised"
    result = workspace.run_rangesort(*command, "--max-bad-records", 100)
    return result.returncode != 0, (
        f"with the advised option, status={result.returncode} "
        f"is_advised_again={ADVICE in result.stderr.decode()}")


run_script(check_behaviour)
