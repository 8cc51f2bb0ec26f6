"""A verification on the workers shares them with the running job."""

from support.checker import check_output
from support.outputs import get_output_url, publish_records
from support.process import wait_until
from support.records import create_job, make_records


def test_verification_does_not_wait_for_the_queued_tasks_of_a_job(cluster):
    night = publish_records(cluster, make_records(1000), range_count=1)
    first_gate, later_gate = cluster.create_gate(), cluster.create_gate()
    [worker] = cluster.start(1, faults=",".join([
        *(f"reduce.start=block:{first_gate.path}@{number}" for number in (1, 2)),
        later_gate.make_rule("reduce.start", 3)]))
    job = create_job(cluster.storage, make_records(2000), "--ranges", 16, directory="month-input",
                     output="month")
    job_id = cluster.submit_job(job)
    wait_until(lambda: worker.count_faults("reduce.start") == 2, "the job has both slots")
    verification = cluster.start_process("verify", get_output_url(night), "--output-only",
                                         *cluster.get_coordinator_option())
    verification.wait_for_log(r"verify +0%")
    first_gate.open()
    assert verification.wait_for_exit(30) == 0
    assert cluster.get_status(job_id)["reduces"]["completed"] <= 2
    later_gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)
