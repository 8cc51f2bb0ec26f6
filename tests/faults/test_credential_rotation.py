"""A job outlasts credentials that replace an expired token one key at a time."""

import itertools

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy, make_error_action


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_mixed_credentials_after_an_expiry_are_retried(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    job = create_job(cluster.storage, make_records(1000))
    cluster.start_coordinator()
    key_id = cluster.environment.pop("AWS_ACCESS_KEY_ID")
    secret = cluster.environment.pop("AWS_SECRET_ACCESS_KEY")
    path = cluster.directory / "credentials"
    cluster.environment["AWS_SHARED_CREDENTIALS_FILE"] = str(path)

    def write_credentials(current_key_id, current_secret, token):
        path.write_text(f"[default]\naws_access_key_id={current_key_id}\n"
                        f"aws_secret_access_key={current_secret}\naws_session_token={token}\n")

    expired, mixed = (
        proxy.add_rule(rf"\nx-amz-security-token: {token}", itertools.repeat(action))
        for token, action in [("old", make_error_action(400, "ExpiredToken")),
                              ("new", make_error_action(403, "SignatureDoesNotMatch"))])
    write_credentials("old", "old", "old")
    cluster.start(1)
    job_id = cluster.submit_job(job)
    wait_until(lambda: expired.match_count >= 2, "the expired token is retried")
    write_credentials(key_id, "old", "new")
    wait_until(lambda: mixed.match_count >= 8 or cluster.list_events(job_id, "task_failed"),
               "the mixed credentials are refused")
    assert not cluster.list_events(job_id, "task_failed")
    write_credentials(key_id, secret, "")
    cluster.wait_for_job(job_id)
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_denial_of_an_optional_request_after_an_expiry_is_not_retried(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    job = create_job(cluster.storage, make_records(1000))
    keys = (f"[default]\naws_access_key_id={cluster.environment.pop('AWS_ACCESS_KEY_ID')}\n"
            f"aws_secret_access_key={cluster.environment.pop('AWS_SECRET_ACCESS_KEY')}\n")
    path = cluster.directory / "credentials"
    cluster.environment["AWS_SHARED_CREDENTIALS_FILE"] = str(path)
    path.write_text(f"{keys}aws_session_token=old\n")

    def renew_and_refuse(request):
        path.write_text(keys)
        make_error_action(400, "ExpiredToken")(request)

    expired = proxy.add_rule(r"\nx-amz-security-token: old", itertools.repeat(renew_and_refuse))
    denied = proxy.add_rule(r"^GET \S*\?versioning",
                            itertools.repeat(make_error_action(403, "AccessDenied")))
    cluster.run_command("sort", *job.get_options(), "--dry-run")
    assert expired.match_count > 0 and denied.match_count == 1
