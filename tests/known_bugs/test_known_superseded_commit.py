"""Open bugs of commits that were decided before a takeover."""

import pytest

from support.commits import create_late_job, pause_leader_in_publication
from support.known_bug import expect_bug, mark_known_bug
from support.nightly import Nights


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


@mark_known_bug(185)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_decided_night_is_published_after_the_next_night_has_sorted_a_copy(cluster, storage):
    day, next_day = "2027-03-01", "2027-03-02"
    nights = Nights(cluster, "--duplicate-files", "skip")
    records = nights.deliver_file(day, "a.dat")
    nights.deliver_file(day, "b.dat")
    job = nights.make_job(day).replace(records=records)
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    leader.kill()
    storage.write_file(f"sorted/{day}/note.txt", b"note")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    storage.delete_file(f"sorted/{day}/note.txt")
    cluster.coordinator_addresses.reverse()  # run_nightly uses only the first address.
    cluster.start(1)
    nights.deliver_file(next_day, "a.dat")
    nights.copy_file(f"{day}/a.dat", f"{next_day}/copy.dat")
    nights.sort_day(next_day, expected_status=4)
    result = nights.sort_day(day, expected_status=(0, 2, 4))
    nights.delete_output(next_day)
    nights.sort_day(day)
    nights.sort_day(next_day)
    nights.check_outputs()
    with expect_bug():
        assert result.returncode == 0
