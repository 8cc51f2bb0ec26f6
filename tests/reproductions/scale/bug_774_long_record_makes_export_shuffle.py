"""One record of 140 KB must not turn the merge of a whole output into a sort.

The control leaves that record out.
"""

from common import IS_CONTROL, report_verdict
from harness import Cluster, count_range_requests, create_night_with_withdrawal, export_dataset


def main():
    with Cluster() as cluster:
        create_night_with_withdrawal(cluster, 200, has_long_record=not IS_CONTROL)
        job = export_dataset(cluster)
        counts = count_range_requests(cluster.proxy.take_requests())
        assert job["record_count"] == 75_000 + (not IS_CONTROL)
    return job["shuffle_bytes"] > job["input_bytes"] // 10, (
        f"range_count=200 input_bytes={job['input_bytes']} map_count={job['maps']['total']} "
        f"shuffle_bytes={job['shuffle_bytes']}; the coordinator's requests for range files are "
        f"{dict(counts)}")


report_verdict(main)
