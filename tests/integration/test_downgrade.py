"""The manual's downgrade procedure, against the cleanup of earlier releases."""

import contextlib
import json
import re
import subprocess
from pathlib import Path

import boto3
import botocore.exceptions
import pytest

from support.checker import check_output
from support.credential_service import issue_credentials
from support.datasets import KEY, Dataset
from support.gated_job import run_to_full_output
from support.process import Process, wait_until
from support.records import create_job, make_records
from support.releases import get_release_program

MANUAL_PATH = Path(__file__).parents[2] / "docs/installation.md"

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)


def create_client_with_manual_policy(minio_server, bucket):
    section = MANUAL_PATH.read_text().partition("## Downgrading")[2]
    statements = [json.loads(text.replace("BUCKET", bucket))
                  for text in re.findall(r"```json(.*?)```", section, re.DOTALL)]
    credentials = issue_credentials(minio_server, {"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::*"]}, *statements]})
    return boto3.client(
        "s3", endpoint_url=minio_server.environment["AWS_ENDPOINT_URL"], region_name="us-east-1",
        aws_access_key_id=credentials["AccessKeyId"],
        aws_secret_access_key=credentials["SecretAccessKey"],
        aws_session_token=credentials["SessionToken"], config=boto3.session.Config(proxies={}))


@pytest.mark.parametrize("faults", ["", "reduce.inline_checksums=eio"], ids=["logged", "staged"])
def test_cleanup_of_release_1_0_deletes_no_published_file(cluster, storage, minio_server, faults):
    job = create_job(storage, make_records(1000), "--ranges", 2)
    cluster.start(1, faults=faults)
    job_id = cluster.run_job(job)["job_id"]
    for process in cluster.processes:
        process.kill()
    assert bool(cluster.count_faults("reduce.inline_checksums", "eio")) == bool(faults)
    leftover_key = f"output/_data/{job_id}/part-00000-stale.dat"
    storage.write_file(leftover_key, b"stale")

    # Release 1.0 deletes each key below _data/JOB_ID except the ranges and the input list.
    manifest = json.loads(storage.read_file("output/_manifest.json"))
    retained_paths = [manifest["input_list"], *(entry["path"] for entry in manifest["ranges"])]
    client = create_client_with_manual_policy(minio_server, storage.bucket)
    for key in storage.list_files(f"output/_data/{job_id}"):
        if key.removeprefix("output/") not in retained_paths:
            with contextlib.suppress(botocore.exceptions.ClientError):
                client.delete_object(Bucket=storage.bucket, Key=key)

    assert leftover_key not in storage.list_files("output")
    cluster.run_command("verify", storage.get_url("output"))
    check_output(job)


def test_cancellation_leaves_no_key_for_an_older_release(cluster, storage):
    gated = run_to_full_output(cluster)
    assert f"output/_data/{gated.job_id}/.unfinished" in storage.list_files("output")
    cluster.run_client("cancel", gated.job_id)
    wait_until(lambda: not storage.list_files("output"), "the unpublished files are deleted")


@pytest.mark.parametrize("version", ["1.0", "1.3"])
def test_repeated_command_of_an_older_release_keeps_the_source_columns(cluster, storage, version):
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"night/{name}.dat") for name in "abc"]
    dataset.run_sync()
    dataset.withdraw_file("night/c.dat")
    keys = storage.list_files("sorted")
    assert any(key.endswith(".sources") for key in keys)
    result = subprocess.run(
        [get_release_program(version), "sort", "--input", dataset.get_file_url("night"), "--output",
         f"{dataset.url}/night", "--key", KEY, "--stable", "--workers", "1"],
        cwd=cluster.directory, env=cluster.environment, capture_output=True, text=True)
    assert storage.list_files("sorted") == keys
    assert result.returncode != 0 and "format_version" in result.stderr, result.stderr
    dataset.check_records(parts[:2])


def test_policy_of_the_manual_protects_source_columns(cluster, storage, minio_server):
    """Release 2.0 wrote them with a manifest that older releases accept."""
    storage.write_file("output/_data/job/part-00000.dat.sources", b"column")
    client = create_client_with_manual_policy(minio_server, storage.bucket)
    with pytest.raises(botocore.exceptions.ClientError, match="AccessDenied"):
        client.delete_object(Bucket=storage.bucket, Key="output/_data/job/part-00000.dat.sources")


def test_output_stays_readable_after_release_1_0_has_deleted_its_checksums(cluster, storage):
    job = create_job(storage, make_records(20_000), "--ranges", 3)
    options = [*map(str, job.get_options())]
    cluster.run_command("sort", *options, "--workers", 1)
    url = cluster.run_command("read", storage.get_url("output"),
                              "--list-outputs").stdout.decode().strip()
    content = cluster.run_command("read", url).stdout
    program, address = get_release_program("1.0"), cluster.coordinator_addresses[0]
    coordinator = Process(
        [program, "coordinator", "--state", cluster.directory / "state", "--listen", address],
        cluster.directory / "logs/old-coordinator.log", cluster.environment).start()
    cluster.callback(coordinator.kill)
    coordinator.wait_for_log("became leader")
    subprocess.run([program, "submit", "--coordinator", address, *options],
                   env=cluster.environment, check=True)
    wait_until(lambda: not any("_checksums" in path for path in storage.list_files("output")),
               "release 1.0 deletes the checksum file")
    assert len(content) == job.records.size
    assert cluster.run_command("read", url).stdout == content
    assert b"".join(cluster.run_command("read", url, "--shard", f"{index}/2").stdout
                    for index in range(2)) == content
