"""Stopped jobs that an earlier release has left."""

import pytest

from support.process import wait_until
from support.records import create_job, make_records


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("state", ["prepared", "failed"])
def test_glob_reports_a_stopped_job_without_a_marker(cluster, storage, state):
    coordinator = cluster.start_coordinator()
    [worker] = cluster.start(1)
    first = create_job(storage, make_records(1000), output="sorted/03-01")
    cluster.run_job(first)
    second = first.replace(output="sorted/03-02")
    if state == "prepared":
        status = cluster.run_client("submit", "--prepare", *second.get_options())
    else:
        worker.restart("output.create=enospc")
        status = cluster.run_job(second, expected_status=1)
    assert status["state"] == state
    coordinator.kill()
    [marker_path] = storage.list_files(second.output)
    storage.delete_file(marker_path)  # Release 1.2 wrote none.
    coordinator.start()
    wait_until(lambda: storage.list_files(second.output) == [marker_path], "the job has a marker")
    assert "03-02 is left out" in cluster.run_command("read", storage.get_url("sorted/03-*")).stderr
    assert cluster.get_status(status["job_id"])["state"] == state
    cluster.run_client("cancel", status["job_id"])
    assert storage.list_files(second.output) == []


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_glob_reports_an_expired_job_that_had_ranges_and_no_marker(cluster, storage):
    coordinator = cluster.start_coordinator()
    [worker] = cluster.start(1)
    first = create_job(storage, make_records(1000), "--ranges", 2, output="sorted/03-01")
    cluster.run_job(first)
    second = first.replace(output="sorted/03-02")
    worker.restart("output.create=enospc@2+")
    status = cluster.run_job(second, expected_status=1)
    assert status["reduces"]["completed"] == 1
    coordinator.kill()
    [marker_path] = (path for path in storage.list_files(second.output)
                     if path.endswith("/.unfinished"))
    storage.delete_file(marker_path)  # Release 1.2 wrote none.
    coordinator.command += ["--retain-failed", "1s"]
    coordinator.start()
    wait_until(lambda: cluster.get_status(status["job_id"])["cleaned_up"], "the job expires")
    assert storage.list_files(second.output) == [marker_path]
    assert "03-02 is left out" in cluster.run_command("read", storage.get_url("sorted/03-*")).stderr
