"""A store that leaves single requests unanswered, as MinIO does after the loss of a host."""

import re
import select

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

PUT_RANGE = r"^PUT .*/part-[^?\s]*\.dat\s"
MAX_TIMEOUT_MS = 60_000
STORE_STALL_SECONDS = 17  # Other requests are abandoned after 15 s.


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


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
