"""The coordinator must not read a dataset's log from its start more than twice in one job.

The control runs `submit` instead of `dataset sync`.
"""

from common import BUCKET, IS_CONTROL, report_verdict
from harness import FIXED_KEY, Cluster


def main():
    with Cluster(has_s3_state=True) as cluster:
        cluster.put_generated_files("in/2027-03-01", 20_000_000, 8, is_gzip=True)
        cluster.sync_dataset("--key", FIXED_KEY, "--ranges", 4)
        cluster.put_generated_files("in/2027-03-02", 20_000_000, 8, seed=1, is_gzip=True)
        cluster.proxy.take_requests()
        if IS_CONTROL:
            cluster.run_command("submit", "--input", f"s3://{BUCKET}/in/2027-03-02", "--output",
                                f"s3://{BUCKET}/out", "--key", FIXED_KEY, "--ranges", 4)
        else:
            cluster.sync_dataset("--key", FIXED_KEY, "--ranges", 4)
        open_count = sum(request.role == "coordinator" and "/checkpoints/" in request.key
                         for request in cluster.proxy.take_requests())
    return open_count > 2, f"the coordinator opened the dataset's log {open_count} times"


report_verdict(main)
