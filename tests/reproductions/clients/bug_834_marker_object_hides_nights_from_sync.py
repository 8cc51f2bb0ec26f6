"""On MinIO, `dataset sync` misses the nights below a directory marker without a slash.

An empty object `scans/2027/03` hides March, and a deleted `scans/2027-03-02` that night.
"""

import random

from common import run_check
from harness import run_program
from s3_harness import delete_object, enable_versioning, put_object, start_minio


def sync_nights(store, bucket, template, directories):
    """Returns a description if the dataset lacks a night and nothing reports that."""
    for index, directory in enumerate(directories):
        put_object(store, f"/{bucket}/scans/{directory}/a.dat",
                   random.Random(index).randbytes(50_000))
    sync = run_program("dataset", "sync", "--input", f"s3://{bucket}/scans/{template}", "--output",
                       bucket, "--key", "0:10", "--workers", 1, "--memory", "32MiB",
                       is_checked=False)
    read = run_program("read", bucket, "--strict", is_checked=False)
    record_count, expected_count = len(read.stdout) // 100, 500 * len(directories)
    if sync.returncode != 0 or record_count == expected_count:
        return None
    return (f"template={template}: sync has exit_status=0, and read --strict exit_status="
            f"{read.returncode} with record_count={record_count} of {expected_count}")


def check_behaviour(is_control):
    with start_minio() as store:
        store.create_bucket(Bucket="versioned")
        store.create_bucket(Bucket="globbed")
        enable_versioning(store, "versioned")
        if not is_control:
            put_object(store, "/freight/scans/2027/03")
            put_object(store, "/globbed/scans/2027-03-02")
            put_object(store, "/versioned/scans/2027-03-02")
            delete_object(store, "/versioned/scans/2027-03-02")
        failures = list(filter(None, [
            sync_nights(store, "freight", "{year}/{month}/{day}",
                        ["2027/02/28", "2027/03/01", "2027/03/02"]),
            sync_nights(store, "globbed", "{date}/*.dat", ["2027-03-01", "2027-03-02"]),
            sync_nights(store, "versioned", "{date}", ["2027-03-01", "2027-03-02", "2027-03-03"])]))
    return bool(failures), "; ".join(failures) or "each night is sorted or reported"


run_check(check_behaviour)
