"""Settings that change the requests of a job."""

import base64
import itertools
import secrets

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import enable_tls, insert_s3_proxy, make_error_action
from support.storage import MinioServer, S3Storage

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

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
