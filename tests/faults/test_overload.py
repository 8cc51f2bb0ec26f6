"""Clusters in which all workers are equally slow, or a few are stragglers, and none is lost."""

import os
import time
from pathlib import Path

import pytest

from support.gated_job import GatedJob
from support.process import Process, wait_until
from support.records import create_job, make_records
from support.waste import check_overload_waste, check_within_budget

WORKER_COUNT = 16
# Longer than the silence after which a worker's runs count as lost.
STALL_SECONDS = 8


def create_gated_job(cluster, point, worker_count=WORKER_COUNT):
    """Returns a job with two ranges of 1 MB for each worker, which blocks at every `point`."""
    job = create_job(cluster.storage, make_records(worker_count * 22_000),
                     "--ranges", 2 * worker_count)
    return GatedJob(cluster, point, 1, job)


@pytest.mark.parametrize(("point", "worker_count", "stall_seconds"), [
    ("fetch.serve", WORKER_COUNT, STALL_SECONDS),
    ("scratch.write", WORKER_COUNT, STALL_SECONDS),
    ("output.write", WORKER_COUNT, STALL_SECONDS),
    pytest.param("fetch.serve", 100, 40, marks=pytest.mark.large)])
def test_stall_on_every_worker_reruns_no_map(cluster, point, worker_count, stall_seconds):
    gated = create_gated_job(cluster, point, worker_count)
    gated.add_workers(worker_count)
    gated.submit()
    gated.wait_for_status(lambda _: cluster.count_faults(point, "block"))
    time.sleep(stall_seconds)
    assert cluster.get_status(gated.job_id)["reduces"]["completed"] == 0
    check_overload_waste(gated.run_to_success())


def test_stall_of_all_disks_reruns_no_map_although_most_are_idle(cluster):
    gated = GatedJob(cluster)
    disk_gate = cluster.create_gate()
    [busy_holder] = gated.add_workers(1, faults=disk_gate.make_rule("fetch.serve"))
    idle_holders = gated.add_workers(3, faults=disk_gate.make_rule("scratch.probe", 4))
    gated.gate.open()
    gated.submit()
    wait_until(lambda: busy_holder.count_faults("fetch.serve", "block"), "a read stalls")
    time.sleep(STALL_SECONDS)
    assert all(holder.count_faults("scratch.probe", "block") for holder in idle_holders)
    disk_gate.open()
    assert gated.run_to_success()["maps"]["reruns"] == 0


@pytest.mark.parametrize("delays_ms", [
    {"fetch.serve": 150, "scratch.write": 150}, {"input.read": 100, "output.write": 1500}],
    ids=["scratch", "store"])
def test_equally_slow_storage_reruns_no_map(cluster, delays_ms):
    gated = create_gated_job(cluster, "reduce.start")
    gated.add_workers(WORKER_COUNT, faults=",".join(
        f"{point}=sleep:{delay_ms}" for point, delay_ms in delays_ms.items()))
    status = gated.run_to_success()
    assert all(cluster.count_faults(point, "sleep") for point in delays_ms)
    check_overload_waste(status)


def read_cpu_ticks(process):
    user_ticks, system_ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return int(user_ticks) + int(system_ticks)


def test_saturated_cpu_reruns_no_map(cluster):
    prefix = ("taskset", "--cpu-list", str(min(os.sched_getaffinity(0))))
    gated = create_gated_job(cluster, "reduce.start")
    gated.add_workers(WORKER_COUNT, prefix=prefix)
    busy_loops = [Process([*prefix, "sh", "-c", "while :; do :; done"],
                          cluster.directory / "logs/busy_loop.log", cluster.environment)
                  for _ in range(WORKER_COUNT)]
    for busy_loop in busy_loops:
        cluster.callback(busy_loop.start().kill)
    wait_until(lambda: all(map(read_cpu_ticks, busy_loops)), "the busy loops occupy the CPU")
    status = gated.run_to_success()
    assert all(busy_loop.is_running() for busy_loop in busy_loops)
    check_overload_waste(status)


def test_backups_of_many_stragglers_stay_within_the_budget(cluster):
    straggler_count = WORKER_COUNT // 4
    gated = create_gated_job(cluster, "output.write")
    stragglers = gated.add_workers(straggler_count)
    cluster.start(WORKER_COUNT - straggler_count)
    gated.submit()
    gated.wait_for_status(
        lambda status: status["reduces"]["attempts"] > status["reduces"]["total"] > 0)
    # All stragglers stopped at the same time, so any further backup would start within this time.
    time.sleep(2)
    assert all(straggler.count_faults("output.write", "block") for straggler in stragglers)
    status = gated.run_to_success()
    assert status["maps"]["reruns"] == 0
    check_within_budget(status)
