"""The recomputation of a lost stream's runs in segments, each from a checkpoint."""

import contextlib
import threading

import numpy as np
import pytest

from support.checker import read_manifest
from support.compressors import (compress_gzip, compress_zstd, make_compressible_records, pad_gzip,
                                 split_content)
from support.datasets import Dataset
from support.gated_job import RANGE_COUNT, RECORD_COUNT, SLOTS_PER_WORKER, GatedJob
from support.process import wait_until
from support.records import Job
from support.s3_proxy import insert_s3_proxy

GZIP_PATH = "input/a.gz"


def compress_zstd_frames(content):
    return b"".join(map(compress_zstd, split_content(content, 500_007)))


class StreamJob(GatedJob):
    """A job of one stream, whose runs are all on `holder`, and of which no range is written."""

    def __init__(self, cluster, path=GZIP_PATH, compress=compress_gzip, header=b"", faults="",
                 options=()):
        # S3 needs larger workers, whose runs are larger.
        is_large = cluster.storage.worker_memory != "16MiB"
        self.records = make_compressible_records(RECORD_COUNT * (4 if is_large else 1))
        cluster.storage.write_file(path, compress(header + self.records.tobytes()))
        options = ("--ranges", RANGE_COUNT, "--header-bytes", len(header), *options)
        super().__init__(cluster, "reduce.start", 1, Job(cluster.storage, self.records,
                                                         options=options))
        self.map_gate = cluster.create_gate()
        [self.holder] = self.add_workers(1, faults=faults)
        self.run_count = 0

    def map_stream(self):
        assert self.run_to_gate()["maps"]["total"] == 1
        self.run_count = self.count_runs([self.holder])
        assert self.run_count > 4
        return self

    def add_gated_workers(self, worker_count):
        """Their maps wait for `map_gate`. A worker gets none until the log has its arrival."""
        workers = self.add_workers(worker_count, faults=self.map_gate.make_rule("map.start"))
        self.cluster.sync_state_log()
        return workers

    def wait_for_blocked_maps(self, workers):
        wait_until(lambda: all(worker.count_faults("map.start", "block") for worker in workers),
                   "each worker has a segment")

    def check_reruns(self, rerun_count):
        self.map_gate.open()
        status = self.run_to_success()
        assert status["maps"]["reruns"] == rerun_count
        assert self.count_starts("map") == 1 + rerun_count
        return status


@pytest.mark.all_storages
@pytest.mark.parametrize(("path", "compress", "header"), [
    (GZIP_PATH, compress_gzip, b""), (GZIP_PATH, compress_gzip, b"HEADER\n"),
    ("input/a.zst", compress_zstd_frames, b"HEADER\n")], ids=["gzip", "gzip-header", "zstd"])
def test_all_workers_recompute_a_lost_stream_at_once(cluster, path, compress, header):
    stream = StreamJob(cluster, path, compress, header).map_stream()
    workers = stream.add_gated_workers(4)
    stream.holder.destroy()
    stream.wait_for_blocked_maps(workers)
    assert stream.check_reruns(stream.run_count)["reexecuted_bytes"] < 1.2 * stream.records.size
    assert stream.list_events("task_failed") == []


def test_stream_without_checkpoints_is_read_once(cluster):
    stream = StreamJob(cluster, "input/a.zst", compress_zstd).map_stream()
    stream.add_workers(3)
    stream.holder.destroy()
    stream.check_reruns(1)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_rerun_starts_with_two_concurrent_reads_of_its_input(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    stream = StreamJob(cluster, "input/a.zst", compress_zstd).map_stream()
    barrier = threading.Barrier(2, timeout=60)
    byte_ranges = []

    def wait_for_other_request(request):
        byte_ranges.append(request.headers["range"])
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait()
        request.forward_request()

    proxy.add_rule(r"^GET \S*input/a\.zst", [wait_for_other_request] * 2)
    stream.add_workers(1)
    stream.holder.destroy()
    stream.check_reruns(1)
    assert not barrier.broken and len(set(byte_ranges) - {"bytes=0-0"}) == 2


def test_stream_of_a_paused_holder_is_recomputed_in_segments(cluster):
    stream = StreamJob(cluster).map_stream()
    workers = stream.add_gated_workers(2)
    stream.holder.pause()
    stream.wait_for_blocked_maps(workers)
    stream.map_gate.open()
    stream.gate.open()
    assert cluster.wait_for_job(stream.job_id)["maps"]["reruns"] == stream.run_count
    stream.holder.resume()
    stream.check_reruns(stream.run_count)


def test_drain_moves_a_stream_in_segments(cluster):
    stream = StreamJob(cluster).map_stream()
    workers = stream.add_gated_workers(2)
    cluster.start_process("drain", cluster.get_worker_status(stream.holder)["worker_id"],
                          *cluster.get_coordinator_option())
    stream.wait_for_blocked_maps(workers)
    stream.map_gate.open()
    wait_until(lambda: sum(cluster.get_worker_status(worker)["run_count"] for worker in workers)
               == stream.run_count, "the runs have moved")
    stream.check_reruns(stream.run_count)


def test_prepared_job_keeps_its_checkpoints(cluster):
    stream = StreamJob(cluster)
    cluster.run_job(stream.job.replace(options=(*stream.job.options, "--prepare")))
    run_count = len(stream.holder.list_run_files())
    assert run_count > 4
    stream.holder.destroy()
    stream.add_workers(2)
    stream.check_reruns(run_count)


def test_damaged_checkpoints_only_lengthen_the_reads(cluster):
    stream = StreamJob(cluster, faults="map.checkpoint=eio").map_stream()
    assert stream.holder.count_faults("map.checkpoint") > stream.run_count
    stream.add_workers(2)
    stream.holder.destroy()
    stream.check_reruns(stream.run_count)


def test_takeover_loses_the_checkpoints_until_the_stream_is_read_again(cluster):
    stream = StreamJob(cluster).map_stream()
    cluster.sync_state_log()
    cluster.coordinators[0].restart()
    [second_holder] = stream.add_workers(1)
    stream.holder.destroy()
    wait_until(lambda: cluster.get_worker_status(second_holder)["run_count"] == stream.run_count,
               "the stream is read again")
    assert stream.count_starts("map") == 2
    stream.add_workers(2)
    second_holder.destroy()
    stream.check_reruns(1 + stream.run_count)


def test_takeover_during_a_recovery_keeps_the_finished_segments(cluster):
    stream = StreamJob(cluster).map_stream()
    [worker] = stream.add_workers(1, faults=stream.map_gate.make_rule("map.start", 3))
    stream.holder.destroy()
    wait_until(lambda: worker.count_faults("map.start", "block") == SLOTS_PER_WORKER,
               "two segments are finished")
    kept_paths = set(worker.list_run_files())
    assert len(kept_paths) == 2
    cluster.sync_state_log()
    cluster.coordinators[0].restart()
    cluster.wait_for_workers()
    stream.map_gate.open()
    wait_until(lambda: cluster.get_worker_status(worker)["run_count"] == stream.run_count,
               "the other runs are stored")
    assert kept_paths < set(worker.list_run_files())
    stream.check_reruns(2 + SLOTS_PER_WORKER + 1)


def test_second_loss_during_a_recovery_repeats_only_its_segments(cluster):
    stream = StreamJob(cluster).map_stream()
    [victim] = stream.add_workers(1, faults=stream.map_gate.make_rule("map.start", 2))
    stream.holder.destroy()
    wait_until(lambda: victim.count_faults("map.start", "block") == SLOTS_PER_WORKER,
               "one segment is finished")
    victim.destroy()
    stream.add_workers(2)
    status = stream.check_reruns(stream.run_count + 1 + SLOTS_PER_WORKER)
    assert status["workers"]["lost"] == 2


@pytest.mark.all_storages
@pytest.mark.parametrize("keeps_size", [True, False], ids=["same-size", "other-size"])
def test_recompressed_stream_is_neither_bad_nor_changed(cluster, keeps_size):
    stream = StreamJob(cluster, compress=lambda content: pad_gzip(content, len(content) // 2))
    content = stream.map_stream().records.tobytes()
    size_bytes = len(content) // 2
    first_member = compress_gzip(content[:1234])
    cluster.storage.write_file(GZIP_PATH, first_member + pad_gzip(
        content[1234:], size_bytes - len(first_member) + (0 if keeps_size else 1)))
    stream.add_workers(2)
    stream.holder.destroy()
    status = stream.run_to_success()
    # Only an equal size hides that the checkpoints are of other bytes.
    assert bool(stream.list_events("task_failed")) == keeps_size
    assert stream.list_events("job_unsealed") == []
    assert status["reduces"]["reruns"] == 0
    assert not keeps_size or read_manifest(stream.job)["changed_files"] == []


def test_changed_record_in_a_segment_unseals_the_job(cluster):
    stream = StreamJob(cluster).map_stream()
    stream.records[RECORD_COUNT // 2, -1] ^= 1
    cluster.storage.write_file(GZIP_PATH, compress_gzip(stream.records.tobytes()))
    stream.add_workers(2)
    stream.holder.destroy()
    stream.run_to_success()
    assert "does not reproduce its runs" in stream.list_events("task_failed")[0]["message"]
    assert len(stream.list_events("job_unsealed")) == 1


# Recomputed runs give each record the source that the lost ones gave it.

NIGHT = "2027-03-01"


def sync_with_lost_holder(cluster, dataset, finished_range_count):
    """Returns the job's status."""
    gate = cluster.create_gate()
    [holder] = cluster.start(1, faults=gate.make_rule("reduce.start", finished_range_count + 1))
    sync = dataset.start_sync()
    wait_until(lambda: holder.count_faults("reduce.start", "block") == SLOTS_PER_WORKER,
               "both slots block")
    holder.destroy()
    cluster.start(2)
    assert sync.wait_for_exit() == 0
    [status] = cluster.run_client("status")["jobs"]
    assert status["reduces"]["reruns"] == 0
    return status


def check_withdrawal(dataset, parts, path):
    """`path` is that of the second of `parts`."""
    dataset.withdraw_file(path)
    dataset.check_records([parts[0], *parts[2:]])


@pytest.mark.parametrize("coordinator_options", [(), ("--force-map-merge",)],
                         ids=["one-load", "several-loads"])
def test_partial_copy_of_a_run_of_many_files(cluster, coordinator_options):
    cluster.start_coordinator(*coordinator_options)
    dataset = Dataset(cluster, "--ranges", RANGE_COUNT)
    parts = np.split(make_compressible_records(240_000), 60)
    for index, part in enumerate(parts):
        dataset.deliver_file(f"{NIGHT}/{index:02}.dat", part)
    status = sync_with_lost_holder(cluster, dataset, RANGE_COUNT * 3 // 4)
    assert 0 < status["maps"]["reruns"] == status["maps"]["total"] < len(parts) / 4
    check_withdrawal(dataset, parts, f"{NIGHT}/01.dat")


def test_segments_of_compressed_files(cluster):
    dataset = Dataset(cluster, "--ranges", RANGE_COUNT)
    parts = np.split(make_compressible_records(240_000), [500, 100_000, 100_500, 200_000])
    for index, part in enumerate(parts):
        cluster.storage.write_file(dataset.get_file_path(f"{NIGHT}/{index}.dat.gz"),
                                   compress_gzip(part.tobytes()))
    status = sync_with_lost_holder(cluster, dataset, 0)
    assert status["maps"]["reruns"] > status["maps"]["total"]
    check_withdrawal(dataset, parts, f"{NIGHT}/1.dat.gz")
