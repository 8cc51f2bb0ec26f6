"""Open bugs that delay the takeover by a standby or a restarted coordinator."""

import itertools
import socket

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.process import split_address, wait_until
from support.s3_proxy import insert_s3_proxy, make_error_action

SEGMENT_PATTERN = r"^PUT \S*\.segment"


@mark_known_bug(678)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_incomplete_put_of_a_paused_leader_does_not_delay_the_takeover(cluster, minio_server):
    cluster.reserve_standby_address()
    direct_environment = dict(cluster.environment)
    leader_proxy = insert_s3_proxy(cluster, minio_server)
    leader = cluster.start_coordinator()
    leader.wait_for_log("became leader")
    connection = cluster.enter_context(
        socket.create_connection(split_address(minio_server.address)))
    held_paths = []

    def send_header_only(request):
        leader.pause()
        header = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
        connection.sendall(
            f"{request.requestline}\r\n{header}Expect: 100-continue\r\n\r\n".encode())
        # MinIO sends this once it reads the body, with the key locked.
        assert connection.recv(1000).startswith(b"HTTP/1.1 100")
        held_paths.append(request.path)

    def discard_request(request):
        request.close_connection = True

    leader_proxy.add_rule(SEGMENT_PATTERN, [send_header_only, *[discard_request] * 100])
    wait_until(lambda: held_paths, "MinIO has the header of a lease")

    cluster.environment = direct_environment
    standby = cluster.start_coordinator("--standby")
    # The lock lasts for MinIO's timeout of 30 s. Load can only lengthen a takeover, so it cannot
    # make this assertion pass.
    with expect_bug():
        wait_until(lambda: "became leader" in standby.read_log(), "the standby leads",
                   timeout_seconds=10)


@mark_known_bug(676)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_unreadable_last_segment_does_not_block_the_next_coordinator(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.lease", 2))
    coordinator.wait_for_fault("coordinator.lease")
    proxy.add_rule(r"^GET \S*/0*2\.segment",
                   itertools.repeat(make_error_action(503, "SlowDownRead")))
    coordinator.restart()

    def has_taken_over():
        return coordinator.read_log().count("became leader") > 1

    wait_until(lambda: has_taken_over() or "SlowDownRead" in coordinator.read_log(),
               "the coordinator leads, or retries the segment")
    with expect_bug():
        wait_until(has_taken_over, "the coordinator leads", timeout_seconds=3)
