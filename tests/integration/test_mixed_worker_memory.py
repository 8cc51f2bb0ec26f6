"""Tasks that read a zstd file whose window fits only the largest worker."""

import pytest

from support.compressors import compress_zstd
from support.gated_job import GatedJob
from support.records import Job, make_random_records

INPUT_PATH = "input/a.dat.zst"
SMALL_MEMORY = "32MiB"
LARGE_MEMORY = "128MiB"


@pytest.fixture
def job(storage):
    records = make_random_records(300_000)
    storage.write_file(INPUT_PATH, compress_zstd(records.tobytes(), "--long=25"))
    return Job(storage, records, key="0:10")


def resend_file_after_seal(cluster, job):
    """Returns the GatedJob, whose reducers are blocked, and its large worker."""
    gated = GatedJob(cluster, "reduce.start", 1, job)
    gated.add_workers(3, memory=SMALL_MEMORY)
    [large_worker] = gated.add_workers(1, memory=LARGE_MEMORY)
    gated.submit()
    gated.wait_for_status(lambda _: cluster.count_faults("reduce.start", "block"))
    cluster.storage.write_file(INPUT_PATH, cluster.storage.read_file(INPUT_PATH))
    return gated, large_worker


def verify_on_cluster(cluster, job, expected_status):
    return cluster.run_command("verify", cluster.storage.get_url(job.output),
                               *cluster.get_coordinator_option(), expected_status=expected_status)


def test_resent_file_is_compared_on_a_worker_that_can_decode_it(cluster, job):
    gated, _ = resend_file_after_seal(cluster, job)
    assert gated.run_to_success()["changed_files"] == []


def test_resent_file_that_no_worker_can_decode_is_not_published_as_changed(cluster, job):
    check_gate = cluster.create_gate()
    cluster.start_coordinator(faults=check_gate.make_rule("coordinator.late_files"))
    gated, large_worker = resend_file_after_seal(cluster, job)
    gated.gate.open()
    gated.wait_for_status(lambda status: status["phase"] == "commit")
    cluster.run_client("drain", cluster.get_worker_status(large_worker)["worker_id"])
    check_gate.open()
    error = gated.run_to_failure()
    assert error["code"] == "plan_impossible" and "raise --memory" in error["message"]
    cluster.start(1, memory=LARGE_MEMORY)
    assert gated.resume_to_success()["changed_files"] == []


def test_verification_uses_the_worker_that_can_decode_the_input(cluster, job):
    cluster.start(3, memory=SMALL_MEMORY)
    cluster.start(1, memory=LARGE_MEMORY)
    cluster.run_job(job)
    verify_on_cluster(cluster, job, expected_status=0)


def test_verification_without_a_large_worker_names_the_required_memory(cluster, job):
    cluster.run_command("sort", *job.get_options(), "--workers", 1, "--memory", "256MiB")
    cluster.start(2, memory=SMALL_MEMORY)
    result = verify_on_cluster(cluster, job, expected_status=1)
    assert "raise --memory" in result.stdout.decode() + result.stderr
