"""Connections that never finish a handshake, such as those of a port scanner or a health check."""

import resource
import socket

import pytest

from support.checker import check_output
from support.process import split_address
from support.records import create_job, make_records

# The header of a TLS record that announces a first handshake message of 300 bytes.
INCOMPLETE_MESSAGE = b"\x16\x03\x01\x01\x2c"
# More than a server admits to its handshakes at once, and within a default limit on open files.
CONNECTION_COUNT = 200

parametrize_content = pytest.mark.parametrize("content", [b"", INCOMPLETE_MESSAGE],
                                              ids=["silent", "incomplete"])


def open_connections(cluster, address, content, connection_count):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    for _ in range(connection_count):
        cluster.enter_context(socket.create_connection(split_address(address))).sendall(content)


@parametrize_content
def test_coordinator_answers_behind_idle_connections(cluster, content):
    coordinator = cluster.start_coordinator()
    coordinator.wait_for_log("became leader")
    open_connections(cluster, coordinator.address, content, 10 * CONNECTION_COUNT)
    # Only one attempt: its handshake must not wait for the timeouts of the others.
    assert cluster.run_client("workers", "--connect-timeout", "1ms")["workers"] == []


@parametrize_content
def test_holders_serve_behind_idle_connections(cluster, content):
    job = create_job(cluster.storage, make_records(400_000))
    workers = cluster.start(3, proxied=True)
    for worker in workers:
        open_connections(cluster, worker.address, content, 2 * CONNECTION_COUNT)
    status = cluster.run_job(job)
    check_output(job)
    assert all(worker.fetch_proxy.connection_count > 0 for worker in workers)
    assert status["maps"]["reruns"] == 0
