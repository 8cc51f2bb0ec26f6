"""Jobs with compressed input under lost workers, takeovers and changing files."""

import pytest

from support.checker import read_manifest
from support.compressors import (COMPRESSORS, compress_gzip, compress_zstd,
                                 create_compressed_job, make_compressible_records, pad_gzip)
from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob
from support.process import wait_until
from support.records import Job, make_random_records


def create_gated_job(cluster, names, *gate_options):
    job = create_compressed_job(cluster.storage, make_compressible_records(RECORD_COUNT), names,
                                "--ranges", RANGE_COUNT)
    return GatedJob(cluster, *gate_options, job=job)


@pytest.mark.all_storages
def test_only_the_lost_runs_are_recomputed(cluster):
    gated_job = create_gated_job(cluster, list(COMPRESSORS))
    commit_gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=commit_gate.make_rule("publish.start"))
    workers = gated_job.add_workers(3)
    gated_job.run_to_gate()
    holder = max(workers, key=lambda worker: worker.count_faults("map.start"))
    workers.remove(holder)
    lost_map_count, lost_run_count = holder.count_faults("map.start"), len(holder.list_run_files())
    kept_paths = {path for worker in workers for path in worker.list_run_files()}
    holder.destroy()
    gated_job.gate.open()
    coordinator.wait_for_fault("publish.start")
    paths = {path for worker in workers for path in worker.list_run_files()}
    assert kept_paths < paths and len(paths - kept_paths) == lost_run_count
    commit_gate.open()
    status = gated_job.run_to_success()
    assert gated_job.list_events("task_failed") == []
    assert lost_map_count <= status["maps"]["reruns"] <= lost_run_count
    assert gated_job.count_starts("map") == status["maps"]["total"] + status["maps"]["reruns"]


def test_a_restarted_coordinator_keeps_finished_and_running_streams(cluster):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 4, "map.done")
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    cluster.sync_state_log()
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_for_workers()
    assert gated_job.run_to_success()["maps"]["total"] == gated_job.count_starts("map") == 4


def test_the_stream_of_a_lost_worker_is_read_again(cluster):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 4, "map.done", 1)
    workers = gated_job.add_workers(2)
    gated_job.run_to_gate()
    assert workers[0].list_run_files()
    workers[0].destroy()
    gated_job.run_to_success()


def test_only_the_lost_run_of_a_stream_is_written_again(cluster):
    gated_job = create_gated_job(cluster, ["zstd.zst"], "reduce.start", 1)
    commit_gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=commit_gate.make_rule("publish.start"))
    [worker] = gated_job.add_workers(1)
    gated_job.run_to_gate()
    lost_path, *kept_paths = worker.list_run_files()
    assert len(kept_paths) > 3
    lost_path.unlink()
    gated_job.gate.open()
    coordinator.wait_for_fault("publish.start")
    paths = worker.list_run_files()
    assert len(paths) == len(kept_paths) + 1 and set(kept_paths) < set(paths)
    commit_gate.open()
    assert gated_job.run_to_success()["maps"]["reruns"] == 1


@pytest.mark.parametrize("name", ["gzip.gz", "zstd.zst"])
def test_a_stream_continues_on_other_workers_when_scratch_is_full(cluster, name):
    records = make_random_records(RECORD_COUNT)
    gated_job = GatedJob(cluster, "reduce.start", 1, create_compressed_job(
        cluster.storage, records, [name], "--ranges", RANGE_COUNT))
    workers = gated_job.add_workers(8, "--scratch-limit", records.size // 5)
    gated_job.submit()
    gated_job.wait_for_status(lambda _: cluster.count_faults("reduce.start", "block"))
    paths = [path for worker in workers for path in worker.list_run_files()]
    assert sum(bool(worker.list_run_files()) for worker in workers) > 5
    assert sum(path.stat().st_size for path in paths) < 1.05 * records.size
    assert gated_job.run_to_success()["maps"]["total"] == 1


def test_a_file_with_more_frames_than_it_states_repeats_no_map(cluster):
    gated_job = create_gated_job(cluster, ["zstd.zst"] * 8)
    content = gated_job.job.records[RECORD_COUNT // 2:RECORD_COUNT * 5 // 8].tobytes()
    cluster.storage.write_file("input/0004-zstd.zst",
                               compress_zstd(content[:-700]) + compress_zstd(content[-700:]))
    gated_job.add_workers(1)
    gated_job.check_repeated_work(gated_job.run_to_success())


@pytest.mark.parametrize("is_changed", [False, True], ids=["resent", "changed"])
def test_a_file_of_equal_compressed_size_is_compared_after_its_maps(cluster, is_changed):
    records = make_compressible_records(RECORD_COUNT)
    size_bytes = len(compress_gzip(records.tobytes())) * 11 // 10
    cluster.storage.write_file("input/a.gz", pad_gzip(records.tobytes(), size_bytes))
    gated_job = GatedJob(cluster, job=Job(cluster.storage, records,
                                          options=("--ranges", RANGE_COUNT)))
    gated_job.add_workers(2, faults="digest.start=sleep:0")
    gated_job.run_to_gate()
    content = records.tobytes() + (bytes(100) if is_changed else b"")
    cluster.storage.write_file("input/a.gz", pad_gzip(content, size_bytes))
    gated_job.run_to_success()
    assert cluster.count_faults("digest.start") > 0
    assert read_manifest(gated_job.job)["changed_files"] == (
        [cluster.storage.get_url("input/a.gz")] if is_changed else [])


@pytest.mark.parametrize("keeps_size", [True, False])
def test_a_file_that_changes_before_its_map_is_read_as_it_is_now(cluster, keeps_size):
    records = make_compressible_records(RECORD_COUNT)
    size_bytes = len(compress_gzip(records.tobytes())) * 11 // 10
    cluster.storage.write_file("input/a.gz", pad_gzip(records[:-7].tobytes(), size_bytes))
    gated_job = GatedJob(cluster, "map.start", 1,
                         Job(cluster.storage, records, options=("--ranges", RANGE_COUNT)))
    [worker] = gated_job.add_workers(1)
    gated_job.submit()
    wait_until(lambda: worker.count_faults("map.start", "block") > 0, "a map is blocked")
    cluster.storage.write_file(
        "input/a.gz", pad_gzip(records.tobytes(), size_bytes + (0 if keeps_size else 1)))
    gated_job.run_to_success()
    assert gated_job.list_events("input_reconciled")


def test_a_replacement_that_does_not_decompress_fails_the_job_only_once_a_run_is_lost(cluster):
    gated_job = create_gated_job(cluster, ["gzip.gz"])
    workers = gated_job.add_workers(2)
    gated_job.run_to_gate()
    path = "input/0000-gzip.gz"
    content = cluster.storage.read_file(path)
    cluster.storage.write_file(path, bytes(2) + content[2:])
    next(worker for worker in workers if worker.list_run_files()).destroy()
    assert gated_job.run_to_failure()["code"] == "input_malformed"
    cluster.storage.write_file(path, pad_gzip(gated_job.job.records.tobytes(), 2 * len(content)))
    gated_job.submit()
    gated_job.run_to_success()


@pytest.mark.parametrize("content", [b"", bytes(100)], ids=["resent", "changed"])
def test_an_empty_file_of_equal_compressed_size_is_read_again(cluster, content):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 2)
    cluster.storage.write_file("input/empty.gz", pad_gzip(b"", 60))
    gated_job.add_workers(2)
    gated_job.run_to_gate()
    cluster.storage.write_file("input/empty.gz", pad_gzip(content, 60))
    gated_job.run_to_success()
    assert read_manifest(gated_job.job)["changed_files"] == (
        [cluster.storage.get_url("input/empty.gz")] if content else [])
    cluster.run_job(gated_job.job, expected_status=2 if content else 0)
