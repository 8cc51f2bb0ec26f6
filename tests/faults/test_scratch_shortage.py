"""Scratch space that is short only for a while, or only for work that the job does not need."""

import time

import pytest

from support.checker import check_output
from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_random_records, make_records
from support.waste import check_within_budget, compute_budget_bytes

# Between the silence that makes a worker suspect and the silence after which its runs are lost.
PAUSE_SECONDS = 4


def create_incompressible_job(cluster):
    return GatedJob(cluster, "reduce.start", 1, create_job(
        cluster.storage, make_random_records(RECORD_COUNT), "--ranges", RANGE_COUNT, key="0:10"))


def make_limit_option(gated, input_fraction):
    return "--scratch-limit", int(gated.job.records.size * input_fraction)


def run_to_reduce_phase(gated):
    gated.submit()
    gated.wait_for_status(lambda _: gated.cluster.count_faults("reduce.start", "block"))


def test_pause_does_not_fail_a_job_without_scratch_for_extra_runs(cluster):
    gated = create_incompressible_job(cluster)
    workers = gated.add_workers(4, *make_limit_option(gated, 0.3))
    run_to_reduce_phase(gated)
    holder = max(workers, key=lambda worker: len(worker.list_run_files()))
    holder.pause()
    time.sleep(PAUSE_SECONDS)
    holder.resume()
    assert gated.list_events("worker_suspected")
    check_within_budget(gated.run_to_success())


@pytest.mark.parametrize("order", ["together", "smaller_first", "larger_first"])
def test_job_waits_for_restarting_holders_while_the_other_worker_is_full(cluster, order):
    gated = create_incompressible_job(cluster)
    holders = gated.add_workers(2)
    run_to_reduce_phase(gated)
    gated.add_workers(1, *make_limit_option(gated, 0.01))
    map_counts = [holder.count_faults("map.start") for holder in holders]
    # A holder that outlived the other would start reruns, which `map_counts` does not include.
    for holder in holders:
        holder.pause()
    for holder in holders:
        holder.kill()
    status = gated.wait_for_status(lambda status: status["blocked_reason"])
    assert "scratch" in status["blocked_reason"]
    first, second = sorted(holders, key=lambda holder: holder.count_faults("map.start"),
                           reverse=order == "larger_first")
    first.start(gated.faults)
    if order != "together":
        wait_until(lambda: first.count_faults("map.start") >= sum(map_counts),
                   "the first holder reruns the maps of the second")
    second.start(gated.faults)
    status = gated.run_to_success()
    assert gated.list_events("runs_adopted")
    # At worst, the holder that returns first reruns the maps of the other.
    assert (sum(holder.count_faults("map.start") for holder in holders)
            <= sum(map_counts) + max(map_counts))
    assert status["reexecuted_bytes"] <= status["input_bytes"] + compute_budget_bytes(status)


def test_queued_job_waits_for_workers_that_start_one_by_one(cluster):
    gated = create_incompressible_job(cluster)
    cluster.start_coordinator()
    gated.submit()
    for _ in range(4):
        gated.add_workers(1, *make_limit_option(gated, 0.4))
        time.sleep(0.5)
    check_within_budget(gated.run_to_success())


def test_scratch_shortage_blocks_the_job_until_a_worker_joins(cluster):
    gated = create_incompressible_job(cluster)
    gated.add_workers(1, *make_limit_option(gated, 0.4))
    gated.submit()
    gated.wait_for_status(lambda status: "scratch" in (status["blocked_reason"] or ""))
    gated.add_workers(1)
    assert gated.run_to_success()["maps"]["reruns"] == 0


def test_compressible_input_needs_less_scratch_than_its_size(cluster):
    records = make_records(RECORD_COUNT)
    records[:, 32:] = ord(" ")
    gated = GatedJob(cluster, job=create_job(cluster.storage, records))
    gated.add_workers(2, *make_limit_option(gated, 0.25))
    status = gated.run_to_success()
    assert status["shuffle_bytes"] < status["input_bytes"] / 2
    check_within_budget(status)


def test_runs_avoid_a_full_scratch_directory_while_space_is_scarce(cluster):
    job = create_incompressible_job(cluster).job
    namespace = cluster.enter_context(Namespace("mount"))
    full_path, free_path = cluster.directory / "full", cluster.directory / "free"
    namespace.mount_tmpfs(full_path, 2**20)
    namespace.mount_tmpfs(free_path, job.records.size * 3 // 2)
    namespace.resolve_path(full_path / "other").write_bytes(bytes(2**20 - 2**16))
    [worker] = cluster.start(1, "--scratch", free_path, scratch_directory=full_path,
                             prefix=namespace.prefix)
    cluster.run_job(job)
    check_output(job)
    assert "task_failed" not in worker.read_log()


def test_input_is_divided_among_workers_whose_scratch_is_smaller_than_an_ordinary_run(cluster):
    cluster.start(70, "--scratch-limit", "2MB", memory="32MiB")
    job = create_job(cluster.storage, make_random_records(800_000), key="0:10")
    status = cluster.run_job(job)
    check_output(job)
    assert status["maps"]["total"] >= 40
    assert status["maps"]["attempts"] <= 2 * status["maps"]["total"]


# The scratch space that a stopped job's runs take from the next job.

# Holds the runs of one job, but not of two.
SCRATCH_LIMIT = ("--scratch-limit", "30MB")


def create_named_job(cluster, name, seed):
    return create_job(cluster.storage, make_random_records(200_000, seed=seed), key="0:10",
                      directory=name, output=f"{name}-output")


def prepare_job(cluster, job):
    status = cluster.run_client("submit", *job.get_options(), "--prepare")
    assert status["state"] == "prepared"
    return status["job_id"]


def wait_for_success_or_shortage(cluster, job_id):
    def get_decisive_status():
        status = cluster.get_status(job_id)
        has_ended = status["state"] not in ("queued", "running")
        return status if has_ended or "scratch" in (status["blocked_reason"] or "") else None

    return wait_until(get_decisive_status, "the job ends or lacks scratch")


def test_lost_runs_of_a_stopped_job_take_no_scratch(cluster):
    [old_worker] = cluster.start(1, *SCRATCH_LIMIT)
    prepare_job(cluster, create_named_job(cluster, "old", seed=1))
    old_worker.destroy()
    cluster.start(1, *SCRATCH_LIMIT)
    job = create_named_job(cluster, "new", seed=2)
    status = wait_for_success_or_shortage(cluster, cluster.submit_job(job))
    assert status["state"] == "succeeded", status["blocked_reason"]
    check_output(job)


def test_shortage_names_the_job_that_keeps_runs_and_ends_with_its_cancellation(cluster):
    cluster.start(1, *SCRATCH_LIMIT)
    old_job_id = prepare_job(cluster, create_named_job(cluster, "old", seed=1))
    job = create_named_job(cluster, "new", seed=2)
    job_id = cluster.submit_job(job)
    status = wait_for_success_or_shortage(cluster, job_id)
    assert f"job_id={old_job_id} keeps runs" in status["blocked_reason"]
    assert status["maps"]["attempts"] == 0
    cluster.run_client("cancel", old_job_id)
    cluster.wait_for_job(job_id)
    check_output(job)
