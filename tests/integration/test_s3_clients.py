"""S3 settings and faults that the program and the Python reader handle alike."""

import base64
import itertools
import json
import secrets

import numpy as np
import pytest

import rangesort
from support.checker import check_output
from support.outputs import get_output_url, publish_records
from support.records import create_job, make_records
from support.s3_proxy import Reply, enable_tls, insert_s3_proxy, make_error_action
from support.storage import MinioServer, S3Storage

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

RECORD_COUNT = 1000
FAILED_REQUEST_COUNT = 5


@pytest.fixture
def output_url(cluster, storage_environment):
    return get_output_url(publish_records(cluster, make_records(RECORD_COUNT)))


@pytest.fixture
def proxy(cluster, minio_server, output_url, monkeypatch):
    """Serves the program and the Python reader in the test's process."""
    created = insert_s3_proxy(cluster, minio_server)
    monkeypatch.setenv("AWS_ENDPOINT_URL", cluster.environment["AWS_ENDPOINT_URL"])
    return created


def remove_key_variables(cluster, monkeypatch):
    """Returns the key id and the secret key that the variables held."""
    names = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
    for name in names:
        monkeypatch.delenv(name)
    return [cluster.environment.pop(name) for name in names]


def read_with_python(output_url):
    """Returns the record count, or the OSError."""
    try:
        return sum(map(len, rangesort.SortedOutput(output_url).read_arrays()))
    except OSError as error:
        return error


def test_python_rereads_a_rotated_credentials_file(cluster, output_url, proxy, monkeypatch):
    key_id, secret_key = remove_key_variables(cluster, monkeypatch)
    path = cluster.directory / "credentials"
    cluster.environment["AWS_SHARED_CREDENTIALS_FILE"] = str(path)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path))

    def write_credentials(current_key_id):
        path.write_text(f"[default]\naws_access_key_id = {current_key_id}\n"
                        f"aws_secret_access_key = {secret_key}\n")

    def rotate_and_forward(request):
        write_credentials(key_id)
        request.forward_request()

    write_credentials("revoked")
    proxy.add_rule("Credential=revoked/", [rotate_and_forward])
    cluster.run_command("read", output_url)
    write_credentials("revoked")
    rule = proxy.add_rule("Credential=revoked/", [rotate_and_forward])
    result = read_with_python(output_url)
    assert rule.match_count == 1
    assert result == RECORD_COUNT


def test_python_retries_as_long_as_the_program(cluster, output_url, proxy):
    def add_outage():
        return proxy.add_rule(r"^(GET|HEAD) ", itertools.repeat(
            make_error_action(503, "ServiceUnavailable"), FAILED_REQUEST_COUNT))

    add_outage()
    cluster.run_command("read", output_url)
    rule = add_outage()
    result = read_with_python(output_url)
    assert rule.match_count == FAILED_REQUEST_COUNT
    assert result == RECORD_COUNT


@pytest.mark.parametrize("profile, section, command", [
    ("night", "profile night", 'sh -c "true ; cat {}"'),
    ("night sort", "profile 'night sort'", "cat {}")], ids=["semicolon", "quoted_profile"])
def test_program_accepts_the_aws_configuration_that_botocore_accepts(
        cluster, output_url, monkeypatch, profile, section, command):
    key_id, secret_key = remove_key_variables(cluster, monkeypatch)
    keys_path, config_path = cluster.directory / "keys.json", cluster.directory / "config"
    keys_path.write_text(
        json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": secret_key}))
    config_path.write_text(f"[{section}]\ncredential_process = {command.format(keys_path)}\n")
    variables = {"AWS_CONFIG_FILE": str(config_path), "AWS_PROFILE": profile}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert read_with_python(output_url) == RECORD_COUNT
    result = cluster.run_command("read", output_url, environment=variables)
    assert len(result.stdout) == RECORD_COUNT * 100


def test_python_reports_refused_keys_at_once(cluster, output_url, proxy, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "revoked")
    assert isinstance(read_with_python(output_url), PermissionError)
    # One request for the manifest; a HEAD, and a GET for its error code, for each possible log.
    assert proxy.request_count == 5


@pytest.mark.parametrize("command", ["{}.absent", "echo text"], ids=["absent", "no_json"])
def test_python_reports_a_failing_credential_process_as_os_error(cluster, output_url, monkeypatch,
                                                                 command):
    remove_key_variables(cluster, monkeypatch)
    keys_path, config_path = cluster.directory / "keys.json", cluster.directory / "config"
    config_path.write_text(f"[default]\ncredential_process = {command.format(keys_path)}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config_path))
    error = read_with_python(output_url)
    assert type(error) is OSError and "credential_process" in str(error)


def test_python_loads_credentials_once_for_each_child_process(cluster, output_url, monkeypatch):
    other_url = get_output_url(publish_records(cluster, make_records(RECORD_COUNT, seed=3),
                                               directory="other-input", output="other/output"))
    key_id, secret_key = remove_key_variables(cluster, monkeypatch)
    keys_path, log_path, config_path = (cluster.directory / name
                                        for name in ("keys.json", "calls", "config"))
    keys_path.write_text(json.dumps({"Version": 1, "AccessKeyId": key_id,
                                     "SecretAccessKey": secret_key}))
    config_path.write_text(
        f"[default]\ncredential_process = sh -c 'echo >>{log_path}; cat {keys_path}'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config_path))
    for reader_count in (1, 2):
        output = rangesort.SortedOutput(output_url, other_url)
        assert sum(map(len, output.read_arrays())) == 2 * RECORD_COUNT
        assert log_path.read_text().count("\n") == 2 * reader_count


def send_gateway_404(request):
    request.send_reply(Reply(404, b"page not found\n"))


def send_without_length(request, fraction=1):
    reply = request.fetch_reply()
    request.send_response_only(reply.status)
    for name, value in {**reply.headers, "connection": "close"}.items():
        if name != "content-length":
            request.send_header(name, value)
    request.end_headers()
    request.wfile.write(reply.body[:int(len(reply.body) * fraction)])


def truncate_without_length(request):
    send_without_length(request, fraction=0.5)


@pytest.fixture(params=["program", "python"])
def count_records(request, cluster):
    if request.param == "python":
        return read_with_python
    return lambda url: len(cluster.run_command("read", url).stdout) // 100


@pytest.mark.parametrize("name", ["part-", "_manifest"])
def test_truncated_reply_without_content_length_is_retried(output_url, proxy, count_records, name):
    rule = proxy.add_rule(rf"^GET \S*/{name}", [truncate_without_length])
    proxy.add_rule(r"^GET ", itertools.repeat(send_without_length))
    assert count_records(output_url) == RECORD_COUNT
    assert rule.match_count == 1


@pytest.mark.parametrize("name", ["part-", "_manifest"])
def test_gateway_404_is_no_absent_file(output_url, proxy, count_records, name):
    rule = proxy.add_rule(rf"^(GET|HEAD) \S*/{name}", [send_gateway_404] * 3)
    assert count_records(output_url) == RECORD_COUNT
    assert rule.match_count == 3


def test_job_retries_a_gateway_404(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    job_id = cluster.submit_job(job)
    rules = [proxy.add_rule(pattern, [send_gateway_404] * count)
             for pattern, count in ((r"^GET \S*/input/", 6), (r"^GET \S*list-type", 2))]
    cluster.start(1)
    cluster.wait_for_job(job_id)
    assert [rule.match_count for rule in rules] == [6, 2]
    check_output(job)


def remove_request_id(request):
    reply = request.fetch_reply()
    del reply.headers["x-amz-request-id"]
    request.send_reply(reply)


def test_store_without_request_ids_serves_a_job(cluster, minio_server):
    rule = insert_s3_proxy(cluster, minio_server).add_rule("", itertools.repeat(remove_request_id))
    cluster.start(1)
    job = create_job(cluster.storage, make_records(RECORD_COUNT))
    cluster.run_job(job)
    check_output(job)
    assert rule.match_count > 0


def test_store_without_request_ids_reports_absent_files(cluster, output_url, proxy):
    proxy.add_rule("", itertools.repeat(remove_request_id))
    assert isinstance(read_with_python(f"{output_url}-absent"), FileNotFoundError)
    result = cluster.run_command("read", f"{output_url}-absent", expected_status=None)
    assert "no rangesort manifest" in str(result.stderr)


def test_gateway_without_listings_serves_a_named_output(output_url, proxy, count_records):
    # The first rule has the listings that confirm the absence of a dataset's log.
    proxy.add_rule(r"^GET \S*list-type\S*_dataset", itertools.repeat(send_gateway_404))
    rule = proxy.add_rule(r"^GET (?!\S*_dataset)\S*list-type", itertools.repeat(send_gateway_404))
    assert count_records(output_url) == RECORD_COUNT
    assert rule.match_count == 1


def test_python_glob_skips_an_empty_directory_marker(cluster, output_url):
    cluster.storage.write_file(f"{output_url.rpartition('/')[2]}-empty/", b"")
    assert rangesort.find_outputs(f"{output_url}*") == [output_url]


def test_shard_may_be_given_as_numpy_integers(output_url):
    output = rangesort.SortedOutput(*rangesort.SortedOutput(output_url).pinned_urls)
    assert (list(output.read_records(shard=(np.uint64(2), np.uint64(3))))
            == list(output.read_records(shard=(2, 3))))


@pytest.mark.parametrize("page", [b"<html>wait</html>", b"<html><br></html>"])
def test_python_glob_repeats_a_listing_after_a_gateway_page(output_url, proxy, page):
    rule = proxy.add_rule("list-type=", [lambda request: request.send_reply(Reply(200, page))])
    assert rangesort.find_outputs(f"{output_url}*") == [output_url]
    assert rule.match_count == 1


def test_python_glob_refuses_a_truncated_listing_without_a_token(output_url, proxy):
    proxy.add_rule("list-type=", itertools.repeat(lambda request: request.send_reply(Reply(
        200, b"<ListBucketResult><IsTruncated>true</IsTruncated><CommonPrefixes><Prefix>output/"
        b"</Prefix></CommonPrefixes></ListBucketResult>"))))
    with pytest.raises(OSError, match="no new NextContinuationToken"):
        rangesort.find_outputs(f"{output_url}*")


def test_denial_of_a_listing_is_final_if_each_fetch_gives_other_keys(cluster, output_url, proxy,
                                                                     monkeypatch):
    key_id, secret_key = remove_key_variables(cluster, monkeypatch)
    script_path, config_path = cluster.directory / "keys.sh", cluster.directory / "config"
    keys = json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": secret_key})
    other_keys = keys.replace(secret_key, "'$$'")
    script_path.write_text(f"if mkdir {cluster.directory}/fetched 2>/dev/null; then echo '{keys}'; "
                           f"else echo '{other_keys}'; fi")
    config_path.write_text(f"[default]\ncredential_process = sh {script_path}\n")
    cluster.environment["AWS_CONFIG_FILE"] = str(config_path)
    rule = proxy.add_rule("list-type=|-late-|-revision-",
                          itertools.repeat(make_error_action(403, "AccessDenied")))
    # The later keys are invalid, so this command must need no other request.
    assert "may be incomplete" not in cluster.run_command("read", output_url,
                                                          "--list-outputs").stderr
    assert rule.match_count > 2


def test_python_repeats_a_listing_that_ends_early(output_url, proxy):
    rule = proxy.add_rule("list-type=", [lambda request: request.send_reply(
        Reply(200, b"<ListBucketResult><IsTrunc"))])
    assert read_with_python(output_url) == RECORD_COUNT
    assert rule.match_count == 1


def make_page_action(headers, status=200):
    return lambda request: request.send_reply(Reply(status, b"<html></html>", headers))


@pytest.mark.parametrize("headers", [{}, {"etag": '"page"', "content-type": "text/html"}])
@pytest.mark.parametrize("pattern", [r"^GET \S*/part-\S*\.dat\s", r"^GET \S*/_manifest\.json\s"])
def test_page_of_a_gateway_in_place_of_a_file_is_retried(cluster, output_url, proxy, pattern,
                                                         headers):
    rule = proxy.add_rule(pattern, [make_page_action(headers)])
    assert read_with_python(output_url) == RECORD_COUNT
    assert rule.match_count == 1
    rule = proxy.add_rule(pattern, [make_page_action(headers)])
    cluster.run_command("verify", output_url)
    assert rule.match_count == 1


@pytest.mark.parametrize("pattern", [r"^GET \S*/_checksums-", r"^PUT \S*/_checksums-",
                                     r"^PUT \S*/_inputs", r"^PUT \S*/_manifest\.json",
                                     r"^POST \S*/_manifest\.json\?uploadId="])
@pytest.mark.parametrize("status", [200, 206])
def test_page_of_a_gateway_confirms_no_file_of_the_commit(cluster, minio_server, pattern, status):
    rule = insert_s3_proxy(cluster, minio_server).add_rule(pattern, [make_page_action({}, status)])
    job = publish_records(cluster, make_records(RECORD_COUNT))
    assert rule.match_count == 1
    cluster.run_command("verify", get_output_url(job))


def test_python_repeats_its_first_request_if_the_listing_ends_early(output_url, proxy):
    rule = proxy.add_rule("list-type=", [lambda request: request.send_reply(
        Reply(200, b"<ListBucketResult><IsTrunc"))])
    assert rangesort.find_outputs(output_url + "*") == [output_url]
    assert rule.match_count == 1


def test_python_repeats_a_head_whose_header_ends_early(output_url, proxy):
    def send_partial_header(request):
        request.wfile.write(b"HTTP/1.1 200 OK\r\nx-amz-request-id: 1\r\n")
        request.close_connection = True

    rule = proxy.add_rule("^HEAD ", [send_partial_header])
    assert read_with_python(output_url) == RECORD_COUNT
    assert rule.match_count == 1


# Settings that change the requests of a job.

CREATE_OBJECT = r"^(PUT [^?\s]*\s|POST \S*\?uploads=)"
KEY_ID_HEADER = "x-amz-server-side-encryption-aws-kms-key-id"


def run_sort(cluster, job, **options):
    return cluster.run_command("sort", "--workers", 1, "--memory", "96MiB", *job.get_options(),
                               **options)


def test_profile_sets_the_ca_bundle(cluster, storage, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    certificate_path = enable_tls(cluster, proxy, "127.0.0.1", "IP:127.0.0.1")
    config_path = cluster.directory / "config"
    config_path.write_text(f"[default]\nca_bundle = {certificate_path}\n")
    job = create_job(storage, make_records(1000))
    run_sort(cluster, job, environment={"AWS_CONFIG_FILE": str(config_path)})
    check_output(job)


def test_retry_setting_is_reported_and_does_not_stop_the_job(cluster, storage):
    job = create_job(storage, make_records(1000))
    result = run_sort(cluster, job, environment={"AWS_RETRY_MODE": "adaptive"})
    assert result.stderr.count("AWS_RETRY_MODE=adaptive is not applied") == 1
    check_output(job)


def test_bucket_that_requires_encryption_headers_holds_state_and_output(cluster, tmp_path):
    (tmp_path / "kms-store").mkdir()
    key = base64.b64encode(secrets.token_bytes(32)).decode()
    server = cluster.enter_context(
        MinioServer(tmp_path / "kms-store", {"MINIO_KMS_SECRET_KEY": f"scans:{key}"})).start()
    storage = S3Storage(server)
    cluster.environment.update(server.environment)
    cluster.state_url = storage.get_url("state")
    insert_s3_proxy(cluster, server).add_rule(
        f"(?s)(?!.*{KEY_ID_HEADER}: scans){CREATE_OBJECT}",
        itertools.repeat(make_error_action(403, "AccessDenied")))
    job = create_job(storage, make_records(400_000), "--ranges", 1)
    assert "set AWS_SERVER_SIDE_ENCRYPTION" in run_sort(cluster, job, expected_status=None).stderr

    cluster.environment.update(AWS_SERVER_SIDE_ENCRYPTION="aws:kms", AWS_SSE_KMS_KEY_ID="scans")
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    for path in storage.list_files(job.output):
        reply = storage.client.head_object(Bucket=storage.bucket, Key=path)
        assert reply["ServerSideEncryption"] == "aws:kms", path
