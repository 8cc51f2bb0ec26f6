"""A job must not send S3 an upload whose parts are below the minimum of 5 MiB.

The worker has 32 MiB for each thread, and `--duplicate-records skip` keeps each of three key values
in one range of 11 MB. The job must succeed, or name the memory limit instead of passing on the
store's EntityTooSmall. The control leaves out `--duplicate-records skip`.
"""

import os
import random

from common import IS_CONTROL, SetupError
from harness import run_main, run_rangesort, start_minio


def check(directory, stack):
    start_minio(directory, stack)
    generator = random.Random(1)
    lines = [b"%s,%s\n" % (generator.choice([b"Bonn", b"Lyon", b"Oslo"]),
                           generator.randbytes(40).hex().encode()) for _ in range(400_000)]
    (directory / "a.csv").write_bytes(b"depot,scan\n" + b"".join(lines))
    result = run_rangesort(
        "sort", "--input", directory / "a.csv", "--output", "s3://freight/sorted", "--key", "depot",
        "--workers", 1, "--memory", "256MiB", "--threads", 8,
        *([] if IS_CONTROL else ["--duplicate-records", "skip"]),
        check=False, env={**os.environ, "TMPDIR": str(directory)})
    log = result.stderr.decode()
    if result.returncode == 0:
        records = run_rangesort("read", "s3://freight/sorted", "--no-header").stdout
        is_correct = records == b"".join(sorted(lines, key=lambda line: line[:4]))
        return not is_correct, f"the job succeeded, is_correct={is_correct}"
    if "EntityTooSmall" in log:
        return True, (f"exit_status={result.returncode}: " +
                      log[log.rindex("http_status="):].splitlines()[0])
    if "--memory" in log:
        return False, "the job names --memory as the limit"
    raise SetupError(log[-600:])


run_main(check)
