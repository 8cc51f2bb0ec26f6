"""MinIO removes a directory with its last object, and may then deny a concurrent PUT below it."""

import itertools

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_probe_is_deleted_after_the_staging_marker_exists(cluster, minio_server):
    events = []

    def create_marker(request):
        reply = request.fetch_reply()
        events.append("marker")
        request.send_reply(reply)

    def delete_probe(request):
        events.append("deletion")
        request.forward_request()

    proxy = insert_s3_proxy(cluster, minio_server)
    proxy.add_rule(r"^PUT \S*/_data/\w+/\.unfinished\s", itertools.repeat(create_marker))
    proxy.add_rule(r"^DELETE \S*/_data/\w+/\.probe-\w+\s", [delete_probe])
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    cluster.run_job(job)
    assert events[0] == "marker" and "deletion" in events
    check_output(job)
