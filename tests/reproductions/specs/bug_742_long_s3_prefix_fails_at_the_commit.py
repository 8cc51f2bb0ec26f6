"""An output prefix whose keys would exceed S3's 1,024 bytes must be refused before any work.

A prefix of 965 bytes passes the probe, whose key is shorter than those of the commit. The control
has 900 bytes.
"""

import json
import os

from common import IS_CONTROL, SetupError
from harness import run_main, sort_input, start_minio


def check(directory, stack):
    start_minio(directory, stack)
    size_bytes = 900 if IS_CONTROL else 965
    prefix = "".join("/" if index % 100 == 99 else "x" for index in range(size_bytes))
    prefix = prefix.rstrip("/").ljust(size_bytes, "x")
    (directory / "a.csv").write_text("depot\nOslo\nLyon\n")
    result = sort_input(directory / "a.csv", f"s3://freight/{prefix}", "--key", "depot", "--json",
                        check=IS_CONTROL, env={**os.environ, "TMPDIR": str(directory)})
    status = json.loads(result.stdout)
    counts = {kind: status.get(kind, {}).get("completed", 0) for kind in ("maps", "reduces")}
    description = f"exit_status={result.returncode} completed={counts}"
    if result.returncode == 0 or counts["maps"] == 0:
        return False, description
    if "KeyTooLong" not in status["error"]["message"]:
        raise SetupError(status["error"])
    return True, f"{description}, then KeyTooLongError"


run_main(check)
