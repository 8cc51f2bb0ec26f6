"""The output's parent directory cannot be synced."""

from support.checker import check_no_output, check_output
from support.namespace import Namespace
from support.records import create_job, make_records


def test_output_in_an_unreadable_directory_does_not_block_the_cluster(cluster):
    # Makes file modes apply to the cluster's processes, even if the test runs as root.
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = (*namespace.prefix, "setpriv", "--bounding-set=-all", "--inh-caps=-all")
    job = create_job(cluster.storage, make_records(1000), "--timeout", "20s", output="drop/output")
    directory = cluster.storage.root / "drop"
    directory.mkdir()
    directory.chmod(0o333)
    cluster.start(1)
    try:
        statuses = [cluster.run_job(job, expected_status=1) for _ in range(2)]
    finally:
        directory.chmod(0o755)
    assert all("EACCES" in status["error"]["message"] for status in statuses)
    check_no_output(job)
    cluster.run_job(job)
    check_output(job)


def test_permanent_error_of_the_last_sync_ends_the_job_and_keeps_its_output(cluster):
    coordinator = cluster.start_coordinator(faults="publish.sync_parent=enospc@1+")
    cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), "--timeout", "20s")
    status = cluster.run_job(job, expected_status=3)
    assert status["state"] == "failed"
    assert status["error"]["code"] == "commit_unknown" and "ENOSPC" in status["error"]["message"]
    coordinator.restart("")
    assert cluster.run_job(job)["job_id"] == status["job_id"]
    check_output(job)
