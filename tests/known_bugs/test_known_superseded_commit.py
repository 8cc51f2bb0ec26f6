"""The open parts of bug 15: a decision of release 1.2 cannot be withdrawn on S3, and a repeat
reads the ranges back before it checks the excluded outputs."""

import pytest
import xxhash

from support.checker import is_published
from support.commits import create_late_job, pause_leader_in_publication
from support.known_bug import expect_bug, mark_known_bug

IS_ABORTABLE = b"\x90\x0d\x01"  # Field 210 of CommitDecision.


def convert_decision_to_release_1_2(storage):
    """Clears is_abortable, and deletes the later segments, which hold this one's checksum."""
    for path in sorted(storage.list_files("state"), reverse=True):
        content = storage.read_file(path)
        if not path.endswith(".segment"):
            continue
        start, field, end = content[16:].rpartition(IS_ABORTABLE)
        if field:
            payload = start + IS_ABORTABLE[:-1] + b"\0" + end
            checksum = xxhash.xxh3_64_intdigest(payload, int.from_bytes(content[4:8], "little"))
            storage.write_file(path, content[:8] + checksum.to_bytes(8, "little") + payload)
            return
        storage.delete_file(path)
    pytest.fail("no segment has a commit decision")


@mark_known_bug(15)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_decision_of_release_1_2_is_not_published_without_its_night(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    convert_decision_to_release_1_2(storage)
    storage.delete_directory("night")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    with expect_bug():
        assert not is_published(late)


@mark_known_bug(15)
@pytest.mark.parametrize("storage", ["posix"], indirect=True)
def test_repeat_reads_no_range_while_an_excluded_manifest_is_unreadable(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    storage.write_file("night/_manifest.json", b"{")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=3)
    [worker] = cluster.start(1, faults="verify.start=sleep:0")
    status = cluster.run_client("wait", "--resume-commit", job_id, expected_status=3)
    assert status["error"]["code"] == "commit_unknown"
    with expect_bug():
        assert worker.count_faults("verify.start", "sleep") == 0
