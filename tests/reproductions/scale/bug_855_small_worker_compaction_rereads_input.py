"""A compaction of fixed-width records on S3, on workers of 16 MiB, downloads its input many times.

Correct: it downloads at most 4 times the input, which includes reading the output back.
The control gives the workers 256 MiB.
"""

import random

from common import BUCKET, IS_CONTROL, report_verdict
from harness import Cluster, is_range_file

OUTPUT_COUNT, OUTPUT_BYTES, MAX_DOWNLOAD_RATIO = 7, 30_000 * 64, 4


def main():
    generator = random.Random(5)
    with Cluster(worker_count=0) as cluster:
        for index in range(OUTPUT_COUNT):
            cluster.put_object(f"in/2027-03-01/{index}.dat", generator.randbytes(OUTPUT_BYTES))
            cluster.run_command("dataset", "sync", "--input", f"s3://{BUCKET}/in/{{date}}",
                                "--output", f"s3://{BUCKET}/sorted", "--record-size", 64, "--key",
                                "0:12", "--record-terminator", "none", "--workers", 1,
                                has_coordinator=False)
        cluster.proxy.take_requests()
        cluster.run_command("dataset", "compact", f"s3://{BUCKET}/sorted", "--workers", 1,
                            "--threads", 1, "--memory", "256MiB" if IS_CONTROL else "16MiB",
                            has_coordinator=False)
        downloaded_bytes = sum(request.reply_bytes for request in cluster.proxy.take_requests()
                               if request.method == "GET" and is_range_file(request))
    ratio = downloaded_bytes / (OUTPUT_COUNT * OUTPUT_BYTES)
    return ratio > MAX_DOWNLOAD_RATIO, f"ratio={ratio:.1f}, max_ratio={MAX_DOWNLOAD_RATIO}"


report_verdict(main)
