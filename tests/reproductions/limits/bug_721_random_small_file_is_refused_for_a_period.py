"""Of many small files of uniformly random records, a few are refused for a period that they lack.

The files with the seeds 0 to 1,299,999 were sorted once to find REFUSED_SEEDS. With --control, the
next seeds are used.
"""

import random

from common import run_check, write_file
from harness import require_success, run_rangesort

REFUSED_SEEDS = [71576, 763064]
FILE_BYTES = 1600


def check_random_files(is_control):
    seeds = [seed + is_control for seed in REFUSED_SEEDS]
    for seed in seeds:
        write_file(f"input/{seed}.dat", b"A" + random.Random(seed).randbytes(FILE_BYTES - 1))
    result = run_rangesort("sort", "--input", "input", "--output", "sorted", "--key", "0:10",
                           "--workers", 1)
    if result.status != 0:
        error_line = result.get_error_line()
        return True, (
            f"seeds={seeds}: status={result.status} "
            f"{error_line[error_line.find('its start'):][:80]}")
    size_bytes = len(require_success("read", "sorted").stdout)
    return size_bytes != len(seeds) * FILE_BYTES, f"seeds={seeds}: output size_bytes={size_bytes}"


run_check(check_random_files)
