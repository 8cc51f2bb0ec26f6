"""Scratch disks that fail or fill up, and the deletion of scratch files."""

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.namespace import Namespace
from support.process import wait_until

PAGE_BYTES = 4096


def add_worker_on_tmpfs(gated, namespace):
    mount_point = gated.cluster.directory / f"tmpfs-{len(gated.cluster.workers)}"
    namespace.mount_tmpfs(mount_point, 2**30)
    return gated.add_workers(1, prefix=namespace.prefix, scratch_directory=mount_point)[0]


@pytest.mark.all_storages
def test_failing_disk_on_one_worker_only_delays_the_job(cluster):
    gated = GatedJob(cluster)
    [faulty_worker] = gated.add_workers(1, faults="scratch.write=eio")
    gated.add_workers(1)
    gated.run_to_gate()
    assert "Input/output error" in cluster.get_worker_status(faulty_worker)["problem"]
    gated.run_to_success()
    assert faulty_worker.count_faults("scratch.write") > 0


@pytest.mark.all_storages
def test_failing_disk_on_every_worker_fails_the_job(cluster):
    gated = GatedJob(cluster)
    workers = gated.add_workers(3, faults="scratch.write=eio")
    error = gated.run_to_failure()
    assert error["code"] == "scratch_failed" and "Input/output error" in error["message"]
    assert any(error["path"].startswith(f"{worker.scratch_directory}/") for worker in workers)
    gated.add_workers(1)
    gated.resume_to_success()


@pytest.mark.all_storages
def test_full_disk_on_one_worker_only_delays_the_job(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    gated = GatedJob(cluster, "map.start", 1)
    full_worker = add_worker_on_tmpfs(gated, namespace)
    gated.add_workers(1)
    gated.run_to_gate()
    namespace.resize_tmpfs(full_worker.scratch_directory, 16 * PAGE_BYTES)
    gated.run_to_success()
    assert any("No space left" in event["message"] for event in gated.list_events("task_failed"))


@pytest.mark.all_storages
def test_full_disk_on_every_worker_fails_the_job_and_more_space_resumes_it(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    gated = GatedJob(cluster, "map.start", 2)
    workers = [add_worker_on_tmpfs(gated, namespace) for _ in range(2)]
    gated.submit()
    map_count = gated.wait_for_status(
        lambda status: status["maps"]["completed"] == 2)["maps"]["total"]
    for worker in workers:
        namespace.resize_tmpfs(worker.scratch_directory,
                               gated.job.records.size // map_count * 5 // 4)
    error = gated.run_to_failure()
    assert error["code"] == "scratch_exhausted" and "No space left" in error["message"]
    assert any(error["path"].startswith(str(worker.scratch_directory)) for worker in workers)

    for worker in workers:
        namespace.resize_tmpfs(worker.scratch_directory, 2**30)
    assert gated.resume_to_success()["maps"]["reruns"] == 0


def test_scratch_limit_below_the_input_size_fails_before_any_map(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2, "--scratch-limit", gated.job.records.size // 4)
    assert gated.run_to_failure()["code"] == "scratch_exhausted"
    assert gated.count_starts("map") == 0
    gated.add_workers(1)
    gated.submit()
    gated.run_to_success()


def test_workers_on_one_file_system_count_its_space_once(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    gated = GatedJob(cluster)
    mount_point = cluster.directory / "tmpfs"
    namespace.mount_tmpfs(mount_point, gated.job.records.size // 2)
    gated.add_workers(3, prefix=namespace.prefix, scratch_directory=mount_point)
    assert gated.run_to_failure()["code"] == "scratch_exhausted"
    assert gated.count_starts("map") == 0


def test_queued_job_gets_the_scratch_of_its_predecessor(cluster):
    gated = GatedJob(cluster)
    [worker] = gated.add_workers(1, "--scratch-limit", gated.job.records.size * 5 // 4)
    gated.run_to_gate()
    wait_until(
        lambda: cluster.get_worker_status(worker)["scratch_free_bytes"] < gated.job.records.size,
        "the first job's runs leave too little scratch for a second job")
    next_job = gated.job.replace(output="next-night")
    next_job_id = cluster.submit_job(next_job)
    gated.run_to_success()
    assert cluster.wait_for_job(next_job_id)["state"] == "succeeded"
    check_output(next_job)


@pytest.mark.all_storages
@pytest.mark.parametrize("outcome", ["succeeded", "cancelled", "failed"])
def test_no_scratch_file_outlives_its_job(cluster, outcome):
    cluster.start_coordinator("--retain-failed", "1s")
    gated = GatedJob(cluster)
    [victim] = gated.add_workers(1, faults="scratch.write=kill@2")
    gated.add_workers(1)
    unrelated_path = victim.scratch_directory / "notes.txt"
    unrelated_path.write_text("unrelated")
    initial_files = [worker.list_scratch_files() for worker in cluster.workers]
    gated.submit()
    victim.wait_for_kill("scratch.write")
    assert victim.list_scratch_files() != initial_files[0]
    victim.start(gated.faults)
    cluster.wait_for_workers()
    gated.wait_for_status(lambda status: status["phase"] == "reduce")
    if outcome == "succeeded":
        gated.run_to_success()
    elif outcome == "failed":
        cluster.storage.write_file("output/foreign_file", b"")
        gated.gate.open()
        assert cluster.wait_for_job(gated.job_id, expected_status=1)["state"] == "failed"
        assert [path for path in cluster.storage.list_files("output")
                if not path.startswith("output/_data/")] == ["output/foreign_file"]
    else:
        assert cluster.run_client("cancel", gated.job_id)["state"] == "cancelled"
        gated.gate.open()
    wait_until(
        lambda: [worker.list_scratch_files() for worker in cluster.workers] == initial_files,
        "scratch returns to its initial state")
    assert unrelated_path.read_text() == "unrelated"
