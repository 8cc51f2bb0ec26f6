"""What clients are told about the end of a job while the state log cannot be written."""

from support.gated_job import GatedJob
from support.records import create_job, make_records


def start_coordinator(cluster):
    """Returns the coordinator, and an open gate that, once closed, blocks its log."""
    log_gate = cluster.create_gate()
    log_gate.open()
    cluster.reserve_standby_address()
    return cluster.start_coordinator(faults=log_gate.make_rule("create.write")), log_gate


def test_waiting_submit_reports_a_failure_while_the_log_is_unwritable(cluster):
    coordinator, log_gate = start_coordinator(cluster)
    map_gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=f"{map_gate.make_rule('map.start')},scratch.write=eio")
    job = create_job(cluster.storage, make_records(1000))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    worker.wait_for_fault("map.start", "block")
    log_gate.close()
    map_gate.open()
    coordinator.wait_for_log("job_failed")
    submit.wait_for_log("the job then fails with .*EIO")
    log_gate.open()
    assert submit.wait_for_exit() == 1


def test_wait_names_the_failure_that_a_leader_cannot_confirm(cluster):
    _, log_gate = start_coordinator(cluster)
    cluster.start(1, faults="output.create=enospc")
    status = cluster.run_job(create_job(cluster.storage, make_records(1000)), expected_status=1)
    log_gate.close()
    result = cluster.run_command("wait", status["job_id"], *cluster.get_coordinator_option(),
                                 "--connect-timeout", "100ms", expected_status=3)
    assert status["error"]["code"] in result.stderr


def test_events_show_no_cancellation_that_a_restart_takes_back(cluster):
    log_gate = cluster.create_gate()
    log_gate.open()
    # With a second address, `cancel` would leave a leader whose log is blocked.
    coordinator = cluster.start_coordinator(faults=log_gate.make_rule("create.write"))
    gated = GatedJob(cluster, job=create_job(cluster.storage, make_records(1000)))
    gated.submit()
    log_gate.close()
    coordinator.wait_for_fault("create.write", "block")
    cancel = cluster.start_process("cancel", gated.job_id, *cluster.get_coordinator_option())
    coordinator.wait_for_log("job_cancelled")
    assert gated.list_events("job_cancelled") == []
    assert cluster.get_status(gated.job_id)["phase"] == "plan"
    cancel.kill()
    coordinator.restart()
    assert cluster.get_status(gated.job_id)["state"] != "cancelled"
    cluster.run_client("cancel", gated.job_id)
    assert len(gated.list_events("job_cancelled")) == 1
