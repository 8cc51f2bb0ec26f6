"""A drain can start by a worker's name or by SIGTERM, and its end can be awaited."""

import signal

import pytest

from support.checker import check_output
from support.http_api import send_request
from support.process import wait_until
from support.records import create_job, make_random_records


def prepare_job(cluster):
    job = create_job(cluster.storage, make_random_records(10_000), key="0:10")
    assert cluster.run_client("submit", *job.get_options(), "--prepare")["state"] == "prepared"
    return job


def wait_for_state(cluster, worker, state):
    wait_until(lambda: (cluster.get_worker_status(worker) or {}).get("state") == state,
               f"the worker has state={state}")


def start_waiting_drain(cluster, name):
    return cluster.start_process("drain", *cluster.get_coordinator_option(), name, "--wait")


def test_sigterm_drains_the_worker_also_across_a_restart_of_the_coordinator(cluster):
    [worker] = cluster.start(1, "--drain-on-sigterm", "1h")
    job = prepare_job(cluster)
    worker.send_signal(signal.SIGTERM)
    wait_for_state(cluster, worker, "draining")
    cluster.coordinators[0].restart()
    wait_for_state(cluster, worker, "draining")
    assert worker.list_run_files()
    successor = cluster.start_worker()
    assert worker.wait_for_exit() == 0
    wait_for_state(cluster, worker, "drained")
    assert not worker.list_run_files() and successor.list_run_files()
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("timeout, signal_count", [("1s", 1), ("1h", 2)])
def test_unfinished_drain_ends_at_its_timeout_or_a_second_signal(cluster, timeout, signal_count):
    [worker] = cluster.start(1, "--drain-on-sigterm", timeout)
    job = prepare_job(cluster)
    for _ in range(signal_count):
        worker.send_signal(signal.SIGTERM)
        worker.wait_for_log("drain_requested")
    assert worker.wait_for_exit() == 0
    assert worker.list_run_files()
    worker.start()
    cluster.wait_for_workers()
    cluster.run_job(job)
    check_output(job)


def test_sigint_does_not_drain(cluster):
    [worker] = cluster.start(1, "--drain-on-sigterm", "1h")
    prepare_job(cluster)
    worker.send_signal(signal.SIGINT)
    assert worker.wait_for_exit() == 0
    assert "drain_requested" not in worker.read_log() and worker.list_run_files()


@pytest.mark.parametrize("is_killed", [False, True])
def test_drain_by_name_waits_for_its_outcome(cluster, is_killed):
    [worker] = cluster.start(1, "--name", "rack-1/host-a")
    prepare_job(cluster)
    assert cluster.get_worker_status(worker)["name"] == "rack-1/host-a"
    cluster.run_command("drain", *cluster.get_coordinator_option(), "rack-1/host-a", "--wait",
                        "--timeout", "300ms", expected_status=3)
    drain = start_waiting_drain(cluster, "rack-1/host-a")
    drain.wait_for_log("waiting for the drain")
    if is_killed:
        worker.kill()
    else:
        cluster.start_worker()
    assert drain.wait_for_exit() == int(is_killed)
    state = "lost" if is_killed else "drained"
    assert f"rack-1/host-a  {state}" in drain.stdout_path.read_text()
    cluster.coordinators[0].wait_for_log(r"worker_(lost|drained) worker_id=\w+ name=rack-1/host-a")


def test_name_must_identify_one_connected_worker(cluster):
    first, second = cluster.start(2, "--name", "host-a")
    arguments = ("drain", *cluster.get_coordinator_option())
    assert "worker_count=2" in cluster.run_command(*arguments, "host-a", expected_status=2).stderr
    assert "host-b" in cluster.run_command(*arguments, "host-b", expected_status=2).stderr
    first.kill()
    wait_for_state(cluster, first, "lost")
    cluster.run_command(*arguments, "host-a", "--wait")
    assert second.wait_for_exit() == 0


@pytest.mark.parametrize("name", ["", "two words", "line\nfeed", "x" * 254])
def test_name_that_a_log_line_cannot_hold_is_refused(cluster, name):
    result = cluster.run_command("worker", *cluster.get_coordinator_option(), "--scratch",
                                 cluster.directory, "--name", name, expected_status=2)
    assert "--name" in result.stderr


def test_health_check_follows_the_scratch_disk_and_not_the_coordinator(cluster):
    address, gate = cluster.reserve_address(), cluster.create_gate()
    worker = cluster.start_worker("--http", address, faults=gate.make_rule("scratch.probe"))
    worker.wait_for_log("coordinator_unavailable")
    wait_until(lambda: send_request(address, "/healthz")[0].status == 503, "the check fails")
    gate.open()
    wait_until(lambda: send_request(address, "/healthz")[0].status == 200, "the check passes")
    assert send_request(address, "/metrics")[0].status == 404
