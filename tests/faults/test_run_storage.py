"""Runs in a store, for drains, frequent losses and small disks."""

import itertools
import random
import time
from pathlib import Path

import pytest

from support.checker import check_output
from support.compressors import compress_gzip, make_compressible_records
from support.datasets import Dataset, check_sorted_content, make_scans
from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob
from support.process import wait_until
from support.records import Job, create_job, make_records
from support.s3_proxy import Reply, Request, insert_s3_proxy, make_error_action
from support.text_records import Field, GatedTextJob, TextJob, make_random_records
from test_drain_of_stopped_jobs import drain_worker
from test_scratch_disks import prepare_job

SMALL_SCRATCH = ("--scratch-limit", "16KiB")


def get_storage_option(cluster, directory="runs"):
    return "--run-storage", cluster.storage.get_url(directory)


def create_stored_job(cluster, records=None, range_count=RANGE_COUNT):
    records = make_records(RECORD_COUNT) if records is None else records
    return create_job(cluster.storage, records, "--ranges", range_count,
                      *get_storage_option(cluster))


def create_gated_job(cluster):
    """Its workers block before their first range."""
    return GatedJob(cluster, first_occurrence=1, job=create_stored_job(cluster))


def create_gated_text_job(cluster):
    header, records, sorted_records, options = make_random_records(
        random.Random(1), "csv", [Field("text"), Field("int", True)], 4 * 2**20)
    cluster.storage.write_file("input/a.csv", header + b"".join(records))
    return GatedTextJob(cluster, first_occurrence=1, job=TextJob(
        cluster.storage, sorted_records, header,
        options=(*options, "--ranges", RANGE_COUNT, *get_storage_option(cluster))))


def list_objects(cluster, directory="runs"):
    return cluster.storage.list_files(directory)


def finish_job(gated):
    status = gated.run_to_success()
    assert status["cleaned_up"] and list_objects(gated.cluster) == []
    return status


def test_job_without_need_never_uses_run_storage(cluster):
    cluster.start(2, faults="run_storage.write=sleep:0")
    job = create_stored_job(cluster)
    cluster.run_job(job)
    check_output(job)
    assert cluster.count_faults("run_storage.write") == 0


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_command_does_not_wait_for_the_cleanup_of_an_unused_run_storage(cluster, minio_server):
    rule = insert_s3_proxy(cluster, minio_server).add_rule(
        r"^GET \S*prefix=runs%2F_runs-\w", itertools.repeat(make_error_action(403, "AccessDenied")))
    cluster.start(1)
    assert cluster.run_job(create_stored_job(cluster, make_records(1000)))["cleaned_up"]
    wait_until(lambda: rule.match_count > 0, "the delayed cleanup lists the run storage")


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("batch_action", [
    Request.forward_request, make_error_action(501, "NotImplemented"),
    lambda request: request.send_reply(Reply(200, b"<DeleteResult/>"))],
    ids=["supported", "refused", "unconfirmed"])
def test_cleanup_deletes_many_objects_with_each_request(cluster, minio_server, batch_action):
    object_count = 300
    proxy = insert_s3_proxy(cluster, minio_server)
    batches = proxy.add_rule(r"^POST \S*\?delete", itertools.repeat(batch_action))
    deletions = proxy.add_rule(r"^DELETE \S*/_runs-", itertools.repeat(Request.forward_request))
    gated = create_gated_job(cluster)
    [holder] = gated.add_workers(1)
    gated.run_to_gate()
    for index in range(object_count):
        cluster.storage.write_file(f"runs/_runs-{gated.job_id}/<a&b>-{index}", b"x")
    gated.add_workers(1)
    drain_worker(cluster, holder)
    finish_job(gated)
    assert batches.match_count > 0
    if batch_action is Request.forward_request:
        assert deletions.match_count == 0
    else:
        assert deletions.match_count >= object_count


@pytest.mark.all_storages
def test_unusable_run_storage_is_refused(cluster, storage):
    cluster.start_coordinator()
    job = create_job(storage, make_records(1000))
    storage.write_file("file", b"x")
    unusable_url = "s3://absent-bucket/runs" if storage.name == "s3" else storage.get_url("file")
    for url in (unusable_url, storage.get_url("input/runs"), storage.get_url("output")):
        result = cluster.run_command("submit", *cluster.get_coordinator_option(),
                                     *job.get_options(), "--run-storage", url, expected_status=2)
        assert "--run-storage" in result.stderr


@pytest.mark.all_storages
def test_drain_copies_runs(cluster):
    gated = create_gated_job(cluster)
    [holder] = gated.add_workers(1)
    gated.run_to_gate()
    run_count = gated.count_runs([holder])
    [successor] = gated.add_workers(1)
    drain_worker(cluster, holder)
    wait_until(lambda: cluster.get_worker_status(successor)["run_count"] == run_count,
               "the other worker attaches every run")
    assert len(list_objects(cluster)) == run_count and successor.list_run_files() == []
    assert finish_job(gated)["maps"]["reruns"] == 0
    assert holder.wait_for_exit() == 0


@pytest.mark.parametrize("action", ["enospc", "etimedout"])
def test_drain_recomputes_runs_if_run_storage_fails(cluster, action):
    gated = create_gated_job(cluster)
    [holder] = gated.add_workers(1, faults=f"run_storage.write={action}")
    gated.run_to_gate()
    run_count = gated.count_runs([holder])
    [successor] = gated.add_workers(1)
    drain_worker(cluster, holder)
    wait_until(lambda: cluster.get_worker_status(successor)["run_count"] == run_count,
               "the other worker recomputes every run")
    assert "run_storage.write" in gated.list_events("run_storage_failed")[0]["message"]
    assert finish_job(gated)["maps"]["reruns"] == run_count


@pytest.mark.all_storages
def test_prepared_job_outlives_its_last_worker_and_its_coordinator(cluster):
    [holder] = cluster.start(1)
    job = create_stored_job(cluster)
    prepare_job(cluster, job)
    drain_worker(cluster, holder)
    assert holder.wait_for_exit() == 0
    cluster.sync_state_log()
    cluster.coordinators[0].restart()
    [successor] = cluster.start(1, faults="map.start=sleep:0")
    cluster.run_job(job)
    check_output(job)
    assert successor.count_faults("map.start") == 0 and list_objects(cluster) == []


def test_frequent_losses_upload_all_runs(cluster):
    gated = create_gated_job(cluster)
    workers = gated.add_workers(3)
    gated.run_to_gate()
    workers[0].destroy()
    gated.wait_for_events("worker_lost")
    time.sleep(1)  # Losses within a second count as one, which uploads nothing.
    assert list_objects(cluster) == []
    workers[1].destroy()
    gated.wait_for_events("runs_uploaded")
    run_count = cluster.get_status(gated.job_id)["maps"]["total"]
    wait_until(lambda: sum("/." not in path for path in list_objects(cluster)) >= run_count,
               "every run has an object")
    [successor] = gated.add_workers(1)
    drain_worker(cluster, workers[2])
    finish_job(gated)
    assert successor.count_faults("map.start") == 0


@pytest.mark.parametrize(("storage", "is_text"), [("posix", False), ("s3", False), ("posix", True)],
                         indirect=["storage"])
def test_runs_that_exceed_scratch_survive_their_holder(cluster, is_text):
    gated = create_gated_text_job(cluster) if is_text else create_gated_job(cluster)
    workers = gated.add_workers(2, *SMALL_SCRATCH)
    gated.run_to_gate()
    holder = max(workers, key=lambda worker: cluster.get_worker_status(worker)["run_count"])
    assert list_objects(cluster) and holder.list_run_files() == []
    holder.destroy()
    status = finish_job(gated)
    assert status["workers"]["lost"] == 1 and status["maps"]["reruns"] == 0


def test_holders_read_many_slices_with_each_request(cluster):
    range_count = 400
    cluster.start(2, *SMALL_SCRATCH, faults="run_storage.read=sleep:0")
    job = create_stored_job(cluster, range_count=range_count)
    slice_count = cluster.run_job(job)["maps"]["total"] * range_count
    check_output(job)
    assert 0 < cluster.count_faults("run_storage.read") < slice_count / 4


def flip_byte(content):
    middle = len(content) // 2
    return content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1:]


@pytest.mark.all_storages
@pytest.mark.parametrize("damage", ["deleted", "truncated", "corrupt", "replaced"])
def test_damaged_object_is_recomputed(cluster, storage, damage):
    [writer] = cluster.start(1, *SMALL_SCRATCH)
    job = create_stored_job(cluster, make_records(2 * RECORD_COUNT))
    job_id = prepare_job(cluster, job)["job_id"]
    writer.destroy()
    path, other_path, *_ = (path for path in list_objects(cluster) if path.endswith("-0"))
    content = storage.read_file(path)
    if damage == "deleted":
        storage.delete_file(path)
    else:
        storage.write_file(path, {"truncated": content[:-1], "corrupt": flip_byte(content),
                                  "replaced": storage.read_file(other_path)}[damage])
    cluster.start(1)
    assert cluster.run_job(job)["maps"]["reruns"] == 1
    check_output(job)
    assert cluster.list_events(job_id, "run_storage_failed") and list_objects(cluster) == []


def test_unreadable_objects_are_recomputed(cluster):
    [writer] = cluster.start(1, *SMALL_SCRATCH)
    job = create_stored_job(cluster)
    prepare_job(cluster, job)
    writer.destroy()
    [reader] = cluster.start(1, faults="run_storage.read=etimedout")
    status = cluster.run_job(job)
    check_output(job)
    assert reader.count_faults("run_storage.read") >= status["maps"]["total"]
    assert status["maps"]["reruns"] == status["maps"]["total"]


@pytest.mark.parametrize("action", ["enospc", "etimedout"])
def test_compressed_runs_that_fit_in_scratch_need_no_run_storage(cluster, action):
    records = make_compressible_records(1000)
    cluster.storage.write_file("input/a.gz", compress_gzip(records.tobytes()))
    [worker] = cluster.start(1, "--scratch-limit", records.size,
                             faults=f"run_storage.write={action}")
    job = Job(cluster.storage, records, options=get_storage_option(cluster))
    cluster.run_job(job)
    check_output(job)
    assert worker.count_faults("run_storage.write") > 0


def test_full_run_storage_and_full_scratch_fail_the_job(cluster):
    job = create_stored_job(cluster)
    cluster.environment["RANGESORT_FAULTS"] = "run_storage.write=enospc"
    result = cluster.run_command("sort", "--workers", 2, "--memory", "16MiB", *SMALL_SCRATCH,
                                 *job.get_options(), expected_status=1)
    assert "scratch_exhausted" in result.stderr and "run_storage.write" in result.stderr


@pytest.mark.all_storages
def test_successor_deletes_the_objects_of_a_cancelled_job_in_every_run_storage(cluster):
    cluster.start(1, *SMALL_SCRATCH)
    job = create_stored_job(cluster)
    job_id = prepare_job(cluster, job)["job_id"]
    cluster.storage.write_file("input/late.dat", make_records(50_000, seed=2).tobytes())
    prepare_job(cluster, job.replace(options=(*job.options[:-2],
                                              *get_storage_option(cluster, "other"))))
    assert list_objects(cluster) and list_objects(cluster, "other")
    cluster.coordinators[0].restart()
    cluster.run_client("cancel", job_id)
    wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "the job is cleaned up")
    assert list_objects(cluster) == list_objects(cluster, "other") == []


@pytest.mark.all_storages
def test_object_that_a_stale_worker_writes_after_the_cleanup_is_deleted(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, *SMALL_SCRATCH, faults=f"{gate.make_rule('run_storage.write')},"
                             "create.done=kill")
    job_id = cluster.submit_job(create_stored_job(cluster))
    worker.wait_for_fault("run_storage.write")
    cluster.run_client("cancel", job_id)
    wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "the job is cleaned up")
    gate.open()
    worker.wait_for_kill("create.done")
    wait_until(lambda: list_objects(cluster) == [], "a later cleanup deletes the object")


def test_dataset_sync_uses_run_storage(cluster):
    [worker] = cluster.start(1, *SMALL_SCRATCH, faults="run_storage.write=sleep:0")
    dataset = Dataset(cluster, *get_storage_option(cluster))
    records = dataset.deliver_file("2027-01-01/a.gz", make_scans(50_000))
    dataset.run_sync()
    check_sorted_content(cluster.run_command("read", dataset.url).stdout, [records])
    assert worker.count_faults("run_storage.write") > 0 and list_objects(cluster) == []


@pytest.mark.parametrize("link_path", ["", "link"], ids=["directory", "entry"])
def test_cleanup_follows_no_link(cluster, tmp_path, link_path):
    cluster.start(1)
    job = create_stored_job(cluster)
    job_id = cluster.run_client("submit", "--prepare", *job.get_options())["job_id"]
    (tmp_path / "other").mkdir()
    (tmp_path / "other/file").write_text("unrelated")
    link = Path(cluster.storage.get_url(f"runs/_runs-{job_id}")) / link_path
    link.parent.mkdir(parents=True, exist_ok=True)
    link.symlink_to(tmp_path / "other")
    cluster.start_worker()
    drain_worker(cluster, cluster.workers[0])
    assert cluster.run_job(job)["cleaned_up"]
    check_output(job)
    assert [path.name for path in (tmp_path / "other").iterdir()] == ["file"]
