"""A store that holds single reads. Without a hedge, they would time out and be retried."""

import itertools
import select
import threading
import time

import numpy as np
import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.process import TIMEOUT_SECONDS, wait_until
from support.records import create_job, make_records
from support.s3_proxy import enable_tls, insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

READ_INPUT = r"^GET /[^/]+/input/"
PATTERNS = {"input": READ_INPUT, "listing": r"^GET .*prefix=input",
            "read_back": r"^GET \S*/part-\S*\.dat\s"}


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(1000), "--ranges", 1, file_count=1)


def add_read_rule(proxy, pattern, actions):
    """Applies `actions` to the first request that matches `pattern`, and to its repetitions.

    Returns the list of those requests.
    """
    requests, lock = [], threading.Lock()

    def describe_read(request):
        return request.path, request.headers["range"], request.headers["if-match"]

    def apply_action(request):
        with lock:
            index = len(requests)
            is_selected = index < len(actions) and (
                index == 0 or describe_read(request) == describe_read(requests[0]))
            if is_selected:
                requests.append(request)
        return actions[index](request) if is_selected else request.forward_request()

    proxy.add_rule(pattern, iter(lambda: apply_action, None))
    return requests


def forward_request(request):
    request.forward_request()


def wait_for_disconnection(request):
    try:
        request.rfile.read()
    finally:
        request.was_disconnected = True


def run_without_retries(cluster, job):
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert "retrying S3 request" not in cluster.read_logs()


@pytest.mark.parametrize("read, held_count, uses_tls", [
    ("input", 1, False), ("input", 2, False), ("input", 1, True), ("listing", 1, False),
    ("read_back", 1, False)])
def test_held_read_is_answered_through_a_hedge(cluster, proxy, job, read, held_count, uses_tls):
    if uses_tls:
        cluster.environment["AWS_CA_BUNDLE"] = enable_tls(cluster, proxy, "127.0.0.1",
                                                          "IP:127.0.0.1")
    requests = add_read_rule(proxy, PATTERNS[read],
                             [*[wait_for_disconnection] * held_count, forward_request])
    run_without_retries(cluster, job)
    assert len(requests) == held_count + 1
    wait_until(lambda: all(hasattr(request, "was_disconnected") for request in requests[:-1]),
               "the held requests are cancelled")


def test_stalled_read_keeps_being_hedged_and_its_requests_stay_open(cluster, proxy, job):
    """MinIO finds a lost host only through requests that are not abandoned for 10 s."""
    has_job_ended, held_requests = threading.Event(), []

    def hold_early_request(request):
        request.time = time.monotonic()
        if request.time > requests[0].time + 8.2:
            return request.forward_request()
        held_requests.append(request)
        assert has_job_ended.wait(TIMEOUT_SECONDS)
        request.was_open = not select.select([request.connection], [], [], 0)[0]
        wait_for_disconnection(request)

    requests = add_read_rule(proxy, PATTERNS["read_back"], [hold_early_request] * 8)
    cluster.start(1)
    cluster.run_job(job)
    has_job_ended.set()
    wait_until(lambda: all(hasattr(request, "was_disconnected") for request in held_requests),
               "the held requests are closed")
    assert held_requests and all(request.was_open for request in held_requests)
    assert "retrying S3 request" not in cluster.read_logs()
    check_output(job)


def test_rerun_of_unchanged_input_sends_no_head(cluster, proxy):
    """After the loss of a host, MinIO holds a HEAD for up to 60 s."""
    gated = GatedJob(cluster)
    victim, _ = gated.add_workers(2)
    gated.run_to_gate()
    rule = proxy.add_rule(r"^HEAD /[^/]+/input/", itertools.repeat(forward_request))
    victim.destroy()
    assert gated.run_to_success()["maps"]["reruns"] > 0
    assert rule.match_count == 0


def test_first_request_outlasts_failed_hedges(cluster, proxy, job):
    have_hedges_failed = threading.Event()

    def forward_after_hedges(request):
        assert have_hedges_failed.wait(TIMEOUT_SECONDS)
        request.forward_request()

    def close_connection(request):
        request.close_connection = True
        have_hedges_failed.set()

    requests = add_read_rule(proxy, READ_INPUT, [
        forward_after_hedges, make_error_action(503, "SlowDown"), close_connection])
    run_without_retries(cluster, job)
    assert len(requests) == 3


def test_hedge_does_not_read_a_replaced_object(cluster, proxy, storage, job):
    def replace_object(request):
        path = request.path.split("/", 2)[2]
        content = storage.read_file(path)
        storage.write_file(path, content[100:] + content[:100])
        request.reply = request.fetch_reply()
        request.send_reply(request.reply)

    cluster.start_coordinator()
    job_id = cluster.submit_job(job)
    requests = add_read_rule(proxy, READ_INPUT, [wait_for_disconnection, replace_object])
    cluster.start(1)
    cluster.wait_for_job(job_id)
    assert requests[1].reply.status == 412
    assert cluster.list_events(job_id, "input_reconciled")
    assert "retrying S3 request" not in cluster.read_logs()
    check_output(job.replace(records=np.roll(job.records, -1, axis=0)))
