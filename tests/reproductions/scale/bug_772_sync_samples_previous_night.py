"""The seal of a night must not wait for requests to each range file of the previous night.

The trigger is a previous night of 400 ranges. The control has 4.
"""

from common import IS_CONTROL, report_verdict
from harness import FIXED_KEY, Cluster, count_range_requests, is_range_file

MAX_REQUEST_COUNT = 100


def main():
    range_count = 4 if IS_CONTROL else 400
    with Cluster() as cluster:
        cluster.put_generated_files("in/2027-03-01", 20_000_000, 4)
        cluster.sync_dataset("--key", FIXED_KEY, "--ranges", range_count)
        cluster.put_generated_files("in/2027-03-02", 20_000_000, 4, seed=1)
        cluster.proxy.take_requests()
        cluster.proxy.get_delay_seconds = lambda request: (
            {"HEAD": 0.09, "GET": 0.2}.get(request.method, 0)
            if request.role == "coordinator" and is_range_file(request) else 0)
        cluster.sync_dataset("--key", FIXED_KEY, "--ranges", range_count)
        requests = cluster.proxy.take_requests()
        phase_seconds = cluster.get_last_job()["phase_seconds"]
    # Only the requests between the last read of a map and the first upload of a reducer count.
    worker_requests = [request for request in requests if request.role == "worker"]
    map_end_time = max(r.end_time for r in worker_requests if r.key.startswith("in/"))
    reduce_time = min(r.start_time for r in worker_requests
                      if r.key.startswith("sorted/2027-03-02"))
    counts = count_range_requests(
        (r for r in requests if map_end_time <= r.start_time <= reduce_time), "sorted/2027-03-01/")
    return counts.total() > MAX_REQUEST_COUNT, (
        f"range_count={range_count}: between maps and reduces, the coordinator sent {dict(counts)} "
        f"to the previous night's range files; phase_seconds={phase_seconds}")


report_verdict(main)
