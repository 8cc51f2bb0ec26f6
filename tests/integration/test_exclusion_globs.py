"""A glob in --exclude-sorted that matches another unfinished output."""

import pytest

from support.outputs import publish_records
from support.process import wait_until
from support.records import create_job, make_records

pytestmark = pytest.mark.usefixtures("storage_environment")


def test_exclusion_glob_does_not_refuse_the_repeat_of_an_accepted_job(cluster, storage):
    cluster.start_coordinator()
    publish_records(cluster, make_records(50), output="sorted/01")
    second = create_job(storage, make_records(50, seed=3), "--exclude-sorted",
                        storage.get_url("sorted/0*"), directory="scans/02", output="sorted/02")
    job_id = cluster.submit_job(second)
    cluster.submit_job(create_job(storage, make_records(50, seed=5), directory="scans/03",
                                  output="sorted/03"))
    wait_until(lambda: cluster.run_command("read", storage.get_url("sorted/*")).stderr.count(
        "is left out") == 2, "a read names both unfinished nights")
    reply = cluster.run_client("submit", *second.get_options(), "--detach")
    assert reply["job_id"] == job_id
    for command in (["submit", *cluster.get_coordinator_option(), "--dry-run"], ["sort"]):
        job = second.replace(output="sorted/04")
        assert "is left out" in cluster.run_command(*command, *job.get_options(),
                                                    expected_status=2).stderr
