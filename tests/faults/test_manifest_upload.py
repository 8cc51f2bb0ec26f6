"""On S3, the request that creates a manifest can be stopped, even once it has been sent."""

import itertools
import urllib.parse

import pytest

from support.checker import check_output, is_published
from support.commits import (CREATE_MANIFEST, create_late_job, pause_leader_in_publication,
                             submit_with_delayed_manifest)
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


def test_delayed_request_writes_no_manifest_into_a_deleted_output(cluster, storage, proxy):
    job = create_job(storage, make_records(1000))
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.start_coordinator()
    cluster.wait_for_job(job_id)
    check_output(job)
    storage.delete_directory("output")
    request.fetch_reply()
    assert storage.list_files("output") == []


@pytest.mark.parametrize("point", ["publish.start", "publish.manifest"])
def test_paused_leader_does_not_publish_a_superseded_job(cluster, storage, point):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, point)
    storage.delete_directory("night")
    cluster.start_coordinator()
    error = cluster.wait_for_job(job_id, expected_status=None)["error"]
    cluster.wait_for_status(job_id, lambda status: status["cleaned_up"])
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    assert not is_published(late)
    assert error["code"] == "input_changed" and f"_data/{job_id}" in error["message"]
    assert storage.list_temporary_entries(late.output) == []


@pytest.mark.parametrize("deleted_outputs", [["night"], ["night", "night-late-1"]])
def test_delayed_request_does_not_publish_a_cancelled_job(cluster, storage, proxy, deleted_outputs):
    late = create_late_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, late)
    for output in deleted_outputs:
        storage.delete_directory(output)
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    status = cluster.run_client("cancel", job_id, expected_status=None)
    request.fetch_reply()
    assert not is_published(late)
    assert status["state"] == "cancelled"


def test_superseded_job_succeeds_if_its_manifest_precedes_the_abort(cluster, storage, proxy):
    def publish_before_abort(abort_request):
        assert request.fetch_reply().status == 200
        abort_request.forward_request()

    late = create_late_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, late)
    rule = proxy.add_rule(r"^DELETE \S*/_manifest\.json\?uploadId=", [publish_before_abort])
    storage.delete_directory("night")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id)
    assert not cluster.list_events(job_id, "job_failed")
    assert rule.match_count == 1
    check_output(late)


def test_aborted_upload_of_the_manifest_is_repeated(cluster, storage, proxy):
    """The cleanup of an earlier job for the same output may abort it."""
    def abort_before_completion(request):
        storage.client.abort_multipart_upload(
            Bucket=storage.bucket, Key="output/_manifest.json",
            UploadId=urllib.parse.unquote(request.path.partition("?uploadId=")[2]))
        request.forward_request()

    rule = proxy.add_rule(CREATE_MANIFEST, [abort_before_completion])
    job = create_job(storage, make_records(1000))
    cluster.start(1)
    cluster.run_job(job)
    assert rule.match_count == 1
    check_output(job)


def test_store_that_ignores_the_condition_of_an_upload_is_refused(cluster, storage, proxy):
    result = Reply(200, b"<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
    proxy.add_rule(r"^POST (?s:.*)\nif-none-match: ",
                   itertools.repeat(lambda request: request.send_reply(result)))
    cluster.start(1)
    status = cluster.run_job(create_job(storage, make_records(1000)), expected_status=1)
    assert "If-None-Match on CompleteMultipartUpload" in status["error"]["message"]
    assert status["maps"]["attempts"] == 0


def test_decision_stays_while_its_upload_cannot_be_aborted(cluster, storage, proxy):
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, create_late_job(cluster))
    storage.delete_directory("night")
    proxy.add_rule(r"^GET \S*_manifest\.json&uploads",
                   itertools.repeat(make_error_action(403, "AccessDenied")))
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    cluster.run_client("cancel", job_id, expected_status=1)
    proxy.rules.clear()
    status = cluster.run_client("wait", "--resume-commit", job_id, expected_status=1)
    assert status["error"]["code"] == "input_changed"


def test_paused_leader_publishes_no_deleted_ranges_beside_a_new_marker(cluster, storage):
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    storage.delete_directory("output")
    cluster.start_coordinator()
    wait_until(lambda: f"output/_data/{job_id}/.unfinished" in storage.list_files("output"),
               "the successor creates the marker")
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    assert not is_published(job)


def test_refused_read_of_an_excluded_manifest_withdraws_no_decision(cluster, storage, proxy):
    late = create_late_job(cluster)
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, late)
    rule = proxy.add_rule(r"^GET \S*/night/_manifest\.json",
                          itertools.repeat(make_error_action(400, "BadRequest")))
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    assert rule.match_count > 0
    cluster.run_client("cancel", job_id, expected_status=1)
    proxy.rules.clear()
    status = cluster.run_client("wait", "--resume-commit", job_id)
    assert not status["input_warning"] and status["reduces"]["reruns"] == 0
    check_output(late)


def test_decision_without_ranges_is_not_withdrawn(cluster, storage, proxy):
    late = create_late_job(cluster)
    storage.delete_file("input/late.dat")
    empty = late.replace(output="empty", options=(*late.options, "--allow-empty"))
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, empty)
    storage.delete_directory("night")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id)
    cluster.run_command("verify", storage.get_url("empty"), "--output-only")


def test_manifest_of_deleted_ranges_is_no_success(cluster, storage, proxy):
    job = create_job(storage, make_records(1000))
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    storage.delete_directory("output")
    assert request.fetch_reply().status == 200
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "output_exists"
    storage.delete_file("output/_manifest.json")
    cluster.run_job(job)
    check_output(job, is_cleaned_up=False)


def test_cancellation_after_a_restore_aborts_the_upload(cluster, storage, proxy):
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    coordinator.kill()
    backup = {path: storage.read_file(path) for path in storage.list_files("state")}
    _, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.workers[0].kill()
    storage.delete_directory("state")
    for path, content in backup.items():
        storage.write_file(path, content)
    coordinator.start()
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    request.fetch_reply()
    assert not is_published(job)
