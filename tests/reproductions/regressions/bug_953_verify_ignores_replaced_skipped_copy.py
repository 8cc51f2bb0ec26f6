"""A file that the job skipped as a copy is replaced by new records. `verify`, the check before the
input is deleted, exits with 0 and no warning.

Correct: status 1, since no output has those records.
--control delivers them under a new name.
"""

from common import upload_file
from harness import run_script


def make_content(hub):
    return "parcel_id,hub\n" + "".join(f"P{index},{hub}\n" for index in range(100))


def check_behaviour(workspace, is_control):
    upload_file("in/north.csv", make_content("north"))
    upload_file("in/south.csv", make_content("north"))
    workspace.require_success("sort", "--input", "in", "--output", "out", "--key", "parcel_id",
                              "--duplicate-files", "skip", "--workers", 1)
    upload_file("in/south-2.csv" if is_control else "in/south.csv", make_content("south"))
    result = workspace.run_rangesort("verify", "out")
    return result.returncode == 0 and b"south" not in result.stderr, (
        f"verify status={result.returncode}, although the output lacks record_count=100 of the "
        f"input: stderr={result.stderr[-200:]}")


run_script(check_behaviour)
