"""The store of the input is down when a job is submitted."""

import json
import threading

import pytest

from support.checker import check_output
from support.records import create_job, make_records
from support.s3_proxy import S3Proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

INPUT_REQUEST = r"^(GET|HEAD) .*input"


@pytest.fixture
def proxy(cluster, minio_server):
    created = cluster.enter_context(S3Proxy(minio_server.address))
    cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{created.server_port}"
    cluster.state_url = cluster.directory / "state"
    cluster.start(1)
    return created


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(1000))


def start_outage(proxy, action):
    """Applies `action` to every request for the input, until the returned event is set."""
    outage_end = threading.Event()
    proxy.add_rule(INPUT_REQUEST, iter(lambda: None if outage_end.is_set() else action, None))
    return outage_end


def start_submission(cluster, job):
    return cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--json")


def test_client_names_the_outage_at_once_and_outlasts_it(cluster, proxy, job):
    outage_end = start_outage(proxy, make_error_action(503, "ServiceUnavailable"))
    client = start_submission(cluster, job)
    client.wait_for_log(r"warning: storage is unavailable, and the coordinator is retrying: .*503")
    outage_end.set()
    assert client.wait_for_exit() == 0
    check_output(job)


def test_client_reports_a_store_that_does_not_answer(cluster, proxy, job):
    def forward_after_outage(request):
        outage_end.wait()
        request.forward_request()

    outage_end = start_outage(proxy, forward_after_outage)
    cluster.callback(outage_end.set)
    client = start_submission(cluster, job)
    client.wait_for_log("warning: the coordinator is still waiting for storage")
    outage_end.set()
    assert client.wait_for_exit() == 0
    check_output(job)


def test_lasting_outage_is_attributed_to_storage(cluster, proxy, job):
    start_outage(proxy, make_error_action(503, "ServiceUnavailable"))
    client = start_submission(cluster, job)
    assert client.wait_for_exit() == 3
    message = json.loads(client.stdout_path.read_text())["error"]["message"]
    assert message.startswith("storage is unavailable: ") and "503" in message
    assert "no coordinator" not in client.read_log()
    assert cluster.run_client("status")["jobs"] == []
