"""Workers that are killed, and that return with an intact, empty, old or torn disk."""

import os
import shutil

import pytest

from support.checker import check_output
from support.gated_job import RANGE_COUNT, RECORD_COUNT, SLOTS_PER_WORKER, GatedJob
from support.process import wait_until
from support.records import create_job, make_records
from support.storage import parametrize_points


@parametrize_points(
    ["input.read", "map.start", "scratch.write", "map.done", "query.start", "reduce.start",
     "reduce.window", "output.write", "reduce.done"],
    ["output.fsync", "output.rename", "output.sync_directory"])
def test_worker_crash_at_each_step(cluster, point):
    gated = GatedJob(cluster)
    [victim] = gated.add_workers(1, faults=f"{point}=kill")
    gated.add_workers(2)
    status = gated.run_to_success()
    victim.wait_for_kill(point)
    assert status["workers"] == {"alive": 2, "lost": 1}
    assert status["reduces"]["reruns"] == 0


def create_job_with_one_map_per_slot(cluster, worker_count):
    return GatedJob(cluster, job=create_job(
        cluster.storage, make_records(RECORD_COUNT), "--ranges", RANGE_COUNT,
        file_count=worker_count * SLOTS_PER_WORKER))


@pytest.mark.all_storages
@pytest.mark.parametrize("victim_count", [1, 3], ids=["one", "all_but_one"])
def test_loss_during_reduce_reruns_only_lost_maps(cluster, victim_count):
    gated = GatedJob(cluster)
    victims = gated.add_workers(4)[:victim_count]
    assert gated.run_to_gate()["reduces"]["completed"] == 4
    lost_run_count = gated.count_runs(victims)
    # All stop first, so that none starts a map of another.
    for victim in victims:
        victim.pause()
    for victim in victims:
        victim.destroy()
    gated.wait_for_status(lambda status: status["workers"]["lost"] == victim_count)
    status = gated.run_to_success()
    assert gated.count_starts("map") == status["maps"]["total"] + lost_run_count
    assert gated.count_starts("reduce") == (
        status["reduces"]["total"] + victim_count * SLOTS_PER_WORKER)
    assert status["reduces"]["reruns"] == 0


@pytest.mark.all_storages
def test_host_loss_during_fetch(cluster):
    gated = GatedJob(cluster)
    victims = gated.add_workers(3, proxied=True)
    gated.add_workers(3)
    gated.run_to_gate()
    lost_run_count = gated.count_runs(victims)
    for victim in victims:
        victim.fetch_proxy.cut()
        victim.pause()
    gated.gate.open()
    wait_until(lambda: any(victim.fetch_proxy.blocked_chunk_count for victim in victims),
               "a fetch is in flight")
    for victim in victims:
        victim.destroy()
        victim.fetch_proxy.heal()
    status = gated.run_to_success()
    assert gated.count_starts("map") == status["maps"]["total"] + lost_run_count
    assert gated.count_starts("reduce") == status["reduces"]["total"] + 3 * SLOTS_PER_WORKER
    assert gated.list_events("task_failed") == []


def test_reducers_keep_their_partial_output(cluster):
    job = create_job(cluster.storage, make_records(600_000), "--ranges", 4)
    gated = GatedJob(cluster, "reduce.window", 3, job)
    victim, _ = gated.add_workers(2)
    assert gated.run_to_gate()["reduces"]["completed"] == 0
    lost_run_count = gated.count_runs([victim])
    victim.destroy()
    gated.check_repeated_work(gated.run_to_success(), lost_run_count, SLOTS_PER_WORKER)


@pytest.mark.all_storages
def test_second_loss_during_recovery(cluster):
    gated = create_job_with_one_map_per_slot(cluster, worker_count=3)
    [second_victim] = gated.add_workers(1, faults=f"map.done=kill@{SLOTS_PER_WORKER + 1}")
    first_victim, _ = gated.add_workers(2)
    gated.run_to_gate()
    assert second_victim.is_running()
    first_victim.destroy()
    status = gated.run_to_success()
    second_victim.wait_for_kill("map.done")
    assert status["workers"] == {"alive": 1, "lost": 2}
    assert status["reduces"]["reruns"] == 0


@pytest.mark.all_storages
def test_job_without_workers_waits_for_a_new_one(cluster):
    gated = GatedJob(cluster)
    [victim] = gated.add_workers(1)
    gated.run_to_gate()
    victim.destroy()
    status = gated.wait_for_status(lambda status: status["workers"]["alive"] == 0)
    assert "no worker" in status["blocked_reason"]
    gated.add_workers(1)
    gated.check_repeated_work(gated.run_to_success(), status["maps"]["total"], SLOTS_PER_WORKER)


@pytest.mark.all_storages
def test_runs_of_a_returning_worker_are_adopted(cluster):
    gated = create_job_with_one_map_per_slot(cluster, worker_count=3)
    victim, *_ = gated.add_workers(
        3, faults=gated.gate.make_rule("map.start", SLOTS_PER_WORKER + 1))
    gated.run_to_gate()
    entry = cluster.get_worker_status(victim)
    victim.kill()
    gated.wait_for_events("worker_lost")
    victim.start(gated.faults)
    [event] = gated.wait_for_events("runs_adopted")
    assert event["message"] == f"worker_id={entry['worker_id']} run_count={entry['run_count']}"
    # No map can succeed from here on.
    cluster.storage.delete_directory("input")
    gated.run_to_success()


@pytest.mark.all_storages
@pytest.mark.parametrize("disk", ["empty", "without_runs", "zero_length_runs", "torn_runs"])
def test_restart_at_the_same_address_without_valid_runs(cluster, disk):
    gated = GatedJob(cluster)
    victim, *_ = gated.add_workers(3)
    gated.run_to_gate()
    lost_run_count = gated.count_runs([victim])
    victim.kill()
    assert len(victim.list_run_files()) == lost_run_count
    if disk == "empty":
        victim.wipe_scratch()
    for path in victim.list_run_files():
        if disk == "without_runs":
            path.unlink()
        else:
            os.truncate(path, path.stat().st_size // 2 if disk == "torn_runs" else 0)
    victim.start(gated.faults)
    cluster.wait_for_workers()
    gated.check_repeated_work(gated.run_to_success(), lost_run_count, SLOTS_PER_WORKER)
    assert gated.list_events("runs_adopted") == []


def test_late_inventory_of_a_new_worker_is_no_adoption(cluster):
    # The thread that probes the disk also reads the inventory.
    probe_gate = cluster.create_gate()
    gated = GatedJob(cluster)
    [worker] = gated.add_workers(1, faults=probe_gate.make_rule("scratch.probe"))
    worker.wait_for_fault("scratch.probe")
    gated.run_to_gate()
    probe_gate.open()
    wait_until(lambda: worker.count_faults("scratch.probe") > 1, "the inventory is sent")
    gated.run_to_success()
    assert gated.list_events("runs_adopted") == []


def test_runs_of_an_earlier_job_are_not_adopted(cluster, tmp_path):
    gated = GatedJob(cluster, first_occurrence=1)
    victim, _ = gated.add_workers(2)
    gated.run_to_gate()
    shutil.copytree(victim.scratch_directory, tmp_path / "old_disk")
    gated.run_to_success()
    first_job = gated.job

    # Equal keys give equal cuts, so only the payloads tell the runs of the two jobs apart.
    records = first_job.records.copy()
    records[:, -1] += 1
    gated.job = create_job(cluster.storage, records, *first_job.options, output="second_output")
    gated.gate.close()
    gated.submit()
    gated.wait_for_status(lambda status: status["phase"] == "reduce")
    victim.destroy()
    shutil.copytree(tmp_path / "old_disk", victim.scratch_directory, dirs_exist_ok=True)
    victim.start()
    cluster.wait_for_workers()
    assert gated.run_to_success()["maps"]["reruns"] > 0
    assert gated.list_events("runs_adopted") == []
    check_output(first_job)
    gated.wait_for_empty_scratch()


def test_drain_of_the_only_worker_blocks_the_job_until_another_joins(cluster):
    gated = GatedJob(cluster)
    [worker] = gated.add_workers(1)
    gated.run_to_gate()
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])
    gated.gate.open()
    gated.wait_for_status(lambda status: "no worker" in str(status["blocked_reason"]))
    cluster.start_worker(faults=gated.faults)
    gated.run_to_success()
    assert worker.wait_for_exit() == 0


def test_job_is_planned_again_for_the_small_workers_that_remain(cluster):
    gated = GatedJob(cluster, "map.start", 1, create_job(cluster.storage, make_records(2_000_000)))
    large_workers = gated.add_workers(1, memory="256MiB")
    gated.run_to_gate()
    cluster.start(2, memory="32MiB")
    large_workers[0].destroy()
    gated.run_to_success()
    assert len(gated.list_events("planned")) == 2
