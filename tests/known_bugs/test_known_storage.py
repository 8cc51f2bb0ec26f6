"""Faulty stores and mounts, their settings, and a downgrade."""

import itertools
import subprocess

import pytest

from support.datasets import Dataset
from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug
from support.process import Process, wait_until
from support.records import KEY, create_job, make_records
from support.releases import get_release_program
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@mark_known_bug(640)
@on_s3
def test_delayed_request_of_release_1_0_writes_no_manifest_into_a_deleted_output(
        cluster, storage, minio_server):
    """Releases up to 1.2 publish with one PUT, which nothing can abort."""
    delayed_requests = []

    def delay_request(request):
        delayed_requests.append(request)
        request.rfile.read()

    options = [*map(str, create_job(storage, make_records(1000)).get_options()), "--workers", "1"]
    direct_environment = dict(cluster.environment)
    proxy = insert_s3_proxy(cluster, minio_server)
    proxy.add_rule(r"^PUT \S*/output/_manifest\.json", itertools.repeat(delay_request))
    command = Process([get_release_program("1.0"), "sort", *options],
                      cluster.directory / "logs/old-sort.log", cluster.environment).start()
    cluster.callback(command.kill)
    wait_until(lambda: delayed_requests, "release 1.0 sends the manifest")
    command.kill()
    cluster.environment = direct_environment
    storage.delete_directory("output")
    assert delayed_requests[0].fetch_reply().status == 200
    result = cluster.run_command("read", storage.get_url("output"), expected_status=None)
    assert result.returncode != 0 and result.stdout == b""
    with expect_bug():
        assert storage.list_files("output") == []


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


@mark_known_bug(969)
@on_s3
def test_release_1_3_keeps_the_source_columns_of_release_2_0(cluster, storage):
    dataset = Dataset(cluster)
    for name in "ab":
        dataset.deliver_file(f"night/{name}.dat")
    subprocess.run([get_release_program("2.0"), *map(str, dataset.get_sync_arguments())],
                   cwd=cluster.directory, env=cluster.environment, check=True)
    dataset.run_sync()
    column_paths = {path for path in storage.list_files("sorted") if path.endswith(".sources")}
    assert column_paths
    subprocess.run([get_release_program("1.3"), "sort", "--input", dataset.get_file_url("night"),
                    "--output", f"{dataset.url}/night", "--key", KEY, "--stable", "--workers", "1"],
                   cwd=cluster.directory, env=cluster.environment)
    with expect_bug():
        assert column_paths <= set(storage.list_files("sorted"))


@mark_known_bug(694)
def test_blocked_read_of_a_stored_run_delays_no_other_request():
    check_disabled_unit_test("fetch", "BlockedOpenOfARunDelaysNoOtherRequest")
