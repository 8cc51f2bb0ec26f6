"""The listing of the input that precedes the commit, whose result the manifest keeps for good."""

import pytest

from support.checker import check_no_output, check_output, is_published
from support.gated_job import GatedJob
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy

LIST_INPUT = r"^GET \S*prefix=input"


def run_to_reduce_phase(cluster):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 8)
    gated_job = GatedJob(cluster, job=job)
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    cluster.storage.write_file("input/late.dat", make_records(10, seed=7).tobytes())
    return gated_job


def check_complete_listing(gated_job):
    assert gated_job.run_to_success()["input_warning"] is None
    manifest = check_output(gated_job.job)
    assert manifest["input_warning"] == ""
    assert manifest["late_files"] == [gated_job.job.storage.get_url("input/late.dat")]


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_stalled_listing_only_delays_the_commit(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gated_job = run_to_reduce_phase(cluster)
    rule = proxy.add_rule(LIST_INPUT, [lambda request: request.rfile.read()])
    check_complete_listing(gated_job)
    assert rule.match_count == 1


def start_hung_listing(cluster):
    """Returns a job whose commit waits for its listing, the job's id, and the listing's gate."""
    gate = cluster.create_gate()
    cluster.start_coordinator(faults=f"coordinator.late_files=block:{gate.path}@1")
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: "listing" in (status["blocked_reason"] or ""))
    return job, job_id, gate


def test_hung_listing_is_reported_and_lets_an_urgent_job_run(cluster):
    job, job_id, gate = start_hung_listing(cluster)
    cluster.run_job(job.replace(output="urgent", options=("--priority", 1)))
    gate.open()
    assert cluster.wait_for_job(job_id)["input_warning"] is None
    check_output(job)


def test_job_with_a_hung_listing_can_be_cancelled(cluster):
    job, job_id, _ = start_hung_listing(cluster)
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    check_no_output(job)


def test_slow_listing_is_awaited_and_not_started_again(cluster):
    """A second listing would not block, and would have ended the job before the second report."""
    job, job_id, gate = start_hung_listing(cluster)
    first_reason = cluster.get_status(job_id)["blocked_reason"]
    cluster.wait_for_status(job_id, lambda status: status["blocked_reason"] != first_reason)
    assert not is_published(job)
    gate.open()
    assert cluster.wait_for_job(job_id)["input_warning"] is None
