"""Open bugs: S3 settings and faults that only one of the program and the Python reader handles."""

import itertools
import json

import pytest
import rangesort

from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records
from support.s3_proxy import insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

RECORD_COUNT = 1000
# botocore makes this many attempts, within 15 s.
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


@mark_known_bug(153)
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
    with expect_bug():
        assert result == RECORD_COUNT


@mark_known_bug(154)
def test_python_retries_as_long_as_the_program(cluster, output_url, proxy):
    def add_outage():
        return proxy.add_rule(r"^(GET|HEAD) ", itertools.repeat(
            make_error_action(503, "ServiceUnavailable"), FAILED_REQUEST_COUNT))

    add_outage()
    cluster.run_command("read", output_url)
    rule = add_outage()
    result = read_with_python(output_url)
    assert rule.match_count == FAILED_REQUEST_COUNT
    with expect_bug():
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
