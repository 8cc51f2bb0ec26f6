"""On S3, the request that creates a manifest can be stopped, even once it has been sent."""

import itertools
import urllib.parse

import pytest

from support.checker import check_output, is_published
from support.commits import (CREATE_MANIFEST, abort_transaction, check_committed,
                             create_dataset_job, pause_leader_in_publication,
                             submit_with_delayed_manifest)
from support.datasets import Dataset
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

LIST_UPLOADS = r"^GET \S*_manifest\.json&uploads"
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
def test_paused_leader_does_not_publish_an_aborted_transaction(cluster, storage, point):
    job = create_dataset_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, job, point)
    abort_transaction(cluster)
    cluster.start_coordinator()
    error = cluster.wait_for_job(job_id, expected_status=1)["error"]
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    assert not is_published(job)
    assert error["code"] == "transaction_aborted"
    assert storage.list_temporary_entries(job.output) == []


@pytest.mark.parametrize("is_output_deleted", [False, True])
def test_delayed_request_does_not_publish_a_cancelled_job(cluster, storage, proxy,
                                                          is_output_deleted):
    job = create_dataset_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    if is_output_deleted:
        storage.delete_directory(job.output)
    abort_transaction(cluster)
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    status = cluster.run_client("cancel", job_id, expected_status=None)
    request.fetch_reply()
    assert not is_published(job)
    assert status["state"] == "cancelled"


def test_job_succeeds_if_its_manifest_precedes_the_abort(cluster, storage, proxy):
    def publish_before_abort(abort_request):
        assert request.fetch_reply().status == 200
        abort_request.forward_request()

    job = create_dataset_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    rule = proxy.add_rule(r"^DELETE \S*/_manifest\.json\?uploadId=", [publish_before_abort])
    assert "is committed" in abort_transaction(cluster).stderr
    cluster.start_coordinator()
    cluster.wait_for_job(job_id)
    assert not cluster.list_events(job_id, "job_failed")
    assert rule.match_count == 1
    check_committed(cluster, job)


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


def test_delayed_request_of_another_cluster_replaces_no_manifest(cluster, storage, proxy):
    """Without its upload, it fails even on a store that ignores the condition."""
    job = create_job(storage, make_records(1000))
    _, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.run_command("sort", *job.get_options(), "--workers", 1)
    assert is_published(job)
    storage.delete_file("output/_manifest.json")  # Such a store overlooks it.
    assert request.fetch_reply().status == 404
    assert not is_published(job)


def test_store_that_ignores_the_condition_of_an_upload_is_refused(cluster, storage, proxy):
    result = Reply(200, b"<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
    proxy.add_rule(r"^POST (?s:.*)\nif-none-match: ",
                   itertools.repeat(lambda request: request.send_reply(result)))
    cluster.start(1)
    status = cluster.run_job(create_job(storage, make_records(1000)), expected_status=1)
    assert "If-None-Match on CompleteMultipartUpload" in status["error"]["message"]
    assert status["maps"]["attempts"] == 0


def test_decision_stays_while_its_upload_cannot_be_aborted(cluster, storage, proxy):
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, create_dataset_job(cluster))
    denial = (LIST_UPLOADS, itertools.repeat(make_error_action(403, "AccessDenied")))
    proxy.add_rule(*denial)
    version = Dataset(cluster).get_version()
    assert "AccessDenied" in abort_transaction(cluster, expected_status=1).stderr
    assert Dataset(cluster).get_version() == version
    proxy.rules.clear()
    abort_transaction(cluster)
    proxy.add_rule(*denial)
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    cluster.run_client("cancel", job_id, expected_status=1)
    proxy.rules.clear()
    status = cluster.run_client("wait", "--resume-commit", job_id, expected_status=1)
    assert status["error"]["code"] == "transaction_aborted"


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


def test_refused_read_of_the_log_withdraws_no_decision(cluster, storage, proxy):
    job = create_dataset_job(cluster)
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, job)
    rule = proxy.add_rule(r"^GET \S*/_dataset/log/",
                          itertools.repeat(make_error_action(400, "BadRequest")))
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    assert rule.match_count > 0
    cluster.run_client("cancel", job_id, expected_status=1)
    proxy.rules.clear()
    status = cluster.run_client("wait", "--resume-commit", job_id)
    assert not status["input_warning"] and status["reduces"]["reruns"] == 0
    check_committed(cluster, job)


def test_decision_without_ranges_is_withdrawn_with_its_transaction(cluster, storage, proxy):
    job = create_dataset_job(cluster, "--allow-empty")
    storage.delete_directory(job.inputs[0])
    storage.write_file(f"{job.inputs[0]}/empty.dat", b"")
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    abort_transaction(cluster)
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "transaction_aborted"
    request.fetch_reply()
    assert not is_published(job)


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


@pytest.mark.parametrize("obstacle", [None, "deleted_marker", "denied_abort"])
def test_cancellation_after_a_restore_aborts_the_upload(cluster, storage, proxy, obstacle):
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    coordinator.kill()
    backup = {path: storage.read_file(path) for path in storage.list_files("state")}
    _, request = submit_with_delayed_manifest(cluster, proxy, job)
    cluster.workers[0].kill()
    if obstacle:
        storage.delete_directory("output")
    storage.delete_directory("state")
    for path, content in backup.items():
        storage.write_file(path, content)
    coordinator.start()
    if obstacle == "denied_abort":
        proxy.add_rule(LIST_UPLOADS, itertools.repeat(make_error_action(403, "AccessDenied")))
        error = cluster.run_client("cancel", job_id, expected_status=1)["error"]
        assert "is not cancelled" in error["message"] and "AccessDenied" in error["message"]
        assert cluster.get_status(job_id)["state"] != "cancelled"
        proxy.rules.clear()
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    request.fetch_reply()
    assert not is_published(job)
