"""A job that was prepared with --include publishes that file for a command without the option.

The file is an upload whose second half is still a hole. Control: the preparation has no --include.
"""

import os
import random
import time

from common import require, upload_file
from harness import RECORD_SIZE, get_error_message, run_script


# A job reads a file a second time if it changed within 60 s before its map, and would see the hole.
MIN_FILE_AGE_SECONDS = 63


def check_dropped_include(environment, is_control):
    environment.start_coordinator()
    environment.start_worker()
    for seed, name in enumerate(["a.dat", "b.dat"]):
        upload_file(f"input/{name}", b"a" + random.Random(seed).randbytes(5000 * RECORD_SIZE - 1))
    os.truncate("input/b.dat", 10_000 * RECORD_SIZE)
    arguments = ["submit", "--input", "input", "--key", "0:10"]
    status, _ = environment.run_json(*arguments, "--output", "new")
    require(status != 0, "a new job accepts the sparse file, so this file system hides holes")
    time.sleep(MIN_FILE_AGE_SECONDS)
    options = [] if is_control else ["--include", "b.dat"]
    status, job = environment.run_json(*arguments, "--output", "output", "--prepare", *options)
    require(job.get("state") == "prepared", f"the preparation has status={status}")
    status, job = environment.run_json(*arguments, "--output", "output")
    if status != 0:
        return False, f"status={status} error={get_error_message(job)!r}"
    zero_count = environment.read_output("output").count(bytes(RECORD_SIZE))
    return True, f"status=0 with zero_record_count={zero_count}; a new job fails on the sparse file"


run_script(check_dropped_include)
