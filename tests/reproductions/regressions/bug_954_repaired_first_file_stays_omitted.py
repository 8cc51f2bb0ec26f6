"""A sort is interrupted while it writes ranges. Its omitted first file is then repaired, and has
other columns than the second. The repeated command publishes the second file, and a new job the
first.

Correct: the repeated command is refused, or gives the output of a new job.
--control gives the repaired file the columns of the second.
"""

import subprocess
from pathlib import Path

from common import PROGRAM, upload_file, wait_until
from harness import run_script

OPTIONS = ["sort", "--input", "in", "--key", "id", "--max-bad-files", "5", "--ranges", "8",
           "--workers", "1", "--threads", "1"]


def make_content(header, hub):
    return f"{header}\n" + "".join(f"P{index},{hub}\n" for index in range(5000))


def check_behaviour(workspace, is_control):
    upload_file("in/a.csv", make_content("identifier,hub", "north"))
    upload_file("in/b.csv", make_content("id,depot", "south"))
    process = subprocess.Popen(
        [PROGRAM, *OPTIONS, "--output", "out"], stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=workspace.environment | {"RANGESORT_FAULTS": "reduce.start=sleep:100000@4+"})
    wait_until(lambda: any(b"fault injected" in path.read_bytes()
                           for path in Path().glob(".rangesort-sort-*/**/*.log")))
    process.terminate()
    process.wait()
    upload_file("in/a.csv", make_content("id,depot" if is_control else "id,hub", "north"))
    result = workspace.run_rangesort(*OPTIONS, "--output", "out")
    if result.returncode != 0:
        return is_control, f"the repeated command has status={result.returncode}"
    workspace.require_success(*OPTIONS, "--output", "new")
    continued, new = (workspace.require_success("read", name).stdout for name in ("out", "new"))
    return continued != new, (
        f"the continued job starts with {continued[:18]}, and a new one with {new[:18]}")


run_script(check_behaviour)
