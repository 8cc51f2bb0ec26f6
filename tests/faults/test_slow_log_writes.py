"""Writes of the state log that take long, or that a pause could interrupt."""

import itertools
import time

import pytest

from support.long_input_list import write_list_of_long_paths
from support.process import wait_until
from support.records import KEY
from support.s3_proxy import insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)


def test_segment_that_takes_longer_than_the_takeover_timeout_is_written(cluster, minio_server):
    def delay_request(request):
        time.sleep(5)
        request.forward_request()

    list_path = write_list_of_long_paths(cluster, 400)
    proxy = insert_s3_proxy(cluster, minio_server)
    rule = proxy.add_rule(r"(?is)^PUT \S*/state/.*\ncontent-length: \d{7}",
                          itertools.repeat(delay_request))
    cluster.reserve_standby_address()
    cluster.start_coordinator()
    cluster.sync_state_log()
    cluster.start_coordinator("--standby")
    submit = cluster.start_process(
        "submit", *cluster.get_coordinator_option(), "--key", KEY, "--detach",
        "--input-list", list_path, "--output", cluster.storage.get_url("output"))
    wait_until(lambda: not submit.is_running() or cluster.read_logs().count("became leader") > 4,
               "the job is accepted, or the coordinators fence each other")
    assert rule.match_count > 0
    assert not submit.is_running() and submit.wait_for_exit() == 0


def test_header_and_body_of_a_segment_are_sent_by_one_system_call(cluster, storage):
    """MinIO locks the key between them, so a pause there would delay a takeover by 30 s."""
    trace_path = cluster.directory / "trace"
    cluster.start_coordinator(prefix=(
        "strace", "--daemonize", "--follow-forks", "--string-limit=4096", "-o", trace_path,
        "--trace=write,sendto,sendmsg"))

    def list_segment_writes():
        lines = trace_path.read_text().splitlines()[:-1]
        return [line for line in lines if '"PUT ' in line and ".segment " in line]

    cluster.sync_state_log()
    assert all("RSLG" in line for line in wait_until(list_segment_writes, "a segment is sent"))
