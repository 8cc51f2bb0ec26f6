"""Output storage that is full, fails, or loses a file before the commit."""

import os
import time

import pytest

from support.checker import check_no_output, check_output, is_published
from support.compressors import make_compressible_records
from support.gated_job import GatedJob, run_to_full_output
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records
from support.storage import PosixStorage, parametrize_points


def test_full_output_disk_fails_the_job_and_more_space_resumes_it(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    gated = GatedJob(cluster)
    gated.gate.open()
    job = gated.job.replace(output="disk/output")
    mounted_job = job.replace(storage=PosixStorage(namespace.resolve_path(cluster.storage.root)))
    mount_point = cluster.storage.root / "disk"
    namespace.mount_tmpfs(mount_point, job.records.size // 2)
    gated.add_workers(2)

    failed = cluster.run_job(job, expected_status=1)
    assert failed["error"]["code"] == "output_unwritable"
    assert failed["error"]["path"].startswith(str(mount_point))
    assert "No space left on device" in failed["error"]["message"]
    assert failed["reduces"]["completed"] > 0
    check_no_output(mounted_job)

    namespace.resize_tmpfs(mount_point, 2 * job.records.size)
    status = cluster.run_job(job)
    assert check_output(mounted_job)["job_id"] == failed["job_id"]
    assert gated.count_starts("map") == status["maps"]["total"]
    assert status["reduces"]["attempts"] - failed["reduces"]["attempts"] <= (
        status["reduces"]["total"] - failed["reduces"]["completed"])


@parametrize_points(["output.create", "output.write"],
                    ["output.fsync", "output.rename", "output.sync_directory"])
def test_output_errors_on_one_worker_only_delay_the_job(cluster, point):
    gated = GatedJob(cluster)
    [faulty_worker] = gated.add_workers(1, faults=f"{point}=eio,reduce.done=sleep:0")
    gated.add_workers(1)
    gated.run_to_success()
    assert faulty_worker.count_faults(point) > 0
    assert faulty_worker.count_faults("reduce.done") == 0


@pytest.mark.all_storages
def test_output_errors_on_every_worker_fail_the_job(cluster):
    gated = run_to_full_output(cluster, worker_count=2)
    error = cluster.get_status(gated.job_id)["error"]
    assert "output" in error["path"] and "No space left on device" in error["message"]
    [healthy_worker] = gated.add_workers(1)
    status = gated.resume_to_success()
    assert gated.count_starts("map") == status["maps"]["total"]
    assert healthy_worker.count_faults("reduce.start", "sleep") == status["reduces"]["total"] - 4


@parametrize_points(["publish.start", "publish.metadata", "publish.manifest"],
                    ["publish.link", "publish.sync_directory", "publish.rename"])
def test_publishing_error_fails_the_job_and_keeps_every_range(cluster, point):
    coordinator = cluster.start_coordinator(faults=f"{point}=enospc")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    error = gated.run_to_failure()
    assert "No space left on device" in error["message"] and "output" in error["path"]
    coordinator.restart()
    gated.check_repeated_work(gated.resume_to_success())


@pytest.mark.all_storages
@pytest.mark.parametrize("expires", [False, True], ids=["cancelled", "expired"])
def test_job_whose_publication_was_rejected_can_be_discarded(cluster, expires):
    coordinator = cluster.start_coordinator("--retain-failed", "1s" if expires else "48h",
                                            faults="publish.manifest=enospc")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_failure()
    assert coordinator.count_faults("publish.manifest") == 1
    if not expires:
        cluster.run_client("cancel", gated.job_id)
    wait_until(lambda: cluster.get_status(gated.job_id)["cleaned_up"], "the job is cleaned up")
    gated.wait_for_empty_scratch()
    # Readers learn from the empty marker that the output of an expired job is still missing.
    has_marker = expires and cluster.storage.name == "s3"
    assert [path for path in cluster.storage.list_files() if "output" in path] == (
        [f"output/_data/{gated.job_id}/.unfinished"] if has_marker else [])


@pytest.mark.all_storages
def test_commit_that_a_paused_leader_may_still_publish_is_unknown(cluster):
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator(faults="publish.manifest=stop@1,publish.done=sleep:0")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.gate.open()
    gated.submit()
    leader.wait_for_pause()
    cluster.start_coordinator(faults="publish.manifest=enospc")
    error = cluster.wait_for_job(gated.job_id, expected_status=3)["error"]
    assert error["code"] == "commit_unknown" and "No space left on device" in error["message"]
    cluster.run_client("cancel", gated.job_id, expected_status=1)
    leader.resume()
    leader.wait_for_fault("publish.done")
    gated.check_repeated_work(gated.resume_to_success())


@pytest.mark.all_storages
def test_error_after_an_applied_commit_is_reported_as_success(cluster):
    coordinator = cluster.start_coordinator(faults="publish.done=eio@1")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.check_repeated_work(gated.run_to_success())
    assert coordinator.count_faults("publish.done") == 1


@pytest.mark.all_storages
@pytest.mark.parametrize("damage", ["deleted", "truncated", "overwritten"])
def test_damaged_accepted_file_is_recomputed(cluster, damage):
    storage = cluster.storage
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    path = next(path for path in storage.list_files() if "/part-" in path)
    if damage == "deleted":
        storage.delete_file(path)
    else:
        content = storage.read_file(path)
        storage.write_file(path, content[:1000] if damage == "truncated" else content[::-1])
    assert gated.run_to_success()["reduces"]["reruns"] == 1
    [event] = gated.list_events("range_revoked")
    assert path in event["message"]


def test_accepted_file_overwritten_with_its_modification_time_is_recomputed(cluster):
    gated_job = GatedJob(cluster)
    gated_job.add_workers(2)
    gated_job.run_to_gate()
    path = next(cluster.storage.root.glob(".output.*/part-*.dat"))
    attributes = path.stat()
    path.write_bytes(path.read_bytes()[::-1])
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    assert gated_job.run_to_success()["reduces"]["reruns"] == 1


def test_file_replaced_before_its_worker_reads_its_version_is_recomputed(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("output.stat"))
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    job_id = cluster.submit_job(job)
    worker.wait_for_fault("output.stat")
    [path] = cluster.storage.root.glob(".output.*/part-*.dat")
    cluster.storage.write_file("replacement", path.read_bytes()[::-1])
    (cluster.storage.root / "replacement").rename(path)
    gate.open()
    assert cluster.wait_for_job(job_id)["reduces"]["reruns"] == 1
    check_output(job)


@pytest.mark.all_storages
def test_file_overwritten_after_the_commit_decision_is_recomputed(cluster):
    storage = cluster.storage
    publish_gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=publish_gate.make_rule("publish.start"))
    gated_job = GatedJob(cluster)
    gated_job.add_workers(2)
    gated_job.gate.open()
    start_time = time.monotonic()
    gated_job.submit()
    coordinator.wait_for_fault("publish.start")
    # The publisher relies on the check's listing for as long as that took.
    time.sleep(time.monotonic() - start_time)
    path = next(path for path in storage.list_files() if "/part-" in path)
    storage.write_file(path, storage.read_file(path)[::-1])
    publish_gate.open()
    assert gated_job.run_to_success()["reduces"]["reruns"] == 1


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_cleanup_keeps_the_files_of_a_moved_manifest_when_another_job_takes_its_url(cluster):
    storage = cluster.storage
    cleanup_gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=cleanup_gate.make_rule("cleanup.delete"))
    cluster.start(1)
    first_job = create_job(storage, make_records(1000), "--ranges", 3)
    second_job = create_job(storage, make_records(1000, seed=7), directory="second-input")
    first_id = cluster.submit_job(first_job)
    coordinator.wait_for_fault("cleanup.delete")
    manifest = storage.read_file("output/_manifest.json")
    storage.delete_file("output/_manifest.json")
    cluster.wait_for_status(cluster.submit_job(second_job),
                            lambda status: status["state"] == "succeeded")
    stale_path = f"output/_data/{first_id}/part-00000-stale.dat"
    storage.write_file(stale_path, b"stale")
    # The successor repeats the unfinished cleanup, and finds the second job's manifest.
    coordinator.restart()
    cluster.wait_for_job(first_id)
    storage.write_file("output/_manifest.json", manifest)
    check_output(first_job, is_cleaned_up=False)
    assert stale_path not in storage.list_files("output")


@pytest.mark.all_storages
def test_output_that_another_writer_takes_is_not_replaced(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    cluster.storage.write_file("output/invoices.csv", b"foreign data")
    gated.gate.open()
    assert cluster.wait_for_job(gated.job_id, expected_status=1)["error"]["code"] == "output_exists"
    assert not is_published(gated.job)
    cluster.run_client("cancel", gated.job_id)
    assert cluster.storage.list_files("output") == ["output/invoices.csv"]
    assert cluster.storage.read_file("output/invoices.csv") == b"foreign data"


@pytest.mark.all_storages
def test_repeated_submission_is_refused_if_the_output_lost_a_file(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(1)
    gated.run_to_success()
    path = check_output(gated.job)["ranges"][1]["path"]
    cluster.storage.delete_file(f"output/{path}")
    assert path in cluster.run_job(gated.job, expected_status=2)["error"]["message"]


# The output's parent directory cannot be synced.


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


# Range files that no output will list are deleted.


def mount_output_disk(cluster, size_bytes):
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.mount_tmpfs(cluster.storage.root / "disk", size_bytes)
    cluster.prefix = namespace.prefix


@pytest.mark.parametrize("change", ["compression", "file"])
def test_continued_job_deletes_the_ranges_that_it_discards(cluster, storage, change):
    mount_output_disk(cluster, 12_000_000)
    cluster.start(1)
    job = create_job(storage, make_compressible_records(200_000), "--ranges", 40,
                     output="disk/output", file_count=1)
    failure = cluster.run_job(job, expected_status=1)
    assert failure["error"]["code"] == "output_unwritable" and failure["reduces"]["completed"] > 10
    if change == "compression":
        job = job.replace(options=(*job.options, "--compression", "zstd"))
    else:
        storage.write_file("input/scans-000000.dat", make_records(100_000).tobytes())
    assert cluster.run_job(job)["job_id"] == failure["job_id"]
    cluster.run_command("verify", storage.get_url(job.output))


@pytest.mark.all_storages
def test_sort_deletes_its_ranges_if_another_job_has_published(cluster, storage):
    job = create_job(storage, make_records(1000), "--ranges", 8)
    command = ("sort", *job.get_options(), "--workers", 1, "--threads", 1)
    first = cluster.start_process(*command, faults="output.create=enospc@5+")
    assert first.wait_for_exit() == 1 and "output_unwritable" in first.read_log()
    assert any("/part-" in path for path in storage.list_files(""))
    cluster.start(1)
    cluster.run_job(job)
    cluster.run_command(*command)
    check_output(job)
