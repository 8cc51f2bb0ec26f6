"""The coordinator must not send a request for each range file to list a sorted output.

The trigger is a night of 400 ranges. The control has 4.
"""

from common import BUCKET, IS_CONTROL, report_verdict
from harness import (CSV_KEY, Cluster, count_range_requests, create_night_with_withdrawal,
                     export_dataset)

MAX_REQUEST_COUNT = 100


def main():
    range_count = 4 if IS_CONTROL else 400
    with Cluster() as cluster:
        create_night_with_withdrawal(cluster, range_count)
        cluster.run_command("submit", "--dry-run", "--input", f"s3://{BUCKET}/sorted/2027-03-01",
                            "--output", f"s3://{BUCKET}/unused", "--key", CSV_KEY)
        dry_run_counts = count_range_requests(cluster.proxy.take_requests())
        job = export_dataset(cluster)
        export_counts = count_range_requests(cluster.proxy.take_requests())
        assert job["record_count"] == 75_000
    return export_counts.total() > MAX_REQUEST_COUNT, (
        f"range_count={range_count}: the coordinator's requests for range files are "
        f"{dict(export_counts)} in the export and {dict(dry_run_counts)} in the dry run")


report_verdict(main)
