"""Repeating a submission attaches to its job; nothing is ever overwritten."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.checker import check_output, get_output_versions
from support.gated_job import GatedJob
from support.records import create_job, make_records

pytestmark = pytest.mark.all_storages


def check_refusal(cluster, job, expected_text):
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 expected_status=2)
    assert expected_text in result.stderr and job.storage.get_url(job.output) in result.stderr


@pytest.fixture
def finished_job(cluster):
    """A published job, whose output the test must leave unchanged."""
    cluster.start(1)
    job = create_job(cluster.storage, make_records(10_000))
    cluster.run_job(job)
    versions = get_output_versions(job)
    yield job
    assert get_output_versions(job) == versions


def test_concurrent_submissions_share_one_job(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    with ThreadPoolExecutor() as executor:
        [gated.job_id] = set(executor.map(cluster.submit_job, [gated.job] * 6))
    gated.check_repeated_work(gated.run_to_success())


def test_other_job_for_an_output_in_use_is_refused(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    check_refusal(cluster, gated.job.replace(key="0:20"), gated.job_id)
    check_refusal(cluster, gated.job.replace(inputs=("input/scans-000000.dat",)), gated.job_id)
    assert cluster.submit_job(gated.job) == gated.job_id
    gated.run_to_success()


def test_file_that_appears_after_the_listing_is_reported_as_late(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    cluster.storage.write_file("input/late.dat", bytes(100))
    assert gated.run_to_success()["late_files"] == [cluster.storage.get_url("input/late.dat")]


def test_cancelled_job_frees_its_output(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    cancelled_id = gated.run_to_gate()["job_id"]
    cluster.run_client("cancel", cancelled_id)
    gated.job = gated.job.replace(key="20:8:int-be")
    gated.submit()
    assert gated.run_to_success()["job_id"] != cancelled_id


def test_jobs_run_in_submission_order(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    second_job = gated.job.replace(key="28:4", output="second")
    second_id = cluster.submit_job(second_job)
    status = cluster.get_status(second_id)
    assert status["state"] == "queued" and gated.job_id in status["blocked_reason"]
    gated.run_to_success()
    cluster.wait_for_job(second_id)
    check_output(second_job)


@pytest.mark.parametrize("keeps_state", [True, False])
def test_finished_job_is_reported_with_its_late_files(cluster, finished_job, keeps_state):
    [coordinator] = cluster.coordinators
    if not keeps_state and cluster.storage.name == "s3":
        # After SIGKILL, the store could complete a PUT after the deletion.
        assert coordinator.terminate() == 0
    coordinator.kill()
    if not keeps_state:
        cluster.storage.delete_directory("state")
    coordinator.start()
    cluster.storage.write_file("input/late.dat", bytes(100))
    status = cluster.run_job(finished_job)
    assert status["job_id"] == check_output(finished_job)["job_id"]
    assert status["late_files"] == [cluster.storage.get_url("input/late.dat")]


def test_finished_job_with_changed_input_is_refused(cluster, finished_job):
    cluster.storage.write_file("input/scans-000001.dat", bytes(100))
    check_refusal(cluster, finished_job, "scans-000001.dat")


def test_other_job_for_a_published_output_is_refused(cluster, finished_job):
    check_refusal(cluster, finished_job.replace(key="0:20"), "not empty")


def test_output_with_foreign_files_is_refused(cluster):
    cluster.start(1)
    cluster.storage.write_file("output/invoices.csv", b"foreign data")
    check_refusal(cluster, create_job(cluster.storage, make_records(100)), "not empty")
    assert cluster.storage.list_files("output") == ["output/invoices.csv"]


def test_recursive_glob_is_refused(cluster):
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    cluster.storage.write_file("input/depot/scans.dat", bytes(100))
    error = cluster.run_job(job.replace(inputs=("input/**/*.dat",)), expected_status=2)["error"]
    assert "** is not supported" in error["message"]
    assert error["path"] == cluster.storage.get_url("input/**/*.dat")


def test_repeated_submission_sets_a_deadline_but_does_not_postpone_it(cluster):
    cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(100))
    cluster.submit_job(job)
    first_deadline, second_deadline = (
        cluster.run_client("submit", "--detach", *job.get_options(), "--deadline", duration)[
            "deadline"] for duration in ("1h", "2h"))
    assert first_deadline is not None and second_deadline == first_deadline
