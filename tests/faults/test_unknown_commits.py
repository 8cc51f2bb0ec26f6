"""A job that has failed with commit_unknown, and the commands that follow it."""

import pytest

from support.checker import check_output
from support.commits import DatasetJob, fail_with_unknown_commit
from support.datasets import Dataset
from support.records import create_job, make_records

DAY, NEXT_DAY = "2027-03-01", "2027-03-02"


def fail_first_night(cluster, record_step):
    """Delivers a copy of one of its files to the next night, with records in `record_step`.
    Returns the Dataset, the job's id, and the records of the three different files."""
    dataset = Dataset(cluster, "--duplicate-files", "skip")
    parts = [dataset.deliver_file(f"{DAY}/{name}") for name in ("a.dat", "b.dat")]
    job_id = fail_with_unknown_commit(cluster, DatasetJob(
        cluster.storage, parts[0], output=f"sorted/{DAY}", options=dataset.options))
    parts.append(dataset.deliver_file(f"{NEXT_DAY}/a.dat"))
    dataset.deliver_file(f"{NEXT_DAY}/copy.dat", parts[0][::record_step])
    return dataset, job_id, parts


@pytest.mark.parametrize("storage, record_step", [("s3", 1), ("posix", -1)], indirect=["storage"])
def test_next_night_publishes_a_decided_night_first(cluster, storage, record_step):
    dataset, job_id, parts = fail_first_night(cluster, record_step)
    storage.delete_file(f"sorted/{DAY}/note.txt")
    for day in (NEXT_DAY, DAY):
        dataset.run_nightly(day)
        assert dataset.check_records(parts) == ""
    assert cluster.get_status(job_id)["state"] == "succeeded"


def test_next_night_names_the_cause_that_keeps_a_commit_unknown(cluster, storage):
    dataset, job_id, parts = fail_first_night(cluster, record_step=1)
    result = dataset.run_sync(expected_status=3)
    assert job_id in result.stderr and "holds data that this job did not write" in result.stderr
    assert dataset.list_outputs() == []
    storage.delete_file(f"sorted/{DAY}/note.txt")
    for day in (DAY, NEXT_DAY):
        dataset.run_nightly(day)
    assert dataset.check_records(parts) == ""


def test_refusals_name_the_command_that_publishes_the_job(cluster, storage):
    job = create_job(storage, make_records(1000))
    job_id = fail_with_unknown_commit(cluster, job)
    storage.delete_file("output/note.txt")
    for arguments, expected_status in [
            (("cancel", job_id), 1),
            (("submit", *job.get_options(), "--exclude", "scans-000001.dat"), 2)]:
        error = cluster.run_client(*arguments, expected_status=expected_status)["error"]
        assert "wait --resume-commit" in error["message"]
    cluster.wait_for_job(job_id, expected_status=3)
    assert cluster.run_client("wait", "--resume-commit", job_id)["state"] == "succeeded"
    check_output(job)


def test_job_without_a_decision_is_not_resumed(cluster, storage):
    job = create_job(storage, make_records(1000))
    cluster.start(1, faults="output.create=enospc")
    job_id = cluster.run_job(job, expected_status=1)["job_id"]
    cluster.run_client("wait", "--resume-commit", job_id, expected_status=1)
    assert "resumed" not in str(cluster.run_client("events", job_id))
