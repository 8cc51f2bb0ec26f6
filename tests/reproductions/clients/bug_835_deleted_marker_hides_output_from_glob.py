"""In a versioned MinIO bucket, a glob lacks an output whose key once was an object."""

import random

from common import run_check, write_file
from harness import run_program
from s3_harness import delete_object, enable_versioning, put_object, start_minio


OPTIONS = ("--key", "0:10", "--workers", 1, "--memory", "32MiB")


def check_behaviour(is_control):
    with start_minio() as store:
        enable_versioning(store, "freight")
        if not is_control:
            # `sort` refuses an output that is an object, so the user deletes that.
            put_object(store, "/freight/sorted/03-02")
            delete_object(store, "/freight/sorted/03-02")
        for name in ("03-01", "03-02"):
            write_file(f"{name}.dat", random.Random(name).randbytes(50_000))
            result = run_program("sort", "--input", f"{name}.dat", "--output",
                                 f"s3://freight/sorted/{name}", *OPTIONS, is_checked=is_control)
            if result.returncode == 2:
                return False, f"output={name} is refused"
        results = {"read": run_program("read", "s3://freight/sorted/*", "--strict",
                                       is_checked=False)}
        if run_program("sort", "--input", "s3://freight/sorted/*", "--output", "month", *OPTIONS,
                       is_checked=False).returncode == 0:
            results["merge"] = run_program("read", "month", "--strict", is_checked=False)
    failures = [f"{name} has record_count={len(result.stdout) // 100} of 1000 under --strict"
                for name, result in results.items()
                if result.returncode == 0 and len(result.stdout) != 100_000]
    return bool(failures), "; ".join(failures) or "both outputs are read, or the glob is refused"


run_check(check_behaviour)
