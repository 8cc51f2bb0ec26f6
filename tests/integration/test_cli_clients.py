"""Output and exit status of the commands that talk to a coordinator."""

import json
import re
import signal

import pytest

from support.checker import check_no_output, check_output
from support.gated_job import GatedJob
from support.records import create_job, make_records

STATUS_FIELDS = {"job_id", "state", "error", "phase", "elapsed_seconds", "input_bytes", "maps",
                 "reduces", "workers", "rejected_stale_commits", "blocked_reason",
                 "estimated_finish_time", "deadline_at_risk", "late_files"}


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(20_000), "--ranges", 4)


@pytest.fixture
def gated_job(cluster, job):
    created = GatedJob(cluster, first_occurrence=1, job=job)
    created.add_workers(1)
    return created


def run_text_client(cluster, command, *arguments):
    result = cluster.run_command(command, *cluster.get_coordinator_option(), *arguments)
    return result.stdout.decode()


def start_submit(cluster, job, *options):
    process = cluster.start_process("submit", *cluster.get_coordinator_option(),
                                    *job.get_options(), *options, "--json")
    process.wait_for_log(r"reduce +\d+%")
    return process


def test_text_and_json_describe_a_finished_job(cluster, job):
    [worker] = cluster.start(1)
    job_id = run_text_client(cluster, "submit", *job.get_options(), "--detach").strip()
    status = cluster.wait_for_job(job_id)
    assert STATUS_FIELDS <= set(status)
    assert check_output(job)["job_id"] == job_id
    assert cluster.run_client("status") == {"jobs": [status]}
    assert cluster.run_client("wait", job_id, "--timeout", "0s") == status
    assert re.search(f"{job_id} +succeeded +done +100%", run_text_client(cluster, "status"))
    assert "reduces 4/4" in run_text_client(cluster, "status", job_id)
    assert "job_succeeded" in run_text_client(cluster, "events", job_id)
    assert re.search(f"alive +{worker.address} +{worker.pid}", run_text_client(cluster, "workers"))
    error = cluster.run_client("cancel", job_id, expected_status=1)["error"]
    assert "committed" in error["message"]


@pytest.mark.parametrize("command", ["status", "wait", "events", "cancel", "drain"])
def test_unknown_id_is_refused(cluster, command):
    cluster.start_coordinator()
    assert "absent" in cluster.run_client(command, "absent", expected_status=2)["error"]["message"]


def test_client_tries_each_coordinator(cluster):
    cluster.start(1)
    cluster.coordinator_addresses.insert(0, cluster.reserve_address())
    assert len(cluster.list_workers()) == 1


def test_secret_file_option_overrides_environment(cluster):
    cluster.start_coordinator()
    path = cluster.directory / "other-secret"
    path.write_text("another secret of 16 bytes or more")
    error = cluster.run_client("status", "--secret-file", path, expected_status=2)["error"]
    assert error["code"] == "unauthenticated"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_detaches_submit(cluster, job, gated_job, signal_number):
    process = start_submit(cluster, job)
    process.send_signal(signal_number)
    assert process.wait_for_exit() == 3
    status = json.loads(process.stdout_path.read_text())
    assert status["state"] == "running"
    gated_job.job_id = status["job_id"]
    gated_job.run_to_success()


def test_submit_waits_through_coordinator_restart(cluster, job, gated_job):
    process = start_submit(cluster, job, "--connect-timeout", "0s")
    cluster.coordinators[0].kill()
    process.wait_for_log("warning: no coordinator is available")
    cluster.coordinators[0].start()
    gated_job.gate.open()
    assert process.wait_for_exit() == 0
    check_output(job)


def test_wait_timeout_leaves_job_running(cluster, gated_job):
    job_id = gated_job.run_to_gate()["job_id"]
    status = cluster.run_client("wait", job_id, "--timeout", "10ms", expected_status=3)
    assert (status["state"], status["error"]["code"]) == ("running", "deadline_exceeded")
    gated_job.run_to_success()


def test_deadline_warns_and_does_not_cancel(cluster, job, gated_job):
    process = start_submit(cluster, job, "--deadline", "1ms")
    process.wait_for_log(r"warning: deadline \S+ was missed")
    gated_job.gate.open()
    assert process.wait_for_exit() == 0
    check_output(job)


def test_cancel_fails_waiting_submit(cluster, job, gated_job):
    process = start_submit(cluster, job)
    assert cluster.run_client("cancel", cluster.submit_job(job))["state"] == "cancelled"
    assert process.wait_for_exit() == 1
    assert json.loads(process.stdout_path.read_text())["state"] == "cancelled"
    check_no_output(job)


def test_drained_worker_exits_with_success(cluster):
    [worker] = cluster.start(1)
    worker_id = cluster.get_worker_status(worker)["worker_id"]
    assert re.search(f"{worker_id} +drain", run_text_client(cluster, "drain", worker_id))
    assert worker.wait_for_exit() == 0


def test_submit_reports_skipped_and_late_files(cluster, storage, job):
    cluster.start(1)
    arguments = ["submit", *cluster.get_coordinator_option(), *job.get_options()]
    storage.write_file("input/_SUCCESS", b"")
    assert "_SUCCESS" in cluster.run_command(*arguments).stderr
    storage.write_file("input/late.dat", bytes(100))
    assert re.search("late file.*input/late.dat", cluster.run_command(*arguments).stderr)


def test_dry_run_prints_plan_and_starts_no_job(cluster, job):
    cluster.start(2)
    options = [*job.replace(key="0:12,20:8:int-be").get_options(), "--dry-run"]
    plan = cluster.run_client("submit", *options)
    expected = {"input_file_count": 4, "record_count": 20_000, "worker_count": 2,
                "reduce_count": 4, "pass_count": 2, "storage_problems": []}
    assert {name: plan[name] for name in expected} == expected
    assert set() < set(plan["sample_keys"]) <= {f"1Z999AA10123,{time}" for time in range(-2, 2)}
    assert re.search("sample key +1Z999AA10123,", run_text_client(cluster, "submit", *options))
    assert cluster.run_client("status") == {"jobs": []}
    check_no_output(job)


def test_dry_run_names_worker_that_cannot_read_input(cluster, job):
    cluster.start(1)
    [worker] = cluster.start(1, faults="input.read=eio")
    plan = cluster.run_client("submit", *job.get_options(), "--dry-run", expected_status=1)
    [problem] = plan["storage_problems"]
    assert problem["worker"] == cluster.get_worker_status(worker)["worker_id"]
    assert "EIO" in problem["message"]
