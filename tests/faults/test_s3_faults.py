"""Jobs whose input, output and state are on MinIO, behind a proxy that injects bad replies."""

import collections
import contextlib
import io
import itertools
import re
import select
from urllib.parse import parse_qs, urlsplit

import pytest

import rangesort
from support.checker import check_no_output, check_output
from support.process import wait_until
from support.records import create_job, make_random_records, make_records
from support.s3_proxy import Reply, Request, enable_tls, insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

LIST_INPUT = r"^GET .*prefix=input"
READ_INPUT = r"^GET /[^/]+/input/"
CREATE_UPLOAD = r"^POST .*/part-.*\?uploads="
UPLOAD_PART = r"^PUT .*/part-.*\?partNumber="
COMPLETE_UPLOAD = r"^POST .*/part-.*\?uploadId="
PUT_MANIFEST = r"^POST .*/_manifest\.json\?uploadId="  # The request that creates the object.
PUT_SEGMENT = r"^PUT .*\.segment"


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


@pytest.fixture
def job(storage):
    """A job whose one range has two windows, and so needs a multipart upload."""
    return create_job(storage, make_records(400_000), "--ranges", 1)


def run_to_success(cluster, job):
    cluster.start(1)
    status = cluster.run_job(job)
    check_output(job)
    return status


def send_incomplete_result(request):
    request.send_reply(Reply(200, b"<CompleteMultipartUploadResult><ETag>1</ETag>"))


def send_empty_success(request):
    request.send_reply(Reply(200, b""))


def make_header_action(name, value):
    def replace_header(request):
        reply = request.fetch_reply()
        request.send_reply(Reply(reply.status, reply.body, {**reply.headers, name: value}))
    return replace_header


TRANSIENT_FAULTS = {
    "lost_commit_reply": (PUT_MANIFEST, [Request.drop_reply]),
    "commit_conflict": (PUT_MANIFEST, [make_error_action(409, "ConditionalRequestConflict")]),
    "lost_segment_replies": (PUT_SEGMENT, [Request.drop_reply, Request.forward_request] * 5),
    "error_inside_200": (COMPLETE_UPLOAD, [make_error_action(200, "InternalError"),
                                           send_incomplete_result, send_empty_success]),
    "lost_completion_reply": (COMPLETE_UPLOAD, [Request.drop_reply]),
    "lost_creation_reply": (CREATE_UPLOAD, [Request.drop_reply]),
    "corrupt_part": (UPLOAD_PART, [Request.corrupt_request, Request.corrupt_payload]),
    "throttling": ("", [make_error_action(503, "SlowDown"), Request.forward_request] * 20),
    "key_service_throttling": (READ_INPUT, [make_error_action(400, "ThrottlingException"),
                                            make_error_action(400, "KMS.ThrottlingException")]),
    "new_bucket_redirect": (LIST_INPUT, [make_error_action(307, "TemporaryRedirect")]),
    "truncated_listing": (LIST_INPUT, [Request.truncate_reply]),
    "truncated_input": (READ_INPUT, [Request.truncate_reply, Request.forward_request] * 4),
    "stalled_input": (READ_INPUT, [Request.stall_reply]),
}


@pytest.mark.parametrize("fault", TRANSIENT_FAULTS)
def test_transient_fault_is_retried(cluster, proxy, job, fault):
    pattern, actions = TRANSIENT_FAULTS[fault]
    rule = proxy.add_rule(pattern, actions)
    status = run_to_success(cluster, job)
    assert rule.match_count == len(actions)
    assert status["reduces"]["reruns"] == 0
    wait_until(lambda: "retrying S3 request" in cluster.read_logs(), "the request is retried")


def test_completion_padded_with_whitespace_is_not_repeated(cluster, proxy, job):
    """Amazon S3 sends whitespace while it assembles the parts."""
    def pad_reply(request):
        body = request.fetch_reply().body
        request.send_reply(Reply(200, b" \n" + body.replace(b"?>", b"?>" + b" " * 1000, 1)))
    rule = proxy.add_rule(COMPLETE_UPLOAD, itertools.repeat(pad_reply))
    run_to_success(cluster, job)
    assert rule.match_count == 1


@pytest.mark.parametrize("action", [Request.corrupt_request, Request.corrupt_payload,
                                    Request.drop_reply, make_error_action(503, "SlowDown")])
def test_window_is_merged_again_for_a_retried_put(cluster, proxy, storage, action):
    rule = proxy.add_rule(r"^PUT .*/part-[^?\s]*\.dat\s", [action] * 2)
    status = run_to_success(cluster, create_job(storage, make_records(130_000), "--ranges", 1))
    assert rule.match_count == 2
    assert status["reduces"]["attempts"] == 1


def test_upload_chunks_have_the_minimum_size_of_amazon_s3(cluster, proxy, job):
    """MinIO also accepts chunks below 8 KiB before the last."""
    bodies = []

    def record_body(request):
        bodies.append(io.BytesIO(request.body))
        request.forward_request()
    proxy.add_rule(UPLOAD_PART, itertools.repeat(record_body))
    run_to_success(cluster, job)
    assert len(bodies) >= 2
    for body in bodies:
        chunk_sizes = []
        while size_bytes := int(body.readline(), 16):
            chunk_sizes.append(size_bytes)
            assert body.read(size_bytes + 2).endswith(b"\r\n")
        assert min(chunk_sizes[:-1]) >= 8192
        assert re.fullmatch(rb"x-amz-checksum-crc32:\S{6}==\r\n\r\n", body.read())


@pytest.mark.parametrize("record_size, memory, options", [
    (100, "96MiB", ("--ranges", 1)), (65_535, "96MiB", ("--ranges", 1)), (65_536, "16MiB", ())])
def test_upload_is_interrupted_within_each_body(cluster, proxy, storage, record_size, memory,
                                                options):
    interrupted_targets = set()

    def is_first_upload_attempt(request):
        if "x-amz-trailer" not in request.headers or request.path in interrupted_targets:
            return False
        interrupted_targets.add(request.path)
        return True

    proxy.should_interrupt_body = is_first_upload_attempt
    job = create_job(storage, make_random_records(60_000_000 // record_size, record_size),
                     *options, key="0:1")
    cluster.start(1, memory=memory)
    reduces = cluster.run_job(job)["reduces"]
    check_output(job)
    assert reduces["attempts"] == reduces["total"]
    assert len(interrupted_targets) >= max(2, reduces["total"])


def test_applied_commit_with_an_unreadable_manifest_is_unknown(cluster, proxy, job):
    def commit_and_revoke_access(request):
        proxy.add_rule(r"^\w+ \S*/_manifest\.json",
                       itertools.repeat(make_error_action(403, "AccessDenied")))
        request.drop_reply()

    proxy.add_rule(PUT_MANIFEST, [commit_and_revoke_access])
    cluster.start(1)
    status = cluster.run_job(job, expected_status=3)
    assert status["error"]["code"] == "commit_unknown"
    cluster.run_client("cancel", status["job_id"], expected_status=1)
    proxy.rules.clear()
    assert cluster.run_job(job)["job_id"] == check_output(job)["job_id"] == status["job_id"]


def test_delayed_commit_whose_retry_is_refused_keeps_its_files(cluster, proxy, job):
    delayed_requests = []

    def delay_request(request):
        delayed_requests.append(request)
        request.close_connection = True

    proxy.add_rule(PUT_MANIFEST, itertools.chain(
        [delay_request], itertools.repeat(make_error_action(403, "AccessDenied"))))
    abort_rule = proxy.add_rule(r"^DELETE .*/_manifest\.json\?uploadId=",
                                itertools.repeat(make_error_action(403, "AccessDenied")))
    cluster.start(1)
    job_id = cluster.run_job(job, expected_status=3)["job_id"]
    cluster.run_client("cancel", job_id, expected_status=1)
    assert delayed_requests[0].fetch_reply().status == 200
    proxy.rules.remove(abort_rule)
    assert cluster.run_job(job)["job_id"] == check_output(job)["job_id"] == job_id


def test_range_count_below_the_upload_limit_fails_with_the_output_path(cluster, job):
    cluster.start(1, memory="16MiB")
    error = cluster.run_job(job, expected_status=1)["error"]
    assert (error["code"], error["path"]) == ("plan_impossible", job.storage.get_url(job.output))
    cluster.run_job(job.replace(options=()))
    check_output(job)


def test_chunked_replies_reuse_connections(cluster, proxy, job):
    rule = proxy.add_rule("^GET", itertools.repeat(Request.send_chunked_reply))
    run_to_success(cluster, job)
    assert rule.match_count > 0
    assert proxy.connection_count < proxy.request_count / 2


def test_throttled_request_leaves_idle_connections_open(cluster, minio_server, storage):
    connections, open_counts = set(), []

    def record_connection(request):
        connections.add(request.connection)
        request.forward_request()

    def is_open(connection):
        """A closed connection is readable, and then closed by the proxy."""
        with contextlib.suppress(OSError, ValueError):
            return not select.select([connection], [], [], 0)[0]
        return False

    def count_open_connections(request):
        open_counts.append(sum(map(is_open, connections - {request.connection})))
        request.forward_request()

    cluster.start_coordinator()
    job = create_job(storage, make_records(1000), "--ranges", 1, file_count=64)
    job_id = cluster.submit_job(job)
    proxy = insert_s3_proxy(cluster, minio_server)  # Only the worker uses it.
    proxy.add_rule(READ_INPUT, itertools.repeat(record_connection))
    proxy.add_rule(r"^PUT .*/part-[^?\s]*\.dat\s",
                   [make_error_action(503, "SlowDown"), count_open_connections])
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(job)
    assert open_counts[0] > 0


@pytest.mark.parametrize("pattern, action, expected_message", [
    (UPLOAD_PART, make_error_action(507, "XMinioStorageFull"), "XMinioStorageFull"),
    (READ_INPUT, make_error_action(403, "AccessDenied"), "AccessDenied"),
    (READ_INPUT, make_header_action("etag", '"other"'), "file changed"),
    (READ_INPUT, make_header_action("content-range", "bytes 0-0/1"), "content_range"),
], ids=["full", "denied", "ignored_if_match", "ignored_range"])
def test_permanent_fault_fails_job_until_removed(cluster, proxy, job, pattern, action,
                                                 expected_message):
    proxy.add_rule(pattern, itertools.repeat(action))
    cluster.start(1)
    error = cluster.run_job(job, expected_status=1)["error"]
    assert expected_message in error["message"]
    assert error["path"].startswith("s3://")
    check_no_output(job)
    proxy.rules.clear()
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("pattern, is_short", [
    (UPLOAD_PART, False), (PUT_MANIFEST, True),
    pytest.param(PUT_MANIFEST, False, marks=pytest.mark.large)],
    ids=["worker", "coordinator", "coordinator_with_default_period"])
def test_outage_blocks_job(cluster, proxy, job, pattern, is_short):
    """Only the default retry period outlasts the timeouts of heartbeats and leases."""
    if is_short:
        cluster.shorten_retry_period()
    proxy.add_rule(pattern, itertools.repeat(make_error_action(503, "SlowDown")))
    cluster.start(1)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: "SlowDown" in (status["blocked_reason"] or ""))
    proxy.rules.clear()
    cluster.wait_for_job(job_id)
    check_output(job)


def test_upload_of_killed_worker_is_aborted(cluster, job):
    [worker] = cluster.start(1, faults="output.write=kill@2")
    job_id = cluster.submit_job(job)
    worker.wait_for_exit()
    assert job.storage.list_temporary_entries(job.output)
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(job)


def test_put_that_completes_after_cleanup_is_deleted(cluster, proxy, job):
    """The object appears once the store has answered the cleanup's listing."""
    late_paths = []

    def add_object_after_listing(request):
        reply = request.fetch_reply()
        if commit_rule.match_count > 0 and not late_paths:
            late_paths.append(f"{job.output}/_data/{job_id}/late.dat")
            job.storage.write_file(late_paths[0], b"stale")
        request.send_reply(reply)
    cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    commit_rule = proxy.add_rule(PUT_MANIFEST, [Request.forward_request])
    proxy.add_rule(r"^GET .*prefix=output%2F_data", itertools.repeat(add_object_after_listing))
    cluster.start(1)
    cluster.wait_for_job(job_id)
    assert late_paths
    wait_until(lambda: "late.dat" not in str(job.storage.list_files(job.output)), "the sweep runs")
    check_output(job)


def test_store_that_ignores_conditions_is_refused(cluster, proxy, job):
    proxy.add_rule(r"\nif-none-match: ", itertools.repeat(
        lambda request: request.send_reply(Reply(200, b"", {"etag": '"replaced"'}))))
    result = cluster.run_command("coordinator", "--state", cluster.state_url, "--listen",
                                 cluster.reserve_address(), expected_status=2)
    assert "If-None-Match" in result.stderr
    cluster.state_url = cluster.directory / "state"
    cluster.start(1)
    assert "If-None-Match" in cluster.run_job(job, expected_status=None)["error"]["message"]
    assert job.storage.list_files(job.output) == []


def test_expired_credentials_are_read_again(cluster, proxy, job):
    key_id = cluster.environment.pop("AWS_ACCESS_KEY_ID")
    secret = cluster.environment.pop("AWS_SECRET_ACCESS_KEY")
    path = cluster.directory / "credentials"
    cluster.environment.update(AWS_SHARED_CREDENTIALS_FILE=str(path), AWS_PROFILE="batch")
    path.write_text("[batch]\naws_access_key_id=old\naws_secret_access_key=old-secret\n"
                    "aws_session_token=old-token\n")
    rule = proxy.add_rule(r"\nx-amz-security-token: old-token",
                          itertools.repeat(make_error_action(400, "ExpiredToken")))
    cluster.start_coordinator()
    wait_until(lambda: rule.match_count >= 2, "the expired token is retried")
    path.write_text(f"[batch]\naws_access_key_id={key_id}\naws_secret_access_key={secret}\n")
    run_to_success(cluster, job)
    assert not any(text in cluster.read_logs() for text in (secret, "old-secret", "old-token"))


def run_failing_command(cluster, url=None, **environment):
    result = cluster.run_command("verify", url or cluster.storage.get_url("output"),
                                 expected_status=None, environment=environment)
    assert result.returncode > 0
    return result.stderr


def test_wrong_setting_is_named(cluster):
    assert "SignatureDoesNotMatch" in run_failing_command(cluster, AWS_SECRET_ACCESS_KEY="wrong")
    assert "no S3 credentials" in run_failing_command(cluster, AWS_ACCESS_KEY_ID="",
                                                      AWS_SECRET_ACCESS_KEY="")
    assert "control character" in run_failing_command(cluster, AWS_SESSION_TOKEN="two\nlines")
    assert "NoSuchBucket" in run_failing_command(cluster, "s3://absent-bucket/output")
    address = cluster.reserve_address()
    assert f"endpoint={address}: connect failed" in run_failing_command(
        cluster, AWS_ENDPOINT_URL=f"http://{address}")


def test_program_and_python_reader_prefer_the_s3_endpoint_variable(cluster, storage, monkeypatch):
    environment = {**storage.environment, "no_proxy": "127.0.0.1",
                   "AWS_ENDPOINT_URL_S3": storage.environment["AWS_ENDPOINT_URL"],
                   "AWS_ENDPOINT_URL": f"http://{cluster.reserve_address()}"}
    cluster.environment.update(environment)
    run_to_success(cluster, create_job(storage, make_records(100)))
    monkeypatch.setattr("os.environ", cluster.environment)
    assert rangesort.SortedOutput(storage.get_url("output")).manifest.record_count == 100


def test_wrong_region_is_named(cluster, proxy):
    reply = Reply(301, b"<Error><Code>PermanentRedirect</Code></Error>",
                  {"x-amz-bucket-region": "eu-west-1"})
    proxy.add_rule("", itertools.repeat(lambda request: request.send_reply(reply)))
    assert "set AWS_REGION=eu-west-1" in run_failing_command(cluster)


@pytest.mark.parametrize("host, certificate_name", [("127.0.0.1", "IP:127.0.0.1"),
                                                    ("localhost", "DNS:localhost")])
def test_https_with_trusted_certificate(cluster, proxy, job, host, certificate_name):
    cluster.environment["AWS_CA_BUNDLE"] = enable_tls(cluster, proxy, host, certificate_name)
    rule = proxy.add_rule(READ_INPUT, [Request.truncate_reply])
    run_to_success(cluster, job)
    assert rule.match_count == 1


@pytest.mark.parametrize("host, certificate_name, is_trusted, expected_message", [
    ("127.0.0.1", "IP:127.0.0.1", False, "self-signed"),
    ("127.0.0.1", "DNS:store.invalid", True, "IP address mismatch"),
    ("localhost", "DNS:store.invalid", True, "hostname mismatch")])
def test_https_refuses_bad_certificate(cluster, proxy, host, certificate_name, is_trusted,
                                       expected_message):
    path = enable_tls(cluster, proxy, host, certificate_name)
    assert expected_message in run_failing_command(cluster,
                                                   AWS_CA_BUNDLE=path if is_trusted else "")
    assert proxy.request_count == 0


# Stores whose rules for multipart uploads are stricter than MinIO's.

COMPLETE_MANIFEST = r"^POST .*/_manifest\.json\?uploadId="


def get_query_value(request, name):
    return parse_qs(urlsplit(request.path).query)[name][0]


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_store_that_needs_equal_parts_gets_them(cluster, proxy, storage, compression):
    """The reply to the first attempt of each part is lost, so each is also sent again."""
    part_sizes = collections.defaultdict(dict)
    refused_sizes, accepted_sizes = [], []

    def record_part(request):
        sizes = part_sizes[get_query_value(request, "uploadId")]
        part_number = int(get_query_value(request, "partNumber"))
        action = Request.forward_request if part_number in sizes else Request.drop_reply
        sizes[part_number] = int(request.headers["x-amz-decoded-content-length"])
        action(request)

    def check_part_sizes(request):
        sizes = list(part_sizes[get_query_value(request, "uploadId")].values())
        if len(set(sizes[:-1])) > 1 or sizes[-1] > sizes[0]:
            refused_sizes.append(sizes)
            return make_error_action(400, "InvalidPart")(request)
        accepted_sizes.append(sizes)
        return request.forward_request()

    proxy.add_rule(UPLOAD_PART, itertools.repeat(record_part))
    proxy.add_rule(COMPLETE_UPLOAD, itertools.repeat(check_part_sizes))
    job = create_job(storage, make_random_records(1_000_000), "--ranges", 1, "--compression",
                     compression, key="0:10")
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert len(refused_sizes) == 1
    assert len(accepted_sizes) == 1 and len(accepted_sizes[0]) > 2


@pytest.mark.parametrize("conflict_count", [1, 4])
def test_conflict_of_a_completion_starts_a_new_upload(cluster, proxy, storage, conflict_count):
    upload_ids = []

    def refuse_first_uploads(request):
        upload_ids.append(get_query_value(request, "uploadId"))
        if upload_ids[-1] in list(dict.fromkeys(upload_ids))[:conflict_count]:
            return make_error_action(409, "ConditionalRequestConflict")(request)
        return request.forward_request()

    proxy.add_rule(COMPLETE_MANIFEST, itertools.repeat(refuse_first_uploads))
    job = create_job(storage, make_records(1000))
    cluster.shorten_retry_period()
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert len(upload_ids) == len(set(upload_ids)) == conflict_count + 1


# A store that leaves single requests unanswered, as MinIO does after the loss of a host.

PUT_RANGE = r"^PUT .*/part-[^?\s]*\.dat\s"
MAX_TIMEOUT_MS = 60_000
STORE_STALL_SECONDS = 17  # Other requests are abandoned after 15 s.


def test_stalled_upload_is_sent_again(cluster, storage, proxy):
    """The store applies the abandoned request too, after the second one."""
    abandoned_requests, late_statuses = [], []

    def wait_for_disconnection(request):
        abandoned_requests.append(request)
        request.rfile.read()

    def apply_both_requests(request):
        reply = request.fetch_reply()
        late_statuses.append(abandoned_requests[0].fetch_reply().status)
        request.send_reply(reply)

    job = create_job(storage, make_records(1000), "--ranges", 1)
    cluster.start(1)
    cluster.run_job(job.replace(output="earlier-output"))
    proxy.add_rule(PUT_RANGE, [wait_for_disconnection, apply_both_requests])
    cluster.run_job(job)
    check_output(job)
    assert late_statuses == [200]
    [timeout_ms] = re.findall(r"retrying S3 request .*/part-.*no progress within timeout_ms=(\d+)",
                              cluster.read_logs())
    assert int(timeout_ms) < MAX_TIMEOUT_MS


def test_stalled_log_write_is_not_abandoned(cluster, storage, proxy):
    """MinIO may leave an abandoned object unreadable, which would block the log for good."""
    was_abandoned = []

    def forward_after_stall(request):
        readable_sockets, _, _ = select.select([request.connection], [], [], STORE_STALL_SECONDS)
        was_abandoned.append(bool(readable_sockets))
        request.forward_request()

    cluster.start(1)
    rule = proxy.add_rule(
        r"^PUT \S*\.segment",
        iter(lambda: None if was_abandoned else forward_after_stall, None))
    job = create_job(storage, make_records(1000))
    cluster.run_job(job)
    check_output(job)
    assert rule.match_count >= 1
    assert was_abandoned[0] is False
