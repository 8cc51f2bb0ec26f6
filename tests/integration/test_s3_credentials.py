"""Credentials of roles, from mocks on loopback, and policies that cover only a prefix."""

import itertools
import subprocess
import sys

import pytest

from support.arrow_python import run_arrow_code
from support.checker import check_output
from support.cluster import REPOSITORY
from support.credential_service import (ROLE_ARN, SERVICE_TOKEN, CredentialService,
                                        issue_credentials, revoke_credentials)
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Request, insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def service(cluster, minio_server):
    del cluster.environment["AWS_ACCESS_KEY_ID"], cluster.environment["AWS_SECRET_ACCESS_KEY"]
    return cluster.enter_context(CredentialService(issue_credentials(minio_server)))


def write_config(cluster, text):
    (cluster.directory / ".aws").mkdir(exist_ok=True)
    (cluster.directory / ".aws/config").write_text(text)


def write_token(cluster):
    (cluster.directory / "token").write_text(f"{SERVICE_TOKEN}\n")
    return str(cluster.directory / "token")


def use_process(cluster, service):
    script_path = cluster.directory / "print credentials.py"
    script_path.write_text(f"""
import json, urllib.request
request = urllib.request.Request("{service.url}/container?id=1",
                                 headers={{"authorization": "{SERVICE_TOKEN}"}})
reply = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({{}})).open(request))
print(json.dumps({{"Version": 1, "SessionToken": reply.pop("Token"), **reply}}))""")
    write_config(cluster,
                 f'[profile batch]\r\ncredential_process = {sys.executable} "{script_path}"\r\n')
    cluster.environment["AWS_PROFILE"] = "batch"


def use_web_identity(cluster, service):
    cluster.environment.update(AWS_ENDPOINT_URL_STS=service.url, AWS_ROLE_ARN=ROLE_ARN,
                               AWS_WEB_IDENTITY_TOKEN_FILE=write_token(cluster))


def use_web_identity_profile(cluster, service):
    write_config(cluster, f"[default]\nrole_arn = {ROLE_ARN}\n"
                          f"web_identity_token_file = {write_token(cluster)}\n")
    cluster.environment["AWS_ENDPOINT_URL_STS"] = service.url


def use_container(cluster, service):
    cluster.environment.update(AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{service.url}/container?id=1",
                               AWS_CONTAINER_AUTHORIZATION_TOKEN=SERVICE_TOKEN,
                               AWS_SHARED_CREDENTIALS_FILE="/dev/null")


def use_container_token_file(cluster, service):
    use_container(cluster, service)
    cluster.environment.update(AWS_CONTAINER_AUTHORIZATION_TOKEN="outdated",
                               AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=write_token(cluster))


def use_instance(cluster, service):
    cluster.environment.update(AWS_EC2_METADATA_SERVICE_ENDPOINT=f"{service.url}/",
                               AWS_EC2_METADATA_DISABLED="false")


def run_job(cluster, name="output"):
    job = create_job(cluster.storage, make_records(1000), output=name)
    cluster.run_job(job)
    check_output(job)


def read_error(cluster):
    return cluster.run_command("read", cluster.storage.get_url("output"),
                               expected_status=None).stderr


@pytest.mark.parametrize("use_source", [use_process, use_web_identity, use_web_identity_profile,
                                        use_container, use_container_token_file, use_instance])
def test_role_credentials_are_fetched_and_replaced_once_refused(cluster, minio_server, service,
                                                                use_source):
    proxy = insert_s3_proxy(cluster, minio_server)
    use_source(cluster, service)
    cluster.start(1)
    run_job(cluster, "first")
    old_credentials, service.credentials = service.credentials, issue_credentials(minio_server)
    rule = revoke_credentials(proxy, old_credentials)
    run_job(cluster, "second")
    assert rule.match_count > 0
    assert not any(text in cluster.read_logs() for text in (
        SERVICE_TOKEN, old_credentials["SecretAccessKey"], old_credentials["SessionToken"]))


@pytest.mark.parametrize("use_source", [use_process, use_container, use_instance])
def test_python_reader_uses_role_credentials(cluster, service, use_source):
    use_source(cluster, service)
    cluster.start(1)
    run_job(cluster)
    script = "import rangesort as r, sys; print(r.SortedOutput(sys.argv[1]).manifest.record_count)"
    assert subprocess.check_output(
        [sys.executable, "-c", script, cluster.storage.get_url("output")],
        env={**cluster.environment, "no_proxy": "*", "PYTHONPATH": REPOSITORY / "python"}
    ) == b"1000\n"


STATIC_KEYS = "aws_access_key_id = static\naws_secret_access_key = secret\n"


def write_static_keys(cluster):
    (cluster.directory / "credentials").write_text(f"[default]\n{STATIC_KEYS}")
    cluster.environment["AWS_SHARED_CREDENTIALS_FILE"] = str(cluster.directory / "credentials")


def use_web_identity_beside_keys(cluster, service):
    use_web_identity(cluster, service)
    write_static_keys(cluster)


def use_web_identity_profile_beside_keys(cluster, service):
    use_web_identity_profile(cluster, service)
    write_static_keys(cluster)


def use_process_beside_config_keys(cluster, service):
    use_process(cluster, service)
    with open(cluster.directory / ".aws/config", "a") as config:
        config.write(STATIC_KEYS)


@pytest.mark.parametrize("use_source", [use_web_identity_beside_keys,
                                        use_web_identity_profile_beside_keys,
                                        use_process_beside_config_keys])
def test_both_readers_prefer_a_role_to_static_keys(cluster, service, use_source):
    """The store does not know the static keys. Debian's botocore ignores AWS_ENDPOINT_URL_STS."""
    use_source(cluster, service)
    assert "_manifest.json" in read_error(cluster) and service.fetch_count > 0
    service.fetch_count = 0
    code = f"import rangesort\nrangesort.SortedOutput({cluster.storage.get_url('output')!r})"
    error_line = run_arrow_code(cluster, code, "None").splitlines()[-1]
    assert error_line.startswith("FileNotFoundError") and service.fetch_count > 0


def test_chained_role_is_refused_beside_static_keys(cluster, service):
    write_config(cluster, "[default]\nrole_arn = other\nsource_profile = default")
    write_static_keys(cluster)
    assert "has role_arn, which is not supported" in read_error(cluster)


@pytest.mark.parametrize("config, expected_text", [
    ("[default]\nendpoint_url = http://127.0.0.1:1\nec2 =\n  endpoint_url = http://127.0.0.1:2",
     "127.0.0.1:1"),
    ("[default]\nendpoint_url = http://127.0.0.1:1\nservices = local\n[services local]\n"
     "s3 =\n  endpoint_url = http://127.0.0.1:2\nsts =\n  endpoint_url = http://127.0.0.1:3",
     "127.0.0.1:2"),
    ("[default]\nservices = misspelled", "services=misspelled is absent"),
    ("[default]\nendpoint_url = http://192.0.2.1", "set AWS_ALLOW_HTTP=true")],
    ids=["profile", "services", "absent_services", "plain_http"])
def test_both_readers_take_the_endpoint_from_the_config_file(cluster, config, expected_text):
    """Runs in a network namespace without any route, so the error names the endpoint."""
    cluster.prefix = cluster.enter_context(Namespace("net")).prefix
    del cluster.environment["AWS_ENDPOINT_URL"]
    write_config(cluster, config)
    assert expected_text in read_error(cluster)
    assert expected_text in subprocess.run(
        [*cluster.prefix, sys.executable, "-c",
         "import rangesort; rangesort.SortedOutput('s3://bucket/output')"],
        env={**cluster.environment, "no_proxy": "*", "AWS_MAX_ATTEMPTS": "1",
             "PYTHONPATH": REPOSITORY / "python"}, capture_output=True, text=True).stderr


def test_slow_metadata_service_is_awaited(cluster, service):
    use_instance(cluster, service)
    service.delay_seconds = 1.2
    assert "_manifest.json" in read_error(cluster) and service.fetch_count > 0


def test_metadata_service_that_drops_requests_is_an_outage(cluster, service):
    use_instance(cluster, service)
    service.process_request = lambda connection, _: service.shutdown_request(connection)
    result = cluster.run_command("read", cluster.storage.get_url("output"), expected_status=3)
    assert "the instance metadata service" in result.stderr
    assert "HttpPutResponseHopLimit" in result.stderr


def test_profile_names_the_metadata_service(cluster, service):
    """Without the setting, a store on loopback does not cause a request for an instance's role."""
    write_config(cluster, f"[default]\nec2_metadata_service_endpoint = {service.url}\n")
    cluster.environment.pop("AWS_EC2_METADATA_SERVICE_ENDPOINT", None)
    cluster.environment["AWS_EC2_METADATA_DISABLED"] = "false"
    assert "_manifest.json" in read_error(cluster) and service.fetch_count == 1


@pytest.mark.parametrize("error_codes", [["InvalidIdentityToken"] * 2, ["Throttling"] * 4],
                         ids=["invalid_token", "throttling"])
def test_transient_error_of_the_token_service_is_retried(cluster, service, error_codes):
    use_web_identity(cluster, service)
    service.error_codes = list(error_codes)
    assert "no S3 credentials" not in read_error(cluster)
    assert (service.error_codes, service.fetch_count) == ([], 1)


@pytest.mark.parametrize("error_code, exit_status",
                         [("InvalidIdentityToken", 2), ("Throttling", 3)])
def test_lasting_error_of_the_token_service_is_reported(cluster, service, error_code, exit_status):
    use_web_identity(cluster, service)
    cluster.shorten_retry_period()
    service.error_codes = [error_code] * 1000
    assert error_code in cluster.run_command("read", cluster.storage.get_url("output"),
                                             expected_status=exit_status).stderr


def test_legacy_token_service_is_refused(cluster, service):
    use_web_identity(cluster, service)
    cluster.environment["AWS_STS_REGIONAL_ENDPOINTS"] = "legacy"
    assert "AWS_STS_REGIONAL_ENDPOINTS=legacy is not supported" in read_error(cluster)


def test_credentials_are_renewed_before_expiry_despite_an_outage(cluster, minio_server, service):
    proxy = insert_s3_proxy(cluster, minio_server)
    use_container(cluster, service)
    service.lifetime_seconds = 4
    coordinator = cluster.start_coordinator()
    coordinator.wait_for_log("became leader")
    service.error_status = 503
    coordinator.wait_for_log("renewal of S3 credentials failed")
    service.credentials, service.error_status = issue_credentials(minio_server), None
    rule = proxy.add_rule(f"Credential={service.credentials['AccessKeyId']}/",
                          [Request.forward_request])
    wait_until(lambda: rule.match_count, "the new credentials are used")
    assert "retrying S3 request" not in coordinator.read_log()


def test_denied_access_of_a_role_is_not_retried(cluster, minio_server, service):
    proxy = insert_s3_proxy(cluster, minio_server)
    proxy.add_rule("", itertools.repeat(make_error_action(403, "AccessDenied")))
    use_instance(cluster, service)
    error = read_error(cluster)
    assert "AccessDenied" in error and "s3:ListBucket" in error and "retrying" not in error
    assert service.fetch_count == 1


@pytest.mark.parametrize("config, environment, expected_message", [
    ("", {"AWS_EC2_METADATA_DISABLED": "true"}, "no S3 credentials: set AWS_ACCESS_KEY_ID"),
    ("", {"AWS_PROFILE": "misspelled"}, "profile=misspelled"),
    ("[default]\nrole_arn = other\nsource_profile = base", {}, "has role_arn"),
    ("[default]\ncredential_process = exit 7", {}, "credential_process failed: exit_status=7"),
    ("[default]\ncredential_process = yes", {}, "exceeds max_size_bytes"),
    ("[default]\ncredential_process = echo []", {}, "lacks AccessKeyId"),
], ids=["disabled", "absent_profile", "chained_role", "failure", "endless", "malformed"])
def test_unusable_source_is_named_and_not_replaced_by_the_instance_role(
        cluster, service, config, environment, expected_message):
    use_instance(cluster, service)
    write_config(cluster, config)
    cluster.environment.update(environment)
    assert expected_message in read_error(cluster)
    assert service.fetch_count == 0


def test_policy_for_prefixes_suffices(cluster, storage, minio_server):
    def allow(actions, *prefixes):
        return {"Effect": "Allow", "Action": [f"s3:{action}" for action in actions.split()],
                "Resource": [f"arn:aws:s3:::{storage.bucket}{prefix}" for prefix in prefixes]}

    credentials = issue_credentials(minio_server, {"Version": "2012-10-17", "Statement": [
        allow("GetObject", "/input/*"),
        allow("GetObject PutObject DeleteObject AbortMultipartUpload", "/state/*", "/output/*"),
        allow("ListBucketMultipartUploads", ""),
        {**allow("ListBucket", ""),
         "Condition": {"StringLike": {"s3:prefix": ["input/*", "state/*", "output/*"]}}}]})
    cluster.environment.update(zip(
        ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"), credentials.values()))
    assert "AccessDenied" in cluster.run_command("read", storage.get_url("other"),
                                                 expected_status=None).stderr
    job = create_job(storage, make_records(1000)).replace(inputs=("input/",))
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    cluster.run_command("verify", storage.get_url("output"))
