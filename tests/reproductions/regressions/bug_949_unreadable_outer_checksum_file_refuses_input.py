"""Another user's private SHA256SUMS, three directories above the input, refuses the sort with a
bare "Permission denied".

Correct: the input is sorted, or the refusal names an option that sorts it.
--control lets everybody read that file.
"""

import hashlib
import os
import subprocess

from common import PROGRAM, TIMEOUT_SECONDS, get_last_line, upload_file
from harness import run_script

NOBODY = 65534


def check_behaviour(workspace, is_control):
    upload_file("team/scans/night/a.csv", "parcel_id,hub\nP2,north\nP1,south\n")
    upload_file("backup.tar", "other")
    upload_file("SHA256SUMS", f"{hashlib.sha256(b'other').hexdigest()}  backup.tar\n")
    os.chmod("SHA256SUMS", 0o644 if is_control else 0o600)
    os.chmod(".", 0o755)
    os.chown("team", NOBODY, NOBODY)
    home = os.path.abspath("team")
    result = subprocess.run(
        [PROGRAM, "sort", "--input", "team/scans/night", "--output", "team/out", "--key",
         "parcel_id", "--workers", "1"], user=NOBODY, group=NOBODY, extra_groups=[],
        env=workspace.environment | {"HOME": home, "TMPDIR": home}, capture_output=True, text=True,
        timeout=TIMEOUT_SECONDS)
    has_advice = "--exclude" in result.stderr or "--include" in result.stderr
    return result.returncode != 0 and not has_advice, (
        f"status={result.returncode}: {get_last_line(result.stderr)}")


run_script(check_behaviour)
