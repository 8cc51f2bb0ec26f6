"""A small worker must stay within --memory plus 32 MiB for records of 12 MiB.

The large workers sort, and leave, so that `verify --coordinator` has only the small ones. It may
fail. With --control, the records have 12 KiB.
"""

import random
import re
from pathlib import Path

from common import require
from harness import CSV_HEADER, run_script, stop_process


def read_peak_rss_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def run_test(cluster, is_control):
    generator = random.Random(1)
    for index in range(3):
        cluster.write_file(f"input/{index}.csv", (CSV_HEADER + "".join(
            f"{generator.getrandbits(48):012x},{ordinal},"
            f"{generator.randbytes(6 << (10 if is_control else 20)).hex()}\n"
            for ordinal in range(6))).encode())
    cluster.start_coordinator()
    large_workers = [cluster.start_worker(f"large-{index}", "--threads", "1", memory="256MiB")
                     for index in range(3)]
    small_workers = [cluster.start_worker(f"small-{index}", memory="16MiB") for index in range(2)]
    require(cluster.submit_csv_job()[0] == 0, "the job failed")
    for worker in large_workers:
        stop_process(worker)
    status, _ = cluster.run_command("verify", "output", "--coordinator", cluster.address)
    peak_mib, limit_mib = max(map(read_peak_rss_mib, small_workers)), 16 + 32
    return peak_mib > limit_mib, (
        f"verify status={status}; peak_rss_mib={peak_mib} limit_mib={limit_mib}")


run_script(run_test)
