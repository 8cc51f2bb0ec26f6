"""`wait` must report a finished job although each write of the state log takes 3.5 s.

The control's writes take 0.1 s.
"""

import time

from common import BUCKET, IS_CONTROL, report_verdict
from harness import FIXED_KEY, Cluster


def main():
    with Cluster(has_s3_state=True) as cluster:
        cluster.put_generated_files("in", 1_000_000, 2)
        cluster.run_command("submit", "--input", f"s3://{BUCKET}/in", "--output",
                            f"s3://{BUCKET}/out", "--key", FIXED_KEY)
        job_id = cluster.get_last_job()["job_id"]
        delay_seconds = 0.1 if IS_CONTROL else 3.5
        cluster.proxy.get_delay_seconds = lambda request: (
            delay_seconds if request.method == "PUT" and ".segment" in request.key else 0)
        start_time = time.time()
        result = cluster.run_command("wait", job_id, check=False)
        seconds = time.time() - start_time
        cluster.run_command("status", job_id)  # The leader is alive.
    return result.returncode != 0, (f"wait: exit status {result.returncode} after {seconds:.1f} s: "
                                    f"{result.stderr.strip().splitlines()[0]}")


report_verdict(main)
