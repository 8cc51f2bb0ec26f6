"""A checksum file above the input lists the files of another directory by their absolute paths.
They exist there, but the hashes are applied to the input's files, which are then omitted.

Correct: the output has all records.
--control lists the same files by relative paths.
"""

import hashlib
import os

from common import get_last_line, upload_file
from harness import run_script

NIGHT = "2027-03-01"


def check_behaviour(workspace, is_control):
    upload_file(f"data/{NIGHT}/north.csv", "parcel_id,hub\nP2,north\nP4,north\n")
    upload_file(f"data/{NIGHT}/south.csv", "parcel_id,hub\nP1,south\nP3,south\n")
    raw_path = f"raw/{NIGHT}/north.csv"
    raw_content = b"parcel_id,hub\np2,NORTH\np4,NORTH\n"
    upload_file(f"data/{raw_path}", raw_content)
    listed_path = raw_path if is_control else os.path.abspath(f"data/{raw_path}")
    upload_file("data/SHA256SUMS", f"{hashlib.sha256(raw_content).hexdigest()}  {listed_path}\n")
    result = workspace.run_rangesort("sort", "--input", f"data/{NIGHT}", "--output", "out", "--key",
                                     "parcel_id", "--max-bad-files", 10, "--workers", 1)
    if result.returncode != 0:
        return True, f"status={result.returncode}: {get_last_line(result.stderr.decode())}"
    read = workspace.require_success("read", "out", "--no-header")
    record_count = len(read.stdout.splitlines())
    return record_count != 4, (
        f"status=0 record_count={record_count} of 4; {get_last_line(read.stderr.decode())}")


run_script(check_behaviour)
