"""Reruns that omit the records of accepted ranges."""

import pytest

from support.compressors import create_compressed_job
from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob
from support.process import wait_until
from support.records import create_job, make_records

FINISHED_RANGE_COUNT = RANGE_COUNT * 3 // 4


def sum_run_bytes(worker):
    return sum(path.stat().st_size for path in worker.list_run_files())


class LateLoss(GatedJob):
    """A job that has lost its only holder after FINISHED_RANGE_COUNT ranges. `worker` has
    recomputed the runs, and its reduces wait for the gate."""

    def __init__(self, cluster, job=None):
        super().__init__(cluster, "reduce.start", 1, job)
        [holder] = cluster.start(
            1, faults=cluster.create_gate().make_rule("reduce.start", FINISHED_RANGE_COUNT + 1))
        assert self.run_to_gate()["reduces"]["completed"] == FINISHED_RANGE_COUNT
        self.run_count = self.count_runs([holder])
        whole_bytes = sum_run_bytes(holder)
        holder.destroy()
        [self.worker] = self.add_workers(1)
        wait_until(lambda: cluster.get_worker_status(self.worker)["run_count"] == self.run_count,
                   "the runs are recomputed")
        assert sum_run_bytes(self.worker) < 0.5 * whole_bytes


@pytest.mark.parametrize("name", ["raw.dat", "gzip.gz"])
@pytest.mark.parametrize("parcel_count", [None, 3], ids=["many-keys", "divided-keys"])
def test_rerun_stores_only_the_records_of_unfinished_ranges(cluster, name, parcel_count):
    records = make_records(RECORD_COUNT, parcel_count)
    loss = LateLoss(cluster, create_compressed_job(cluster.storage, records, [name], "--ranges",
                                                   RANGE_COUNT))
    assert loss.run_to_success()["maps"]["reruns"] == loss.run_count
    assert loss.list_events("task_failed") == loss.list_events("run_lost") == []


def test_rerun_of_several_memory_loads_omits_records_of_each(cluster):
    cluster.start_coordinator("--force-map-merge")
    loss = LateLoss(cluster)
    assert loss.run_to_success()["maps"]["reruns"] == loss.run_count


def test_runs_without_a_record_of_unfinished_ranges_are_stored(cluster):
    records = make_records(RECORD_COUNT)
    records = records[records[:, 12:20].copy().view(">u8").ravel().argsort(kind="stable")]
    loss = LateLoss(cluster, create_job(cluster.storage, records, "--ranges", RANGE_COUNT))
    assert loss.run_to_success()["maps"]["reruns"] == loss.run_count


def test_partial_copies_survive_a_restart_of_every_process(cluster):
    loss = LateLoss(cluster)
    cluster.sync_state_log()
    cluster.coordinators[0].kill()
    loss.worker.restart()
    cluster.coordinators[0].start()
    assert loss.run_to_success()["maps"]["reruns"] == loss.run_count


@pytest.mark.all_storages
@pytest.mark.parametrize("restarts_coordinator", [False, True], ids=["same-leader", "takeover"])
def test_revoked_range_gets_the_omitted_records_again(cluster, restarts_coordinator):
    loss = LateLoss(cluster)
    [path] = [path for path in cluster.storage.list_files() if "/part-00000-" in path]
    cluster.storage.delete_file(path)
    if restarts_coordinator:
        cluster.sync_state_log()
        cluster.coordinators[0].restart()
    status = loss.run_to_success()
    assert (status["maps"]["reruns"], status["reduces"]["reruns"]) == (2 * loss.run_count, 1)
    assert loss.list_events("run_lost") == []


def test_job_that_resumes_with_other_input_counts_no_partial_copy(cluster):
    loss = LateLoss(cluster)
    loss.worker.restart("output.create=enospc")
    assert loss.run_to_failure()["code"] == "output_unwritable"
    assert len(loss.worker.list_run_files()) == loss.run_count
    loss.worker.restart("")
    first_records = loss.job.records[:RECORD_COUNT // 4]
    first_records[:, -1] ^= 1
    cluster.storage.write_file("input/scans-000000.dat", first_records.tobytes())
    assert loss.resume_to_success()["maps"]["reruns"] == 2 * loss.run_count
