"""`verify` fails for an empty flag file that was created in the input after the sort.

Correct: status 0, since the output has every record of the input.
--control creates the flag file before the sort.
"""

from common import get_last_line, upload_file
from harness import run_script


def check_behaviour(workspace, is_control):
    upload_file("in/scans.csv", "parcel_id,hub\nP2,north\nP1,south\n")
    if is_control:
        upload_file("in/scans.csv.done", "")
    workspace.require_success("sort", "--input", "in", "--output", "out", "--key", "parcel_id",
                              "--workers", 1)
    if not is_control:
        upload_file("in/scans.csv.done", "")
    result = workspace.run_rangesort("verify", "out")
    return result.returncode != 0, (
        f"verify status={result.returncode}: {get_last_line(result.stderr.decode())}")


run_script(check_behaviour)
