"""A dataset of release 2.0 has records of two UUIDs. After the upgrade its late file is bad, and
the advised `--record-terminator none` changes nothing.

Correct: the late file is sorted, at the latest with the option that the sync advises.
--control passes the option to the first sync.
"""

import random
import subprocess
import uuid

from common import TIMEOUT_SECONDS, get_release, require, upload_file
from harness import run_script

SYNC = ["dataset", "sync", "--input", "in/{partition}", "--output", "out", "--record-size", "72",
        "--key", "0:36", "--workers", "1"]
ADVICE = ["--record-terminator", "none"]


def make_records(seed):
    generator = random.Random(seed)
    return "".join(str(uuid.UUID(int=generator.getrandbits(128), version=4)) for _ in range(6000))


def check_behaviour(workspace, is_control):
    upload_file("in/2027-03-01/a.dat", make_records(1))
    result = subprocess.run([get_release("2.0"), *SYNC, *(ADVICE if is_control else [])],
                            env=workspace.environment, capture_output=True, timeout=TIMEOUT_SECONDS)
    require(result.returncode == 0, result.stderr[-400:])
    upload_file("in/2027-03-01/late.dat", make_records(2))
    result = workspace.run_rangesort(*SYNC)
    if " ".join(ADVICE) in result.stderr.decode():
        result = workspace.run_rangesort(*SYNC, *ADVICE)
    elif "accept the file with --include" in result.stderr.decode():
        result = workspace.run_rangesort(*SYNC, "--include", "late.dat")
    record_count = len(workspace.require_success("read", "out").stdout) // 72
    return result.returncode != 0 or record_count != 6000, (
        f"with the advised option, status={result.returncode} and record_count={record_count}")


run_script(check_behaviour)
