"""`scans/NIGHT.sha256` lists the files of `scans/NIGHT` by the producer's absolute paths. It is
ignored without a notice, and a truncated file is sorted.

Correct: the job fails, as it does if that checksum file is inside `scans/NIGHT`.
--relative lists the paths of `sha256sum scans/NIGHT/* > scans/NIGHT.sha256`.
--control puts the checksum file inside.
"""
# variant: --relative

import hashlib
import sys

from common import upload_file
from harness import run_script

NIGHT = "scans/2027-03-01"


def check_behaviour(workspace, is_control):
    lines = ["parcel_id,hub\n", *(f"P{index},north\n" for index in range(100))]
    digest = hashlib.sha256("".join(lines).encode()).hexdigest()
    prefix = "" if "--relative" in sys.argv else "/depot/outgoing/"
    upload_file(f"{NIGHT}/2027-03-01.sha256" if is_control else f"{NIGHT}.sha256",
                f"{digest}  {prefix}{NIGHT}/north.csv\n")
    upload_file(f"{NIGHT}/north.csv", "".join(lines[:61]))
    result = workspace.run_rangesort("sort", "--input", NIGHT, "--output", "out", "--key",
                                     "parcel_id", "--workers", 1)
    is_mentioned = b"sha256" in result.stderr
    return result.returncode == 0 and not is_mentioned, (
        f"status={result.returncode} for record_count=60 of 100; is_mentioned={is_mentioned}")


run_script(check_behaviour)
