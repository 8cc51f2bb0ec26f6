"""The open parts of bug 39: a publication without a trace, and one of release 1.2."""

import pytest

from support.checker import is_published
from support.commits import pause_leader_in_publication, sort_locally, submit_with_delayed_manifest
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy
from test_known_superseded_commit import convert_decision_to_release_1_2


@mark_known_bug(39)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_cancellation_after_a_restore_aborts_an_upload_without_marker(cluster, storage,
                                                                      minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    coordinator.kill()
    backup = {path: storage.read_file(path) for path in storage.list_files("state")}
    _, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.workers[0].kill()
    storage.delete_directory("output")
    storage.delete_directory("state")
    for path, content in backup.items():
        storage.write_file(path, content)
    coordinator.start()
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    request.fetch_reply()
    with expect_bug():
        assert not is_published(job)


@mark_known_bug(39)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_paused_leader_of_release_1_2_publishes_no_failed_job(cluster, storage):
    """That release checks no permit, for which a restored one stands."""
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    convert_decision_to_release_1_2(storage)
    [permit_path] = [path for path in storage.list_files("") if "/.permit-" in path]
    permit = storage.read_file(permit_path)
    sort_locally(cluster, job)
    cluster.start_coordinator().wait_for_log("became leader")
    cluster.coordinator_addresses.reverse()
    error = cluster.wait_for_job(job_id, expected_status=None)["error"]
    storage.delete_file("output/_manifest.json")
    storage.write_file(permit_path, permit)
    leader.resume()
    leader.terminate()  # It ends its publication first.
    with expect_bug():
        assert error["code"] == "commit_unknown" or not is_published(job)
