"""A cut file is sorted although `SHA256SUMS` and `a.dat.sha256` beside it are readable.

The directory may be searched but not listed, and the command names the file. The control allows
the listing. As root, the program runs as the user 65534, because root ignores the mode.
"""

import hashlib
import os
import shutil

from common import IS_CONTROL, PROGRAM, SetupError
from harness import run_check
from workspace import KEY_OPTIONS, LOCAL_OPTIONS, make_records, write_records

UNPRIVILEGED_ID = 65534


def check(workspace):
    directory = workspace.directory / "input"
    records = make_records(1)
    write_records(directory / "a.dat", records[:300])
    line = f"{hashlib.sha256(b''.join(records)).hexdigest()}  a.dat\n"
    for name in ("SHA256SUMS", "a.dat.sha256"):
        (directory / name).write_text(line)
    program = shutil.copy(PROGRAM, workspace.directory / "rangesort")
    user_options = {}
    if os.geteuid() == 0:
        for path in (workspace.directory, *workspace.directory.rglob("*")):
            os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        user_options = {"user": UNPRIVILEGED_ID, "group": UNPRIVILEGED_ID, "extra_groups": []}
    directory.chmod(0o711 if IS_CONTROL else 0o311)
    workspace.callback(directory.chmod, 0o700)

    result = workspace.run_command(
        "sort", "--input", "input/a.dat", "--output", "sorted", *KEY_OPTIONS,
        *LOCAL_OPTIONS, program=program, expected_status=None, **user_options)
    has_message = any(word in result.stderr.lower() for word in ("sha256", "checksum file"))
    if result.returncode != 0:
        if not has_message and "input" not in result.stderr:
            raise SetupError(f"unrelated failure: {result.stderr[-400:]}")
        return False, f"exit_status={result.returncode}: {result.stderr.strip()[-200:]!r}"
    return True, (f"exit_status=0 record_count={len(workspace.read_records('sorted'))} of "
                  f"{len(records)}; mentions_checksum_files={has_message}")


run_check(check)
