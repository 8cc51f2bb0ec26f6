"""A job whose storage requests all succeed must not report that storage is unavailable.

The trigger delays each HEAD of 500 range files by 0.4 s. The control has no delay.
"""

import time

from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, report_verdict
from harness import Cluster, create_night_with_withdrawal, export_dataset, is_range_file


def main():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        create_night_with_withdrawal(cluster, 500)
        if not IS_CONTROL:
            cluster.proxy.get_delay_seconds = lambda request: (
                0.4 if request.method == "HEAD" and is_range_file(request) else 0)
        export = executor.submit(export_dataset, cluster)
        reasons = {}
        while not export.done():
            job = cluster.get_last_job()
            if job["blocked_reason"]:
                reasons[job["phase"]] = job["blocked_reason"]
            time.sleep(0.3)
        phase_seconds = export.result()["phase_seconds"]
        requests = cluster.proxy.take_requests()
        assert all(request.status < 500 for request in requests)
        permit_count = sum(request.method == "PUT" and ".permit" in request.key
                           for request in requests)
    return any("unavailable" in reason for reason in reasons.values()), (
        f"no request failed; blocked_reason={reasons} permit_count={permit_count} "
        f"phase_seconds={phase_seconds}")


report_verdict(main)
