"""Races and start-up errors that the coordinator server handles outside the scheduler."""

import json

import pytest

from support.checker import check_output
from support.inputs import InputTree
from support.records import create_job, make_records

INSPECTION_POINT = "coordinator.after_inspection"


def test_submission_that_inspected_output_before_publication_reports_same_job(cluster, storage):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule(INSPECTION_POINT, 2))
    job = create_job(storage, make_records(1000))
    job_id = cluster.submit_job(job)
    second_client = cluster.start_process(
        "submit", *cluster.get_coordinator_option(), "--json", *job.get_options())
    coordinator.wait_for_fault(INSPECTION_POINT)
    cluster.start(1)
    cluster.wait_for_job(job_id)

    gate.open()

    assert second_client.wait_for_exit() == 0
    assert json.loads(second_client.stdout_path.read_text())["job_id"] == job_id
    assert len(cluster.run_client("status")["jobs"]) == 1
    check_output(job)


def test_slow_submission_does_not_restore_input_that_a_later_preparation_replaced(cluster):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=f"{INSPECTION_POINT}=block:{gate.path}@1")
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    slow_client = cluster.start_process(
        "submit", *cluster.get_coordinator_option(), *tree.create_job(["in"]).get_options())
    coordinator.wait_for_fault(INSPECTION_POINT)
    tree.write_files("in/b.dat")
    tree.submit(tree.create_job(["in"], options=["--prepare"]), expected_status=0)

    gate.open()

    assert slow_client.wait_for_exit() == 0
    check_output(tree.create_job(["in"], paths=["in/a.dat", "in/b.dat"]))


@pytest.mark.parametrize("option", ["--listen", "--http"])
def test_coordinator_that_cannot_bind_does_not_fence_leader(cluster, storage, option):
    leader = cluster.start_coordinator()
    leader.wait_for_log("became leader")
    addresses = {"--listen": "127.0.0.1:0", option: leader.address}

    result = cluster.run_command(
        "coordinator", "--state", cluster.state_url,
        *(part for pair in addresses.items() for part in pair), expected_status=2)

    assert leader.address in result.stderr
    cluster.submit_job(create_job(storage, make_records(1000)))
    assert "became standby" not in leader.read_log()
