"""Processes without a free file descriptor, connection or thread, or with a blocked one."""

import os
import resource
import socket
import stat

import pytest

from support.checker import check_output
from support.http_api import HttpApi
from support.namespace import Namespace
from support.outputs import get_output_url, publish_records
from support.process import USES_SANITIZER, split_address, wait_until
from support.records import create_job, make_records


def count_descriptors(process):
    return len(os.listdir(f"/proc/{process.pid}/fd"))


def test_worker_names_a_run_without_opening_the_random_device(cluster):
    """A socket file makes only this open() fail. A descriptor limit could fail another first."""
    namespace = cluster.enter_context(Namespace("mount"))
    [worker] = cluster.start(1, prefix=namespace.prefix)
    socket_path = cluster.directory / "socket"
    os.mknod(socket_path, stat.S_IFSOCK | 0o600)
    namespace.run_command("mount", "--bind", socket_path, "/dev/urandom")
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.submit_job(job)
    wait_until(lambda: not worker.is_running()
               or cluster.get_status(job_id)["state"] == "succeeded",
               "the worker aborts or the job succeeds")
    assert worker.is_running(), worker.read_log()
    check_output(job)


def test_worker_runs_no_more_threads_than_the_documented_open_file_limit_allows(cluster):
    [worker] = cluster.start(1, memory="256MiB", threads=64, prefix=("prlimit", "--nofile=256"))
    assert cluster.get_worker_status(worker)["thread_count"] == 16
    job = create_job(cluster.storage, make_records(20_000), file_count=500)
    cluster.run_job(job)
    check_output(job)


@pytest.mark.large
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_documented_open_file_limit_suffices_for_many_small_objects(cluster, storage):
    job = create_job(storage, make_records(6_000_000), file_count=4000)
    cluster.start(1, memory="4GiB", threads=16, prefix=("prlimit", "--nofile=256"))
    cluster.run_job(job)
    assert "Too many open files" not in cluster.read_logs()
    check_output(job)


def test_idle_http_connections_leave_descriptors_for_the_state_log(cluster):
    cluster.prefix = ("prlimit", "--nofile=128")
    api = HttpApi(cluster)
    cluster.start(1)
    descriptor_count = count_descriptors(api.coordinator)
    for _ in range(64):
        cluster.enter_context(socket.create_connection(split_address(api.address)))
    # Connections are accepted in order, so the reply follows all the others' admission.
    assert api.send_request("/healthz")[0].status == 200
    assert count_descriptors(api.coordinator) < descriptor_count + 32
    job = create_job(cluster.storage, make_records(1000))
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("open_file_limit", range(5, 16))
def test_start_with_too_few_descriptors_does_not_abort(cluster, open_file_limit):
    cluster.prefix = ("prlimit", f"--nofile={open_file_limit}")
    processes = {
        "coordinator listening": cluster.start_coordinator("--http", cluster.reserve_address()),
        "worker_started": cluster.start_worker()}
    for ready_text, process in processes.items():
        wait_until(lambda: ready_text in process.read_log() or not process.is_running(),
                   "the process starts or exits")
        assert process.is_running() or "open" in process.read_log()
    cluster.check_no_crash()


@pytest.mark.skipif(USES_SANITIZER, reason="sanitizers reserve terabytes of address space")
def test_command_that_cannot_create_a_thread_names_the_limit(cluster):
    job = publish_records(cluster, make_records(10_000))
    # The stack limit is also the size of each new thread's stack.
    cluster.prefix = ("prlimit", f"--stack={2**33}", f"--as={2**32}")
    result = cluster.run_command("read", get_output_url(job), expected_status=3)
    assert "cannot create a thread" in result.stderr and "ulimit -v" in result.stderr


def test_worker_with_a_blocked_task_exits_if_its_coordinator_refuses_it(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("map.start"))
    cluster.submit_job(create_job(cluster.storage, make_records(1000)))
    worker.wait_for_fault("map.start", "block")
    cluster.secret_path.write_text("another secret of this cluster")
    cluster.coordinators[0].restart()
    assert worker.wait_for_exit() == 2
    assert "blocked threads" in worker.read_log()


# Connections that never finish a handshake, such as those of a port scanner or a health check.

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
