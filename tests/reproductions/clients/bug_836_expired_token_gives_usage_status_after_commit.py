"""If the token in the environment expires late in a sync, it commits and exits with 2."""

import random
from pathlib import Path

from common import run_check
from harness import run_program
from s3_harness import put_object, start_minio, start_proxy


def check_behaviour(is_control):
    def find_error(*_):
        is_expired = not is_control and Path("sorted/2027-03-01/_manifest.json").exists()
        return (400, "ExpiredToken") if is_expired else None

    with start_minio() as store, start_proxy(store, find_error):
        put_object(store, "/freight/scans/2027-03-01/a.dat", random.Random(1).randbytes(50_000))
        sync = run_program("dataset", "sync", "--input", "s3://freight/scans/{date}", "--output",
                           "sorted", "--key", "0:10", "--workers", 1, "--memory", "32MiB",
                           is_checked=False)
    record_count = len(run_program("read", "sorted").stdout) // 100
    return sync.returncode == 2, f"exit_status={sync.returncode} record_count={record_count}"


run_check(check_behaviour)
