"""Bug 854: three outputs each have one record of 2.5 MB. The worker that has sorted them maps them
in their merge.

The control has short records instead.
"""

import json

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, NIGHTS, run_check, run_program

OPTIONS = ("--key", "id", *LOCAL_OPTIONS, "--threads", 1, "--memory", "64MiB")


def check_behaviour():
    for night in NIGHTS:
        records = "".join(f"{index}-{night},x\n" for index in range(1000))
        upload_file(f"in/{night}/a.csv",
                    f"id,note\n{records}{night},{'x' * (1 if IS_CONTROL else 2_500_000)}\n")
        run_program("sort", "--input", f"in/{night}", "--output", f"out/{night}", *OPTIONS)
    job = json.loads(
        run_program("sort", "--input", "out/*", "--output", "merged", *OPTIONS, "--json").stdout)
    return job["maps"]["total"] > 0, (
        f"map_count={job['maps']['total']}, shuffle_bytes={job['shuffle_bytes']}, "
        f"input_bytes={job['input_bytes']}")


run_check(check_behaviour)
