"""A sync on S3 sorts two nights. A range file of the first is deleted during the second's job, and
the sync exits with 0.

--truncate truncates the file instead. In the control, an earlier sync has sorted the first night,
and the file is damaged before the second sync.
"""
# variant: --truncate

import sys

from common import BUCKET, IS_CONTROL, report_verdict, require
from harness import CSV_HEADER, CSV_KEY, Cluster, make_csv_records

NIGHTS = ("2027-03-01", "2027-03-02")


def main():
    damaged_keys = []

    def damage_range_file():
        key = min(key for key in cluster.list_sizes(f"sorted/{NIGHTS[0]}/") if "/part-" in key)
        if "--truncate" in sys.argv:
            cluster.put_object(key, b"x")
        else:
            cluster.s3.delete_object(Bucket=BUCKET, Key=key)
        damaged_keys.append(key)

    def handle_request(request):
        # The sync submits the second night's job after the first night's commit.
        is_second_job = request.role == "worker" and request.key.startswith(f"in/{NIGHTS[1]}/")
        if is_second_job and not damaged_keys:
            damage_range_file()
        return 0.0

    def run_sync(*options):
        return cluster.run_command("dataset", "sync", "--input", f"s3://{BUCKET}/in/{{date}}",
                                   "--output", f"s3://{BUCKET}/sorted", "--key", CSV_KEY, *options,
                                   check=False)

    with Cluster(worker_count=1) as cluster:
        for seed, night in enumerate(NIGHTS):
            cluster.put_object(f"in/{night}/a.csv",
                               CSV_HEADER + b"".join(make_csv_records(500, seed)))
        if IS_CONTROL:
            run_sync("--partition", NIGHTS[0]).check_returncode()
            damage_range_file()
        cluster.proxy.get_delay_seconds = handle_request
        result = run_sync()
        require(damaged_keys, f"no file was damaged: {result.stderr}")
        next_result = run_sync()
        require(next_result.returncode == 1 and damaged_keys[0] in next_result.stderr,
                f"the next sync has exit_status={next_result.returncode}: {next_result.stderr}")
    return result.returncode == 0, f"exit_status={result.returncode}, key={damaged_keys[0]}"


report_verdict(main)
