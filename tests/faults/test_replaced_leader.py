"""A leader that clients and workers still reach, although another coordinator has replaced it."""

import json

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.records import create_job, make_records


def start_leader(cluster):
    """Returns an open gate that, once closed, cuts the leader off from its state log."""
    log_gate = cluster.create_gate()
    log_gate.open()
    cluster.reserve_standby_address()
    cluster.start_coordinator(faults=",".join(
        map(log_gate.make_rule, ("coordinator.lease", "coordinator.before_append"))))
    cluster.coordinators[0].wait_for_log("became leader")
    return log_gate


@pytest.mark.all_storages
def test_workers_and_clients_leave_a_leader_that_is_cut_off_from_storage(cluster):
    log_gate = start_leader(cluster)
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    log_gate.close()
    cluster.start_coordinator("--standby").wait_for_log("became leader")
    gated.check_repeated_work(gated.run_to_success())
    second_job = gated.job.replace(output="second")
    cluster.run_job(second_job)
    check_output(second_job)
    assert "became standby" not in cluster.coordinators[0].read_log()


def test_replaced_leader_does_not_deny_a_job_of_its_successor(cluster):
    start_leader(cluster).close()
    successor = cluster.start_coordinator()
    successor.wait_for_log("became leader")
    job = create_job(cluster.storage, make_records(100))
    job_id = cluster.run_command("submit", "--coordinator", successor.address, "--detach",
                                 *job.get_options()).stdout.decode().strip()
    assert cluster.get_status(job_id)["job_id"] == job_id
    result = cluster.run_command("status", "--coordinator", cluster.coordinators[0].address,
                                 "--connect-timeout", "100ms", job_id, expected_status=3)
    assert "cannot write its log" in result.stderr


def test_replaced_leader_does_not_end_the_wait_for_a_job_that_its_successor_finished(cluster):
    log_gate = start_leader(cluster)
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    job_id = cluster.run_client("submit", "--prepare", *job.get_options())["job_id"]
    cluster.sync_state_log()
    log_gate.close()
    successor = cluster.start_coordinator()
    cluster.run_job(job)
    cluster.workers[0].kill()  # It would tell the replaced leader of the higher epoch.
    successor.kill()
    assert cluster.get_status(job_id)["state"] == "prepared"
    cluster.run_client("wait", job_id, "--connect-timeout", "100ms", expected_status=3)
    successor.start()
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"


def test_leader_whose_log_write_is_late_responds_to_a_new_session(cluster):
    log_gate = start_leader(cluster)
    cluster.start(1)
    job_id = cluster.run_job(create_job(cluster.storage, make_records(100)))["job_id"]
    log_gate.close()
    result = cluster.run_command("wait", "--coordinator", cluster.coordinators[0].address,
                                 "--connect-timeout", "0s", job_id)
    assert "cannot write its state log" in result.stderr


def test_leader_without_a_successor_keeps_its_workers_and_reports_the_outage(cluster):
    log_gate = start_leader(cluster)
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    log_gate.close()
    result = cluster.run_command("status", *cluster.get_coordinator_option(), "--json",
                                 gated.job_id)
    assert "replies may be stale" in result.stderr
    assert "a write has not finished" in json.loads(result.stdout)["blocked_reason"]
    log_gate.open()
    status = gated.run_to_success()
    gated.check_repeated_work(status)
    assert status["workers"]["lost"] == 0
