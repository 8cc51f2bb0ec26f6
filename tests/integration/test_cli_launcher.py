"""The processes and directories of `sort` and `cluster`."""

import contextlib
import json
import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import pytest

from support.checker import check_no_output, check_output, get_output_versions
from support.cluster import BINARY
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(60_000), "--ranges", 8, "--workers", 2,
                      "--memory", storage.worker_memory)


def list_children(process):
    """Returns the command name of each child, by process id."""
    listing = subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(process.pid)],
                             capture_output=True, text=True).stdout
    return {int(pid): name
            for pid, name in re.findall(r"(\d+) .*? (coordinator|worker) --", listing)}


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


def run_sort(cluster, job, *options, **command_options):
    result = cluster.run_command("sort", *job.get_options(), *options, "--json", **command_options)
    return json.loads(result.stdout)


def start_blocked_sort(cluster, job, *options):
    """Returns a `sort` whose maps have completed, and the gate that blocks its reducers."""
    gate = cluster.create_gate()
    process = cluster.start_process("sort", *job.get_options(), *options, "--json",
                                    faults=gate.make_rule("reduce.start"))
    process.wait_for_log(r"reduce +\d+%")
    return process, gate


def start_cluster(cluster, name, *options, prefix=()):
    process = cluster.start_process("cluster", "--directory", cluster.directory / name,
                                    "--workers", 2, "--memory", "16MiB", *options, prefix=prefix)
    process.wait_for_log("cluster ready")
    return process


def get_alive_pids(cluster):
    return {worker["process_id"] for worker in cluster.list_workers() if worker["state"] == "alive"}


@pytest.mark.all_storages
def test_sort_cleans_up_and_is_idempotent(cluster, job, tmp_path):
    result = cluster.run_command("sort", *job.get_options())
    job_id = check_output(job)["job_id"]
    assert result.stdout == b""
    assert "\x1b" not in result.stderr
    for pattern in (f"job {job_id} succeeded: 6(.00)? MB", "phases .*map .*reduce",
                    r"bottleneck +\w+", "failures +none"):
        assert re.search(pattern, result.stderr)
    versions = get_output_versions(job)
    assert run_sort(cluster, job)["job_id"] == job_id
    assert get_output_versions(job) == versions
    assert list(tmp_path.rglob(".rangesort-*")) == []


def test_sort_works_with_default_options_and_secret(cluster, job):
    del cluster.environment["RANGESORT_SECRET_FILE"]
    run_sort(cluster, job.replace(options=()))
    check_output(job)


@pytest.mark.parametrize("send_signal, signal_number, expected_status", [
    (os.killpg, signal.SIGKILL, -signal.SIGKILL), (os.kill, signal.SIGKILL, -signal.SIGKILL),
    (os.killpg, signal.SIGINT, 3), (os.kill, signal.SIGTERM, 3)])
def test_interrupted_sort_resumes(cluster, storage, job, send_signal, signal_number,
                                  expected_status):
    process, _ = start_blocked_sort(cluster, job)
    children = list_children(process)
    assert sorted(children.values()) == ["coordinator", "worker", "worker"]
    address = next(storage.root.glob(".rangesort-*/coordinator.address")).read_text().strip()
    cluster.coordinator_addresses = [address]
    [interrupted] = cluster.run_client("status")["jobs"]
    send_signal(process.pid, signal_number)
    assert process.wait_for_exit() == expected_status
    wait_until(lambda: all(map(has_exited, children)), "children exit")
    check_no_output(job)

    # A repeated map would fail the job.
    status = run_sort(cluster, job, environment={"RANGESORT_FAULTS": "scratch.write=eio"})
    assert status["job_id"] == interrupted["job_id"]
    assert status["maps"]["reruns"] == 0
    check_output(job)
    assert sorted(os.listdir(storage.root)) == ["input", "output"]


def test_supervised_workers_ignore_sigint(cluster, job):
    process, gate = start_blocked_sort(cluster, job)
    for pid, name in list_children(process).items():
        if name == "worker":
            os.kill(pid, signal.SIGINT)
    gate.open()
    assert process.wait_for_exit() == 0
    assert json.loads(process.stdout_path.read_text())["workers"] == {"alive": 2, "lost": 0}


def test_interrupted_sort_resumes_with_less_memory(cluster, job):
    larger_job = job.replace(options=("--memory", "64MiB"))
    process = start_blocked_sort(cluster, larger_job, "--workers", 2)[0]
    process.terminate()
    assert run_sort(cluster, job)["job_id"] == json.loads(process.stdout_path.read_text())["job_id"]
    check_output(job)


def test_sort_restarts_killed_children(cluster, job):
    process, gate = start_blocked_sort(cluster, job)
    for pid in list_children(process):
        os.kill(pid, signal.SIGKILL)
    gate.open()
    assert process.wait_for_exit() == 0
    assert process.read_log().count("terminated by signal 9") == 3
    check_output(job)


def test_restart_discards_unfinished_sort_and_its_scratch(cluster, storage, job):
    scratch_directory = cluster.directory / "scratch"
    scratch_directory.mkdir()
    (scratch_directory / "unrelated").touch()
    start_blocked_sort(cluster, job, "--scratch", scratch_directory)[0].terminate()
    other_job = job.replace(key="28:10")
    refusal = cluster.run_command("sort", *other_job.get_options(), expected_status=2)
    assert "--restart" in refusal.stderr
    run_sort(cluster, other_job, "--restart")
    check_output(other_job)
    assert sorted(os.listdir(storage.root)) == ["input", "output"]
    assert os.listdir(scratch_directory) == ["unrelated"]


@pytest.mark.parametrize("kill_first", [False, True])
def test_second_sort_attaches_and_can_take_over(cluster, storage, job, kill_first):
    first, gate = start_blocked_sort(cluster, job)
    error = run_sort(cluster, job.replace(key="28:10"), expected_status=2)["error"]
    assert "in use" in error["message"]
    second = cluster.start_process("sort", *job.get_options())
    second.wait_for_log("attached")
    if kill_first:
        first.kill()
    gate.open()
    assert second.wait_for_exit() == 0
    assert first.wait_for_exit() == (-signal.SIGKILL if kill_first else 0)
    check_output(job)
    assert sorted(os.listdir(storage.root)) == ["input", "output"]


def test_failed_sort_resumes_once_the_cause_is_fixed(cluster, storage, job):
    failed = run_sort(cluster, job, expected_status=1,
                      environment={"RANGESORT_FAULTS": "output.write=enospc"})
    assert "ENOSPC" in failed["error"]["message"]
    check_no_output(job)
    status = run_sort(cluster, job)
    assert (status["job_id"], status["maps"]["reruns"]) == (failed["job_id"], 0)
    check_output(job)
    assert sorted(os.listdir(storage.root)) == ["input", "output"]


def test_sort_dry_run_leaves_no_files(cluster, storage, job):
    plan = run_sort(cluster, job, "--dry-run")
    assert (plan["worker_count"], plan["reduce_count"]) == (2, 8)
    assert os.listdir(storage.root) == ["input"]


def test_progress_bar_is_redrawn_on_a_terminal(cluster, job):
    gate = cluster.create_gate()
    environment = {**cluster.environment, "TERM": "xterm",
                   "RANGESORT_FAULTS": gate.make_rule("reduce.start")}
    reader, terminal = pty.openpty()
    process = subprocess.Popen([BINARY, "sort", *map(str, job.get_options())], stderr=terminal,
                               env=environment)
    cluster.callback(process.kill)
    cluster.callback(os.close, reader)
    os.close(terminal)
    os.set_blocking(reader, False)
    output = bytearray()

    def search_output(pattern):
        with contextlib.suppress(OSError):
            output.extend(os.read(reader, 4096))
        return re.search(pattern, output)

    wait_until(lambda: search_output(rb"\r\x1b\[Kreduce \[#+-+\] +\d+% +[\d.]+ GB/s"), "bar")
    gate.open()
    wait_until(lambda: search_output(rb"\r\x1b\[Kjob \S+ succeeded"), "summary")
    assert process.wait() == 0


def test_cluster_restarts_children_and_stops_on_sigterm(cluster, job):
    process = start_cluster(cluster, "host", "--listen", "127.0.0.1:0")
    cluster.coordinator_addresses = (cluster.directory / "host/coordinator.address"
                                     ).read_text().split()
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        children = list_children(process)
        assert len(children) == 3
        for pid in children:
            os.kill(pid, signal_number)
        wait_until(lambda: len(get_alive_pids(cluster) - set(children)) == 2, "workers restart")
    cluster.run_job(job.replace(options=()))
    check_output(job)
    children = list_children(process)
    assert process.terminate() == 0
    assert all(map(has_exited, children))


def test_cluster_joins_coordinator_and_does_not_restart_drained_worker(cluster):
    cluster.start_coordinator()
    process = start_cluster(cluster, "host", *cluster.get_coordinator_option())
    assert list(list_children(process).values()) == ["worker", "worker"]
    drained, remaining = cluster.list_workers()
    cluster.run_client("drain", drained["worker_id"])
    process.wait_for_log("is drained and is not restarted")
    assert list(list_children(process)) == [remaining["process_id"]]


def test_cluster_on_all_interfaces_advertises_host_name(cluster):
    namespace = cluster.enter_context(Namespace("net"))
    namespace.run_command("ip", "link", "set", "lo", "up")
    prefix = (*namespace.prefix, "unshare", "--uts", "sh", "-c",
              'hostname localhost && exec "$0" "$@"')
    start_cluster(cluster, "host", "--listen", "0.0.0.0:0", prefix=prefix)
    log = (cluster.directory / "host/logs/coordinator.log").read_text()
    assert re.findall(r"worker_joined .*address=(\S+):", log) == ["localhost", "localhost"]


def test_cluster_refuses_directory_and_port_in_use(cluster):
    address = cluster.coordinator_addresses[0]
    start_cluster(cluster, "host", "--listen", address)
    alive_pids = get_alive_pids(cluster)
    for name, expected_message in (("host", "in use by another rangesort"), ("other", address)):
        result = cluster.run_command("cluster", "--directory", cluster.directory / name,
                                     "--workers", 1, "--listen", address, expected_status=2)
        assert expected_message in result.stderr
    assert get_alive_pids(cluster) == alive_pids


# `cluster --coordinator` is ready once its own workers have joined.


@pytest.mark.parametrize("can_start", [False, True])
def test_workers_of_other_hosts_do_not_make_a_cluster_ready(cluster, can_start):
    cluster.start(1)
    scratch_path = cluster.directory / "scratch"
    if not can_start:
        scratch_path.touch()
    host = cluster.start_process(
        "cluster", "--directory", cluster.directory / "host", *cluster.get_coordinator_option(),
        "--workers", 1, "--scratch", scratch_path)
    wait_until(lambda: "cluster ready" in host.read_log() or not host.is_running(),
               "the command reports readiness or exits")
    assert ("cluster ready" in host.read_log()) == can_start
    assert len(cluster.list_workers()) == 1 + can_start
