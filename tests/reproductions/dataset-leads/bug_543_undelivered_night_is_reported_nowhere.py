"""A night without a delivery lies between two sorted nights. The control delivers it."""

from common import IS_CONTROL, upload_file
from harness import (LOCAL_OPTIONS, NIGHTS, Cluster, get_partition_states, get_strict_status,
                     make_records, read_labels, run_check, run_program)


def check_behaviour():
    cluster = Cluster()
    statuses = []
    for night in NIGHTS:
        if IS_CONTROL or night != NIGHTS[1]:
            upload_file(f"in/{night}/a.dat", make_records(night))
        statuses.append(
            cluster.run_nightly(night, "--expected-interval", "24h", statuses=None).returncode)
    status = cluster.fetch_current_status()
    states = {entry["name"]: entry["state"] for entry in status["datasets"][0]["partitions"]}
    metrics = cluster.sum_metrics("refused_outputs", "dataset_pending_files",
                                  "dataset_incomplete_partitions", "job_failed")
    strict_status = get_strict_status("out", "--partition", "2027-03-*")
    export_status = run_program("dataset", "export", "out", "--partition", "2027-03-*", "--strict",
                                "--output", "month", *LOCAL_OPTIONS, statuses=None).returncode
    is_missing = NIGHTS[1] not in read_labels("out")
    return is_missing and strict_status == 0, (
        f"nightly statuses={statuses}, /api/status={states}, dataset "
        f"status={get_partition_states()}, metrics={metrics}, read --strict={strict_status}, "
        f"export --strict={export_status}")


run_check(check_behaviour)
