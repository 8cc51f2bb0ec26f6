"""A reducer of a merge must overlap its reads of sorted outputs.

One reducer exports 250 MB with a withdrawn file, and each of its reads is delayed by 0.2 s. The
verdict is the longest chain of reads in which each follows the previous reply. The control exports
2.5 MB. `--month` measures 31 nights of 32 MB instead, and judges the chain for each 250 MB.
"""
# mark: large
# variant: --month

import json
import sys

from common import BUCKET, IS_CONTROL, report_verdict
from harness import FIXED_KEY, Cluster, export_dataset, find_serial_chain

MAX_CHAIN_LENGTH = 10  # For each 250 MB. Opening a file takes four.


def main():
    night_count, night_bytes = (31, 32_000_000) if "--month" in sys.argv else (1, 250_000_000)
    if IS_CONTROL:
        night_count, night_bytes = 1, 2_500_000
    with Cluster(worker_count=1) as cluster:
        for index in range(night_count):
            cluster.put_generated_files(f"in/2027-03-{index + 1:02}", night_bytes, 4, seed=index)
        cluster.sync_dataset("--key", FIXED_KEY, "--ranges", 1)
        cluster.run_command("dataset", "withdraw", f"s3://{BUCKET}/sorted", "--file",
                            f"s3://{BUCKET}/in/*/depot-0.dat")
        stored_bytes = sum(size for key, size in cluster.list_sizes("sorted/2027").items()
                           if "/part-" in key)
        undelayed_seconds = json.loads(cluster.run_command(
            "dataset", "export", f"s3://{BUCKET}/sorted", "--output", f"s3://{BUCKET}/undelayed",
            "--ranges", 1, "--json").stdout)["activity_seconds"]
        cluster.proxy.take_requests()

        def is_input_read(request):
            return request.role == "worker" and request.key.startswith("sorted/")

        cluster.proxy.get_delay_seconds = lambda request: 0.2 * is_input_read(request)
        job = export_dataset(cluster, "--ranges", 1)
        reads = list(filter(is_input_read, cluster.proxy.take_requests()))
    assert job["maps"]["total"] == 0
    for name, seconds in (("no delay", undelayed_seconds), ("delay", job["activity_seconds"])):
        print(f"{name}:", {activity: round(value, 2) for activity, value in seconds.items()})
    chain_length = len(find_serial_chain(reads))
    read_bytes = sum(request.reply_bytes for request in reads)
    source_count = sum(request.key.endswith(".sources") for request in reads)
    return chain_length > MAX_CHAIN_LENGTH * max(1, job["input_bytes"] / 250e6), (
        f"night_count={night_count} input_bytes={job['input_bytes']} stored_bytes={stored_bytes}: "
        f"get_count={len(reads)} ({source_count} of source columns), serial={chain_length}, "
        f"read_bytes/stored_bytes={read_bytes / stored_bytes:.3f}")


report_verdict(main)
