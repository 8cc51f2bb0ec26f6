"""Equal files in two partitions cost the coordinator memory for each pair of them.

Each night has the same small file in each of its directories, and --duplicate-files keep sorts all
of them. The manual allows 5 KiB for each file, a third more for a dataset, and the files of one
other partition. With --control, the files of one night differ from each other.
"""

import random

from common import run_check, write_file
from harness import KIB, Cluster, read_peak_rss_mib, require_success

FILE_COUNT = 6000
BASE_MIB = 64


def check_equal_files(is_control):
    with Cluster() as cluster:
        for night in ("2027-03-01", "2027-03-02"):
            for index in range(FILE_COUNT):
                records = b"A" + random.Random(index if is_control else 0).randbytes(1999)
                write_file(f"input/{night}/device-{index}/status.dat", records)
            result = require_success("dataset", "sync", *cluster.options, "--input",
                                     "input/{partition}", "--output", "sorted", "--key", "0:10",
                                     "--duplicate-files", "keep")
        peak_rss_mib = read_peak_rss_mib(cluster.coordinator.pid)
    limit_mib = BASE_MIB + 2 * FILE_COUNT * 5 * 4 // 3 // KIB
    return peak_rss_mib > limit_mib, (
        f"file_count={FILE_COUNT} in each night: coordinator peak_rss_mib={peak_rss_mib}, "
        f"limit_mib={limit_mib}; the second sync took {result.wall_seconds:.1f} s")


run_check(check_equal_files)
