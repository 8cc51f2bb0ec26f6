"""Many small gzip files take a worker's peak RSS far beyond --memory plus 32 MiB.

With --control, the same records are in zstd files.
"""

import gzip
import random
import shutil

import zstandard

from common import run_check, write_file
from harness import RSS_ALLOWANCE_MIB, Cluster, require_success

FILE_COUNT = 20_000
# The excess depends on the layout of the heap, so one job may stay below the limit.
MAX_JOB_COUNT = 20
MEMORY_MIB = 16
WORKER_COUNT = 3


def check_small_files(is_control):
    generator = random.Random(1)
    extension, compress = ("zst", zstandard.compress) if is_control else ("gz", gzip.compress)
    for index in range(FILE_COUNT):
        write_file(f"input/{index}.dat.{extension}", compress(b"A" + generator.randbytes(1999), 1))
    limit_mib = MEMORY_MIB + RSS_ALLOWANCE_MIB
    with Cluster(worker_count=WORKER_COUNT, memory_mib=MEMORY_MIB) as cluster:
        for job_count in range(1, MAX_JOB_COUNT + 1):
            require_success("submit", *cluster.options, "--input", "input", "--output", "sorted",
                            "--key", "0:10")
            shutil.rmtree("sorted")
            if (peak_rss_mib := cluster.get_worker_peak_rss_mib()) > limit_mib:
                break
    return peak_rss_mib > limit_mib, (
        f"file_count={FILE_COUNT} extension={extension} job_count={job_count}: worker "
        f"peak_rss_mib={peak_rss_mib}, limit_mib={limit_mib}")


run_check(check_small_files)
