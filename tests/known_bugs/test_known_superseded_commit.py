"""The open part of bug 15: a store cannot stop the publisher of a logged decision."""

import pytest

from support.commits import create_late_job, pause_leader_in_publication
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(15)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("point", ["publish.start", "publish.manifest"])
def test_decided_late_job_is_not_published_after_its_night_was_deleted(cluster, storage, point):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, point)
    storage.delete_directory("night")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    with expect_bug():
        assert f"{late.output}/_manifest.json" not in storage.list_files(late.output)
