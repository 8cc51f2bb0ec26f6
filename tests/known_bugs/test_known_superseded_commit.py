"""Open bugs of commits that were decided before a takeover."""

from support.commits import create_late_job, pause_leader_in_publication
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(15)
def test_exclusion_that_was_briefly_unreadable_leaves_no_warning(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    manifest = storage.read_file("night/_manifest.json")
    storage.write_file("night/_manifest.json", b"{")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    storage.write_file("night/_manifest.json", manifest)
    cluster.run_job(late)
    result = cluster.run_command("read", storage.get_url(late.output))
    with expect_bug():
        assert "warning" not in result.stderr
