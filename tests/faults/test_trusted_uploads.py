"""--trust-upload-checksums replaces the commit's read of the output."""

import base64
import itertools
import re

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import Request, insert_s3_proxy

OPTION = "--trust-upload-checksums"

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


def correct_probe_checksum(request):
    """The store then accepts the probe, like one that ignores checksums."""
    head, encoded = re.fullmatch(rb"(.*crc32:)(\S+)\r\n\r\n", request.body, re.DOTALL).groups()
    checksum = int.from_bytes(base64.b64decode(encoded), "big") ^ 1
    request.body = head + base64.b64encode(checksum.to_bytes(4, "big")) + b"\r\n\r\n"
    request.forward_request()


@on_s3
@pytest.mark.parametrize("options, expected_read_count", [([OPTION], 0), ([], 3)])
def test_only_the_option_skips_the_read(cluster, storage, options, expected_read_count):
    [worker] = cluster.start(1, faults="verify.start=sleep:1")
    job = create_job(storage, make_records(3000), "--ranges", 3, *options)
    cluster.wait_for_job(cluster.submit_job(job))
    assert worker.count_faults("verify.start") == expected_read_count
    check_output(job)
    assert not [key for key in storage.list_files(job.output) if ".probe-" in key]


@on_s3
@pytest.mark.parametrize("operation, probe_index", [("PutObject", 0), ("UploadPart", 1)])
def test_store_that_accepts_a_wrong_checksum_is_refused(cluster, storage, minio_server, operation,
                                                        probe_index):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    # The first job also makes the probes of every output.
    cluster.wait_for_job(cluster.submit_job(create_job(storage, make_records(10), output="first")))
    rule = proxy.add_rule(r"^PUT \S*/\.probe-[0-9a-z]+(\?\S*)?\n",
                          itertools.chain([Request.forward_request] * probe_index,
                                          [correct_probe_checksum]))
    job = create_job(storage, make_records(10), OPTION)
    status = cluster.wait_for_job(cluster.submit_job(job), expected_status=1)
    assert rule.match_count == probe_index + 1
    assert f"accepted a wrong checksum in {operation}" in status["error"]["message"]
    assert not [key for key in storage.list_files(job.output) if ".probe-" in key]


@on_s3
def test_command_without_the_option_does_not_attach(cluster, storage):
    job = create_job(storage, make_records(1000), OPTION)
    [worker] = cluster.start(1, faults=cluster.create_gate().make_rule("reduce.start"))
    cluster.submit_job(job)
    worker.wait_for_fault("reduce.start")
    arguments = [argument for argument in job.get_options() if argument != OPTION]
    result = cluster.run_client("submit", *arguments, expected_status=2)
    assert "will not read it back" in result["error"]["message"]


def test_posix_output_is_refused(cluster, storage):
    cluster.start(1)
    job = create_job(storage, make_records(10), OPTION)
    result = cluster.run_client("submit", *job.get_options(), expected_status=2)
    assert "needs an S3 URL" in result["error"]["message"]
