"""A store that leaves single requests unanswered, as MinIO does after the loss of a host."""

import re
import time

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import Request, insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

UPLOAD_PART = r"^PUT .*\?partNumber="
PUT_RANGE = r"^PUT .*/part-[^?\s]*\.dat\s"
MAX_TIMEOUT_MS = 60_000


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


def wait_for_disconnection(request):
    request.rfile.read()


def make_delay_action(delay_seconds):
    def delay_request(request):
        time.sleep(delay_seconds)
        request.forward_request()
    return delay_request


def list_expired_timeouts_ms(cluster):
    return [int(text) for text in re.findall(
        r"retrying S3 request .*/part-.*no progress within timeout_ms=(\d+)", cluster.read_logs())]


def test_stalled_part_is_sent_again_within_its_attempt(cluster, storage, proxy):
    rule = proxy.add_rule(UPLOAD_PART, [Request.forward_request, wait_for_disconnection])
    job = create_job(storage, make_records(400_000), "--ranges", 1)
    cluster.start(1)
    status = cluster.run_job(job)
    check_output(job)
    assert rule.match_count == 2
    assert status["reduces"]["attempts"] == 1
    [timeout_ms] = list_expired_timeouts_ms(cluster)
    assert timeout_ms < MAX_TIMEOUT_MS


def test_abandoned_put_that_the_store_applies_late_leaves_the_output_correct(cluster, storage,
                                                                             proxy):
    abandoned_requests, late_statuses = [], []

    def hold_request(request):
        abandoned_requests.append(request)
        wait_for_disconnection(request)

    def apply_both_requests(request):
        reply = request.fetch_reply()
        late_statuses.append(abandoned_requests[0].fetch_reply().status)
        request.send_reply(reply)

    job = create_job(storage, make_records(1000), "--ranges", 1)
    cluster.start(1)
    cluster.run_job(job.replace(output="earlier-output"))
    proxy.add_rule(PUT_RANGE, [hold_request, apply_both_requests])
    cluster.run_job(job)
    check_output(job)
    assert late_statuses == [200]
    assert list_expired_timeouts_ms(cluster)


def test_slow_store_gets_each_part_once(cluster, storage, proxy):
    """The second delay exceeds the shortest timeout, but is in proportion to the first."""
    rule = proxy.add_rule(UPLOAD_PART, [make_delay_action(3), make_delay_action(5.5)])
    job = create_job(storage, make_records(400_000), "--ranges", 1)
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert rule.match_count == 2
    assert list_expired_timeouts_ms(cluster) == []
