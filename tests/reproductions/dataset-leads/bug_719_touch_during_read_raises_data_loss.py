"""An intact range file gets a new modification time during a read. The control leaves it alone."""

import os
import subprocess
from pathlib import Path

from common import IS_CONTROL, PROGRAM, upload_file
from harness import FIXED_OPTIONS, LOCAL_OPTIONS, make_records, run_check, run_program


def check_behaviour():
    upload_file("in.dat", make_records("scan", 800000))
    run_program("sort", "--input", "in.dat", "--output", "out", "--ranges", 1, *FIXED_OPTIONS,
                *LOCAL_OPTIONS)
    # The reader cannot prefetch the whole file within its memory.
    with subprocess.Popen([PROGRAM, "read", "out", "--memory", "32MiB"], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as reader:
        size_bytes = len(reader.stdout.read(100))
        if not IS_CONTROL:
            for path in Path("out").glob("part-*"):
                os.utime(path)
        size_bytes += len(reader.stdout.read())
        message = reader.stderr.read().decode().strip()
    return reader.returncode != 0, (
        f"read status={reader.returncode}, size_bytes={size_bytes}: {message[-200:]}")


run_check(check_behaviour)
