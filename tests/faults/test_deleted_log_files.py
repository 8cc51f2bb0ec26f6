"""Files of the state log that are deleted under a live leader."""

import json

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records


@pytest.mark.all_storages
@pytest.mark.parametrize("segment_number", [1, 2])
def test_job_that_is_accepted_after_a_deletion_of_log_files_survives_a_restart(
        cluster, storage, segment_number):
    job = create_job(storage, make_records(1000))
    leader = cluster.start_coordinator()
    wait_until(lambda: f"state/{3:020}.segment" in storage.list_files("state"),
               "the log has three segments")
    storage.delete_file(f"state/{segment_number:020}.segment")
    job_id = cluster.submit_job(job)
    leader.restart()
    wait_until(lambda: leader.read_log().count("became leader") == 2 or not leader.is_running(),
               "the coordinator leads again, or exits")
    assert "corrupt state log" not in leader.read_log()
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(job)


def test_leader_accepts_no_job_while_all_log_files_are_absent(cluster, storage):
    job = create_job(storage, make_records(1000))
    gate = cluster.create_gate()
    leader = cluster.start_coordinator(faults=gate.make_rule("coordinator.lease"))
    leader.wait_for_fault("coordinator.lease")
    state_path = storage.root / "state"
    moved_path = state_path.rename(storage.root / "moved")
    state_path.mkdir()
    gate.open()
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), "--json",
                                   "--detach", "--connect-timeout", "3m", *job.get_options())
    wait_until(lambda: "the state log is absent" in leader.read_log() or not client.is_running(),
               "the leader reports the absent log, or accepts the job")
    assert list(state_path.iterdir()) == []
    moved_path.rename(state_path)
    assert client.wait_for_exit() == 0
    leader.restart()
    cluster.start(1)
    cluster.wait_for_job(json.loads(client.stdout_path.read_text())["job_id"])
    check_output(job)
