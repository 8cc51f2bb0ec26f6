"""A small worker beside large ones must stay within --memory plus 32 MiB for records of 12 MiB.

The large workers sort, and `verify --coordinator` then uses all workers. With --control, the
records have 12 KiB.
"""

import random
import time

from common import require
from harness import CSV_HEADER, run_script


def run_test(cluster, is_control):
    generator = random.Random(1)
    for index in range(3):
        cluster.write_file(f"input/{index}.csv", (CSV_HEADER + "".join(
            f"{generator.getrandbits(48):012x},{ordinal},"
            f"{generator.randbytes(6 << (10 if is_control else 20)).hex()}\n"
            for ordinal in range(6))).encode())
    cluster.start_coordinator()
    for index in range(3):
        cluster.start_worker(f"large-{index}", "--threads", "1", memory="256MiB")
    for index in range(2):
        cluster.start_worker(f"small-{index}", memory="16MiB")
    require(cluster.submit_csv_job()[0] == 0, "the job failed")
    status, _ = cluster.run_command("verify", "output", "--coordinator", cluster.address)
    time.sleep(5)  # A later heartbeat has the peak.
    worker = max(cluster.list_workers(),
                 key=lambda entry: entry["peak_rss_bytes"] - entry["memory_bytes"])
    peak_mib, limit_mib = worker["peak_rss_bytes"] >> 20, (worker["memory_bytes"] >> 20) + 32
    return peak_mib > limit_mib, (
        f"verify status={status}; peak_rss_mib={peak_mib} limit_mib={limit_mib}")


run_script(run_test)
