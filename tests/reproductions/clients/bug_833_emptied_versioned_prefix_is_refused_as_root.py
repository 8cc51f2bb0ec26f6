"""In a versioned MinIO bucket, a prefix whose objects are all deleted is refused as not empty."""

import random

from common import run_check, write_file
from harness import run_program
from s3_harness import delete_object, enable_versioning, put_object, start_minio


def check_behaviour(is_control):
    with start_minio() as store:
        if not is_control:
            enable_versioning(store, "freight")
        put_object(store, "/freight/sorted/trial/part-00000.dat", b"trial")
        delete_object(store, "/freight/sorted/trial/part-00000.dat")
        write_file("scans/2027-03-01/a.dat", random.Random(1).randbytes(50_000))
        result = run_program("dataset", "sync", "--input", "scans/{date}", "--output",
                             "s3://freight/sorted", "--key", "0:10", "--workers", 1,
                             "--memory", "32MiB", is_checked=False)
    return result.returncode != 0, f"exit_status={result.returncode}: {result.stderr[-200:]}"


run_check(check_behaviour)
