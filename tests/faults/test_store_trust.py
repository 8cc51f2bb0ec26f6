"""Stores that accept a request and do something else, and links that could change records."""

import io
import itertools
import re
import subprocess
import sys
import time

import pytest

from support.checker import check_no_output, check_output
from support.cluster import BINARY, REPOSITORY
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action
from support.storage import PosixStorage

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


def get_key(request):
    return request.path.split("/", 2)[2]


class LostReadQuorum:
    """MinIO with 5 to 7 of 16 drives offline: it lists but cannot read the objects that exist now,
    and a conditional write replaces them."""

    def __init__(self, proxy, storage, directory):
        self.storage = storage
        self.unreadable_keys = set(storage.list_files(directory))
        self.replaced_keys = []
        self.refused_keys = []
        proxy.add_rule(r"^((GET|HEAD|PUT) /[^/]+/[^?]|POST \S*\?uploadId=)",
                       itertools.repeat(self.answer_request))

    def answer_request(self, request):
        key = get_key(request).partition("?uploadId=")[0]
        if key in self.unreadable_keys:
            if request.command not in ("PUT", "POST"):
                self.refused_keys.append(key)
                return make_error_action(503, "SlowDownRead")(request)
            self.storage.delete_file(key)
            self.replaced_keys.append(key)
        return request.forward_request()

    def check_nothing_replaced(self, suffix):
        wait_until(lambda: self.replaced_keys or any(key.endswith(suffix)
                                                     for key in self.refused_keys),
                   f"a request for an unreadable key with suffix={suffix}")
        assert self.replaced_keys == []
        self.unreadable_keys = set()


def start_successor(cluster, storage):
    """Starts a leader that reaches the store directly."""
    cluster.environment = {**cluster.environment, **storage.environment}
    cluster.start_coordinator().wait_for_log("became leader")


def check_successor_leads(cluster, storage):
    cluster.coordinators[0].wait_for_log("became standby")
    job = create_job(storage, make_records(1000))
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert "corrupt" not in cluster.read_logs()


@on_s3
def test_replaced_leader_overwrites_no_segment_without_read_quorum(cluster, storage, proxy):
    gate = cluster.create_gate()
    cluster.reserve_standby_address()
    cluster.start_coordinator(faults=gate.make_rule("coordinator.lease")).wait_for_fault(
        "coordinator.lease")
    start_successor(cluster, storage)
    store = LostReadQuorum(proxy, storage, "state")
    gate.open()
    store.check_nothing_replaced(".segment")
    check_successor_leads(cluster, storage)


@on_s3
def test_leader_paused_after_its_absence_check_repeats_it(cluster, storage, proxy):
    def pause_before_reply(request):
        reply = request.fetch_reply()
        leader.pause()
        request.send_reply(reply)

    cluster.reserve_standby_address()
    leader = cluster.start_coordinator()
    leader.wait_for_log("became leader")
    proxy.add_rule(r"^GET \S*\.segment", [pause_before_reply])
    leader.wait_for_pause()
    time.sleep(3)  # The time after which a standby takes over.
    start_successor(cluster, storage)
    store = LostReadQuorum(proxy, storage, "state")
    leader.resume()
    store.check_nothing_replaced(".segment")
    check_successor_leads(cluster, storage)


@on_s3
def test_manifest_of_another_job_is_not_replaced_without_read_quorum(cluster, storage, proxy):
    gate = cluster.create_gate()
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator(faults=gate.make_rule("publish.manifest"))
    cluster.start(1)
    cluster.submit_job(job)
    coordinator.wait_for_fault("publish.manifest")
    storage.write_file("output/_manifest.json", b"another job's")
    store = LostReadQuorum(proxy, storage, "output")
    gate.open()
    store.check_nothing_replaced("_manifest.json")
    assert storage.read_file("output/_manifest.json") == b"another job's"


@on_s3
@pytest.mark.parametrize("command", ["generate", "sort"])
def test_store_that_keeps_the_chunk_framing_is_refused(cluster, storage, proxy, command):
    def store_body_unchanged(request):
        storage.client.upload_fileobj(io.BytesIO(request.body), storage.bucket, get_key(request))
        request.send_reply(Reply(200, b"", {"etag": '"1"'}))

    job = create_job(storage, make_records(1000))
    rule = proxy.add_rule(r"^PUT [^?\n]*(?=\n)(?s:.*)\ncontent-encoding: aws-chunked",
                          itertools.repeat(store_body_unchanged))
    options = (["--output", storage.get_url("output"), "--size", "100kB"] if command == "generate"
               else ["--workers", 1, "--memory", "96MiB", *job.get_options()])
    result = cluster.run_command(command, *options, expected_status=None)
    assert result.returncode > 0 and "aws-chunked" in result.stderr
    assert rule.match_count == 1
    assert storage.list_files("output") == []


@on_s3
@pytest.mark.parametrize("pattern, replacement, expected_message", [
    (rb"<Key>input(/|%2F)scans-000003", b"<Key>other/scans-000003", "ignores the prefix"),
    (rb"<ETag>.*?</ETag>", b"", "no ETag")], ids=["foreign_key", "no_version"])
def test_unusable_listing_is_refused(cluster, storage, proxy, pattern, replacement,
                                     expected_message):
    def change_listing(request):
        request.send_reply(Reply(200, re.sub(pattern, replacement, request.fetch_reply().body)))

    job = create_job(storage, make_records(1000))
    create_job(storage, make_records(1000, seed=2), directory="other")
    proxy.add_rule(r"^GET .*prefix=input", itertools.repeat(change_listing))
    cluster.start(1)
    assert expected_message in cluster.run_job(job, expected_status=2)["error"]["message"]


@on_s3
@pytest.mark.parametrize("options", [(), ("--header-bytes", 1, "--header-prefix", "H")],
                         ids=["map", "listing"])
def test_object_in_an_archive_tier_is_never_omitted(cluster, storage, proxy, options):
    job = create_job(storage, make_records(1000), "--max-bad-files", 10, *options)
    rule = proxy.add_rule(r"^GET \S*/scans-000002.dat",
                          itertools.repeat(make_error_action(403, "InvalidObjectState")))
    cluster.start(1)
    error = cluster.run_job(job, expected_status=2 if options else 1)["error"]
    assert "scans-000002.dat" in error["message"] and "restore the archived" in error["message"]
    proxy.rules.remove(rule)
    cluster.run_job(job)
    check_output(job)


@on_s3
def test_archived_object_is_refused_until_it_is_restored(cluster, storage, proxy):
    def list_as_archived(request):
        request.send_reply(Reply(200, request.fetch_reply().body.replace(b"STANDARD", b"GLACIER")))

    job = create_job(storage, make_records(1000), file_count=40)
    proxy.add_rule(r"^GET .*prefix=input", itertools.repeat(list_as_archived))
    rule = proxy.add_rule(r"^GET \S*/scans-000039.dat",
                          itertools.repeat(make_error_action(403, "InvalidObjectState")))
    cluster.start(1)
    message = cluster.run_job(job, expected_status=2)["error"]["message"]
    assert "scans-000039.dat: is archived" in message and message.count("is archived") == 1
    proxy.rules.remove(rule)
    cluster.run_job(job)
    check_output(job)


@on_s3
def test_output_without_hard_links_is_refused_before_any_map(cluster, storage, tmp_path):
    """The state is on S3, and the output on a file system such as exFAT or a bucket mount."""
    cluster.start_coordinator(prefix=("strace", "--follow-forks", "--seccomp-bpf", "--trace=link",
                                      "--inject=link:error=EPERM", "-o", "/dev/null"))
    cluster.start(1)
    job = create_job(PosixStorage(tmp_path / "mount"), make_records(1000))
    status = cluster.run_job(job, expected_status=None)
    assert status["maps"]["attempts"] == 0
    assert "hard links" in status["error"]["message"]
    check_no_output(job)


READERS = {
    "program": [BINARY, "read", "s3://bucket/output"],
    "python": [sys.executable, "-c", "import rangesort; rangesort.SortedOutput('s3://bucket/out')"],
}


@pytest.mark.parametrize("reader", READERS)
def test_plain_http_to_another_host_needs_permission(cluster, reader):
    """Runs in a network namespace without any route."""
    namespace = cluster.enter_context(Namespace("net"))

    def read_output(**environment):
        result = subprocess.run(
            [*namespace.prefix, *READERS[reader]], capture_output=True, text=True,
            env={**cluster.environment, **environment, "AWS_ENDPOINT_URL": "http://192.0.2.1:9000",
                 "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret",
                 "AWS_MAX_ATTEMPTS": "1", "no_proxy": "*", "PYTHONPATH": REPOSITORY / "python"})
        assert result.returncode > 0
        return result.stderr

    assert "set AWS_ALLOW_HTTP=true" in read_output()
    assert "Network is unreachable" in read_output(AWS_ALLOW_HTTP="true")
