"""A CSV header with very many columns takes a worker's peak RSS beyond --memory plus 32 MiB.

The job may also be refused. With --control, the files have 10,000 columns.
"""

from common import SetupError, run_check, write_file
from harness import RSS_ALLOWANCE_MIB, Cluster, run_rangesort

MEMORY_MIB = 32


def check_wide_header(is_control):
    column_count = 10_000 if is_control else 170_000
    header = b"key" + b"".join(b",%x" % index for index in range(column_count - 1)) + b"\n"
    for file_index in range(20):
        records = [b"%d-%d" % (file_index, index) + b",1" * (column_count - 1) + b"\n"
                   for index in range(20)]
        write_file(f"input/{file_index}.csv", header + b"".join(records))
    with Cluster(memory_mib=MEMORY_MIB, thread_count=3) as cluster:
        result = run_rangesort("submit", *cluster.options, "--input", "input", "--output", "sorted",
                               "--key", "key")
        peak_rss_mib = cluster.get_worker_peak_rss_mib()
    if result.status not in ((0,) if is_control else (0, 1, 2)):
        raise SetupError(f"submit status={result.status} {result.get_error_line()}")
    limit_mib = MEMORY_MIB + RSS_ALLOWANCE_MIB
    return peak_rss_mib > limit_mib, (f"column_count={column_count} status={result.status}: worker "
                                      f"peak_rss_mib={peak_rss_mib}, limit_mib={limit_mib}")


run_check(check_wide_header)
