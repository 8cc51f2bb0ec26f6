"""Storage damages an accepted range, and keeps its size and version."""

import itertools
import pathlib
import time

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

RANGE_COUNT = 4

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


def flip_bit(content, offset):
    content = bytearray(content)
    content[offset] ^= 1
    return bytes(content)


def run_to_last_range(cluster, *options, faults=""):
    """Returns the job, and the staged key of its first range."""
    job = create_job(cluster.storage, make_records(40_000), "--ranges", RANGE_COUNT, *options)
    gated = GatedJob(cluster, "reduce.start", RANGE_COUNT, job)
    gated.add_workers(1, faults=faults)
    gated.submit()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] == RANGE_COUNT - 1)
    return gated, next(key for key in cluster.storage.list_files(job.output) if "/part-" in key)


def check_one_range_is_rewritten(gated, damaged_key):
    gated.gate.open()
    gated.cluster.wait_for_job(gated.job_id, timeout_seconds=300)
    assert damaged_key not in gated.cluster.storage.list_files(gated.job.output)
    status = gated.run_to_success()
    [event] = gated.list_events("range_revoked")
    assert damaged_key in event["message"]
    assert (status["maps"]["reruns"], gated.count_starts("reduce")) == (0, RANGE_COUNT + 1)


def make_corrupting_action(offset):
    def corrupt_reply(request):
        reply = request.fetch_reply()
        # The coordinator's own request for the file returns at most one byte.
        body = flip_bit(reply.body, offset) if len(reply.body) > 1 else reply.body
        request.send_reply(Reply(reply.status, body, reply.headers))

    return corrupt_reply


@on_s3
def test_range_that_is_damaged_before_the_commit_is_not_published(cluster, storage, minio_server):
    """MinIO answers as in an outage, so each of three attempts retries for its period."""
    cluster.shorten_retry_period()
    gated, key = run_to_last_range(cluster)
    version = storage.get_version(key)
    drive_directory = pathlib.Path(minio_server.process.log_path).parent / "data"
    [drive_path] = (drive_directory / storage.bucket / key).glob("*/part.1")
    drive_path.write_bytes(flip_bit(drive_path.read_bytes(), 1000))
    assert storage.get_version(key) == version
    check_one_range_is_rewritten(gated, key)


@on_s3
@pytest.mark.parametrize("compression, suffix",
                         [("none", ""), ("zstd", ""), ("none", ".checksums")])
def test_file_with_other_content_is_rewritten(cluster, minio_server, compression, suffix):
    proxy = insert_s3_proxy(cluster, minio_server)
    gated, key = run_to_last_range(cluster, "--compression", compression,
                                   faults="reduce.inline_checksums=eio" if suffix else "")
    proxy.add_rule(rf"^GET \S*/{key}{suffix}\n", itertools.repeat(make_corrupting_action(-10)))
    check_one_range_is_rewritten(gated, key + suffix)


@on_s3
def test_corruption_of_one_read_discards_no_range(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gated, key = run_to_last_range(cluster)
    proxy.add_rule(rf"^GET \S*/{key}\n", [make_corrupting_action(-10)])
    gated.check_repeated_work(gated.run_to_success())
    [event] = gated.list_events("task_failed")
    assert "expected checksum=" in event["message"]


@on_s3
def test_throttled_reads_are_an_outage_and_no_damage(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gated, key = run_to_last_range(cluster)
    rule = proxy.add_rule(rf"^GET \S*/{key}\n",
                          itertools.repeat(make_error_action(503, "SlowDown")))
    start_time = time.monotonic()
    gated.gate.open()
    assert "SlowDown" in gated.wait_for_events("task_failed")[0]["message"]
    assert time.monotonic() - start_time >= 30  # The default retry period.
    assert "storage is unavailable" in (cluster.get_status(gated.job_id)["blocked_reason"] or "")
    rule.actions = iter(())
    gated.check_repeated_work(gated.run_to_success())


def test_worker_that_cannot_read_the_ranges_discards_none(cluster):
    gated = GatedJob(cluster, "verify.start", 1)
    gated.add_workers(1)
    gated.run_to_gate()
    faulty_worker = cluster.start_worker(faults="verify.start=eio")
    faulty_worker.wait_for_fault("verify.start", "eio")
    gated.check_repeated_work(gated.run_to_success())


def test_verification_outlasts_the_loss_of_every_process(cluster):
    gated = GatedJob(cluster, "verify.start", 2)
    cluster.reserve_standby_address()
    [worker] = gated.add_workers(1)
    assert gated.run_to_gate()["phase"] == "commit"
    cluster.sync_state_log()
    worker.kill()
    cluster.coordinators[0].restart()
    gated.wait_for_status(lambda status: "no worker" in (status["blocked_reason"] or ""))
    cluster.start_worker(faults=gated.faults)
    gated.check_repeated_work(gated.run_to_success())


def test_range_that_returns_before_the_check_is_not_rewritten(cluster, storage):
    first_gate, last_gate = cluster.create_gate(), cluster.create_gate()
    coordinator = cluster.start_coordinator()
    [worker] = cluster.start(1, faults=f"verify.start=block:{first_gate.path}@1,"
                                       f"verify.start=block:{last_gate.path}@3")
    job = create_job(storage, make_records(1000), "--ranges", 1)
    job_id = cluster.submit_job(job)
    worker.wait_for_fault("verify.start")
    [staging_directory] = storage.root.glob(".output.*")
    staging_directory.rename(storage.root / "absent")
    first_gate.open()
    wait_until(lambda: worker.count_faults("verify.start") == 2, "the third read begins")
    coordinator.pause()
    last_gate.open()
    wait_until(lambda: worker.read_log().count("No such file") == 3, "the third read fails")
    (storage.root / "absent").rename(staging_directory)
    coordinator.resume()
    status = cluster.wait_for_job(job_id)
    assert status["reduces"]["reruns"] == 0
    assert worker.read_log().count("No such file") == 3
    check_output(job)


@pytest.mark.parametrize("fault", ["deleted", "hidden_from_worker"])
def test_staging_directory_that_stays_absent_does_not_stall_the_commit(cluster, storage, fault):
    namespace = cluster.enter_context(Namespace("mount"))
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("verify.start"), prefix=namespace.prefix)
    job = create_job(storage, make_records(1000), "--ranges", 1, output="sorted/night")
    job_id = cluster.submit_job(job)
    worker.wait_for_fault("verify.start")
    if fault == "deleted":
        storage.delete_directory("sorted")
    else:
        namespace.run_command("mount", "-t", "tmpfs", "other", storage.root / "sorted")
    gate.open()
    cluster.wait_for_events(job_id, "range_revoked")
    assert "No such file" in worker.read_log()
    if fault == "deleted":
        assert cluster.wait_for_job(job_id)["reduces"]["reruns"] == 1
        check_output(job)
    else:
        assert cluster.wait_for_job(job_id, expected_status=1)["state"] == "failed"
        assert not (storage.root / "sorted/night").exists()
