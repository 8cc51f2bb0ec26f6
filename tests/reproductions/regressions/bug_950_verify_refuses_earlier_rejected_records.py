"""`verify` fails on a correct deduplicated output of release 2.0, whose one input file has more
than 4 MiB of rejected records.

Correct: status 0.
--control has half as many bad records.
"""

import subprocess

from common import TIMEOUT_SECONDS, get_last_line, get_release, require, upload_file
from harness import run_script


def check_behaviour(workspace, is_control):
    bad_count = 12_500 if is_control else 25_000
    upload_file("in/scans.csv", "parcel_id,note\n" + "".join(
        f"P{index},{'x' * 2000}\nbad{index}\n" for index in range(bad_count)))
    result = subprocess.run(
        [get_release("2.0"), "sort", "--input", "in", "--output", "out", "--key", "parcel_id",
         "--unique", "parcel_id", "--max-bad-records", "50000", "--workers", "1", "--threads", "2",
         "--memory", "32MiB"], env=workspace.environment, capture_output=True, text=True,
        timeout=TIMEOUT_SECONDS)
    require(result.returncode == 0, result.stderr[-400:])
    result = workspace.run_rangesort("verify", "out")
    return result.returncode != 0, (
        f"verify status={result.returncode}: {get_last_line(result.stderr.decode())}")


run_script(check_behaviour)
