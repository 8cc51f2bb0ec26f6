"""Bug 1021: a compaction on S3 of lines of 3 bytes uploads its source column in too small parts.

With --control, the lines have 9 bytes.
"""

import random

from common import BUCKET, IS_CONTROL, get_last_line, write_file
from harness import LOCAL_OPTIONS, run_check, run_program, run_sync, start_minio

ROOT_URL = f"s3://{BUCKET}/out"
FILE_COUNT = 20
LINE_COUNT = 60_000


def check_behaviour():
    start_minio()
    generator = random.Random(1)
    value_bytes = 4 if IS_CONTROL else 1
    files = [[generator.randbytes(value_bytes).hex().encode() + b"\n" for _ in range(LINE_COUNT)]
             for _ in range(FILE_COUNT)]
    for index, lines in enumerate(files):
        write_file(f"in/2027-03-01/{index:02}.txt", b"".join(lines))
    run_sync("--allow-overlap", "*", "--scratch", "scratch", output_url=ROOT_URL,
             format_options=("--key", "line"))
    options = (*LOCAL_OPTIONS, "--scratch", "scratch")
    run_program("dataset", "withdraw", ROOT_URL, "--file", "in/2027-03-01/00.txt", *options)
    result = run_program("dataset", "compact", ROOT_URL, "--ranges", 1, *options, statuses=None)
    expected = b"".join(sorted(line for lines in files[1:] for line in lines))
    is_correct = run_program("read", ROOT_URL).stdout == expected
    return result.returncode != 0 or not is_correct, (
        f"status={result.returncode} is_correct={is_correct} "
        f"is_too_small={'EntityTooSmall' in result.stderr} {get_last_line(result.stderr)}")


run_check(check_behaviour)
