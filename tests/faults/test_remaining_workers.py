"""A job fails only after every usable worker has tried, with all the scratch that it may use."""

import os
import shutil

import numpy as np

from support.checker import check_output
from support.compressors import compress_zstd
from support.gated_job import GatedJob
from support.hosts import make_host_name_prefix
from support.namespace import Namespace
from support.outputs import get_output_url
from support.process import wait_until
from support.records import Job, create_job, make_random_records
from test_scratch_disks import create_random_job, prepare_job


def damage_run(worker):
    path = max(worker.list_run_files(), key=os.path.getmtime)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def test_damaged_run_is_recomputed_on_its_holder_if_no_other_worker_can_store_it(cluster):
    [holder] = cluster.start(1)
    job = create_random_job(cluster, 240_000)
    prepare_job(cluster, job)
    cluster.start(2, faults="scratch.write=eio")
    damage_run(holder)
    status = cluster.run_job(job, expected_status=None)
    assert cluster.list_events(status["job_id"], "run_lost")
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_small_worker_replaces_a_large_one_whose_disk_has_failed(cluster):
    cluster.start(1, memory="256MiB", faults="scratch.write=eio")
    cluster.start(1, memory="64MiB")
    job = create_random_job(cluster, 600_000, file_count=1)
    status = cluster.run_job(job, expected_status=None)
    assert cluster.count_faults("scratch.write", "eio")
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_job_fits_beside_its_own_runs_after_a_loss_of_state(cluster):
    coordinator = cluster.start_coordinator()
    job = create_random_job(cluster, 200_000)
    cluster.run_client("cancel", cluster.submit_job(job))
    cluster.start(1, "--scratch-limit", "30MB")
    prepare_job(cluster, job)
    coordinator.kill()
    for name in ("state", *cluster.storage.list_temporary_entries(job.output)):
        shutil.rmtree(cluster.storage.root / name)
    coordinator.start()
    cluster.wait_for_workers()
    cluster.run_job(job)
    check_output(job)
    assert "unknown_runs_deleted" in coordinator.read_log()


def test_job_outlasts_one_host_that_cannot_write_the_output(cluster, storage):
    gated = GatedJob(cluster)
    gated.add_workers(1)
    host = cluster.enter_context(Namespace("mount"))
    gated.add_workers(4, prefix=make_host_name_prefix(host, "other-host"))
    gated.run_to_gate()
    host.run_command("mount", "--bind", "-o", "ro", storage.root, storage.root)
    healthy_worker = cluster.workers[0]
    healthy_worker.pause()  # Its slots stay taken, as by long reduces.
    gated.gate.open()
    assert "EROFS" in gated.wait_for_events("task_failed")[0]["message"]
    wait_until(lambda: len(gated.list_events("task_failed")) > 60
               or cluster.get_status(gated.job_id)["state"] == "failed", "the tasks are retried")
    healthy_worker.resume()
    status = cluster.wait_for_job(gated.job_id, expected_status=None)
    assert status["state"] == "succeeded"


def test_verification_outlasts_one_host_that_cannot_read_the_output(cluster, storage):
    """A task reads up to 256 files, so the input has twelve tasks and the output four."""
    job = create_job(storage, make_random_records(6000), "--ranges", 800, file_count=3000,
                     key="0:10")
    [healthy_worker] = cluster.start(1)
    cluster.run_job(job)
    gate = cluster.create_gate()
    healthy_worker.restart(gate.make_rule("input.read"))
    host = cluster.enter_context(Namespace("mount"))
    host.run_command("mount", "-t", "tmpfs", "tmpfs", get_output_url(job))
    cluster.start(4, prefix=make_host_name_prefix(host, "other-host"))
    verification = cluster.start_process("verify", get_output_url(job),
                                         *cluster.get_coordinator_option())
    wait_until(lambda: cluster.read_logs().count("No such file") >= 8
               or not verification.is_running(), "the tasks are retried")
    gate.open()
    assert verification.wait_for_exit() == 0


def test_job_fails_once_the_small_worker_has_failed_too(cluster):
    for memory in ("256MiB", "64MiB"):
        cluster.start(1, memory=memory, faults="scratch.write=eio")
    status = cluster.run_job(create_random_job(cluster, 600_000, file_count=1), expected_status=1)
    assert status["error"]["code"] == "scratch_failed"
    assert all(worker.count_faults("scratch.write") for worker in cluster.workers)
    assert len(cluster.list_events(status["job_id"], "plan_discarded")) == 1


def test_scratch_of_the_documented_size_suffices_for_many_ranges(cluster):
    job = create_job(cluster.storage, make_random_records(500_000), "--ranges", 250, key="0:10")
    cluster.start(8, "--scratch-limit", int(1.04 * job.records.size / 8), memory="16MiB")
    cluster.run_job(job)
    check_output(job)


# Jobs whose large workers are drained. src/scheduler/capacity_test.cc covers the timeouts.

KEY = "0:10"


def drain_worker(cluster, worker):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])


def test_job_names_the_memory_that_only_a_draining_worker_has(cluster):
    records = make_random_records(1_200_000)
    # Only a worker of 128 MiB can decode a zstd window of 32 MiB.
    for index, part in enumerate(np.array_split(records, 6)):
        cluster.storage.write_file(f"input/{index}.dat.zst",
                                   compress_zstd(part.tobytes(), "--long=25"))
    gated = GatedJob(cluster, "map.done", 2, Job(cluster.storage, records, key=KEY))
    cluster.start(2, memory="32MiB")
    [large_worker] = gated.add_workers(1, memory="128MiB")
    gated.submit()
    gated.wait_for_status(lambda status: status["maps"]["completed"]
                          and large_worker.count_faults("map.done", "block"))
    drain_worker(cluster, large_worker)
    gated.gate.open()
    gated.wait_for_status(lambda status: "raise --memory" in (status["blocked_reason"] or ""))
    cluster.start_worker(memory="128MiB")
    cluster.wait_for_job(gated.job_id)
    check_output(gated.job)
    assert large_worker.wait_for_exit() == 0


def test_commit_compares_a_resent_file_without_the_large_worker(cluster):
    records = make_random_records(1_500_000)
    job = create_job(cluster.storage, records, "--ranges", 1, key=KEY, file_count=1)
    small_file = make_random_records(1000, seed=2)
    cluster.storage.write_file("input/small.dat", small_file.tobytes())
    gated = GatedJob(cluster, "reduce.done", 1,
                     job.replace(records=np.vstack([records, small_file])))
    [large_worker] = gated.add_workers(1, memory="128MiB")
    gated.submit()
    large_worker.wait_for_fault("reduce.done", "block")
    for path in cluster.storage.list_files("input"):
        cluster.storage.write_file(path, cluster.storage.read_file(path))
    drain_worker(cluster, large_worker)
    gated.gate.open()
    gated.wait_for_status(lambda status: status["phase"] == "commit")
    cluster.start_worker(memory="16MiB")
    status = cluster.wait_for_job(gated.job_id)
    assert status["reexecuted_bytes"] > 0 and status["changed_files"] == []
    check_output(gated.job)
