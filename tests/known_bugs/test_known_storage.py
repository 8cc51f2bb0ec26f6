"""Faulty stores and mounts, their settings, and a downgrade."""

import contextlib
import itertools
import subprocess

import pytest

from support.delayed_segment import replace_segment_by_delayed_put
from support.fuse_mounts import mount_storage
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import Process, wait_until
from support.records import create_job, make_records
from support.releases import get_release_program
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@mark_known_bug(584)
@on_s3
def test_delayed_takeover_replaces_no_segment_of_the_leader(cluster, storage, minio_server):
    job = create_job(storage, make_records(1000))
    _, log = replace_segment_by_delayed_put(cluster, minio_server, job, is_takeover=True)
    with expect_bug():
        assert "corrupt state log" not in log


@mark_known_bug(784)
@on_s3
def test_repeated_command_of_release_1_0_deletes_no_published_file(cluster, storage):
    options = [*map(str, create_job(storage, make_records(1000)).get_options())]
    cluster.run_command("sort", *options, "--workers", 1)
    published_paths = storage.list_files("output")
    program, address = get_release_program("1.0"), cluster.coordinator_addresses[0]
    coordinator = Process(
        [program, "coordinator", "--state", cluster.directory / "state", "--listen", address],
        cluster.directory / "logs/old-coordinator.log", cluster.environment).start()
    cluster.callback(coordinator.kill)
    coordinator.wait_for_log("became leader")
    result = subprocess.run([program, "submit", "--coordinator", address, *options],
                            env=cluster.environment)
    if result.returncode == 0:  # It has attached to the published job.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: storage.list_files("output") != published_paths, "the cleanup", 60)
    with expect_bug():
        assert storage.list_files("output") == published_paths


@mark_known_bug(632)
def test_cache_beneath_another_mount_hides_no_file(cluster, storage):
    job = create_job(storage, make_records(1000), file_count=2)
    hidden_path = storage.list_files("input")[1]
    content = storage.read_file(hidden_path)
    storage.delete_file(hidden_path)
    namespace = cluster.enter_context(Namespace("mount"))
    mount_storage(cluster, namespace, ["dcache_timeout=3000"], "sshfs")
    cluster.prefix = mount_storage(cluster, namespace)
    cluster.start(1)
    list_command = [*cluster.prefix, "ls", storage.get_url("input")]
    names = subprocess.check_output(list_command)
    storage.write_file(hidden_path, content)
    assert subprocess.check_output(list_command) == names
    status = cluster.run_job(job, expected_status=None)
    with expect_bug():
        assert status["error"] or status["input_bytes"] == job.records.size


@mark_known_bug(720)
@on_s3
def test_output_is_read_through_a_gateway_with_its_own_404_page(cluster, storage, minio_server):
    def replace_404(request):
        reply = request.fetch_reply()
        request.send_reply(Reply(404, b"<html>Not Found</html>") if reply.status == 404 else reply)

    job = create_job(storage, make_records(1000))
    cluster.run_command("sort", *job.get_options(), "--workers", 1)
    insert_s3_proxy(cluster, minio_server).add_rule("", itertools.repeat(replace_404))
    cluster.shorten_retry_period()
    result = cluster.run_command("read", storage.get_url("output"), expected_status=None)
    with expect_bug():
        assert result.returncode == 0


@mark_known_bug(768)
@on_s3
def test_retry_setting_of_aws_is_applied(cluster, storage, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    rule = proxy.add_rule("_manifest.json", itertools.repeat(make_error_action(503, "SlowDown")))
    cluster.shorten_retry_period()
    result = cluster.run_command("read", storage.get_url("output"), expected_status=None,
                                 environment={"AWS_MAX_ATTEMPTS": "1"})
    assert result.returncode != 0 and rule.match_count > 0
    with expect_bug():
        assert "is not applied" not in result.stderr
