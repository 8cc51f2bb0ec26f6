"""The open part of bug 55: a range that is absent only while it is read back counts as damaged."""

from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_records


@mark_known_bug(55)
def test_range_that_returns_before_the_check_is_not_rewritten(cluster, storage):
    first_gate, last_gate = cluster.create_gate(), cluster.create_gate()
    coordinator = cluster.start_coordinator()
    [worker] = cluster.start(1, faults=f"verify.start=block:{first_gate.path}@1,"
                                       f"verify.start=block:{last_gate.path}@3")
    job_id = cluster.submit_job(create_job(storage, make_records(1000), "--ranges", 1))
    worker.wait_for_fault("verify.start")
    [staging_directory] = storage.root.glob(".output.*")
    staging_directory.rename(storage.root / "absent")
    first_gate.open()
    wait_until(lambda: worker.count_faults("verify.start") == 2, "the third read begins")
    coordinator.pause()
    last_gate.open()
    wait_until(lambda: worker.read_log().count("No such file") == 3, "the third read fails")
    (storage.root / "absent").rename(staging_directory)
    coordinator.resume()
    status = cluster.wait_for_job(job_id)
    with expect_bug():
        assert status["reduces"]["reruns"] == 0
