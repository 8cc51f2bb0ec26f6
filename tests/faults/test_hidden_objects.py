"""A store that lists objects but answers 404 for them, as MinIO does without enough drives."""

import itertools

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)
HIDDEN_MESSAGE = "answers 404"


class HiddenObjects:
    """A conditional PUT replaces a hidden object."""

    def __init__(self, cluster, minio_server):
        self.storage = cluster.storage
        self.keys = set()
        self.refused_keys = []
        self.replaced_keys = []
        insert_s3_proxy(cluster, minio_server).add_rule(r"^(GET|HEAD|PUT) /[^/]+/[^?]",
                                                        itertools.repeat(self.answer_request))

    def answer_request(self, request):
        key = request.path.split("/", 2)[2]
        if key in self.keys and request.command == "PUT":
            self.storage.delete_file(key)
            self.replaced_keys.append(key)
        elif key in self.keys:
            self.refused_keys.append(key)
            reply = request.fetch_reply()
            reply.status, reply.body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
            reply.headers = {name: reply.headers[name] for name in ("server", "x-amz-request-id")}
            return request.send_reply(reply)
        return request.forward_request()


@pytest.fixture
def hidden(cluster, minio_server):
    return HiddenObjects(cluster, minio_server)


def test_hidden_input_is_no_bad_file(cluster, storage, hidden):
    cluster.start(1)
    job = create_job(storage, make_records(1000), "--max-bad-files", 10, file_count=2)
    hidden.keys = {max(storage.list_files("input"))}
    job_id = cluster.submit_job(job)
    wait_until(lambda: HIDDEN_MESSAGE in cluster.read_logs() or
               cluster.get_status(job_id)["state"] == "succeeded", "the file is read")
    assert hidden.refused_keys
    hidden.keys = set()
    assert cluster.wait_for_job(job_id)["omitted_files"] == []
    check_output(job)


def test_coordinator_waits_for_a_hidden_segment(cluster, storage, hidden):
    coordinator = cluster.start_coordinator()
    job_id = cluster.submit_job(create_job(storage, make_records(1000)))
    coordinator.kill()
    hidden.keys = {key for key in storage.list_files("state") if key.endswith(".segment")}
    coordinator.start()
    wait_until(lambda: HIDDEN_MESSAGE in coordinator.read_log() or not coordinator.is_running(),
               "the coordinator reads the log")
    assert hidden.refused_keys and coordinator.is_running()
    hidden.keys = set()
    assert cluster.get_status(job_id)["job_id"] == job_id


def test_replaced_leader_overwrites_no_hidden_segment(cluster, storage, hidden):
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator(faults="coordinator.after_log.epoch=stop@1")
    leader.wait_for_pause()
    old_keys = set(storage.list_files("state"))
    successor = cluster.start_coordinator("--standby")
    # The leader's pause must outlast the time in which no store can lose two sets of drives.
    wait_until(lambda: len(set(storage.list_files("state")) - old_keys) > 6, "the successor leads")
    successor.kill()
    hidden.keys = set(storage.list_files("state")) - old_keys
    leader.resume()
    wait_until(lambda: HIDDEN_MESSAGE in leader.read_log() or hidden.replaced_keys,
               "the leader appends")
    assert hidden.replaced_keys == []
    hidden.keys = set()
    leader.wait_for_log("became standby")


def test_hidden_log_does_not_make_an_output_standalone(cluster, storage, hidden):
    cluster.start(1)
    job = create_job(storage, make_records(1000)).replace(output="sorted/night")
    cluster.run_job(job)
    cluster.run_command("dataset", "init", storage.get_url("sorted"))
    hidden.keys = set(storage.list_files("sorted/_dataset"))
    result = cluster.run_command("read", storage.get_url(job.output), expected_status=None)
    assert result.returncode != 0 and HIDDEN_MESSAGE in result.stderr and not result.stdout
