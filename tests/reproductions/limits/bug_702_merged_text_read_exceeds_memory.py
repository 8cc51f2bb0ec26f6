"""A read that merges many CSV outputs takes twice the --memory that it accepts.

--memory is the documented 16 MiB plus 1.25 MiB for each output. The read may also refuse that
value, if it then stays within the one that it names. With --control, the same bytes are sorted as
records of fixed width.
"""

import math
import re

import numpy

from common import SetupError, run_check, write_file
from harness import RSS_ALLOWANCE_MIB, Cluster, require_success, run_rangesort

PARTITION_COUNT = 120
RECORD_COUNT = 20_000
RECORD_BYTES = 100


def check_merged_read(is_control):
    generator = numpy.random.default_rng(1)
    name, header, key = ("a.dat", b"", "0:20") if is_control else ("a.csv", b"key,value\n", "key")
    for index in range(PARTITION_COUNT):
        records = generator.integers(ord("a"), ord("z"), (RECORD_COUNT, RECORD_BYTES), numpy.uint8)
        records[:, 20] = ord(",")
        records[:, -1] = ord("\n")
        write_file(f"input/{index:03}/{name}", header + records.tobytes())
    with Cluster() as cluster:
        require_success("dataset", "sync", *cluster.options, "--input", "input/{partition}",
                        "--output", "sorted", "--key", key)
    memory_mib = math.ceil(16 + 1.25 * PARTITION_COUNT)
    result = run_rangesort("read", "sorted", "--memory", f"{memory_mib}MiB")
    if required := re.search(r"needs --memory (\d+)MiB", result.stderr):
        memory_mib = int(required[1])
        result = run_rangesort("read", "sorted", "--memory", f"{memory_mib}MiB")
    if result.status != 0 or len(result.stdout) < PARTITION_COUNT * RECORD_COUNT * RECORD_BYTES:
        raise SetupError(f"read status={result.status}: {result.stderr[-300:]}")
    return result.peak_rss_mib > memory_mib + RSS_ALLOWANCE_MIB, (
        f"output_count={PARTITION_COUNT} file={name}: read --memory {memory_mib}MiB has "
        f"peak_rss_mib={result.peak_rss_mib}")


run_check(check_merged_read)
