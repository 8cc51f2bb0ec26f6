"""The open part of bug 39: a request that has left the coordinator cannot be stopped."""

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy


@mark_known_bug(39)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_delayed_put_writes_no_manifest_into_a_deleted_output(cluster, storage, minio_server):
    delayed_requests = []

    def delay_request(request):
        delayed_requests.append(request)
        request.rfile.read()

    insert_s3_proxy(cluster, minio_server).add_rule(r"^PUT \S*/_manifest\.json", [delay_request])
    cluster.start(1)
    job_id = cluster.submit_job(create_job(storage, make_records(1000)))
    wait_until(lambda: delayed_requests, "the coordinator sends the manifest")
    cluster.wait_for_job(job_id)
    storage.delete_directory("output")
    delayed_requests[0].fetch_reply()
    with expect_bug():
        assert storage.list_files("output") == []
