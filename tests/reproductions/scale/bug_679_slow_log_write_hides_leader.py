"""A client must not report that a live leader does not respond because a log write is slow.

The trigger delays all PUTs of two consecutive segments until 7.9 and 6.2 s after the first PUT of
each, as if the store held the key's lock. `--independent` delays only the first PUT of each. The
control delays nothing.
"""
# mark: large

import sys
import threading
import time

from concurrent.futures import ThreadPoolExecutor

from common import BUCKET, IS_CONTROL, report_verdict, wait_until
from harness import FIXED_KEY, Cluster


def main():
    with Cluster(has_s3_state=True) as cluster, ThreadPoolExecutor() as executor:
        cluster.put_generated_files("in", 20_000_000, 4)
        stall_seconds = [] if IS_CONTROL else [7.9, 6.2]
        release_times = {}
        has_started = threading.Event()

        def get_delay_seconds(request):
            if request.role == "worker" and request.key.startswith("in/"):
                return 1.0  # Keeps the job running.
            if not has_started.is_set() or request.method != "PUT" or ".segment" not in request.key:
                return 0
            if request.key in release_times and "--independent" in sys.argv:
                return 0
            if request.key not in release_times and stall_seconds:
                release_times[request.key] = time.time() + stall_seconds.pop(0)
            return max(0, release_times.get(request.key, 0) - time.time())

        def run_client(*arguments):
            start_time = time.time()
            result = cluster.run_command(*arguments, check=False)
            return arguments[0], result, time.time() - start_time

        cluster.proxy.get_delay_seconds = get_delay_seconds
        clients = [executor.submit(run_client, "submit", "--input", f"s3://{BUCKET}/in", "--output",
                                   f"s3://{BUCKET}/out", "--key", FIXED_KEY)]
        wait_until(lambda: '"map"' in cluster.run_command("status", "--json").stdout)
        job_id = cluster.get_last_job()["job_id"]
        has_started.set()
        clients += [executor.submit(run_client, name, job_id) for name in ("wait", "status")]
        results = [client.result() for client in clients]
        put_count = sum(r.method == "PUT" and r.key in release_times
                        for r in cluster.proxy.requests)
        job = cluster.get_last_job()
    assert job["state"] == "succeeded"
    for name, result, seconds in results:
        warnings = [line for line in result.stderr.splitlines() if "coordinator" in line]
        print(f"{name}: exit status {result.returncode} after {seconds:.1f} s: {warnings}")
    names = [name for name, result, _ in results if "does not respond" in result.stderr]
    return bool(names), (
        f"'does not respond' from {names}; put_count={put_count} for {len(release_times)} slow "
        f"segments; the job took {job['elapsed_seconds']} s")


report_verdict(main)
