"""A job that fails or is cancelled after a takeover in its commit is not published."""

import os
import threading

import pytest

from support.checker import check_output, is_published
from support.commits import (abort_transaction, check_committed, create_dataset_job,
                             pause_leader_in_publication, sort_locally,
                             submit_with_delayed_manifest)
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

ABORTED = "transaction_aborted"
ABORT_UPLOAD = r"^DELETE \S*/_manifest\.json\?uploadId="
requires_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


def sort_without_aborting_uploads(cluster, proxy, job):
    """The store refuses this job's abort of the delayed upload."""
    rule = proxy.add_rule(ABORT_UPLOAD, [make_error_action(403, "AccessDenied")])
    sort_locally(cluster, job)
    assert rule.match_count == 1


def start_successor(cluster, faults=""):
    """Starts the next leader. Clients try it first, since a paused leader does not answer."""
    successor = cluster.start_coordinator(faults=faults)
    successor.wait_for_log("became leader")
    cluster.coordinator_addresses.reverse()
    return successor


def resume_and_terminate(leader):
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.


def send_gateway_reply(request):
    request.send_reply(Reply(200, b"maintenance", {"Content-Type": "text/plain"}))


def cancel_job(cluster, job_id):
    """Returns whether `cancel` exits with status 0."""
    return cluster.run_command("cancel", *cluster.get_coordinator_option(), job_id,
                               expected_status=None).returncode == 0


def verify_output(cluster, job):
    return cluster.run_command("verify", "--output-only", cluster.storage.get_url(job.output),
                               expected_status=None)


def create_empty_job(cluster):
    """Returns a job without ranges."""
    return create_job(cluster.storage, make_records(0), "--allow-empty", file_count=1,
                      directory="empty_input", output="empty")


def test_paused_leader_does_not_publish_after_a_failed_cleanup(cluster, storage):
    job = create_dataset_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.rename")
    abort_transaction(cluster)
    successor = start_successor(cluster, faults="cleanup.delete=eio")
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == ABORTED
    assert cancel_job(cluster, job_id)
    successor.wait_for_fault("cleanup.delete")
    resume_and_terminate(leader)
    assert not is_published(job)


@pytest.mark.all_storages
@pytest.mark.parametrize("point", ["publish.start", "publish.manifest"])
def test_paused_leader_does_not_publish_after_output_exists(cluster, storage, point):
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, point)
    sort_locally(cluster, job)
    start_successor(cluster)
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "output_exists"
    if storage.name == "s3":
        storage.delete_file("output/_manifest.json")
    else:
        storage.delete_directory("output")
    resume_and_terminate(leader)
    assert not is_published(job)
    cluster.start(1)
    status = cluster.run_job(job)
    assert (status["job_id"], status["reduces"]["reruns"]) == (job_id, 0)
    check_output(job, is_cleaned_up=False)


@pytest.mark.all_storages
@pytest.mark.parametrize("cause", ["output_exists", ABORTED])
def test_decision_stays_until_its_publishers_are_stopped(cluster, storage, cause):
    job = create_dataset_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    leader.kill()
    if cause == "output_exists":
        sort_locally(cluster, job)
    else:
        abort_transaction(cluster)
    start_successor(cluster, faults="publish.stop=enospc@1")
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    assert not cancel_job(cluster, job_id)
    cluster.start(1)  # A resumed job reads its ranges again.
    status = cluster.run_client("wait", "--resume-commit", job_id, expected_status=1)
    assert status["error"]["code"] == cause
    assert cancel_job(cluster, job_id)


@pytest.mark.all_storages
def test_publisher_that_has_lost_its_permit_takes_another(cluster, storage):
    """A stale leader may stop the publishers of a job that continues."""
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    [path] = [path for path in storage.list_files("") if "/.permit-" in path]
    storage.delete_file(path)
    leader.resume()
    cluster.wait_for_job(job_id)
    check_output(job)


@pytest.mark.parametrize("storage", ["posix"], indirect=True)
def test_leader_uses_its_read_only_permit_again(cluster, storage):
    """Some mounts create every file as read-only."""
    gate = cluster.create_gate()
    # Root could write the file despite its mode.
    prefix = ("setpriv", "--bounding-set=-dac_override") if os.geteuid() == 0 else ()
    leader = cluster.start_coordinator(
        faults=f"{gate.make_rule('publish.start')},publish.manifest=enospc@1", prefix=prefix)
    cluster.start(1)
    job = create_job(storage, make_records(1000))
    job_id = cluster.submit_job(job)
    leader.wait_for_fault("publish.start", "block")
    [path] = storage.root.glob(".output.*/.permit-*")
    path.chmod(0o444)
    gate.open()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "output_unwritable"
    assert path.exists()
    cluster.run_job(job)
    check_output(job)


@requires_s3
def test_delayed_request_restores_no_permit(cluster, storage, proxy):
    delayed_requests = []
    refuse_request = make_error_action(503, "ServiceUnavailable")

    def delay_request(request):
        delayed_requests.append(request)
        refuse_request(request)

    job = create_dataset_job(cluster)
    proxy.add_rule(r"^PUT \S*/\.permit-", [delay_request])
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    abort_transaction(cluster)
    successor = start_successor(cluster)
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == ABORTED
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    successor.kill()  # Its delayed cleanup would delete the permit.
    assert delayed_requests[0].fetch_reply().status == 200
    resume_and_terminate(leader)
    assert not is_published(job)


@requires_s3
def test_decision_is_published_after_an_abort_that_could_not_stop_it(cluster, storage, proxy):
    job = create_dataset_job(cluster)
    job_id, _ = submit_with_delayed_manifest(cluster, proxy, job)
    rule = proxy.add_rule(ABORT_UPLOAD, [send_gateway_reply])
    abort_transaction(cluster, expected_status=3)
    assert rule.match_count == 1
    cluster.start_coordinator()
    assert not cluster.wait_for_job(job_id)["input_warning"]
    check_committed(cluster, job)


@requires_s3
@pytest.mark.parametrize("cause", ["output_exists", ABORTED])
def test_plain_text_reply_of_a_gateway_confirms_no_deletion_of_a_permit(cluster, storage, proxy,
                                                                        cause):
    job = create_dataset_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    if cause == "output_exists":
        sort_locally(cluster, job)
    rule = proxy.add_rule(rf"^DELETE \S*/{job_id}/\.permit-", [send_gateway_reply] * 2)
    for expected_status in (3, 3, 0) if cause == ABORTED else ():
        abort_transaction(cluster, expected_status=expected_status)
    # A cleanup would delete the permit too.
    successor = start_successor(cluster, faults="cleanup.delete=enospc")
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == cause
    assert rule.match_count == 2
    assert cancel_job(cluster, job_id)
    successor.wait_for_fault("cleanup.delete")
    storage.delete_file(f"{job.output}/_manifest.json")
    resume_and_terminate(leader)
    assert not is_published(job)


@requires_s3
def test_cancellation_after_output_exists_aborts_an_upload_without_marker(cluster, storage, proxy):
    job = create_job(storage, make_records(1000))
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    storage.delete_directory("output")
    sort_without_aborting_uploads(cluster, proxy, job)
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "output_exists"
    storage.delete_file("output/_manifest.json")
    cluster.run_client("cancel", job_id)
    request.fetch_reply()
    assert not is_published(job)


@requires_s3
@pytest.mark.parametrize("is_empty, file_prefix", [(False, "_checksums"), (True, "_inputs")])
def test_manifest_of_deleted_metadata_is_no_success(cluster, storage, proxy, is_empty, file_prefix):
    job = create_empty_job(cluster) if is_empty else create_job(storage, make_records(1000))
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    [path] = [path for path in storage.list_files(job.output) if f"/{file_prefix}" in path]
    storage.delete_file(path)
    assert request.fetch_reply().status == 200
    cluster.start_coordinator()
    status = cluster.wait_for_job(job_id, expected_status=None)
    result = verify_output(cluster, job)
    assert status["state"] != "succeeded" or result.returncode == 0, result.stderr


@requires_s3
@pytest.mark.parametrize("cause", ["output_exists", ABORTED])
def test_plain_text_reply_of_a_gateway_confirms_no_abort(cluster, storage, proxy, cause):
    job = create_dataset_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    storage.delete_directory(job.output)
    if cause == "output_exists":
        sort_without_aborting_uploads(cluster, proxy, job)
    rule = proxy.add_rule(ABORT_UPLOAD, [send_gateway_reply])
    for expected_status in (3, 0) if cause == ABORTED else ():
        abort_transaction(cluster, expected_status=expected_status)
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == cause
    assert rule.match_count == 1
    storage.delete_file(f"{job.output}/_manifest.json")
    request.fetch_reply()
    assert not is_published(job)
    assert cancel_job(cluster, job_id)


@requires_s3
@pytest.mark.parametrize("action", ["cancel", "repeat"])
def test_cleanup_keeps_the_input_list_of_a_moved_empty_output(cluster, storage, proxy, action):
    empty = create_empty_job(cluster)
    job_id, request = submit_with_delayed_manifest(cluster, proxy, empty)
    assert request.fetch_reply().status == 200
    assert verify_output(cluster, empty).returncode == 0
    manifest = storage.read_file("empty/_manifest.json")
    storage.delete_file("empty/_manifest.json")
    sort_locally(cluster, create_job(storage, make_records(1000), output="empty"))
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    if action == "cancel":
        assert cluster.run_client("cancel", job_id)["cleaned_up"]
    else:
        storage.delete_file("empty/_manifest.json")
        status = cluster.run_job(empty)
        assert (status["job_id"], status["cleaned_up"]) == (job_id, True)
    storage.write_file("empty/_manifest.json", manifest)
    result = verify_output(cluster, empty)
    assert result.returncode == 0, result.stderr


@requires_s3
def test_failure_after_a_restore_aborts_the_upload(cluster, storage, proxy):
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    coordinator.kill()
    backup = {path: storage.read_file(path) for path in storage.list_files("state")}
    decided_job_id, request = submit_with_delayed_manifest(cluster, proxy, job)
    assert decided_job_id == job_id
    storage.delete_directory("input")
    storage.delete_directory("state")
    for path, content in backup.items():
        storage.write_file(path, content)
    coordinator.start()
    cluster.wait_for_job(job_id, expected_status=1)
    request.fetch_reply()
    assert not is_published(job)


@requires_s3
def test_two_paused_leaders_do_not_publish_a_cancelled_job(cluster, storage, proxy):
    is_cancelled = threading.Event()

    def pause_second_leader(request):
        cluster.coordinators[1].pause()
        is_cancelled.wait()
        request.forward_request()

    job = create_dataset_job(cluster)
    first_leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    abort_transaction(cluster)
    cluster.callback(is_cancelled.set)
    proxy.add_rule(rf"^GET \S*/_data/{job_id}/\.unfinished", [pause_second_leader])
    second_leader = cluster.start_coordinator()
    second_leader.wait_for_pause()
    cluster.reserve_standby_address()
    third_leader = start_successor(cluster)
    cluster.wait_for_job(job_id, expected_status=1)
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    third_leader.kill()  # Its delayed cleanup would race with the other leaders.
    is_cancelled.set()
    resume_and_terminate(second_leader)
    resume_and_terminate(first_leader)
    assert not is_published(job)
