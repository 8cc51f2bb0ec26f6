"""A drain keeps the runs of prepared, failed and suspended jobs."""

import pytest

from support.checker import check_output
from support.compressors import compress_gzip
from support.process import wait_until
from support.records import Job, make_random_records
from test_scratch_disks import create_random_job, prepare_job


def drain_worker(cluster, worker, *options):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"], *options)


def check_drain_waits(cluster, worker, job_id):
    """Returns the worker's problem."""
    wait_until(lambda: (status := cluster.get_worker_status(worker))["state"] != "draining"
               or status["problem"], "the drain ends or says why it waits")
    status = cluster.get_worker_status(worker)
    assert status["state"] == "draining" and job_id in status["problem"]
    assert worker.list_run_files()
    return status["problem"]


def check_success_without_maps(cluster, job, worker):
    """Requires: `worker` has the fault map.start=sleep:0."""
    map_count = worker.count_faults("map.start")
    assert map_count > 0
    cluster.run_job(job)
    check_output(job)
    assert worker.count_faults("map.start") == map_count


@pytest.mark.parametrize("is_compressed", [False, True])
def test_drain_has_the_runs_of_a_prepared_job_recomputed(cluster, is_compressed):
    [old_worker] = cluster.start(1)
    if is_compressed:
        records = make_random_records(200_000)
        cluster.storage.write_file("input/a.dat.gz", compress_gzip(records.tobytes()))
        job = Job(cluster.storage, records, key="0:10")
    else:
        job = create_random_job(cluster, 100_000)
    job_id = prepare_job(cluster, job)["job_id"]
    run_count = len(old_worker.list_run_files())
    [new_worker] = cluster.start(1, faults="map.start=sleep:0")
    drain_worker(cluster, old_worker)
    assert old_worker.wait_for_exit() == 0
    assert len(new_worker.list_run_files()) == run_count > 0
    assert cluster.get_status(job_id)["state"] == "prepared"
    check_success_without_maps(cluster, job, new_worker)


def test_drain_has_the_runs_of_a_failed_job_recomputed(cluster):
    [old_worker] = cluster.start(1, faults="output.create=enospc@2+")
    job = create_random_job(cluster, 100_000)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["state"] == "failed")
    run_count = len(old_worker.list_run_files())
    [new_worker] = cluster.start(1, faults="map.start=sleep:0")
    drain_worker(cluster, old_worker)
    assert old_worker.wait_for_exit() == 0
    assert len(new_worker.list_run_files()) == run_count > 0
    assert cluster.get_status(job_id)["state"] == "failed"
    check_success_without_maps(cluster, job, new_worker)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_drain_waits_for_a_suspended_job_unless_that_is_cancelled(cluster, is_cancelled):
    old_gate, new_gate = cluster.create_gate(), cluster.create_gate()
    [old_worker] = cluster.start(1, faults=old_gate.make_rule("reduce.start", 1))
    job = create_random_job(cluster, 100_000)
    job_id = cluster.submit_job(job)
    wait_until(lambda: old_worker.count_faults("reduce.start") > 0, "a reduce starts")
    cluster.start(1, faults=new_gate.make_rule("reduce.start", 1))
    urgent_id = cluster.submit_job(job.replace(output="urgent", options=("--priority", 1)))
    cluster.wait_for_events(job_id, "job_suspended")
    drain_worker(cluster, old_worker)
    old_gate.open()

    def get_decisive_status():
        status = cluster.get_worker_status(old_worker)
        is_decisive = job_id in (status["problem"] or "") or status["state"] == "drained"
        return status if is_decisive else None

    assert wait_until(get_decisive_status, "the drain waits or ends")["state"] == "draining"
    if is_cancelled:
        cluster.run_client("cancel", job_id)
        assert old_worker.wait_for_exit() == 0
        assert cluster.get_status(urgent_id)["state"] == "running"
    else:
        new_gate.open()
        assert old_worker.wait_for_exit() == 0
        cluster.wait_for_job(job_id)
        check_output(job)


@pytest.mark.parametrize("event", ["continuation", "coordinator_crash", "cancellation"])
def test_drain_ends_after_an_event_during_the_maps_of_a_prepared_job(cluster, event):
    coordinator = cluster.start_coordinator()
    [old_worker] = cluster.start(1)
    job = create_random_job(cluster, 100_000)
    job_id = prepare_job(cluster, job)["job_id"]
    run_count = len(old_worker.list_run_files())
    gate = cluster.create_gate()
    [new_worker] = cluster.start(1, faults=gate.make_rule("map.start", 1))
    drain_worker(cluster, old_worker)
    wait_until(lambda: new_worker.count_faults("map.start") > 0 or not old_worker.list_run_files(),
               "a map starts or the drain ends")
    assert len(old_worker.list_run_files()) == run_count
    if event == "continuation":
        cluster.submit_job(job)
    elif event == "cancellation":
        cluster.run_client("cancel", job_id)
    else:
        coordinator.kill()
        coordinator.start()
    gate.open()
    assert old_worker.wait_for_exit() == 0
    if event == "cancellation":
        wait_until(lambda: not new_worker.list_run_files(), "the runs are deleted")
        return
    if event == "coordinator_crash":
        assert len(new_worker.list_run_files()) == run_count
    cluster.run_job(job)
    check_output(job)


def test_drain_keeps_the_runs_that_no_worker_can_recompute_until_they_are_discarded(cluster):
    [old_worker] = cluster.start(1)
    job = create_random_job(cluster, 10_000)
    job_id = prepare_job(cluster, job)["job_id"]
    [new_worker] = cluster.start(1, faults="scratch.write=enospc")
    drain_worker(cluster, old_worker)
    assert "ENOSPC" in check_drain_waits(cluster, old_worker, job_id)
    [event] = cluster.list_events(job_id, "runs_relocated")
    assert "ENOSPC" in event["message"]
    drain_worker(cluster, old_worker, "--discard-runs")
    assert old_worker.wait_for_exit() == 0
    assert old_worker.list_run_files() == []
    assert cluster.get_status(job_id)["state"] == "prepared"
    new_worker.kill()
    new_worker.start(faults="")
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("options", [(), ("--discard-runs",)], ids=["waiting", "discarding"])
def test_drain_does_not_retry_every_map_of_deleted_input(cluster, options):
    [old_worker] = cluster.start(1, memory="16MiB")
    job_id = prepare_job(cluster, create_random_job(cluster, 600_000))["job_id"]
    map_count = len(old_worker.list_run_files())
    assert map_count >= 10
    cluster.storage.delete_directory("input")
    [new_worker] = cluster.start(1, faults="map.start=sleep:0")
    drain_worker(cluster, old_worker, *options)
    max_attempt_count = map_count + 6
    if not options:
        assert "ENOENT" in check_drain_waits(cluster, old_worker, job_id)
        assert new_worker.count_faults("map.start") <= max_attempt_count
        cluster.run_client("cancel", job_id)
    wait_until(lambda: not old_worker.is_running()
               or new_worker.count_faults("map.start") > max_attempt_count,
               "the drain ends or repeats maps")
    assert new_worker.count_faults("map.start") <= max_attempt_count
    assert old_worker.wait_for_exit() == 0
    [event] = cluster.list_events(job_id, "runs_relocated")
    assert f"failed_count={map_count}" in event["message"] and "ENOENT" in event["message"]


@pytest.mark.parametrize("event", ["successor", "cancellation", "discard"])
def test_drain_of_the_last_worker_keeps_the_runs_of_a_prepared_job(cluster, event):
    [old_worker] = cluster.start(1)
    job_id = prepare_job(cluster, create_random_job(cluster, 10_000))["job_id"]
    run_count = len(old_worker.list_run_files())
    drain_worker(cluster, old_worker)
    assert "no other worker" in check_drain_waits(cluster, old_worker, job_id)
    if event == "successor":
        new_worker = cluster.start_worker()
    elif event == "cancellation":
        cluster.run_client("cancel", job_id)
    else:
        drain_worker(cluster, old_worker, "--discard-runs")
    assert old_worker.wait_for_exit() == 0
    assert old_worker.list_run_files() == []
    if event == "successor":
        assert len(new_worker.list_run_files()) == run_count


def test_drain_waits_for_a_restart_of_the_only_other_worker(cluster):
    [old_worker] = cluster.start(1)
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    [new_worker] = cluster.start(1, faults=cluster.create_gate().make_rule("map.start", 1))
    drain_worker(cluster, old_worker)
    new_worker.wait_for_fault("map.start", "block")
    new_worker.restart()
    assert old_worker.wait_for_exit() == 0
    assert cluster.run_job(job)["maps"]["reruns"] == 0
    check_output(job)


def test_drain_keeps_the_runs_of_a_job_that_failed_without_cuts(cluster):
    [old_worker] = cluster.start(1, "--scratch-limit", "15MB")
    records = make_random_records(400_000)
    cluster.storage.write_file("input/a.dat", records[:100_000].tobytes())
    job = Job(cluster.storage, records, key="0:10")
    job_id = prepare_job(cluster, job)["job_id"]
    run_count = len(old_worker.list_run_files())
    cluster.storage.write_file("input/b.dat", records[100_000:].tobytes())
    assert cluster.run_job(job, expected_status=1)["error"]["code"] == "scratch_exhausted"
    drain_worker(cluster, old_worker)
    assert "no other worker" in check_drain_waits(cluster, old_worker, job_id)
    [new_worker] = cluster.start(1)
    assert old_worker.wait_for_exit() == 0
    assert len(new_worker.list_run_files()) >= run_count > 0
    assert cluster.run_job(job)["maps"]["reruns"] == 0
    check_output(job)
